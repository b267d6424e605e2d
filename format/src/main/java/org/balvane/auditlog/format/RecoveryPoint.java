package org.balvane.auditlog.format;

import java.util.List;

/**
 * The block from which the admin keys restart a shard that has lost a quorum's disks.
 *
 * @param block the highest lock or checkpoint that any surviving copy proves
 * @param certifiedSize the tree size of the highest surviving checkpoint
 * @param treeRoots the roots from that checkpoint's to that of {@code block}
 * @param lostSpans the coded ranges that have too few fragments left, in ascending order. They replace those of an earlier point
 */
public record RecoveryPoint(int shard, BlockId block, long certifiedSize, List<Hash> treeRoots, List<LogSpan> lostSpans)
        implements Encodable {
    public static final int MAX_ROOT_COUNT = 1024;
    public static final int MAX_SPAN_COUNT = 1024;

    public RecoveryPoint {
        FormatException.checkRange("tree root count", treeRoots.size(), 1, MAX_ROOT_COUNT);
        FormatException.checkRange("lost span count", lostSpans.size(), 0, MAX_SPAN_COUNT);
        treeRoots = List.copyOf(treeRoots);
        lostSpans = List.copyOf(lostSpans);
    }

    public static RecoveryPoint readFrom(Decoder decoder) {
        return new RecoveryPoint(
                decoder.readU16(),
                BlockId.readFrom(decoder),
                decoder.readU64(),
                decoder.readList("tree root", MAX_ROOT_COUNT, Decoder::readHash),
                decoder.readList("lost span", MAX_SPAN_COUNT, LogSpan::readFrom));
    }

    /** Returns whether the restarted log holds the leaf that {@code checkpoint}, of an earlier epoch, has at {@code index}. */
    public boolean covers(Checkpoint checkpoint, long index) {
        return index < certifiedSize || treeRoots.contains(checkpoint.treeRoot());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(shard)
                .write(block)
                .writeI64(certifiedSize)
                .writeList(treeRoots)
                .writeList(lostSpans);
    }
}
