package org.balvane.auditlog.format;

/** The process that leads a term: its member, its random {@code bootId}, and the height of the term's first block. */
public record Leadership(int epoch, long term, int leader, long bootId, long startHeight) implements Encodable {
    public static Leadership readFrom(Decoder decoder) {
        return new Leadership(
                decoder.readU32(), decoder.readU64(), decoder.readU16(), decoder.readI64(), decoder.readU64());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU32(epoch).writeI64(term).writeU16(leader).writeI64(bootId).writeI64(startHeight);
    }
}
