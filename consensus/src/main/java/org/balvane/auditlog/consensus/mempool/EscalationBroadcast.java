package org.balvane.auditlog.consensus.mempool;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.EscalationChunks;
import org.balvane.auditlog.consensus.message.EscalationChunks.BatchId;
import org.balvane.auditlog.consensus.message.EscalationChunks.Piece;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Priority;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/**
 * Erasure-coded reliable broadcast of escalations (journal/coded-escalations.md). The origin sends each peer one chunk,
 * which that peer relays to all. Any q - f chunks rebuild the batch, and a node that rebuilds it relays its own chunk too.
 * Once q - 1 peers have relayed a faulty origin's batch, q - f honest ones have, so the leader has it as well.
 */
public final class EscalationBroadcast {
    private static final class Batch {
        final long firstSeenMillis;

        /** By relay, until enough have arrived. */
        final Map<Integer, Piece> pieces = new TreeMap<>();

        MemberSet relays = MemberSet.EMPTY;
        boolean isCollecting = true;

        /** From decoding until q - 1 peers have relayed it. */
        @Nullable
        List<Escalation> escalations;

        /** Its part of {@link Origin#undeliveredWeight}. */
        long ownWeight;

        Batch(long firstSeenMillis) {
            this.firstSeenMillis = firstSeenMillis;
        }
    }

    /** What this node sends for one origin, per peer. */
    private static final class Origin {
        final Deque<Piece> unsent = new ArrayDeque<>();
        long undeliveredWeight;

        /** The batch bytes that may still be relayed in this tick. A long batch makes it negative. */
        long creditBytes;
    }

    private final Context context;
    private final Uplink uplink;
    private final ProgressTracker progress;
    private final VoteJournal votes;
    private final ServiceMeter service;
    private final CensorshipDetector detector;
    private final SequencedMap<BatchId, Batch> batches = new LinkedHashMap<>();
    private final List<Origin> origins;
    private final long[] collectedWeightByRelay;
    private List<Piece> ownPieces = List.of();
    private int nextOrigin;

    public EscalationBroadcast(
            Context context,
            Uplink uplink,
            ProgressTracker progress,
            VoteJournal votes,
            ServiceMeter service,
            CensorshipDetector detector) {
        this.context = context;
        this.uplink = uplink;
        this.progress = progress;
        this.votes = votes;
        this.service = service;
        this.detector = detector;
        this.collectedWeightByRelay = new long[Limits.MAX_MEMBER_COUNT];
        this.origins = Stream.generate(Origin::new)
                .limit(collectedWeightByRelay.length)
                .toList();
    }

    /** Returns the length at which this tick's batch must be closed, or 0 if the link or the relays have no room for one. */
    long getBatchLimitBytes() {
        // A relay may learn of a delivery later than this node.
        return origins.get(context.self).undeliveredWeight >= getMaxUndeliveredWeight() * 3 / 4
                ? 0
                : Math.min(
                        Limits.MAX_SUBMITTED_BUNDLE_BYTES,
                        getTickBytes() / 2 * createCode().dataChunkCount());
    }

    /** Call it at most once before each {@link #tick}, which sends the chunks. */
    void submitBatch(List<Escalation> escalations) {
        ownPieces = createCode().encodeBatch(context.self, escalations);
        chargeOrigin(getBatch(ownPieces.getFirst().batch()), ownPieces.getFirst());
    }

    public void onChunks(int sender, EscalationChunks message) {
        for (Piece piece : message.pieces()) {
            int origin = piece.batch().origin();
            if (!context.getCommittee().isVoter(origin)
                    || !acceptPiece(sender == origin ? context.self : sender, piece)) {
                context.reject(sender, "a chunk of " + piece.batch() + " has an invalid origin, length or Merkle path");
                return;
            }
        }
    }

    /** Sends each peer at most one message. */
    public void tick() {
        long expiryMillis = context.getTimeMillis() - Timeouts.STABLE_MILLIS;
        while (!batches.isEmpty() && batches.firstEntry().getValue().firstSeenMillis < expiryMillis) {
            Map.Entry<BatchId, Batch> expired = batches.pollFirstEntry();
            releasePieces(expired.getValue());
            Origin origin = origins.get(expired.getKey().origin());
            origin.undeliveredWeight -= expired.getValue().ownWeight;
            origin.unsent.removeIf(piece -> piece.batch().equals(expired.getKey()));
        }
        if (batches.isEmpty()) {
            return;
        }
        List<Piece> relayed = pollUnsentPieces(
                getTickBytes() - (ownPieces.isEmpty() ? 0 : ownPieces.getFirst().getLength()));
        // A follower that lags needs its link for blocks, and cannot judge the leader.
        MemberSet current = progress.getPeers(PeerState.CURRENT);
        for (int offset = 1; offset < context.getSlotCount(); offset++) {
            int peer = (context.self + offset) % context.getSlotCount();
            if (!context.getOtherVoters().contains(peer)) {
                continue;
            }
            List<Piece> pieces = new ArrayList<>(relayed);
            if (!ownPieces.isEmpty()) {
                pieces.add(ownPieces.get(context.getCommittee().getChunkIndex(peer, context.self)));
            }
            if (!pieces.isEmpty() && (current.contains(peer) || peer == votes.getLeader())) {
                context.send(peer, new EscalationChunks(pieces));
            }
        }
        ownPieces = List.of();
    }

