package org.balvane.auditlog.consensus.pacemaker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.consensus.congestion.CongestionController;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.leader.Proposer;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.progress.Debouncer;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.Committer;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.ledger.Backoff;

/** Makes the leader hand over when its own disk or link is slow, and renew its term when a node has an old disk. */
public final class HandoverPolicy {
    /** The time for the weaker signs of a fault, which outlasts every queue. */
    static final long LASTING_MILLIS = 10_000;

    /** Degraded time counts up and other time counts down, so occasional stalls never add up to this. */
    private static final long DEGRADED_FOR_MILLIS = 4000;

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
    private final ImpairmentHistory history = new ImpairmentHistory();
    private final Map<Integer, Long> rollbackHandoverMillis = new HashMap<>();
    private MemberSet rolledBack = MemberSet.EMPTY;
    private BlockHeader previousHeader;

    /** If the previous leader also left for slowness, the cause is probably not this one. */
    private Backoff backoff = Backoff.INITIAL;

    /** For how long each condition has held without interruption. Pauses of this process do not count. */
    private long slowDiskMillis;

    private long slowLinkMillis;
    private long slowRoundTripMillis;
    private Debouncer degraded = new Debouncer(DEGRADED_FOR_MILLIS);

    /** If the quorum needs this slow node, a new term takes seconds, which must not add to the pause of the same fault. */
    private Debouncer lastingSlowness = new Debouncer(LASTING_MILLIS);

    /** Faulty members and one broken link can cause it, so it never ignores {@link #backoff}. */
    private Debouncer lastingMinority = new Debouncer(LASTING_MILLIS);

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
                backoff = backoff.withHandover(block.header().summary().window());
            }
            if (block.header().isTermStart()) {
                rolledBack = MemberSet.EMPTY;
                if (!previousHeader.isTermRenewedBy(block.header().leader())) {
                    degraded = new Debouncer(DEGRADED_FOR_MILLIS);
                    lastingSlowness = new Debouncer(LASTING_MILLIS);
                    lastingMinority = new Debouncer(LASTING_MILLIS);
                }
            }
            previousHeader = block.header();
            history.recordBundleBytes(
                    now,
                    block.payload().bundles().stream()
                            .mapToLong(Bundle::getEncodedLength)
                            .sum());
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

        long ownHopMillis = estimator.computeOwnHopMillis(context.getWorkMillis());
        boolean isSlow = isSlowerThanMost(ownHopMillis) && !uplink.isQueueAtCommonLimit();
        history.recordTick(context.getTimeMillis(), proposer.isLeader(), isSlow);
        if (!proposer.isLeader() || tree.getRoot().getHeader().term() != votes.getTerm()) {
            slowDiskMillis = 0;
            slowLinkMillis = 0;
            return;
        }
        long writeAgeMillis = context.getOldestWriteAgeMillis();
        slowDiskMillis = isSlowerThanMost(writeAgeMillis) ? slowDiskMillis + Context.TICK_MILLIS : 0;
        updateSlowLink();
        // Liars and a few broken links are too few for this.
        boolean isCutOff = isPartlyCutOff(context.getCommittee().getFaultLimit() + 1 + context.getStragglerLimit());
        lastingSlowness.update(isSlow || isCutOff);
        lastingMinority.update(isPartlyCutOff(context.getVoterCount() - context.getQuorum()));
        degraded.update((isSlow && isSlowerThanQuorum(ownHopMillis)) || isCutOff);
        // Every node writes the same bytes, so leading does not slow a disk, and that cause needs no backoff.
        boolean isDiskFailing = slowDiskMillis > Context.TICK_MILLIS
                && Math.max(slowDiskMillis, writeAgeMillis) > Timeouts.MAX_PAUSE_MILLIS;
        // Followers allow a leader no time for its own link, and would depose it before the debouncer is set.
        boolean isLinkDelayed =
                slowLinkMillis > Timeouts.MAX_PAUSE_MILLIS && isSlowerThanQuorum(slowRoundTripMillis / 2);

        boolean isDegraded = degraded.isSet() || lastingSlowness.isSet() || lastingMinority.isSet() || isLinkDelayed;

        boolean isBackoffOver = tree.getRoot().getHeader().summary().window() >= backoff.getEndWindow();
        // Nor does leading cause a constant delay on a link that is not full, once that has outlasted every queue.
        boolean isLinkFailing = slowLinkMillis > LASTING_MILLIS;
        boolean isOwnFault =
                isDiskFailing || isLinkFailing || (lastingSlowness.isSet() && !history.canLoadExplainImpairment());
        if ((isOwnFault || (isDegraded && isBackoffOver)) && context.permitsResignation()) {
            proposer.requestHandover(Handover.DEGRADED);
        }
        if (!rolledBack.isEmpty() && tree.getRoot().canRenewTerm()) {
            proposer.requestHandover(Handover.ROLLBACK);
        }
    }

    /** A queue of this node's own making grows or drains, so only a constant delay counts. */
    private void updateSlowLink() {
        long roundTripMillis = estimator.computeNewestRoundTripMillis();
        if (slowLinkMillis == 0 || Math.abs(roundTripMillis - slowRoundTripMillis) > Context.TICK_MILLIS) {
            slowLinkMillis = 0;
            slowRoundTripMillis = roundTripMillis;
        }
        slowLinkMillis = isLinkSlow() ? slowLinkMillis + Context.TICK_MILLIS : 0;
    }

    /** Returns whether relays keep this node's blocks committing, although over {@code maxSilentCount} peers cannot reach it. */
    private boolean isPartlyCutOff(int maxSilentCount) {
        int silentCount =
                context.getOtherVoters().subtract(progress.getReachable()).size();
        return silentCount > maxSilentCount
                && context.getTimeMillis() - committer.getCommittedMillis()
                        < DEGRADED_FOR_MILLIS - ProgressTracker.SILENCE_MILLIS;
    }

    /**
     * Judges by the newest samples, which a pause or an outage that has ended does not raise. The leader meets a limit of
     * all links or processors first, so a queue of its own making has to last for {@link #DEGRADED_FOR_MILLIS}.
     */
    private boolean isLinkSlow() {
        // The controller soon takes any new delay for saturation. But a queue stays constant only in a full buffer.
        return (!uplink.isSaturated() || (slowLinkMillis > 0 && !isLosingPackets()))
                && !estimator.areProcessorsSaturated()
                && isSlowerThanMost(estimator.computeNewestRoundTripMillis() / 2);
    }

    private boolean isLosingPackets() {
        MemberSet lossy = context.getCommittee()
                .getVoters()
                .filter(member -> estimator.getSample(member).lossRate() > CongestionController.LOSS_THRESHOLD);
        return lossy.size() > context.getCommittee().getFaultLimit();
    }

    /** Most active members reach their quorum, and sync, in under half of {@code ownMillis} and by a noticeable margin. */
    private boolean isSlowerThanMost(long ownMillis) {
        return estimator.isMajority(heartbeat -> isFaster(heartbeat, ownMillis));
    }

    private boolean isSlowerThanQuorum(long ownMillis) {
        return estimator.countPeers(heartbeat -> isFaster(heartbeat, ownMillis)) >= context.getQuorum();
    }

    private static boolean isFaster(Heartbeat heartbeat, long ownMillis) {
        // Peers claim no longer hop, so beyond it equally slow nodes would appear faster.
        return heartbeat.hopMillis() < Math.min(ownMillis, ProgressTracker.MAX_LAG_MILLIS) / 2 - Context.TICK_MILLIS;
    }
}
