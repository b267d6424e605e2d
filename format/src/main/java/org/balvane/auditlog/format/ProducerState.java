package org.balvane.auditlog.format;

/** The end of a producer's sequence in one shard. Sequence numbers start at 0. */
public record ProducerState(long nextSequence, Hash lastLeafHash) implements Encodable {
    public static final ProducerState INITIAL = new ProducerState(0, Hash.ZERO);

    public static ProducerState readFrom(Decoder decoder) {
        return new ProducerState(decoder.readU64(), decoder.readHash());
    }

    /**
     * Returns this state with {@code nonce} in place of the last 8 bytes of its hash. The next leaf holds that hash, so it and all
     * later leaves differ from those that another process signs for the same entries (journal/client-exactly-once.md).
     */
    public ProducerState withSessionNonce(long nonce) {
        return new ProducerState(
                nextSequence, new Hash(lastLeafHash.word0(), lastLeafHash.word1(), lastLeafHash.word2(), nonce));
    }

    public boolean equalsIgnoringNonce(ProducerState other) {
        return withSessionNonce(other.lastLeafHash.word3()).equals(other);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(nextSequence).write(lastLeafHash);
    }
}
