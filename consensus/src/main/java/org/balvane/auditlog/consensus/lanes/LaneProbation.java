package org.balvane.auditlog.consensus.lanes;

import java.util.Map;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.MemberSet;

/**
 * Counts complaints about missing bundles. A lane that many nodes missed in one block is on probation: leaders name its
 * bundles only after a quorum has acknowledged them. Every node counts, so probation outlasts the term.
 */
final class LaneProbation {
    /** The longest probation. A faulty lane can delay a few blocks in this time. */
    static final long DURATION_MILLIS = 6 * Timeouts.STABLE_MILLIS;

    private final Context context;
    private final BlockTable<Map<Integer, MemberSet>> complainantsByLane;
    private final long[] endMillis;
    private final long[] durationMillis;

    LaneProbation(Context context, BlockTree tree) {
        this.context = context;
        this.complainantsByLane = tree.createTable(TreeMap::new);
        this.endMillis = new long[context.getCommittee().getMemberCount()];
        this.durationMillis = new long[endMillis.length];
    }

    void recordComplaint(int sender, PendingBlock block, MemberSet lanes) {
        for (int lane : lanes.intersect(context.others.with(context.self))) {
            if (isConclusive(complainantsByLane.get(block).merge(lane, MemberSet.of(sender), MemberSet::union))
                    && !contains(lane)) {
                // A pause or a burst of loss can do the same to an honest lane, so the first probation is short.
                long now = context.getTimeMillis();
                durationMillis[lane] = Math.clamp(
                        wasRecent(lane) ? 4 * durationMillis[lane] : 0,
                        ProgressTracker.SILENCE_MILLIS,
                        DURATION_MILLIS);
                endMillis[lane] = now + durationMillis[lane];
            }
        }
    }

    boolean contains(int lane) {
        return context.getTimeMillis() < endMillis[lane];
    }

    boolean wasRecent(int lane) {
        return durationMillis[lane] > 0 && context.getTimeMillis() - endMillis[lane] < DURATION_MILLIS;
    }

    /** Returns whether so many nodes lack one lane's part of {@code block} that its leader sends it in chunks. */
    boolean needsCodedRepair(PendingBlock block) {
        return complainantsByLane.get(block).values().stream().anyMatch(this::isConclusive);
    }

    /** Faulty members and the few nodes that lose a batch by chance are not enough. */
    private boolean isConclusive(MemberSet complainants) {
        return complainants.size() > context.getCommittee().getFaultLimit() + context.getStragglerLimit();
    }
}
