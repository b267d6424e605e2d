package org.balvane.auditlog.consensus;

import java.util.Arrays;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** While no checkpoint comes, repeats this node's status and newest votes, so that no lost message stalls the shard. */
final class Retransmitter {
    private static final long IDLE_SLACK_MILLIS = 150;
    private static final long MIN_BUSY_STALL_MILLIS = 150;
    private static final long BEHIND_INTERVAL_MILLIS = 600;

    private final Context context;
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
    private long sentMillis = Peers.NEVER;

    Retransmitter(
            Context context,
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

    void tick() {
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

    void resend(MemberSet recipients) {
        context.send(recipients, status.createStatus());
        resendVotes(recipients);
    }

    void onVoteRequest(int sender) {
        if (context.peers.tryServe(sender, 0)) {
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
                        && tree.getBlocks().stream().anyMatch(block -> now - block.firstSeenMillis >= busyStallMillis));
    }
}
