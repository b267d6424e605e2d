package org.balvane.auditlog.consensus.recovery;

import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.StoredState;
import org.balvane.auditlog.consensus.Warning;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.consensus.message.RecoveryRequest;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.PrepareVoter;
import org.balvane.auditlog.consensus.safety.TermKeeper;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.sync.StatusExchange;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;

/**
 * Every start is a recovery, because a node cannot tell whether its disk is old. It learns the term, lock and
 * checkpoint of a quorum with intact disks and catches up to them; only then does it vote or confirm reads.
 */
public final class Recovery {

    private final Context context;
    private final Timeouts timeouts;
    private final Peers peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final HealthClock health;
    private final TermKeeper terms;
    private final PrepareVoter prepareVoter;
    private final StatusExchange status;
    private final BranchSelector branches;
    private final RecoveryLocks locks;

    /** The highest block that the disk held or named at start. A vote above it shows that the disk lost data. */
    private BlockId highestStored;

    private MemberSet answered = MemberSet.EMPTY;
    private MemberSet intactAnswered = MemberSet.EMPTY;

    /** The peers whose answer had no checkpoint. A node with a blank disk sends none. */
    private MemberSet emptyAnswered = MemberSet.EMPTY;

    private long requestedMillis = Context.NEVER;
    private long quorumMillis = Long.MAX_VALUE;
    private long targetHeight;
    private boolean rolledBack;
    private int recoveredEpoch;
    private long recoveredTerm;
    private long recoveredHealthMillis;

    public Recovery(
            Context context,
            Timeouts timeouts,
            Peers peers,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            HealthClock health,
            TermKeeper terms,
            PrepareVoter prepareVoter,
            StatusExchange status,
            BranchSelector branches) {
        this.branches = branches;
        this.context = context;
        this.timeouts = timeouts;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.health = health;
        this.terms = terms;
        this.prepareVoter = prepareVoter;
        this.status = status;
        this.locks = new RecoveryLocks(context, tree, votes);
        this.highestStored = tree.getRoot().getId();
    }

    /** Begins, once the tree holds what the disk held. */
    public void start(StoredState stored) {
        // The tree lacks the descendants of abandoned blocks, for which this node may also have voted.
        highestStored = Stream.concat(
                        stored.blocks().stream().map(block -> block.header().computeId()),
                        Stream.ofNullable(votes.get().earlyTip()))
                .reduce(tree.getRoot().getId(), BinaryOperator.maxBy(BlockId.ORDER));
        for (PendingBlock block : tree.getBlocks()) {
            // A block is on disk before it is prepared, and it is prepared only in a synced term.
            if (block.isDurable() && block.isInTerm(context.getEpoch(), votes.getTerm())) {
                prepareVoter.raisePreparedTip(block.getId());
            }
        }
        warnOfLostDisk();
    }

    /** An earlier boot may have cast a term vote in this term. */
    public boolean isInRecoveredTerm() {
        return votes.isCurrent(recoveredEpoch, recoveredTerm);
    }

    /** Returns whether this node forgot votes and no term begun since its recovery has been checkpointed. */
    public boolean isRolledBack() {
        BlockId root = tree.getRoot().getId();
        return rolledBack && root.epoch() <= recoveredEpoch && root.term() <= recoveredTerm;
    }

    /** Returns whether this node and the peers that have answered from its epoch or an earlier one are a quorum, intact or not. */
    boolean hasHeardQuorum() {
        return answered.size() + 1 >= context.getQuorum();
    }

    public long getRecoveredHealthMillis() {
        return recoveredHealthMillis;
    }

    public void onEpochChange() {
        warnOfLostDisk();
        answered = MemberSet.EMPTY;
        intactAnswered = MemberSet.EMPTY;
        quorumMillis = Long.MAX_VALUE;
        locks.clear();
    }

    public void onPeerConnected(int member) {
        if (!context.isRecovered()) {
            context.send(member, new RecoveryRequest(context.config.bootId()));
        }
    }

    public void onRequest(int sender, RecoveryRequest request) {
        Peers.Peer peer = peers.get(sender);
        peer.recordBootId(request.bootId());
        if (peers.tryServe(sender, status.estimateReplyBytes())) {
            context.send(
                    sender,
                    new RecoveryReply(
                            request.bootId(),
                            votes.isIntact(),
                            status.createStatus(),
                            votes.get().proof(),
                            votes.get().lock(),
                            votes.isBlank() ? null : head.get(),
                            peer.newestPrepare));
        }
    }

    public void onReply(int sender, RecoveryReply reply) {
        if (reply.nonce() != context.config.bootId()) {
            return;
        }
        status.recordStatus(sender, reply.status());
        // A reply from a later epoch cannot be verified yet. It is requested again after catching up.
        if (context.isRecovered()
                || getCountedPeers().contains(sender)
                || reply.status().epoch() > context.getEpoch()
                || (reply.proof() != null && !terms.onProof(sender, reply.proof()))
                || !context.verify(sender, () -> adopt(sender, reply))) {
            return;
        }
        answered = answered.with(sender);
        emptyAnswered = reply.checkpoint() == null ? emptyAnswered.with(sender) : emptyAnswered.without(sender);
        intactAnswered = reply.intact() ? intactAnswered.with(sender) : intactAnswered.without(sender);
    }

