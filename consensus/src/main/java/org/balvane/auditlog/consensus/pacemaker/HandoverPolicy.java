package org.balvane.auditlog.consensus.pacemaker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.consensus.leader.Proposer;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.PipelineMetrics;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Report;

/** Makes the leader hand over when its own disk or link is slow, and renew its term when a node has an old disk. */
public final class HandoverPolicy {
    private static final long SLOW_WRITE_MILLIS = 250;
    private static final long SLOW_DISSEMINATION_MILLIS = 400;
    /** Well below {@link #DEGRADED_FOR_MILLIS}, so that a split without any quorum causes no handover. */
    private static final long RECENT_CHECKPOINT_MILLIS = 2500;

    /** Degraded time counts up and other time counts down, so occasional stalls never add up to this. */
    private static final long DEGRADED_FOR_MILLIS = 4000;

    /** If the previous leader also left for slowness, the cause is probably not this one. */
    private static final long MIN_SPACING_MILLIS = 60_000;

    private static final long MAX_SPACING_MILLIS = 16 * 60_000;

    /** A liar can claim a rollback, so each member's claim ends at most one term a day. */
    private static final long ROLLBACK_SPACING_MILLIS = 24 * 3_600_000;

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final PipelineMetrics metrics;
    private final Proposer proposer;
    private final Map<Integer, Long> rollbackHandoverMillis = new HashMap<>();
    private MemberSet rolledBack = MemberSet.EMPTY;
    private BlockHeader previousHeader;
    private long tenureStartMillis;
    private long spacingMillis;
    private long degradedMillis;
    private long checkpointMillis = Context.NEVER;

    public HandoverPolicy(
            Context context,
            Peers peers,
            BlockTree tree,
            VoteJournal votes,
            PipelineMetrics metrics,
            Proposer proposer) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.metrics = metrics;
        this.proposer = proposer;
        this.previousHeader = tree.getRoot().getHeader();
    }

    public void onCheckpoint(List<Block> blocks) {
        long now = context.getTimeMillis();
        checkpointMillis = now;
        for (Block block : blocks) {
            Handover handover = block.header().handover();
            if (handover == Handover.ROLLBACK) {
                rolledBack.forEach(member -> rollbackHandoverMillis.put(member, now));
            } else if (handover == Handover.DEGRADED || handover == Handover.VERDICT) {
                spacingMillis = now - tenureStartMillis > 2 * MAX_SPACING_MILLIS
                        ? MIN_SPACING_MILLIS
                        : Math.clamp(2 * spacingMillis, MIN_SPACING_MILLIS, MAX_SPACING_MILLIS);
            }
            if (block.header().isTermStart()) {
                rolledBack = MemberSet.EMPTY;
                if (!previousHeader.isTermRenewedBy(block.header().leader())) {
                    tenureStartMillis = now;
                    degradedMillis = 0;
                }
            }
            previousHeader = block.header();
            for (ControlRecord record : block.payload().records()) {
                if (record instanceof Report report
                        && report.observation().rolledBack()
                        && report.observation().term() == block.header().term()
                        && now - rollbackHandoverMillis.getOrDefault(report.observer(), Context.NEVER)
                                >= ROLLBACK_SPACING_MILLIS) {
                    rolledBack = rolledBack.with(report.observer());
                }
            }
        }
    }

    public void tick() {
        long now = context.getTimeMillis();
        if (!proposer.isLeader() || tree.getRoot().getHeader().term() != votes.getTerm()) {
            return;
        }
        long stepMillis =
                isDiskSlow() || isLinkSlow() || isPartlyCutOff() ? Context.TICK_MILLIS : -Context.TICK_MILLIS / 2;
        degradedMillis = Math.clamp(degradedMillis + stepMillis, 0, DEGRADED_FOR_MILLIS);
        if (degradedMillis == DEGRADED_FOR_MILLIS && now - tenureStartMillis >= spacingMillis) {
            proposer.requestHandover(Handover.DEGRADED);
        }
        if (!rolledBack.isEmpty() && tree.getRoot().canRenewTerm()) {
            proposer.requestHandover(Handover.ROLLBACK);
        }
    }

    /** The quorum finished voting on a block long before this node's disk finished one write. */
    private boolean isDiskSlow() {
        return context.getOldestWriteAgeMillis() >= SLOW_WRITE_MILLIS
                && tree.getBlocks().stream()
                        .anyMatch(block -> block.findCheckpointSignatures() != null
                                && context.getTimeMillis() - block.getCertifiedMillis() >= SLOW_WRITE_MILLIS / 2);
    }

    /**
     * Relays keep this node's blocks committing, although many home nodes cannot forward to it. Liars and one lossy link
     * are too few for that.
     */
    private boolean isPartlyCutOff() {
        int silentCount = context.others.subtract(peers.getReachable()).size();
        return silentCount > context.getCommittee().getFaultLimit() + 1 + context.getStragglerLimit()
                && context.getTimeMillis() - checkpointMillis < RECENT_CHECKPOINT_MILLIS;
    }

    /** The quorum prepares long after this node, which then votes quickly, and overload does not explain it. */
    private boolean isLinkSlow() {
        long disseminationMillis = metrics.getVoteMillis() - metrics.getCommitMillis();
        return disseminationMillis >= SLOW_DISSEMINATION_MILLIS
                && disseminationMillis >= 8 * metrics.getCommitMillis()
                && !metrics.isThroughputSufficient();
    }
}
