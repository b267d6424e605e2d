package org.balvane.auditlog.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Hash;
import org.jspecify.annotations.Nullable;

/** Finds valid receipts that contradict each other, which proves a fork. Confined to one thread. */
final class ReceiptComparison implements AutoCloseable {
    private record Shard(HashesByPosition leaves, HashesByPosition roots, HashesByPosition headers) {}

    private final Map<Integer, Shard> shards = new HashMap<>();

    /** Returns what contradicts an earlier receipt, or null. */
    @Nullable
    String findConflict(Checkpoint checkpoint, long index, Hash leafHash) {
        Shard shard = shards.computeIfAbsent(
                checkpoint.origin().shard(),
                _ -> new Shard(new HashesByPosition(), new HashesByPosition(), new HashesByPosition()));
        if (!shard.leaves().tryPut(index, leafHash)) {
            return "another entry at index " + index;
        }
        if (!shard.roots().tryPut(checkpoint.treeSize(), checkpoint.treeRoot())) {
            return "another tree of size " + checkpoint.treeSize();
        }
        return shard.headers().tryPut(checkpoint.height(), checkpoint.headerHash())
                ? null
                : "another block at height " + checkpoint.height();
    }

    @Override
    public void close() {
        for (Shard shard : shards.values()) {
            List.of(shard.leaves(), shard.roots(), shard.headers()).forEach(HashesByPosition::close);
        }
        shards.clear();
    }
}
