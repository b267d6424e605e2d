package org.balvane.auditlog.node.history;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.peers.SourceSelector;

/**
 * Chooses the peers that supply a segment. Each has a time budget, so a slow or lying peer wastes only its own, whatever it
 * answers. Not thread-safe.
 */
final class PeerScheduler {
    /** What a request costs at least, so that prompt and useless answers use up a share too. */
    private static final Duration MIN_CHARGE = Duration.ofMillis(100);

    private static final Duration MIN_BUDGET = Duration.ofSeconds(8);
    private static final Duration MAX_BUDGET = Duration.ofMinutes(10);

    private final LongSupplier clockNanos;
    private final long[] usedNanos = new long[Limits.MAX_MEMBER_COUNT];
    private final long[] limitNanos = new long[Limits.MAX_MEMBER_COUNT];
    private final SourceSelector sources = new SourceSelector(Limits.MAX_MEMBER_COUNT, new SplittableRandom(), _ -> 0);
    private List<Integer> peers = List.of();

    PeerScheduler(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    long getTimeNanos() {
        return clockNanos.getAsLong();
    }

    /** Gives each peer a time budget for one segment. It grows with the time used, so a slow sole holder succeeds in the end. */
    void startSegment(Collection<Integer> connectedPeers) {
        peers = List.copyOf(connectedPeers);
        for (int peer : peers) {
            limitNanos[peer] = usedNanos[peer] + Math.min(MIN_BUDGET.toNanos() + usedNanos[peer], MAX_BUDGET.toNanos());
        }
    }

    /** Returns the next peer to ask, among those that are not {@code excluded} and have budget left. */
    Optional<Integer> selectPeer(MemberSet excluded) {
        MemberSet candidates = MemberSet.select(
                Limits.MAX_MEMBER_COUNT,
                peer -> peers.contains(peer) && !excluded.contains(peer) && usedNanos[peer] < limitNanos[peer]);
        return candidates.isEmpty()
                ? Optional.empty()
                : Optional.of(sources.chooseSource(candidates, getTimeNanos() / 1_000_000));
    }

    /** Returns whether the budget of {@code peer} covers the time since {@code startNanos}. */
    boolean hasBudget(int peer, long startNanos) {
        return usedNanos[peer] + (getTimeNanos() - startNanos) < limitNanos[peer];
    }

    /** Charges {@code peer} with the time since {@code startNanos}. */
    void chargePeer(int peer, long startNanos) {
        long elapsedNanos = getTimeNanos() - startNanos;
        long surchargeNanos = Math.max(0, MIN_CHARGE.toNanos() - elapsedNanos);
        usedNanos[peer] += elapsedNanos + surchargeNanos;
        limitNanos[peer] += surchargeNanos;
        sources.recordReply(
                peer, (elapsedNanos + surchargeNanos) / 1_000_000, MIN_BUDGET.toMillis(), getTimeNanos() / 1_000_000);
    }

    void clearUsage() {
        Arrays.fill(usedNanos, 0);
    }
}