    /** Returns false if {@code piece} is invalid. One that is not needed only shows that its relay knows the batch. */
    private boolean acceptPiece(int relay, Piece piece) {
        BatchId id = piece.batch();
        Batch known = batches.get(id);
        boolean isCollecting = known == null || known.isCollecting;
        if ((known != null && known.relays.contains(relay))
                || (relay == context.self
                        ? origins.get(id.origin()).undeliveredWeight >= getMaxUndeliveredWeight()
                        : collectedWeightByRelay[relay] >= Forwarder.OTHER_MEMBER_BYTES)) {
            return true;
        }
        if (isCollecting || relay == context.self) {
            if (!createCode().isProven(piece, context.getCommittee().getChunkIndex(relay, id.origin()))) {
                return false;
            }
            addPiece(relay, piece);
        }
        recordRelay(id, getBatch(id), relay);
        return true;
    }

    private void addPiece(int relay, Piece received) {
        // A slice would retain its whole message.
        Piece piece =
                new Piece(received.batch(), received.proof(), received.data().copy());
        Batch batch = getBatch(piece.batch());
        if (relay == context.self) {
            origins.get(piece.batch().origin()).unsent.add(piece);
            chargeOrigin(batch, piece);
        }
        if (batch.isCollecting) {
            batch.pieces.put(relay, piece);
            collectedWeightByRelay[relay] += computeWeight(piece);
            if (batch.pieces.size() == createCode().dataChunkCount()) {
                startDecoding(piece.batch(), batch);
            }
        }
    }

    private void startDecoding(BatchId id, Batch batch) {
        BatchCode code = createCode();
        @Nullable Bytes[] chunks = new Bytes[code.chunkCount()];
        batch.pieces.forEach(
                (relay, piece) -> chunks[context.getCommittee().getChunkIndex(relay, id.origin())] = piece.data());
        releasePieces(batch);
        context.compute(
                () -> code.decodeBatch(id, chunks), result -> result.ifPresent(decoded -> onDecoded(id, decoded)));
    }

    private void onDecoded(BatchId id, BatchCode.Decoded decoded) {
        Batch batch = batches.get(id);
        if (batch == null) {
            return;
        }
        batch.escalations = decoded.escalations();
        decoded.escalations().forEach(escalation -> detector.onDecoded(id.origin(), escalation));
        if (id.origin() != context.self && !batch.relays.contains(context.self)) {
            addPiece(
                    context.self,
                    decoded.pieces().get(context.getCommittee().getChunkIndex(context.self, id.origin())));
        }
        recordRelay(id, batch, context.self);
    }

    private void recordRelay(BatchId id, Batch batch, int relay) {
        batch.relays = batch.relays.with(relay);
        if (batch.escalations != null && batch.relays.with(id.origin()).size() >= context.getQuorum()) {
            batch.escalations.forEach(escalation -> detector.onDelivered(id.origin(), escalation));
            batch.escalations = null;
            origins.get(id.origin()).undeliveredWeight -= batch.ownWeight;
            batch.ownWeight = 0;
        }
    }

    /** Origins take turns. Each may have twice the rate at which an honest one streams, so that its queue drains. */
    private List<Piece> pollUnsentPieces(long byteLimit) {
        for (int member = 0; member < context.getSlotCount(); member++) {
            Origin origin = origins.get(member);
            origin.creditBytes = Math.min(origin.creditBytes, 0) + 2 * service.getStreamTickBytes(member);
        }
        List<Piece> pieces = new ArrayList<>();
        long byteCount = 0;
        for (int idleCount = 0; idleCount < context.getSlotCount() && byteCount < byteLimit; ) {
            Origin origin = origins.get(nextOrigin);
            nextOrigin = (nextOrigin + 1) % context.getSlotCount();
            Piece piece = origin.creditBytes > 0 ? origin.unsent.poll() : null;
            idleCount = piece == null ? idleCount + 1 : 0;
            if (piece != null) {
                origin.creditBytes -=
                        Math.max(BundlePool.QUEUE_COST_BYTES, piece.batch().length());
                byteCount += piece.getLength();
                pieces.add(piece);
            }
        }
        return pieces;
    }

    /** Returns what this node can send to every peer in this tick. */
    private long getTickBytes() {
        long tickBytes = Math.min(
                Limits.MAX_SUBMITTED_BUNDLE_BYTES,
                uplink.getRate()
                        * Context.TICK_MILLIS
                        / context.getOtherVoters().size());
        // Faulty peers can keep their own queues full with requests.
        MemberSet idle = context.getCommittee()
                .getVoters()
                .filter(member -> uplink.getBacklogBytes(Priority.CATCH_UP, member) <= tickBytes);
        return idle.size() >= context.getQuorum() ? tickBytes : 0;
    }

    /** All origins together stay within what a peer collects from this node. */
    private long getMaxUndeliveredWeight() {
        return Forwarder.OTHER_MEMBER_BYTES / context.getVoterCount();
    }

    private Batch getBatch(BatchId id) {
        return batches.computeIfAbsent(id, _ -> new Batch(context.getTimeMillis()));
    }

    private void chargeOrigin(Batch batch, Piece piece) {
        batch.ownWeight += computeWeight(piece);
        origins.get(piece.batch().origin()).undeliveredWeight += computeWeight(piece);
    }

    private void releasePieces(Batch batch) {
        batch.pieces.forEach((relay, piece) -> collectedWeightByRelay[relay] -= computeWeight(piece));
        batch.pieces.clear();
        batch.isCollecting = false;
    }

    /** The objects of a short piece and its batch take about as much memory as a packet. */
    private static long computeWeight(Piece piece) {
        return Math.max(Message.PACKET_BYTES, piece.getLength());
    }

    private BatchCode createCode() {
        return new BatchCode(
                context.getQuorum() - context.getCommittee().getFaultLimit(),
                context.getOtherVoters().size());
    }
}
