package org.balvane.auditlog.checker.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** One line of a member's history. Times are wall-clock milliseconds; hashes are in hex. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
    /**
     * Written before the append call. Entries of one {@code stream} and shard must keep their order.
     *
     * @param isRetried whether the sender never gives up, so that the stream may have no gap in the log
     */
    record Sent(String entryHash, String stream, boolean isRetried, int shard, String key, long timeMillis)
            implements Event {}

    record Saved(String entryHash, long timeMillis, JsonNode receipt) implements Event {}

    record Failed(String entryHash, long timeMillis, String reason, boolean mayBeSaved) implements Event {}

    /**
     * An answered read.
     *
     * @param node the member that was asked, or -1 if the client library chose it
     * @param isConfirmed whether the read had to cover every receipt issued before {@code startMillis}
     * @param presentedSize the tree size of the receipt that the reader presented, or 0
     * @param checkpoint the signed note of the first page
     * @param digest the SHA-256 over each returned entry's hash and key
     * @param isComplete whether the reader went on to the end of the log
     */
    record Read(
            int shard,
            int node,
            long startMillis,
            long endMillis,
            boolean isConfirmed,
            long presentedSize,
            String checkpoint,
            long firstIndex,
            int entryCount,
            String digest,
            boolean isComplete)
            implements Event {}

    record RefusedRead(int shard, int node, long startMillis, long endMillis, String detail) implements Event {}

    /** A fault began or ended at some time from {@code startMillis} to {@code endMillis}. Only BLOCKED has peers. */
    record Fault(int member, FaultKind kind, boolean isActive, List<Integer> peers, long startMillis, long endMillis)
            implements Event {}

    /**
     * A leader sent different headers of one height.
     *
     * @param recipients the members that were sent each header, and were heard from within {@link #DELIVERY_MILLIS} of it
     * @param hasTermEnded whether the leader left the term within {@link #DELIVERY_MILLIS}
     * @param isAccused whether a peer suspected it of equivocation within that time
     */
    record Equivocation(
            int member, long timeMillis, List<List<Integer>> recipients, boolean hasTermEnded, boolean isAccused)
            implements Event {
        /** Shorter than the timeouts, so that an unnoticed equivocation cannot end its term within this time. */
        public static final long DELIVERY_MILLIS = 400;
    }

    /** Misbehavior that needs no further check, such as a node that exits by itself. */
    record Defect(long timeMillis, String detail) implements Event {}
}
