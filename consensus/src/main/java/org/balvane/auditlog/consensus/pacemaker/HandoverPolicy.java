package org.balvane.auditlog.consensus.pacemaker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.leader.Proposer;
import org.balvane.auditlog.consensus.progress.Debouncer;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.Committer;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.ledger.LedgerState;

/** Makes the leader hand over when its own disk or link is slow or a central member can lead, and renew its term when a node has an old disk. */
public final class HandoverPolicy {

    /** Degraded time counts up and other time counts down, so occasional stalls never add up to this. */
    private static final long DEGRADED_FOR_MILLIS = 2 * LedgerState.WINDOW_MILLIS;

    /** If the previous leader also left for slowness, the cause is probably not this one. */
    private static final long MIN_SPACING_MILLIS = 60_000;

    private static final long MAX_SPACING_MILLIS = 16 * MIN_SPACING_MILLIS;

    /** A liar can claim a rollback, so each member's claim ends at most one term a day. */
    private static final long ROLLBACK_SPACING_MILLIS = 24 * 3_600_000;

    private final Context context;
    private final Uplink uplink;
    private final Committer committer;
    private final ProgressTracker progress;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final NetworkEstimator estimator;
    private final Proposer proposer;
    private final Map<Integer, Long> rollbackHandoverMillis = new HashMap<>();
    private MemberSet rolledBack = MemberSet.EMPTY;
    private BlockHeader previousHeader;
    private long tenureStartMillis;
    private long spacingMillis;
    private Debouncer degraded = new Debouncer(DEGRADED_FOR_MILLIS);

    public HandoverPolicy(
            Context context,
            Uplink uplink,
            Committer committer,
            ProgressTracker progress,
            BlockTree tree,
            VoteJournal votes,
            NetworkEstimator estimator,
            Proposer proposer) {
        this.context = context;
        this.uplink = uplink;
        this.committer = committer;
        this.progress = progress;
        this.tree = tree;
        this.votes = votes;
        this.estimator = estimator;
        this.proposer = proposer;
        this.previousHeader = tree.getRoot().getHeader();
    }

    public void onCheckpoint(List<Block> blocks) {
        long now = context.getTimeMillis();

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
                    degraded = new Debouncer(DEGRADED_FOR_MILLIS);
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
        degraded.update(isSlow() || uplink.isNarrow() || isPartlyCutOff());
        if (degraded.isSet() && now - tenureStartMillis >= spacingMillis && context.permitsResignation()) {
            proposer.requestHandover(Handover.DEGRADED);
        }
        if (context.config.tuning().preferCentralLeader()
                && context.permitsResignation()
                && isCentralSuccessorReady()) {
            proposer.requestHandover(Handover.REMOTE);
        }
        if (!rolledBack.isEmpty() && tree.getRoot().canRenewTerm()) {
            proposer.requestHandover(Handover.ROLLBACK);
        }
    }

    /** A handover that only lowers the latency waits until the successor is current and no backlog has to move. */
    private boolean isCentralSuccessorReady() {
        int successor = tree.getRoot().findCentralSuccessor();
        return successor >= 0
                && progress.getPeers(PeerState.CURRENT).contains(successor)
                && !estimator.isSaturated(successor)
                && !estimator.areProcessorsSaturated();
    }

    /**
     * Relays keep this node's blocks committing, although many home nodes cannot forward to it. Liars and one lossy link
     * are too few for that.
     */
    private boolean isPartlyCutOff() {
        int silentCount = context.others.subtract(progress.getReachable()).size();
        return silentCount > context.getCommittee().getFaultLimit() + 1 + context.getStragglerLimit()
                && context.getTimeMillis() - committer.getCommittedMillis()
                        < DEGRADED_FOR_MILLIS - ProgressTracker.SILENCE_MILLIS;
    }

    /** Most members reach their quorum, and sync, in under half of this node's time and by a noticeable margin. */
    private boolean isSlow() {
        long limitMillis = estimator.computeOwnHopMillis(context.getWorkMillis()) / 2 - Context.TICK_MILLIS;
        return 2 * estimator.countPeers(heartbeat -> heartbeat.hopMillis() < limitMillis)
                > context.getCommittee().getMemberCount();
    }
}
