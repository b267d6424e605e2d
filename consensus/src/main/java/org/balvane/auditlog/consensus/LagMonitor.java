package org.balvane.auditlog.consensus;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides whether this node applies checkpoints so late that another node would give its clients their receipts sooner.
 * Time is counted in ticks, so a pause of the process is no lag.
 */
final class LagMonitor {
    /** Longer than pulling a lost block takes: a client's change of node costs several round trips. */
    private static final long LAGGING_TICK_COUNT = 750 / HealthClock.TICK_MILLIS;

    private static final long CURRENT_TICK_COUNT = 200 / HealthClock.TICK_MILLIS;

    /** A node that has just caught up often falls behind again, because its code is not compiled yet. */
    private static final long HOLD_TICK_COUNT = 1000 / HealthClock.TICK_MILLIS;

    private final BlockTree tree;
    private final CertifiedHead head;

    /** The certified height at each recent tick, without those that the root has reached. */
    private final Deque<Long> unappliedHeights = new ArrayDeque<>();

    private long remainingHoldTickCount;

    LagMonitor(BlockTree tree, CertifiedHead head) {
        this.tree = tree;
        this.head = head;
    }

    boolean isLagging() {
        return remainingHoldTickCount > 0;
    }

    void tick() {
        unappliedHeights.add(head.getHeight());
        while (!unappliedHeights.isEmpty()
                && (unappliedHeights.getFirst() <= tree.getRootHeight()
                        || unappliedHeights.size() > LAGGING_TICK_COUNT + 1)) {
            unappliedHeights.removeFirst();
        }
        if (unappliedHeights.size() > (isLagging() ? CURRENT_TICK_COUNT : LAGGING_TICK_COUNT)) {
            remainingHoldTickCount = HOLD_TICK_COUNT;
        } else if (isLagging()) {
            remainingHoldTickCount--;
        }
    }
}
