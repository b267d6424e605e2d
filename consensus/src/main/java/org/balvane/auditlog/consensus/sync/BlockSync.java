package org.balvane.auditlog.consensus.sync;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.balvane.auditlog.consensus.message.HeaderRequest;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.PrepareVoter;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.MemberSet;

/** Finds the headers and whole payloads that pending blocks lack, and the peers that may hold them. */
final class BlockSync {
    private final Context context;
    private final PeerView peers;
    private final RequestScheduler<ItemKey> scheduler;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final RangeSync ranges;
    private final Predicate<PendingBlock> isReceiving;

    /** For each block, the peers that were asked for it in this term because their lock covers it. */
    private final Map<BlockKey, MemberSet> askedLockHolders = new HashMap<>();

    private long termStartMillis = Context.NEVER;

    BlockSync(
            Context context,
            PeerView peers,
            RequestScheduler<ItemKey> scheduler,
            BlockTree tree,
            VoteJournal votes,
            RangeSync ranges,
            Predicate<PendingBlock> isReceiving) {
        this.context = context;
        this.peers = peers;
        this.scheduler = scheduler;
        this.tree = tree;
        this.votes = votes;
        this.ranges = ranges;
        this.isReceiving = isReceiving;
    }

    /**
     * Returns what is missing. Endorsed blocks come first, the lowest first. Any other may be a faulty member's invention
     * that nobody supplies, so those follow, the required and the small ones first.
     */
    List<RequestScheduler.Demand<ItemKey>> findDemands() {
        List<PendingBlock> missing = new ArrayList<>();
        long precedingBytes = 0;
        long maxLength = 0;
        long knownHeight = tree.getRootHeight();
        boolean mayFollowCheckpoint = false;
        for (PendingBlock block : tree.getBlocks()) {
            if (block.findHeader() != null) {
                // Headers arrive backwards. Each unknown lower block may be the longest so far, and have a checkpoint.
                mayFollowCheckpoint |= block.getHeight() > knownHeight + 1;
                maxLength = Math.max(maxLength, block.getPayloadLength());
                long unknownCount = Math.max(0, block.getHeight() - knownHeight - 1);
                precedingBytes += unknownCount * maxLength + block.getPayloadLength();
                knownHeight = block.getHeight();
            }
            if (isMissing(block) && isNeeded(block) && isInReach(block, precedingBytes, mayFollowCheckpoint)) {
                missing.add(block);
            }
            mayFollowCheckpoint |= block.findCheckpointSignatures() != null;
        }
        missing.sort(Comparator.comparing((PendingBlock block) -> !isRequired(block))
                .thenComparingInt(block -> block.isEndorsed() ? -1 : block.getPayloadLength()));
        return missing.stream()
                .map(block -> block.findHeader() == null ? createHeaderDemand(block) : createPayloadDemand(block))
                .toList();
    }

    /** See {@link StateSync#requestFromLockHolder}. */
    void requestFromLockHolder(BlockId lock, int holder) {
        PendingBlock block = holder == context.self ? null : tree.find(BlockKey.of(lock));
        for (int depth = 0;
                depth < PrepareVoter.MAX_EARLY_DEPTH_BLOCKS && block != null && !block.isCommitted();
                depth++) {
            MemberSet asked = askedLockHolders.getOrDefault(block.getKey(), MemberSet.EMPTY);
            if (isMissing(block) && !asked.contains(holder) && !peers.includesHonestMember(asked)) {
                askedLockHolders.put(block.getKey(), asked.with(holder));
                scheduler.requestFrom(createPayloadDemand(block), holder);
            }
            block = block.findParent();
        }
    }

    void onTermChange() {
        askedLockHolders.clear();
        termStartMillis = context.getTimeMillis();
    }

    private static boolean isMissing(PendingBlock block) {
        return block.findBlock() == null && !block.isBusy();
    }

    private boolean isRequired(PendingBlock block) {
        return block.isRequired(votes.getTerm());
    }

    private boolean isNeeded(PendingBlock block) {
        if (block.findHeader() == null) {
            // Votes can overtake the proposal.
            return isRequired(block) || context.getTimeMillis() - block.getFirstSeenMillis() >= peers.getLateMillis();
        }
        return (isRequired(block) || block.isInTerm(context.getEpoch(), votes.getTerm())) && !isReceiving.test(block);
    }