    public void advance() {
        if (context.isRecovered()) {
            return;
        }
        long now = context.getTimeMillis();
        locks.advance();
        discountRebuiltDisks();
        if (quorumMillis == Long.MAX_VALUE) {
            if (countAnswers() >= context.getQuorum()) {
                if (head.getHeight() == 0) {
                    votes.trustBlankDisk();
                }
                quorumMillis = now;
            } else if (now - requestedMillis >= timeouts.getRetransmissionMillis()) {
                requestedMillis = now;
                // While this node is catching up, its own lag explains a pending lock.
                MemberSet skipped = tree.getRootHeight() < targetHeight ? intactAnswered : getCountedPeers();
                context.send(context.getOtherVoters().subtract(skipped), new RecoveryRequest(context.config.bootId()));
            }
        }
        if (quorumMillis <= now
                && (answered.equals(context.getOtherVoters())
                        || now - quorumMillis >= timeouts.getRetransmissionMillis())
                && isCaughtUp()
                && branches.isLockCurrent()
                && !mayHaveVotedInLaterEpoch()) {
            votes.trustBlankDisk();
            votes.allowWrites();
            if (votes.isSynced()) {
                recoveredEpoch = context.getEpoch();
                recoveredTerm = votes.getTerm();
                recoveredHealthMillis = health.getMillis();
                locks.clear();
                context.markRecovered();
            }
        }
    }

    /** A directory that was initialized for a new cluster is a lost disk if its member has reported: the machine was rebuilt. */
    private void discountRebuiltDisks() {
        MemberSet reported = tree.getRoot().getReportedMembers();
        int previousCount = countAnswers();
        if (votes.isBlank() && reported.contains(context.self)) {
            votes.distrustBlankDisk();
            markRolledBack("the disk was initialized for a new cluster, but this member has voted before");
        }
        intactAnswered = intactAnswered.subtract(emptyAnswered.intersect(reported));
        if (countAnswers() < Math.min(previousCount, context.getQuorum())) {
            quorumMillis = Long.MAX_VALUE;
        }
    }

    private int countAnswers() {
        return getCountedPeers().size() + (votes.isIntact() && context.isVoter() ? 1 : 0);
    }

    private MemberSet getCountedPeers() {
        return intactAnswered.subtract(locks.getPendingPeers());
    }

    private boolean isCaughtUp() {
        PrepareCertificate lock = votes.get().lock();
        return (lock == null
                        || tree.tryObtainLock(lock.block(), lock.signatures().signers(), votes.getTerm()))
                && tree.getRootHeight() >= targetHeight;
    }

    /**
     * Retired members can stay in their last epoch and still be a quorum of it. One of them is locked on that epoch's last block, so a lost disk
     * recovers only in the next epoch.
     */
    private boolean mayHaveVotedInLaterEpoch() {
        PrepareCertificate lock = votes.get().lock();
        LedgerState locked = votes.isIntact() || lock == null ? null : tree.findState(BlockKey.of(lock.block()));
        return locked != null
                && !locked.getConfigurations()
                        .getNewest()
                        .getVoters()
                        .equals(context.getCommittee().getVoters());
    }

    private void adopt(int sender, RecoveryReply reply) throws VerificationException {
        Committee committee = context.getCommittee();
        CertifiedHeader checkpoint = reply.checkpoint();
        if (checkpoint != null
                && checkpoint.header().epoch() == context.getEpoch()
                && checkpoint.header().height() > head.getHeight()) {
            checkpoint.verify(committee);
            head.accept(checkpoint);
        }
        if (!intactAnswered.contains(sender)) {
            targetHeight = head.getHeight();
        }
        locks.add(sender, reply.lock());
        Prepare vote = reply.requesterVote();
        if (vote != null
                && vote.block().epoch() == context.getEpoch()
                && committee.isSignedBy(
                        context.self, vote.block().getPrepareMessage(committee.origin()), vote.signature())) {
            prepareVoter.raisePreparedTip(vote.block());
            if (vote.block().isAfter(highestStored)) {
                tree.trackRequired(BlockKey.of(vote.block()), MemberSet.EMPTY, votes.getTerm());
                markRolledBack("a peer holds this node's vote at height "
                        + vote.block().height() + ", whose block the disk lacks");
            }
        }
    }

    /** A learner starts on an empty disk, and has forgotten nothing. */
    private void warnOfLostDisk() {
        if (!votes.isIntact() && context.isVoter()) {
            markRolledBack("the disk is empty or has lost synced data");
        }
    }

    private void markRolledBack(String reason) {
        if (!rolledBack) {
            rolledBack = true;
            context.listener.onWarning(Warning.ROLLBACK, context.self, reason);
        }
    }
}
