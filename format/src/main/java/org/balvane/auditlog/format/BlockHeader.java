package org.balvane.auditlog.format;

/** One link of a shard's hash chain. Height 0 is the genesis block, which is derived and never signed or stored. */
public record BlockHeader(
        Origin origin,
        Leadership leadership,
        long height,
        Hash parentHash,
        PayloadDescriptor payload,
        LedgerSummary summary,
        Handover handover)
        implements Encodable {
    public static BlockHeader readFrom(Decoder decoder) {
        return new BlockHeader(
                Origin.readFrom(decoder),
                Leadership.readFrom(decoder),
                decoder.readU64(),
                decoder.readHash(),
                PayloadDescriptor.readFrom(decoder),
                LedgerSummary.readFrom(decoder),
                decoder.readEnum(Handover.class));
    }

    public int epoch() {
        return leadership.epoch();
    }

    public long term() {
        return leadership.term();
    }

    public int leader() {
        return leadership.leader();
    }

    public long treeSize() {
        return summary.treeSize();
    }

    public boolean isTermStart() {
        return height == leadership.startHeight();
    }

    /** Returns whether a term that {@code nextLeader} starts on this block continues this leader's tenure. */
    public boolean isTermRenewedBy(int nextLeader) {
        return handover == Handover.ROLLBACK && nextLeader == leader();
    }

    /** Returns the bytes that the leader signs and that {@link #computeHash} covers. */
    public Bytes getSignedMessage() {
        return Domain.HEADER.createEncoder().write(this).toBytes();
    }

    public Hash computeHash() {
        return Hash.compute(getSignedMessage());
    }

    public BlockId computeId() {
        return new BlockId(epoch(), term(), height, computeHash());
    }

    public Checkpoint toCheckpoint() {
        return new Checkpoint(origin, treeSize(), summary.treeRoot(), epoch(), height, computeHash());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(origin)
                .write(leadership)
                .writeI64(height)
                .write(parentHash)
                .write(payload)
                .write(summary)
                .writeEnum(handover);
    }
}
