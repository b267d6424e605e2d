package org.balvane.auditlog.consensus.pacemaker;

import java.util.Arrays;
import org.balvane.auditlog.consensus.congestion.BlockWindow;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.CheckpointVoter;
import org.balvane.auditlog.consensus.safety.CommitVoter;
import org.balvane.auditlog.consensus.safety.Elector;
import org.balvane.auditlog.consensus.safety.PrepareVoter;
import org.balvane.auditlog.consensus.sync.StatusExchange;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** While no checkpoint comes, repeats this node's status and newest votes, so that no lost message stalls the shard. */
public final class Retransmitter {

    private final Context context;
    private final BlockWindow window;
    private final Peers peers;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final Timeouts timeouts;
    private final StatusExchange status;
    private final PrepareVoter prepareVoter;
    private final CommitVoter commitVoter;
    private final CheckpointVoter checkpointVoter;
    private final Elector elector;
    private long certifiedHeight;
    private long certifiedMillis = Context.NEVER;
    private long sentMillis = Context.NEVER;

    public Retransmitter(
            Context context,
            BlockWindow window,
            Peers peers,
            BlockTree tree,
            CertifiedHead head,
            Timeouts timeouts,
            StatusExchange status,
            PrepareVoter prepareVoter,
            CommitVoter commitVoter,
            CheckpointVoter checkpointVoter,
            Elector elector) {
        this.context = context;
        this.window = window;
        this.peers = peers;
        this.tree = tree;
        this.head = head;
        this.timeouts = timeouts;
        this.status = status;
        this.prepareVoter = prepareVoter;
        this.commitVoter = commitVoter;
        this.checkpointVoter = checkpointVoter;
        this.elector = elector;
    }

    public void tick() {
        long now = context.getTimeMillis();
        if (head.getHeight() > certifiedHeight) {
            certifiedHeight = head.getHeight();
            certifiedMillis = now;
        }
        long intervalMillis = timeouts.getRetransmissionMillis();
        if (now - Math.max(sentMillis, certifiedMillis) >= intervalMillis
                && (now - certifiedMillis >= timeouts.getIdleIntervalMillis() + intervalMillis
                        || tree.getBlocks().stream()
                                .anyMatch(block -> now - block.getFirstSeenMillis()
                                        >= window.getBlockMillis() + intervalMillis))) {
            sentMillis = now;
            status.probeSome();
            resendVotes(context.getOtherVoters());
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
                checkpointVoter.getNewestVote())) {
            if (vote != null) {
                context.send(recipients, vote);
            }
        }
    }
}
