package org.balvane.auditlog.consensus;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The disk of a replica. Callbacks run on the replica's thread. After a failed write or sync no further
 * callback runs: the owner discards the replica and starts a new one from what the disk holds.
 */
public interface ReplicaStore {
    /** Stores a valid block whose parent was passed here before or is checkpointed. Callbacks run in call order. */
    void writeBlock(Block block, Runnable onDurable);

    /** Atomically replaces the vote state (at most 128 KiB). The replica has at most one such write outstanding. */
    void writeVoteState(Bytes voteState, Runnable onDurable);

    /** Atomically replaces the retained headers. The replica has at most one such write outstanding. */
    void writeRetainedHeaders(RetainedHeaders headers, Runnable onDurable);

    /**
     * Appends durable {@code blocks} to the log; {@code certified} is the header of the last. Other stored blocks at
     * these heights are abandoned. The call need not be synced, and after a restart it may repeat earlier calls.
     *
     * @param snapshot the snapshot at {@code certified}; it may be evaluated on any thread, or never
     */
    void commit(List<Block> blocks, CertifiedHeader certified, Supplier<Snapshot> snapshot);

    /** Continues the log from a verified snapshot above the committed height, leaving a gap in the history. The store keeps every written block until the gap is filled: this node may have signed one that was committed without its knowledge. */
    void installSnapshot(Snapshot snapshot, Runnable onDurable);

    /** Reads a committed block, or yields null if it is missing or damaged. */
    void readBlock(long height, Consumer<@Nullable Block> callback);

    /** Reads the header of a committed block, even a pruned one, or yields null if it is missing or damaged. */
    void readSignedHeader(long height, Consumer<@Nullable SignedHeader> callback);

    /**
     * Reads committed headers from {@code firstHeight} to the first stored checkpoint that covers a few MiB of payload or
     * {@code blockCount} blocks, or else to the newest one, and never past the end of an epoch. The requester holds the whole range's
     * blocks in memory. Yields null if the headers are missing or damaged.
     */
    void readHeaders(long firstHeight, int blockCount, Consumer<@Nullable CertifiedRange> callback);
}
