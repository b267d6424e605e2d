package org.balvane.auditlog.consensus.progress;

import java.util.ArrayDeque;
import java.util.Deque;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;

/**
 * Decides whether this node applies checkpoints so late that another node would give its clients their receipts sooner.
 * Time is counted in ticks, so a pause of the process is no lag.
 */
public final class LagMonitor {
    /** Longer than pulling a lost block takes: a client's change of node costs several round trips. */
    private static final long LAGGING_TICK_COUNT = 750 / Context.TICK_MILLIS;

    private static final long CURRENT_TICK_COUNT = 200 / Context.TICK_MILLIS;

    /** A node that has just caught up often falls behind again, because its code is not compiled yet. */
    private static final long HOLD_TICK_COUNT = 1000 / Context.TICK_MILLIS;

    private final BlockTree tree;
    private final CertifiedHead head;

    /** The certified height at each recent tick, without those that the root has reached. */
    private final Deque<Long> unappliedHeights = new ArrayDeque<>();

    private long remainingHoldTickCount;

    public LagMonitor(BlockTree tree, CertifiedHead head) {
        this.tree = tree;
        this.head = head;
    }

    public boolean isLagging() {
        return remainingHoldTickCount > 0;
    }

    public void tick() {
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
