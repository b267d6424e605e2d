package org.balvane.auditlog.consensus.recovery;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.TermKeeper;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Signer;
import org.jspecify.annotations.Nullable;

/**
 * Restarts a shard that has lost a quorum's disks, on the operator's order. The node counts as intact once it is locked on the order's recovery
 * point. Ordinary consensus then logs the order, which ends the epoch.
 */
public final class ShardRestart {
    private final Context context;
    private final Timeouts timeouts;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final TermKeeper terms;
    private final Recovery recovery;
    private final BranchSelector branches;
    private final Consumer<ControlRecord> publisher;

    /** Each member's newest vote for the point or a later root. An election needs a prepare certificate, which an archive lacks and a survivor can withhold. */
    private final Map<Integer, Prepare> baseVotes = new HashMap<>();

    private @Nullable SignedConfiguration order;
    private long sentMillis = Context.NEVER;

    public ShardRestart(
            Context context,
            Timeouts timeouts,
            BlockTree tree,
            VoteJournal votes,
            TermKeeper terms,
            Recovery recovery,
            BranchSelector branches,
            Consumer<ControlRecord> publisher) {
        this.context = context;
        this.timeouts = timeouts;
        this.tree = tree;
        this.votes = votes;
        this.terms = terms;
        this.recovery = recovery;
        this.branches = branches;
        this.publisher = publisher;
    }

    public void setOrder(SignedConfiguration newOrder) {
        order = newOrder;
        branches.recordOrder();
    }

    /** A receipt of this time would be beyond the recovery point, so the node takes no append. */
    public boolean isActive() {
        return order != null && context.getEpoch() < order.configuration().epoch();
    }

    public void onPrepare(int sender, Prepare vote) {
        if (isActive()) {
            baseVotes.put(sender, vote);
        }
    }

    public void tick() {
        if (!isActive()) {
            joinRestart();
        }
        RecoveryPoint point =
                order == null ? null : order.configuration().extension().findRecoveryPoint(context.config.shard());
        if (point == null || order == null || !isActive() || !context.isVoter()) {
            return;
        }
        if (!hasReached(point.block())) {
            certifyBase(point.block());
        } else if (recovery.hasHeardQuorum() && branches.isLockCurrent()) {
            // Once the shard has left this epoch, no quorum answers from it, so an old order has no effect.
            terms.enterWithoutProof(branches.getConfigurations()
                    .computeRestartTerm(point.shard(), order.configuration().epoch()));
            votes.trustBlankDisk();
            votes.allowWrites();
            supportRoot();
        }
        if (context.isRecovered()
                && context.getEpoch() + 1 == order.configuration().epoch()) {
            publisher.accept(tree.getRoot().createSuccessorRecord(order));
        }
    }

    /**
     * The signers are a quorum of the newest epoch, but need not be one of an earlier epoch that they must close. So a node without an order
     * follows an honest one into the restart term, once it is locked on the point too.
     */
    private void joinRestart() {
        long term = branches.findRestartTerm();
        if (term == Long.MAX_VALUE || votes.getTerm() >= term || !context.canVote()) {
            return;
        }
        ConfigurationChain known = branches.getConfigurations();
        int shard = context.config.shard();
        RecoveryPoint point = known.getConfiguration(known.findRecoveryEpoch(shard))
                .extension()
                .findRecoveryPoint(shard);
        MemberSet restarting =
                branches.selectPeers(status -> status.epoch() == context.getEpoch() && status.term() >= term);
        if (point != null
                && hasReached(point.block())
                && restarting.size() > context.getCommittee().getFaultLimit()) {
            terms.enterWithoutProof(term);
        }
    }

    private boolean hasReached(BlockId point) {
        PrepareCertificate lock = votes.get().lock();
        BlockId root = tree.getRoot().getId();
        return lock == null
                ? context.getEpoch() > point.epoch() && tree.getRoot().isEpochClosed()
                : !point.isAfter(lock.block()) && !root.isAfter(lock.block());
    }

    /** The admin keys have signed that {@code point} was locked or committed, so a new certificate for it conflicts with nothing. */
    private void certifyBase(BlockId point) {
        BlockId base = BinaryOperator.maxBy(BlockId.ORDER).apply(tree.getRoot().getId(), point);
        Signer signer = context.findSigner(context.getCommittee().configuration());
        if (signer == null
                || base.epoch() != context.getEpoch()
                || !tree.tryObtainLock(base, context.getOtherVoters(), votes.getTerm())
                || context.getTimeMillis() - sentMillis < timeouts.getRetransmissionMillis()) {
            return;
        }
        sentMillis = context.getTimeMillis();
        Prepare own = new Prepare(base, signer.sign(base.getPrepareMessage(context.getOrigin())));
        context.broadcast(own);
        baseVotes.put(context.self, own);
        Map<Integer, Signature> signatures = new HashMap<>();
        baseVotes.forEach((member, vote) -> {
            if (vote.block().equals(base)
                    && context.getCommittee()
                            .isSignedBy(member, base.getPrepareMessage(context.getOrigin()), vote.signature())) {
                signatures.put(member, vote.signature());
            }
        });
        if (signatures.size() >= context.getQuorum()) {
            votes.raiseLock(new PrepareCertificate(base, MemberSignatures.of(signatures)));
        }
    }

    /** A peer that reaches a survivor's checkpoint after the others still needs their votes for a lock on it. */
    private void supportRoot() {
        Signer signer = context.findSigner(context.getCommittee().configuration());
        BlockId root = tree.getRoot().getId();
        MemberSet requesters = context.getOtherVoters()
                .filter(member -> baseVotes.containsKey(member)
                        && baseVotes.get(member).block().equals(root));
        if (signer != null
                && !requesters.isEmpty()
                && !branches.getConfigurations().isRetained(tree.getRoot().getHeader())
                && context.getTimeMillis() - sentMillis >= timeouts.getRetransmissionMillis()) {
            sentMillis = context.getTimeMillis();
            context.send(requesters, new Prepare(root, signer.sign(root.getPrepareMessage(context.getOrigin()))));
        }
    }
}
