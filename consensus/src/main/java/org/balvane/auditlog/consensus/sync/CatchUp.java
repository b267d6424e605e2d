package org.balvane.auditlog.consensus.sync;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.message.HistoryMissing;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.RangeRequest;
import org.balvane.auditlog.consensus.message.SnapshotRequest;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.Committer;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** Brings a node that is behind up to date: certified ranges of headers for {@link BlockFetcher}, or a snapshot. */
public final class CatchUp {
    private static final long RANGE_TIMEOUT_MILLIS = 400;
    private static final long SNAPSHOT_TIMEOUT_MILLIS = 2000;

    /** Replaces the snapshot timeout while the shard is stalled, because that exceeds the progress timeout. */
    private static final long STALLED_SNAPSHOT_TIMEOUT_MILLIS = 250;

    private static final long MIN_STALL_MILLIS = 300;

    /** No honest node leaves more than this between two stored checkpoints. */
    static final long MAX_RANGE_BYTES = 4 * DeliveryWindow.MAX_BYTES;

    /** Beyond this without a checkpoint, ranges are worth requesting: they let the root advance during the fetch. */
    private static final long MAX_UNRANGED_BYTES = 8 * 1024 * 1024;

    private final Context context;
    private final BlockFetcher fetcher;
    private final Peers peers;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final Committer committer;
    private final HealthClock health;
    private final SourceRotation rotation = new SourceRotation();
    private int source = -1;
    private long requestedMillis = Context.NEVER;
    private boolean snapshotRequested;

    /** The peers that lack the history above {@code missingRootHeight}. */
    private MemberSet missingPeers = MemberSet.EMPTY;

    private long missingRootHeight;

    public CatchUp(
            Context context,
            BlockFetcher fetcher,
            Peers peers,
            BlockTree tree,
            CertifiedHead head,
            Committer committer,
            HealthClock health) {
        this.context = context;
        this.fetcher = fetcher;
        this.peers = peers;
        this.tree = tree;
        this.head = head;
        this.committer = committer;
        this.health = health;
    }

    public void advance() {
        long now = context.getTimeMillis();
        if (now - requestedMillis < getTimeoutMillis()
                || tree.isFrozen()
                || (head.getHeight() == tree.getRootHeight()
                        && now - committer.getCommittedMillis() < MIN_STALL_MILLIS)) {
            return;
        }
        PendingBlock linked = findHighestLinkedCheckpoint();
        long linkedHeight = linked == null ? tree.getRootHeight() : linked.getHeight();
        MemberSet ahead = peers.select(peer -> peer.committedHeight > linkedHeight);
        if (source >= 0) {
            peers.avoid(source);
            source = -1;
        }
        requestedMillis = Context.NEVER;
        snapshotRequested = head.getHeight() - tree.getRootHeight()
                        > context.config.tuning().snapshotLagBlocks()
                || isHistoryMissing();
        if (snapshotRequested) {
            request(selectSnapshotHolders(), new SnapshotRequest(tree.getRootHeight()));
        } else if (!ahead.isEmpty() && (linkedHeight < head.getHeight() || linked == null) && hasRoom(linked)) {
            request(ahead, new RangeRequest(linkedHeight + 1));
        }
    }

    public void onRange(int sender, CertifiedRange range) {
        BlockHeader last = range.last().header();
        if (last.epoch() != context.getEpoch() || last.height() <= tree.getRootHeight()) {
            return;
        }
        List<BlockHeader> headers = range.getHeaders();
        PendingBlock linked = findHighestLinkedCheckpoint();
        long linkedHeight = linked == null ? tree.getRootHeight() : linked.getHeight();
        boolean extendsLinked = headers.getFirst().height() <= linkedHeight + 1
                && last.height() > linkedHeight
                && hasRoom(linked)
                && headers.stream()
                                .mapToLong(header -> header.payload().length())
                                .sum()
                        <= MAX_RANGE_BYTES;
        if ((!extendsLinked && last.height() <= head.getHeight())
                || !context.verify(sender, () -> range.verify(context.getCommittee()))) {
            return;
        }
        if (extendsLinked) {
            tree.trackRange(range, sender);
            if (!snapshotRequested) {
                finishRequest();
            }
        }
        head.accept(range.last());
    }

    public void onHistoryMissing(int sender, HistoryMissing missing) {
        if (missing.height() <= tree.getRootHeight()) {
            return;
        }
        missingPeers = (missingRootHeight == tree.getRootHeight() ? missingPeers : MemberSet.EMPTY).with(sender);
        missingRootHeight = tree.getRootHeight();
        peers.avoid(sender);
        if (sender == source && !snapshotRequested) {
            finishRequest();
        }
    }

