package org.balvane.auditlog.consensus.safety;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * Casts this node's prepare votes, along one chain per term. The vote for a coded block is early: it needs only the
 * header, so the votes travel while the chunks are relayed (journal/early-prepare.md).
 */
public final class PrepareVoter {
    /** A node that is further behind than this does not vote: its votes would be too late to count. */
    static final int MAX_VOTE_LAG_BLOCKS = BlockTree.MAX_PROPOSAL_DEPTH / 4;

    /** An early vote is at most this far above a valid block. It bounds the certified blocks that nobody holds. */
    public static final int MAX_EARLY_DEPTH_BLOCKS = 4;

    private final Context context;
    private final Predicate<PendingBlock> isReceiving;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final Convictions convictions;
    private final PrepareTally tally;

    /** The highest stored block that this member may have prepared. {@link VoteState#earlyTip} covers the others. */
    private @Nullable BlockId preparedTip;

    private @Nullable Prepare newestVote;
    private @Nullable EarlyPrepare newestEarlyVote;
    private boolean isAwaitingSync;

    public PrepareVoter(
            Context context,
            Predicate<PendingBlock> isReceiving,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            Convictions convictions,
            PrepareTally tally) {
        this.context = context;
        this.isReceiving = isReceiving;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.convictions = convictions;
        this.tally = tally;
    }

    /** Returns the newest vote of this term for a block on disk. */
    public @Nullable Prepare getNewestVote() {
        return newestVote;
    }

    /** Returns null unless the vote is above {@link #getNewestVote}. */
    public @Nullable EarlyPrepare getNewestEarlyVote() {
        return newestEarlyVote != null
                        && (newestVote == null || newestEarlyVote.block().isAfter(newestVote.block()))
                ? newestEarlyVote
                : null;
    }

    public @Nullable BlockId getHighestVoted() {
        EarlyPrepare earlyVote = getNewestEarlyVote();
        return earlyVote != null ? earlyVote.block() : newestVote == null ? null : newestVote.block();
    }

    /** Returns whether the last {@link #advance} left an early vote that lacks only the sync of the vote state. */
    public boolean isAwaitingSync() {
        return isAwaitingSync;
    }

    /** Adopts a block that this member prepared, or may have prepared, before it restarted. */
    public void raisePreparedTip(BlockId id) {
        if (preparedTip == null || id.isAfter(preparedTip)) {
            preparedTip = id;
        }
    }

    /** Votes reveal conflicting blocks. A block that {@code endedTerm} left without a vote is shown by its header instead. */
    public void onTermChange(long endedTerm) {
        newestVote = null;
        newestEarlyVote = null;
        List<SignedHeader> unvoted = tree.getBlocks().reversed().stream()
                .filter(block -> block.preparedMillis == Context.NEVER && block.isInTerm(context.getEpoch(), endedTerm))
                .map(block -> block.signedHeader)
                .filter(Objects::nonNull)
                .limit(HeaderReply.MAX_HEADER_COUNT)
                .toList();
        if (!unvoted.isEmpty()) {
            context.broadcast(new HeaderReply(unvoted));
        }
    }

    public void advance() {
        isAwaitingSync = false;
        if (!context.canVote() || !votes.isTermDurable()) {
            return;
        }
        for (PendingBlock block : tree.getBlocks()) {
            if (block.durable) {
                if (block.preparedMillis == Context.NEVER && isVotable(block)) {
                    prepare(block);
                }
            } else if (block.prepareSignature == null && isEarlyCandidate(block) && isVotable(block)) {
                prepareEarly(block);
            }
        }
    }

    private boolean isVotable(PendingBlock block) {
        return block.isInTerm(context.getEpoch(), votes.getTerm())
                && block.getHeight() > head.getHeight() - MAX_VOTE_LAG_BLOCKS
                && isOnOneChain(block, preparedTip)
                && isOnOneChain(block, votes.get().earlyTip())
                && !convictions.isLeaderConvicted(block.getHeader());
    }

    private boolean isOnOneChain(PendingBlock block, @Nullable BlockId tip) {
        if (tip == null || !votes.isCurrent(tip.epoch(), tip.term()) || tip.height() <= tree.getRootHeight()) {
            return true;
        }
        PendingBlock tipBlock = tree.find(BlockKey.of(tip));
        return block.descendsFrom(BlockKey.of(tip)) || (tipBlock != null && tipBlock.descendsFrom(block.key));
    }

    /**
     * The leader's headers must link the block to a valid one of the same term. So a term-start block, whose election is
     * in its payload, is always validated first, together with everything that it inherits.
     */
    private boolean isEarlyCandidate(PendingBlock block) {
        if (!isReceiving.test(block)) {
            return false;
        }
        PendingBlock current = block;
        for (int depth = 1; depth <= MAX_EARLY_DEPTH_BLOCKS; depth++) {
            if (current == null || current.invalid || !current.isInTerm(context.getEpoch(), votes.getTerm())) {
                return false;
            }
            LedgerState parent = tree.findState(BlockKey.ofParent(current.getHeader()));
            if (parent != null) {
                return votes.isCurrent(
                        parent.getHeader().epoch(), parent.getHeader().term());
            }
            current = current.parent;
        }
        return false;
    }

    private void prepare(PendingBlock block) {
        Signature earlySignature = block.prepareSignature;
        newestVote = new Prepare(block.getId(), earlySignature != null ? earlySignature : sign(block));
        block.preparedMillis = context.getTimeMillis();
        raisePreparedTip(block.getId());
        BlockId earlyTip = votes.get().earlyTip();
        if (earlyTip != null && !earlyTip.isAfter(block.getId())) {
            votes.update(votes.get().withEarlyTip(null, selectEarlyHeaders(null)));
        }
        if (earlySignature == null) {
            context.broadcast(newestVote);
        }
        tally.onOwnVote(newestVote);
    }

    /** Syncs the block's id and header first: no stored block would keep this node on that chain, or keep the evidence, after a restart. */
    private void prepareEarly(PendingBlock block) {
        BlockId id = block.getId();
        if (isCovered(id, votes.getDurable().earlyTip())) {
            newestEarlyVote = new EarlyPrepare(id, sign(block));
            context.broadcast(newestEarlyVote);
            tally.onOwnVote(new Prepare(id, newestEarlyVote.signature()));
            return;
        }
        isAwaitingSync = true;
        if (!isCovered(id, votes.get().earlyTip())) {
            votes.update(votes.get().withEarlyTip(id, selectEarlyHeaders(block)));
        }
    }

    /** Returns the newest headers of the unstored blocks that have an early vote, or get one with {@code tip}. */
    private List<SignedHeader> selectEarlyHeaders(@Nullable PendingBlock tip) {
        List<SignedHeader> previous = votes.get().earlyHeaders();
        return tree.getBlocks().reversed().stream()
                .filter(block -> !block.durable
                        && block.signedHeader != null
                        && ((tip != null && tip.descendsFrom(block.key)) || previous.contains(block.signedHeader)))
                .map(block -> Objects.requireNonNull(block.signedHeader))
                .limit(VoteState.MAX_EARLY_HEADER_COUNT)
                .toList();
    }

    private static boolean isCovered(BlockId id, @Nullable BlockId tip) {
        return tip != null && !id.isAfter(tip);
    }

    private Signature sign(PendingBlock block) {
        block.prepareSignature = context.getSigner().sign(block.getId().getPrepareMessage(context.getOrigin()));
        return block.prepareSignature;
    }
}
