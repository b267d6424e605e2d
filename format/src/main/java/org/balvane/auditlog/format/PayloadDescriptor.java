package org.balvane.auditlog.format;

/**
 * A header's commitment to its payload and to the payload's erasure code.
 *
 * @param dataChunkCount the number of chunks that rebuild the payload; 0 if it is sent whole
 * @param chunkRoot the Merkle root of the chunks; zero if the payload is sent whole
 */
public record PayloadDescriptor(Hash hash, int length, int dataChunkCount, Hash chunkRoot) implements Encodable {
    public PayloadDescriptor {
        FormatException.checkRange("payload length", length, 0, Limits.MAX_PAYLOAD_BYTES);
    }

    public static PayloadDescriptor readFrom(Decoder decoder) {
        return new PayloadDescriptor(decoder.readHash(), decoder.readU32(), decoder.readU8(), decoder.readHash());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(hash).writeU32(length).writeU8(dataChunkCount).write(chunkRoot);
    }
}
