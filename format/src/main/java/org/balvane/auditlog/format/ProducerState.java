package org.balvane.auditlog.format;

/** The end of a producer's sequence in one shard. Sequence numbers start at 0. */
public record ProducerState(long nextSequence, Hash lastLeafHash) implements Encodable {
    public static final ProducerState INITIAL = new ProducerState(0, Hash.ZERO);

    public static ProducerState readFrom(Decoder decoder) {
        return new ProducerState(decoder.readU64(), decoder.readHash());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(nextSequence).write(lastLeafHash);
    }
}