    private boolean isInReach(PendingBlock block, long precedingBytes, boolean mayFollowCheckpoint) {
        if (block.findHeader() == null) {
            return block.getHeight() <= tree.getRootHeight() + BlockTree.MAX_PROPOSAL_DEPTH;
        }
        // The root cannot move without the blocks up to the next checkpoint, however far that is.
        return block.isProposed()
                || MemoryBudget.covers(context, tree, block, precedingBytes)
                || (!mayFollowCheckpoint
                        && MemoryBudget.estimateHeapBytes(
                                        precedingBytes, tree.getRoot().getHeader(), block.getHeader())
                                <= 2 * MemoryBudget.MAX_RANGE_BYTES
                        && !ranges.isAwaitingRange(block.getHeight()));
    }

    private RequestScheduler.Demand<ItemKey> createHeaderDemand(PendingBlock block) {
        BlockKey key = block.getKey();
        return new RequestScheduler.Demand<>(
                ItemKey.ofHeader(key),
                ReplySizes.countHeaderBytes(key.height() - tree.getRootHeight()),
                true,
                requestCount -> isAbandoned(block, requestCount) ? MemberSet.EMPTY : selectHolders(block, requestCount),
                peer -> context.send(peer, new HeaderRequest(key.height(), key.hash(), tree.getRootHeight())));
    }

    private RequestScheduler.Demand<ItemKey> createPayloadDemand(PendingBlock block) {
        BlockKey key = block.getKey();
        return new RequestScheduler.Demand<>(
                ItemKey.ofPayload(key),
                ReplySizes.countPayloadBytes(block.getPayloadLength()),
                true,
                requestCount -> {
                    MemberSet holders = selectHolders(block, requestCount);
                    return requestCount == 0 && isAwaitingMoreHolders(block, holders) ? MemberSet.EMPTY : holders;
                },
                peer -> context.send(peer, new PayloadRequest(key.height(), key.hash())));
    }

    /** A header of an earlier term matters only as evidence, and each faulty leader can name some that do not exist. */
    private boolean isAbandoned(PendingBlock block, int requestCount) {
        return !isRequired(block)
                && block.getFirstSeenMillis() < termStartMillis
                && requestCount > context.getCommittee().getFaultLimit();
    }

    private MemberSet selectHolders(PendingBlock block, int requestCount) {
        MemberSet usable = peers.getUsablePeers();
        BlockHeader header = block.findHeader();
        int leader = header == null ? votes.getLeader() : header.leader();
        MemberSet proposer = leader < 0 ? MemberSet.EMPTY : usable.intersect(MemberSet.of(leader));
        MemberSet claimants = block.getHolders()
                .union(isRequired(block) ? peers.selectAhead(block.getHeight() - 1) : MemberSet.EMPTY)
                .intersect(usable);
        // Faulty members can claim to hold a block and not answer. Where they may be most of the claimants, the
        // second request goes to the block's leader.
        boolean prefersLeader = requestCount == 1
                && !block.isCommitted()
                && claimants.size() <= 2 * context.getCommittee().getFaultLimit()
                && !proposer.isEmpty()
                && !scheduler.isReplyExpected(
                        item -> item.hash().equals(block.getKey().hash()), leader);
        if (prefersLeader) {
            return proposer;
        }
        MemberSet holders = claimants.union(proposer);
        return holders.isEmpty() ? usable : holders;
    }

    /**
     * Spreads a large block that few peers hold in two steps: each holder is asked by about the square root of the
     * member count, and the other nodes wait one timeout for those to announce it in their votes.
     */
    private boolean isAwaitingMoreHolders(PendingBlock block, MemberSet holders) {
        int voterCount = context.getVoterCount();
        int rank =
                Math.floorMod(context.getCommittee().getVoters().getRank(context.self) + block.getHeight(), voterCount);
        return block.getPayloadLength() > RequestWindow.MIN_BYTES
                && !holders.isEmpty()
                && rank >= holders.size() * Math.sqrt(voterCount)
                && scheduler.isNew(ItemKey.ofPayload(block.getKey()), holders.toArray()[0]);
    }
}
