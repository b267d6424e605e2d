package org.balvane.auditlog.consensus.recovery;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node on the branch that the disaster recoveries of its shard have continued. The branch that one has lost still has valid
 * signatures, and late survivors and liars offer it.
 */
public final class BranchSelector {
    /** A term without an election for this long has no quorum with the same checkpoint. */
    private static final long ELECTION_TIMEOUT_MILLIS = 5000;

    /** A survivor's checkpoint may have no other holder, so a restart waits only this long for its next block. */
    private static final long FETCH_TIMEOUT_MILLIS = 10_000;

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;

    /** What each peer last claimed. */
    private final @Nullable Status[] statuses = new Status[Limits.MAX_MEMBER_COUNT];

    /** The newest signed configurations that this node knows, which may be ahead of its log. */
    private ConfigurationChain known;

    /** The last term in which this node could vote, and since when. */
    private long votingTerm = -1;

    private long votingMillis;
    /** The root's height, and when it last moved or lacked no block beyond a recovery point. */
    private long fetchedHeight;

    private long fetchedMillis;
    private boolean hasOrder;
    private boolean isLossReported;

    public BranchSelector(Context context, BlockTree tree, VoteJournal votes, CertifiedHead head) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.known = tree.getRoot().getConfigurations();
    }

    public void addConfigurations(ConfigurationChain verified) {
        if (verified.getEpoch() > known.getEpoch()) {
            known = verified;
        }
    }

    ConfigurationChain getConfigurations() {
        return known;
    }

    /** This node is one of those that restart the shard. */
    void recordOrder() {
        hasOrder = true;
    }

    public void advance() {
        if (!hasOrder
                || head.getHeight() <= tree.getRootHeight()
                || known.isRetained(head.getHeader())
                || fetchedHeight != tree.getRootHeight()) {
            fetchedHeight = tree.getRootHeight();
            fetchedMillis = context.getTimeMillis();
        } else if (context.getTimeMillis() - fetchedMillis >= FETCH_TIMEOUT_MILLIS && !isLossReported) {
            isLossReported = true;
            context.listener.onUnavailableBranch();
        }
        if (context.isRecovered() && votingTerm != votes.getTerm()) {
            votingTerm = votes.getTerm();
            votingMillis = context.getTimeMillis();
        }
    }

    /** Returns whether this node's lock covers any checkpoint beyond the recovery point that it has taken, as its votes in a restart must. */
    boolean isLockCurrent() {
        BlockHeader newest = head.getHeader();
        PrepareCertificate lock = votes.get().lock();
        return !hasOrder
                || known.isRetained(newest)
                || (lock != null && !newest.computeId().isAfter(lock.block()));
    }

    public void recordStatus(int sender, Status status) {
        statuses[sender] = status;
    }

    /** Returns the other voters whose last status meets {@code condition}. */
    MemberSet selectPeers(Predicate<Status> condition) {
        return context.getOtherVoters().filter(member -> {
            Status status = statuses[member];
            return status != null && condition.test(status);
        });
    }

    /** Returns the first term of the restart whose recovery this node knows and has not activated, or {@link Long#MAX_VALUE}. */
    long findRestartTerm() {
        int shard = context.config.shard();
        int epoch = known.findRecoveryEpoch(shard);
        return epoch > context.getEpoch() ? known.computeRestartTerm(shard, epoch) : Long.MAX_VALUE;
    }

    /** Returns whether this node takes part in a restart. A receipt of that time would be beyond the recovery point. */
    public boolean isRestarting() {
        return votes.getTerm() >= findRestartTerm();
    }

    /** Returns whether {@code block} adds entries during a restart. */
    public boolean isBlockWithheld(LedgerState parent, Block block) {
        return block.header().treeSize() > parent.getHeader().treeSize()
                && block.header().term() >= findRestartTerm();
    }

    /** Returns whether this node may follow a peer's unverified {@code range}. Reports a lost branch if it proves one. */
    public boolean admitRange(int sender, CertifiedRange range) {
        BlockHeader last = range.last().header();
        if (!known.isRetained(last)) {
            // Peers also pass on a checkpoint whose blocks they lack, which would return after every timeout.
            Status status = statuses[sender];
            boolean isHeld =
                    !range.ancestors().isEmpty() || (status != null && status.committedHeight() >= last.height());
            return mayBeKept(last, isHeld);
        }
        if (last.epoch() <= known.getEpoch()
                && Stream.of(tree.getRoot().getHeader(), head.getHeader())
                        .anyMatch(own -> !known.isRetained(own) && contradicts(range, own))) {
            if (context.verify(sender, () -> range.verify(known.findCommittee(context.getOrigin(), last.epoch())))) {
                reportLoss();
            }
            return false;
        }
        return true;
    }

    /** Like {@link #admitRange}, for one checkpoint or none. */
    public boolean admitCheckpoint(int sender, @Nullable CertifiedHeader checkpoint) {
        return checkpoint == null || admitRange(sender, new CertifiedRange(List.of(), checkpoint));
    }

    /** Like {@link #admitRange}, for the checkpoint that {@code proof} may hold. */
    public boolean admitProof(int sender, @Nullable TermProof proof) {
        return !(proof instanceof TermProof.HandedOver handover) || admitCheckpoint(sender, handover.lastBlock());
    }

    /**
     * Returns whether the log may continue from the verified {@code snapshot}, which leaves a gap after the root. Nothing could then confirm a
     * root beyond a recovery point, so that counts as lost.
     */
    public boolean admitSnapshot(LedgerState snapshot) {
        addConfigurations(snapshot.getConfigurations());
        if (!known.isRetained(snapshot.getHeader())) {
            return mayBeKept(snapshot.getHeader(), true);
        }
        boolean isRootRetained = known.isRetained(tree.getRoot().getHeader());
        if (!isRootRetained) {
            reportLoss();
        }
        return isRootRetained;
    }

    /**
     * A restart keeps the blocks beyond its point that its election builds on. A node takes others only while no election may rest on its vote,
     * and none that end the epoch, since either would split the quorum between two branches.
     */
    private boolean mayBeKept(BlockHeader unconfirmed, boolean isHeldBySender) {
        if (unconfirmed.height() <= tree.getRootHeight()
                && !unconfirmed.computeId().isAfter(tree.getRoot().getId())) {
            return true;
        }
        int recoveryEpoch = known.findExcludingEpoch(unconfirmed);
        if (recoveryEpoch < known.findRecoveryEpoch(context.config.shard())) {
            // An earlier restart may have left this branch, so survivors could bring two.
            return false;
        }
        long restartTerm = known.computeRestartTerm(context.config.shard(), recoveryEpoch);
        Election election = votes.getElection();
        boolean isElecting = context.isRecovered() && context.getTimeMillis() - votingMillis < ELECTION_TIMEOUT_MILLIS;
        if (votes.getTerm() >= restartTerm && (isElecting || election != null)) {
            PrepareCertificate parent = election == null ? null : election.highestLock();
            return parent != null
                    && parent.block().term() < restartTerm
                    && !unconfirmed.computeId().isAfter(parent.block());
        }
        boolean leavesEpoch =
                unconfirmed.epoch() > context.getEpoch() || unconfirmed.handover() == Handover.CONFIGURATION;
        int waitingCount = selectPeers(status -> status.epoch() < recoveryEpoch).size() + (context.isVoter() ? 1 : 0);
        PrepareCertificate lock = votes.get().lock();
        return !(hasOrder && (leavesEpoch || !isHeldBySender))
                && (lock == null || lock.block().term() < restartTerm)
                && head.getHeader().term() < restartTerm
                && waitingCount >= context.getQuorum();
    }

    /** Returns whether the chain of {@code range} cannot hold {@code own}. */
    private static boolean contradicts(CertifiedRange range, BlockHeader own) {
        return range.getHeaders().stream()
                .anyMatch(header ->
                        (header.term() > own.term() && header.leadership().startHeight() <= own.height())
                                || (header.height() == own.height() + 1
                                        && !header.parentHash().equals(own.computeHash())));
    }

    private void reportLoss() {
        if (!isLossReported) {
            isLossReported = true;
            context.listener.onLostBranch(known);
        }
    }
}
