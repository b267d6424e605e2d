package org.balvane.auditlog.consensus.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.HistoryMissing;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.RangeMessage;
import org.balvane.auditlog.consensus.message.SnapshotReply;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.runtime.Alarm;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.Committer;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.ledger.LedgerState;

/**
 * Fetches what dissemination did not deliver: headers, certified ranges, whole payloads and snapshots. Its parts decide
 * what is missing, within the {@link MemoryBudget}, and one {@link RequestScheduler} sends every request.
 */
public final class StateSync {
    private final Context context;
    private final VoteJournal votes;
    private final PeerView view;
    private final PauseMeter pauses = new PauseMeter();
    private final RequestScheduler<ItemKey> scheduler;
    private final BacklogMonitor backlog;
    private final SnapshotSync snapshots;
    private final RangeSync ranges;
    private final BlockSync blocks;
    private final Alarm alarm;

    /** {@code isReceiving} tells whether dissemination may still deliver a block's payload, and {@code admitSnapshot} whether the log may skip to a verified state. */
    public StateSync(
            Context context,
            Peers peers,
            NetworkEstimator estimator,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            Committer committer,
            Predicate<PendingBlock> isReceiving,
            Predicate<LedgerState> admitSnapshot) {
        this.context = context;
        this.votes = votes;
        view = new PeerView(context, peers, estimator);
        scheduler = new RequestScheduler<>(Limits.MAX_MEMBER_COUNT, view, context.random);
        backlog = new BacklogMonitor(context, view, tree, head);
        snapshots = new SnapshotSync(context, view, scheduler, tree, head, committer, backlog, admitSnapshot);
        ranges = new RangeSync(context, view, scheduler, tree, head, committer);
        blocks = new BlockSync(context, view, scheduler, tree, votes, ranges, isReceiving);
        alarm = new Alarm(context);
    }

    public void advance() {
        Election election = votes.getElection();
        if (election != null && election.highestLock() != null) {
            requestFromLockHolder(election.highestLock().block(), votes.getLeader());
        }
        backlog.advance();
        long missedBytes = pauses.takeMissedBytes(context.getTimeMillis());
        if (missedBytes > 0) {
            view.onPause();
        }
        // The link would have carried these bytes during the pause, so they queue for less time than it lasted.
        scheduler.raiseWindow(missedBytes);
        List<RequestScheduler.Demand<ItemKey>> demands = new ArrayList<>();
        Optional.ofNullable(snapshots.findDemand()).ifPresent(demands::add);
        Optional.ofNullable(ranges.findDemand())
                .filter(_ -> !snapshots.isFarBehind())
                .ifPresent(demands::add);
        demands.addAll(blocks.findDemands());
        alarm.setNoLaterThan(scheduler.sendRequests(demands));
    }

    /**
     * Asks {@code holder} at once for the blocks of its lock that may have only early votes. One honest node may be alone
     * in holding them, and f faulty ones can claim to, so asking one peer after another would outlast the term.
     */
    public void requestFromLockHolder(BlockId lock, int holder) {
        blocks.requestFromLockHolder(lock, holder);
    }

    public void onCheckpoint(List<Block> checkpointed) {
        checkpointed.forEach(
                block -> pauses.recordCheckpointed(block.encodedPayload().length()));
    }

    public void onPeerConnected(int member) {
        scheduler.onReconnection(member);
    }

    public void onTermChange() {
        blocks.onTermChange();
    }

    /** Completes the request. The caller adds the headers to the tree. */
    public void onHeaderReply(int sender, HeaderReply reply) {
        if (!reply.headers().isEmpty()) {
            scheduler.onReply(
                    ItemKey.ofHeader(computeKey(reply.headers().getFirst())),
                    sender,
                    ReplySizes.countHeaderBytes(reply.headers().size()));
        }
    }

    /** Completes the request. The caller adds the payload to the tree. */
    public void onPayloadReply(int sender, PayloadReply reply) {
        scheduler.onReply(
                ItemKey.ofPayload(computeKey(reply.header())),
                sender,
                ReplySizes.countPayloadBytes(reply.payload().length()));
    }

    public void onRange(int sender, RangeMessage message) {
        List<BlockHeader> headers = message.range().getHeaders();
        if (MemoryBudget.isOversized(headers)) {
            // If no peer has a nearer checkpoint, only a snapshot gets past these blocks.
            snapshots.onHistoryMissing(sender, headers.getFirst().height());
        }
        ranges.onRange(sender, message.range());
    }

    public void onSnapshotReply(int sender, SnapshotReply reply) {
        snapshots.onSnapshot(sender, reply.snapshot());
    }

    public void onHistoryMissing(int sender, HistoryMissing missing) {
        snapshots.onHistoryMissing(sender, missing.height());
        scheduler.onRefusal(key -> key.height() == missing.height(), sender);
    }

    private static BlockKey computeKey(SignedHeader signed) {
        return BlockKey.of(signed.header().computeId());
    }
}
