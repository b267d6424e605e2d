package org.balvane.auditlog.consensus;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;

/**
 * The clock, network and processors of a replica. One thread calls the replica and runs every callback; a
 * callback never runs inside the call that registers it.
 */
public interface ReplicaHost {
    /** Returns a monotonic time. */
    long getTimeMillis();

    /** Returns milliseconds since 1970. It goes into reports and decides nothing. */
    long getWallClockMillis();

    /** Sends to other members of the shard. Any message may be lost, delayed, reordered or duplicated. */
    void send(MemberSet recipients, Message message);

    /** Returns {@link PacketCounts#NONE} if messages to {@code member} travel over TCP, which has its own congestion control. */
    default PacketCounts getPacketCounts(int member) {
        return PacketCounts.NONE;
    }

    /** Returns whether a leader that finds itself slow may hand over. The host of a test's faulty node refuses. */
    default boolean permitsResignation() {
        return true;
    }

    /** Returns 32 bytes in a new array, which no other process can predict. */
    Bytes generateSecret();

    void schedule(long delayMillis, Runnable callback);

    /** Runs {@code task}, which touches no mutable state, on any thread; results may arrive in any order. */
    <T> void compute(Supplier<T> task, Consumer<T> callback);
}
