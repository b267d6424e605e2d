package org.balvane.auditlog.format;

/** The process that a term vote asks to lead: one boot of one member. */
public record Candidacy(int epoch, long term, int candidate, long bootId) implements Encodable {
    public static Candidacy readFrom(Decoder decoder) {
        return new Candidacy(decoder.readU32(), decoder.readU64(), decoder.readU16(), decoder.readI64());
    }

    public Leadership toLeadership(long startHeight) {
        return new Leadership(epoch, term, candidate, bootId, startHeight);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU32(epoch).writeI64(term).writeU16(candidate).writeI64(bootId);
    }
}
