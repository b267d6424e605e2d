package org.balvane.auditlog.consensus.pacemaker;

import java.util.Arrays;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.PipelineMetrics;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.CheckpointVoter;
import org.balvane.auditlog.consensus.safety.CommitVoter;
import org.balvane.auditlog.consensus.safety.Committer;
import org.balvane.auditlog.consensus.safety.Elector;
import org.balvane.auditlog.consensus.safety.PrepareVoter;
import org.balvane.auditlog.consensus.sync.StatusExchange;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** While no checkpoint comes, repeats this node's status and newest votes, so that no lost message stalls the shard. */
public final class Retransmitter {
    private static final long IDLE_SLACK_MILLIS = 150;
    private static final long MIN_BUSY_STALL_MILLIS = 150;
    private static final long BEHIND_INTERVAL_MILLIS = 600;

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final HealthClock health;
    private final PipelineMetrics metrics;
    private final Committer committer;
    private final StatusExchange status;
    private final PrepareVoter prepareVoter;
    private final CommitVoter commitVoter;
    private final CheckpointVoter checkpointVoter;
    private final Elector elector;
    private long sentMillis = Context.NEVER;

    public Retransmitter(
            Context context,
            Peers peers,
            BlockTree tree,
            CertifiedHead head,
            HealthClock health,
            PipelineMetrics metrics,
            Committer committer,
            StatusExchange status,
            PrepareVoter prepareVoter,
            CommitVoter commitVoter,
            CheckpointVoter checkpointVoter,
            Elector elector) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.head = head;
        this.health = health;
        this.metrics = metrics;
        this.committer = committer;
        this.status = status;
        this.prepareVoter = prepareVoter;
        this.commitVoter = commitVoter;
        this.checkpointVoter = checkpointVoter;
        this.elector = elector;
    }

    public void tick() {
        long now = context.getTimeMillis();
        // A node that is merely behind is not needed for the quorum, and every peer would answer each status.
        boolean isShardAdvancing = head.getHeight() > tree.getRootHeight()
                && health.getMillis() - head.getAdvancedHealthMillis()
                        < MIN_BUSY_STALL_MILLIS + metrics.getBlockMillis() / 4;
        if (now - sentMillis >= (isShardAdvancing ? BEHIND_INTERVAL_MILLIS : StatusExchange.INTERVAL_MILLIS)
                && isStalled(now)) {
            sentMillis = now;
            resend(context.others);
            elector.resendVote();
        }
    }

    public void resend(MemberSet recipients) {
        context.send(recipients, status.createStatus());
        resendVotes(recipients);
    }

    public void onVoteRequest(int sender) {
        if (peers.tryServe(sender, 0)) {
            resendVotes(MemberSet.of(sender));
        }
    }

    private void resendVotes(MemberSet recipients) {
        for (Message vote : Arrays.<@Nullable Message>asList(
                prepareVoter.getNewestVote(),
                prepareVoter.getNewestEarlyVote(),
                commitVoter.getNewestVote(),
                checkpointVoter.getNewestFinalVote(),
                checkpointVoter.getNewestTentativeVote())) {
            if (vote != null) {
                context.send(recipients, vote);
            }
        }
    }

    private boolean isStalled(long now) {
        long waitedMillis = now - committer.getCommittedMillis();
        long busyStallMillis = MIN_BUSY_STALL_MILLIS + metrics.getBlockMillis();
        return waitedMillis >= metrics.getIdleIntervalMillis() + IDLE_SLACK_MILLIS
                || (waitedMillis >= MIN_BUSY_STALL_MILLIS
                        && tree.getBlocks().stream()
                                .anyMatch(block -> now - block.getFirstSeenMillis() >= busyStallMillis));
    }
}
