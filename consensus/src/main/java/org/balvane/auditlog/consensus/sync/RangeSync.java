package org.balvane.auditlog.consensus.sync;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.message.RangeRequest;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.Committer;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** Extends the chain of certified headers above the root, so that the root can advance while payloads are fetched. */
final class RangeSync {
    private final Context context;
    private final PeerView peers;
    private final RequestScheduler<ItemKey> scheduler;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final Committer committer;

    /** The end of the newest range that was added to the tree. */
    private long rangedHeight = -1;

    /** When no peer last claimed to be ahead. */
    private long currentMillis = Context.NEVER;

    /** Up to f peers whose ranges were short. Prompt payloads would make the scheduler forget that. */
    private MemberSet shortRangePeers = MemberSet.EMPTY;

    private @Nullable ItemKey missingRange;

    RangeSync(
            Context context,
            PeerView peers,
            RequestScheduler<ItemKey> scheduler,
            BlockTree tree,
            CertifiedHead head,
            Committer committer) {
        this.context = context;
        this.peers = peers;
        this.scheduler = scheduler;
        this.tree = tree;
        this.head = head;
        this.committer = committer;
    }

    /** Returns the next range if it is missing and fits the memory budget. */
    RequestScheduler.@Nullable Demand<ItemKey> findDemand() {
        missingRange = null;
        if (peers.selectAhead(tree.getRootHeight()).isEmpty()) {
            currentMillis = context.getTimeMillis();
            return null;
        }
        long waitedMillis = context.getTimeMillis() - Math.max(currentMillis, committer.getCommittedMillis());
        PendingBlock linked = findHighestLinkedCheckpoint();
        long linkedHeight = getHeight(linked);
        // A checkpoint of a later epoch cannot be verified yet and does not raise the head. So one range leads to the
        // next, and a root that has stopped is reason to ask.
        boolean isBehind = linkedHeight < head.getHeight()
                || linkedHeight == rangedHeight
                || (linked == null && waitedMillis >= peers.getLateMillis());
        if (!isBehind || !hasRoom(linked)) {
            return null;
        }
        MemberSet ahead = peers.selectAhead(linkedHeight).intersect(peers.getUsablePeers());
        if (ahead.isEmpty()) {
            return null;
        }
        MemberSet preferred = ahead.subtract(shortRangePeers);
        missingRange = ItemKey.ofRange(linkedHeight + 1);
        return new RequestScheduler.Demand<>(
                missingRange,
                ReplySizes.countHeaderBytes(MemoryBudget.getRangeBlockCount(context)),
                true,
                requestCount -> requestCount < preferred.size() ? preferred : ahead,
                peer -> context.send(peer, new RangeRequest(linkedHeight + 1)));
    }

    /** Returns whether a range is about to show whether there is a checkpoint at or below {@code height}. */
    boolean isAwaitingRange(long height) {
        return missingRange != null && missingRange.height() <= height && !scheduler.hasTimedOut(missingRange);
    }

    void onRange(int sender, CertifiedRange range) {
        BlockHeader last = range.last().header();
        List<BlockHeader> headers = range.getHeaders();
        recordReply(sender, headers);
        if (last.epoch() != context.getEpoch() || last.height() <= tree.getRootHeight()) {
            return;
        }
        PendingBlock linked = findHighestLinkedCheckpoint();
        boolean extendsLinked = headers.getFirst().height() <= getHeight(linked) + 1
                && last.height() > getHeight(linked)
                && hasRoom(linked)
                && !MemoryBudget.isOversized(headers);
        if ((!extendsLinked && last.height() <= head.getHeight())
                || !context.verify(sender, () -> range.verify(context.getCommittee()))) {
            return;
        }
        if (extendsLinked) {
            tree.trackRange(range, sender);
            rangedHeight = last.height();
            scheduler.recordShardRate(estimateBytesPerSecond(headers));
        }
        head.accept(range.last());
    }

    /** Returns the payload that the shard saved in one second of {@code headers}, or all of it if they cover less. */
    private static long estimateBytesPerSecond(List<BlockHeader> headers) {
        long durationMillis = headers.getLast().summary().timeMillis()
                - headers.getFirst().summary().timeMillis();
        return MemoryBudget.sumPayloadBytes(headers) * 1000 / Math.max(1000, durationMillis);
    }

    /** A peer that answers promptly with an unusable or needlessly short range must not become the preferred source. */
    private void recordReply(int sender, List<BlockHeader> headers) {
        ItemKey key = ItemKey.ofRange(headers.getFirst().height());
        if (!scheduler.isReplyExpected(key::equals, sender)) {
            return;
        }
        BlockHeader last = headers.getLast();
        long payloadBytes = MemoryBudget.sumPayloadBytes(headers);
        boolean isShort = headers.size() < MemoryBudget.RANGE_BLOCKS_PER_PEER
                && payloadBytes < DeliveryWindow.MAX_BYTES / MemoryBudget.RANGE_BLOCKS_PER_PEER
                && peers.includesHonestMember(
                        peers.selectAhead(last.height() + MemoryBudget.getRangeBlockCount(context)));
        if (isShort || last.epoch() != context.getEpoch() || MemoryBudget.isOversized(headers)) {
            shortRangePeers = (peers.includesHonestMember(shortRangePeers.with(sender))
                            ? MemberSet.EMPTY
                            : shortRangePeers)
                    .with(sender);
            scheduler.onRefusal(key::equals, sender);
        } else {
            scheduler.onReply(key, sender, ReplySizes.countHeaderBytes(headers.size()));
        }
    }

    private long getHeight(@Nullable PendingBlock linked) {
        return linked == null ? tree.getRootHeight() : linked.getHeight();
    }

    private boolean hasRoom(@Nullable PendingBlock linked) {
        return linked == null
                || (linked.getHeader().handover() != Handover.CONFIGURATION
                        && MemoryBudget.covers(
                                context,
                                tree,
                                linked,
                                tree.sumPayloadBytes(block -> block.getHeight() <= linked.getHeight())));
    }

    /**
     * Returns the highest certified block whose headers are known all the way down to the root. Headers that were fetched
     * backwards from a new block have no checkpoints between them, so a run of them counts only if a range is no shorter.
     */
    private @Nullable PendingBlock findHighestLinkedCheckpoint() {
        Set<BlockKey> linkedKeys =
                new HashSet<>(Set.of(BlockKey.of(tree.getRoot().getId())));
        PendingBlock highest = null;
        long runBytes = 0;
        int runBlockCount = 0;
        for (PendingBlock block : tree.getBlocks()) {
            BlockHeader header = block.findHeader();
            if (header == null || !linkedKeys.contains(BlockKey.ofParent(header))) {
                continue;
            }
            linkedKeys.add(block.getKey());
            if (!block.isProposed() && !block.isRanged()) {
                runBytes += block.getPayloadLength();
                runBlockCount++;
            }
            if (runBytes > Limits.MAX_PAYLOAD_BYTES || runBlockCount > MemoryBudget.getRangeBlockCount(context)) {
                break;
            }
            if (block.findCheckpointSignatures() != null) {
                highest = block;
                runBytes = 0;
                runBlockCount = 0;
            }
        }
        return highest;
    }
}
