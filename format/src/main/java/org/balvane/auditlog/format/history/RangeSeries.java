package org.balvane.auditlog.format.history;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.format.merkle.MerkleHashes;

/**
 * The ranges of one kind that a shard has certified, which cover its log up to {@code lastHeight} and {@code endIndex}.
 *
 * @param statements a tree with one leaf per range, so that a checkpoint proves any of them
 */
public record RangeSeries(long lastHeight, long endIndex, MerkleFrontier statements) implements Encodable {
    public static final RangeSeries EMPTY = new RangeSeries(0, 0, MerkleFrontier.EMPTY);

    public static RangeSeries readFrom(Decoder decoder) {
        return new RangeSeries(decoder.readU64(), decoder.readU64(), MerkleFrontier.readFrom(decoder));
    }

    public static Hash hashStatement(Encodable statement) {
        return MerkleHashes.hashLeaf(statement.encode());
    }

    public long getCount() {
        return statements.size();
    }

    /** The first range may start anywhere, since members may have expired the log before it. */
    public boolean isContinuedBy(RangeDescriptor range) {
        return range.number() == getCount()
                && (getCount() == 0
                        ? range.firstHeight() > 0
                        : range.firstHeight() == lastHeight + 1 && range.firstIndex() == endIndex);
    }

    /** Appends {@code range}, which continues this series, with its certified {@code statement}. */
    public RangeSeries append(RangeDescriptor range, Encodable statement) {
        return new RangeSeries(
                range.lastHeight(),
                range.endIndex(),
                statements.append(hashStatement(statement).toBytes()));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(lastHeight).writeI64(endIndex).write(statements);
    }
}