    public void onSnapshot(int sender, Snapshot snapshot) {
        long height = snapshot.header().height();
        if (!snapshotRequested || !rotation.hasAsked(sender) || tree.isFrozen() || height <= tree.getRootHeight()) {
            return;
        }
        BlockId id = snapshot.header().computeId();
        PendingBlock stored = tree.find(BlockKey.of(id));
        boolean isStored = stored != null && stored.findState() != null;
        // Blocks on disk that the snapshot does not supersede may be prepared, and must stay reachable from the root.
        if (!isStored
                && tree.getBlocks().stream()
                        .anyMatch(block -> block.findState() != null
                                && block.getHeight() > height
                                && block.getId().isAfter(id))) {
            return;
        }
        try {
            LedgerState state = LedgerState.restore(context.config.genesis(), context.config.shard(), snapshot);
            finishRequest();
            if (isStored) {
                // Installing would drop the blocks, and this node may be one of the few that hold them.
                head.accept(snapshot.certified());
                return;
            }
            tree.installSnapshot(snapshot, () -> committer.moveRoot(List.of(), snapshot.certified(), state));
        } catch (VerificationException e) {
            context.reject(sender, e.getMessage());
        }
    }

    /** Returns whether an honest peer, or every peer that claims to be ahead, lacks the blocks above the root. */
    private boolean isHistoryMissing() {
        MemberSet lacking = missingRootHeight == tree.getRootHeight() ? missingPeers : MemberSet.EMPTY;
        // The fetcher does not ask a peer again, so refusals from before the root moved still count.
        for (PendingBlock block : tree.getBlocks()) {
            if (block.findBlock() == null) {
                lacking = lacking.union(fetcher.getLackingPeers(block));
            }
        }
        if (lacking.isEmpty()) {
            return false;
        }
        MemberSet ahead = peers.select(peer -> peer.committedHeight > tree.getRootHeight());
        // A checkpoint of a later epoch cannot raise the head, so a long stall also counts as being behind.
        boolean isBehind = head.getHeight() > tree.getRootHeight()
                || context.getTimeMillis() - committer.getCommittedMillis() >= SNAPSHOT_TIMEOUT_MILLIS;
        return lacking.size() > context.getCommittee().getFaultLimit()
                || (isBehind
                        && ahead.intersect(peers.getUsable()).subtract(lacking).isEmpty());
    }

    /** A peer that is stuck at the same root may have committed a few more blocks, so being slightly ahead shows little. */
    private MemberSet selectSnapshotHolders() {
        long midpointHeight = (tree.getRootHeight() + head.getHeight()) / 2;
        MemberSet farAhead = peers.select(peer -> peer.committedHeight > midpointHeight);
        // Up to f liars can claim any height.
        return farAhead.intersect(peers.getUsable()).size()
                        > context.getCommittee().getFaultLimit()
                ? farAhead
                : peers.select(peer -> peer.committedHeight > tree.getRootHeight());
    }

    private long getTimeoutMillis() {
        if (!snapshotRequested) {
            return RANGE_TIMEOUT_MILLIS;
        }
        // After a longer stall the term has ended anyway, and more copies of a large snapshot would only share the
        // link.
        boolean isNewStall = health.getMillis() - head.getAdvancedHealthMillis() < SNAPSHOT_TIMEOUT_MILLIS;
        return health.isStalled(head) && isNewStall ? STALLED_SNAPSHOT_TIMEOUT_MILLIS : SNAPSHOT_TIMEOUT_MILLIS;
    }

    private void request(MemberSet holders, Message message) {
        source = rotation.chooseSource(peers, holders);
        if (source >= 0) {
            rotation.recordRequest(source);
            context.send(source, message);
            requestedMillis = context.getTimeMillis();
        }
    }

    private void finishRequest() {
        source = -1;
        requestedMillis = Context.NEVER;
        rotation.clear();
    }

    private boolean hasRoom(@Nullable PendingBlock linked) {
        return linked == null
                || (linked.getHeader().handover() != Handover.CONFIGURATION
                        && Lookahead.covers(
                                context,
                                tree,
                                linked,
                                tree.sumPayloadBytes(block -> block.getHeight() <= linked.getHeight())));
    }

    /**
     * Returns the highest certified block whose headers are known all the way down to the root, with no two checkpoints on the way
     * further apart than memory can hold. Headers that were fetched backwards from a new block have none between them.
     */
    private @Nullable PendingBlock findHighestLinkedCheckpoint() {
        Set<BlockKey> linkedKeys =
                new HashSet<>(Set.of(BlockKey.of(tree.getRoot().getId())));
        PendingBlock highest = null;
        long uncertifiedBytes = 0;
        long unrangedBytes = 0;
        int unrangedCount = 0;
        for (PendingBlock block : tree.getBlocks()) {
            if (block.findHeader() != null && linkedKeys.contains(BlockKey.ofParent(block.findHeader()))) {
                linkedKeys.add(block.getKey());
                uncertifiedBytes += block.isProposed() ? 0 : block.getPayloadLength();
                unrangedBytes += block.isProposed() || block.isRanged() ? 0 : block.getPayloadLength();
                unrangedCount += block.isProposed() || block.isRanged() ? 0 : 1;
                if (uncertifiedBytes > MAX_RANGE_BYTES
                        || unrangedBytes > MAX_UNRANGED_BYTES
                        || unrangedCount > Lookahead.getRangeBlockCount(context)) {
                    break;
                }
                if (block.findCheckpointSignatures() != null) {
                    highest = block;
                    uncertifiedBytes = 0;
                    unrangedBytes = 0;
                    unrangedCount = 0;
                }
            }
        }
        return highest;
    }
}
