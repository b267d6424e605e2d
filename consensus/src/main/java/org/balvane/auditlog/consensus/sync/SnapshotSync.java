package org.balvane.auditlog.consensus.sync;

import java.util.List;
import java.util.function.Predicate;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.SnapshotRequest;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.Committer;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** Continues from a snapshot when the blocks above the root are too many or too slow to fetch, or peers lack them. */
final class SnapshotSync {
    private record Verdict(@Nullable LedgerState state, String error) {}

    private final Context context;
    private final PeerView peers;
    private final RequestScheduler<ItemKey> scheduler;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final Committer committer;
    private final BacklogMonitor backlog;
    private final Predicate<LedgerState> admitSnapshot;

    /** The peers that have refused a block since the root reached {@link #refusedRootHeight}. */
    private MemberSet refusingPeers = MemberSet.EMPTY;

    private long refusedRootHeight;
    private int verifyingCount;

    SnapshotSync(
            Context context,
            PeerView peers,
            RequestScheduler<ItemKey> scheduler,
            BlockTree tree,
            CertifiedHead head,
            Committer committer,
            BacklogMonitor backlog,
            Predicate<LedgerState> admitSnapshot) {
        this.admitSnapshot = admitSnapshot;
        this.context = context;
        this.peers = peers;
        this.scheduler = scheduler;
        this.tree = tree;
        this.head = head;
        this.committer = committer;
        this.backlog = backlog;
    }

    /** A checkpoint of a later epoch cannot be verified yet, so the claim of an honest peer shows the lag too. */
    boolean isFarBehind() {
        long limitHeight = tree.getRootHeight() + context.config.tuning().snapshotLagBlocks();
        return head.getHeight() > limitHeight || peers.includesHonestMember(peers.selectAhead(limitHeight));
    }

    RequestScheduler.@Nullable Demand<ItemKey> findDemand() {
        if (verifyingCount > 0 || !isNeeded()) {
            return null;
        }
        return new RequestScheduler.Demand<>(
                ItemKey.SNAPSHOT,
                ReplySizes.countHeaderBytes(HeaderReply.MAX_HEADER_COUNT),
                false,
                this::selectHolders,
                peer -> context.send(peer, new SnapshotRequest(tree.getRootHeight())));
    }

    void onHistoryMissing(int sender, long height) {
        if (height > tree.getRootHeight()) {
            refusingPeers = getRefusingPeers().with(sender);
            refusedRootHeight = tree.getRootHeight();
        }
    }

    void onSnapshot(int sender, Snapshot snapshot) {
        if (!scheduler.isReplyExpected(ItemKey.SNAPSHOT::equals, sender)) {
            return;
        }
        if (snapshot.header().height() > getMidpointHeight()) {
            scheduler.onReply(
                    ItemKey.SNAPSHOT,
                    sender,
                    ReplySizes.countPayloadBytes(snapshot.state().length()));
        } else {
            scheduler.onRefusal(ItemKey.SNAPSHOT::equals, sender);
        }
        if (!isUsable(snapshot)) {
            return;
        }
        ConfigurationChain activated = tree.getRoot().getConfigurations();
        int shard = context.config.shard();
        verifyingCount++;
        context.compute(() -> restoreState(activated, shard, snapshot), verdict -> {
            verifyingCount--;
            if (verdict.state() == null) {
                context.reject(sender, verdict.error());
            } else if (context.getEpoch() == activated.getEpoch() && isUsable(snapshot)) {
                // The sender's encoding of the configurations may be padded.
                install(verdict.state().toSnapshot(snapshot.certified().signatures()), verdict.state());
            }
        });
    }

    /** Keys that {@code activated} has retired may have been stolen since, so they certify nothing above the root. */
    private static Verdict restoreState(ConfigurationChain activated, int shard, Snapshot snapshot) {
        int epoch = snapshot.header().epoch();
        if (epoch < activated.getEpoch()) {
            return new Verdict(
                    null,
                    "the snapshot is certified in epoch " + epoch + "; expected at least " + activated.getEpoch());
        }
        try {
            return new Verdict(
                    LedgerState.restore(activated.extendAll(snapshot.configurations()), shard, snapshot), "");
        } catch (VerificationException e) {
            return new Verdict(null, String.valueOf(e.getMessage()));
        }
    }

    private void install(Snapshot snapshot, LedgerState state) {
        if (isStored(snapshot.header().computeId())) {
            // Installing would drop the blocks, and this node may be one of the few that hold them.
            head.accept(snapshot.certified());
        } else if (admitSnapshot.test(state)) {
            tree.installSnapshot(snapshot, () -> committer.moveRoot(List.of(), snapshot.certified(), state));
        }
    }

    private boolean isNeeded() {
        return !tree.isFrozen() && (isFarBehind() || backlog.isDelayingShard() || isHistoryMissing());
    }

    private boolean isUsable(Snapshot snapshot) {
        BlockId id = snapshot.header().computeId();
        // Blocks on disk that the snapshot does not supersede may be prepared, and must stay reachable from the root.
        return isNeeded()
                && id.height() > tree.getRootHeight()
                && (isStored(id)
                        || tree.getBlocks().stream()
                                .noneMatch(block -> block.findState() != null
                                        && block.getHeight() > id.height()
                                        && block.getId().isAfter(id)));
    }

    private boolean isStored(BlockId id) {
        return tree.findState(BlockKey.of(id)) != null;
    }

    private MemberSet getRefusingPeers() {
        return refusedRootHeight == tree.getRootHeight() ? refusingPeers : MemberSet.EMPTY;
    }

    /** Returns whether an honest peer, or every peer that claims to be ahead, lacks the blocks above the root. */
    private boolean isHistoryMissing() {
        MemberSet refusing = getRefusingPeers();
        if (refusing.isEmpty()) {
            return false;
        }
        // A single peer of a later epoch cannot prove that it is ahead, so a long stall also counts as being behind.
        boolean isBehind = head.getHeight() > tree.getRootHeight()
                || context.getTimeMillis() - committer.getCommittedMillis() >= ProgressTracker.MAX_LAG_MILLIS;
        MemberSet ahead = peers.selectAhead(tree.getRootHeight()).intersect(peers.getUsablePeers());
        return peers.includesHonestMember(refusing)
                || (isBehind && ahead.subtract(refusing).isEmpty());
    }

    /** A peer that is stuck at the same root may have committed a few more blocks, so being slightly ahead shows little. */
    private MemberSet selectHolders(int requestCount) {
        MemberSet farAhead = peers.selectAhead(getMidpointHeight()).intersect(peers.getUsablePeers());
        return requestCount < farAhead.size() || peers.includesHonestMember(farAhead)
                ? farAhead
                : peers.selectAhead(tree.getRootHeight());
    }

    private long getMidpointHeight() {
        return (tree.getRootHeight() + head.getHeight()) / 2;
    }
}
