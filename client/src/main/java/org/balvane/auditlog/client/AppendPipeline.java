package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.balvane.auditlog.client.AppendException.Reason;
import org.balvane.auditlog.client.SignedSequence.SignedBundle;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.transport.api.IncludedRun;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * Batches, signs and submits the entries of one producer in one shard until each has a verified receipt. A signed entry
 * keeps its sequence number on every retry and every node, which makes appends exactly-once.
 *
 * <p>With a given start state, the caller owns the numbering: entries never time out, and a conflict fails them.
 * Without one, the pipeline asks the shard for the state, and renumbers its entries after a proven conflict.
 *
 * <p>Any thread may call the methods that are not private; all other state is confined to the shard's event loop.
 */
final class AppendPipeline {
    /** An entry after an idle period is sent at once; under load, entries within this interval share a bundle. */
    private static final long MIN_BUNDLE_INTERVAL_NANOS = 4_000_000;

    /**
     * The interval is at least the wait for a receipt over this number, so it adds 3% to that wait. Each bundle costs the client, its node and
     * the leader a signature and a packet, again after every change of node or leader.
     */
    private static final int TARGET_OUTSTANDING_BUNDLE_COUNT = 16;

    private static final long MAX_BUNDLE_INTERVAL_NANOS = 100_000_000;

    private static final long TICK_MILLIS = 50;
    private static final long OVERLOAD_PAUSE_MILLIS = 25;
    /**
     * Under overload, an unsent entry is refused if its receipt would come later than this and than its caller's wait. It leaves half of
     * the three seconds in which such an entry gets an answer for a rise of the delay.
     */
    private static final long OVERLOAD_DEADLINE_MILLIS = 1500;

    private final ShardContext shard;
    private final ProducerId producer;
    private final ProducerCredential credential;
    private final boolean automatic;
    private final @Nullable ProducerSealing sealing;
    private final AppendBuffer buffer;
    private final Queue<PendingEntry> inbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean flushScheduled = new AtomicBoolean();
    private volatile long nextFlushNanos = System.nanoTime();

    /** Set once, when the pipeline stops: the error of each entry that was never signed. */
    private volatile @Nullable AppendException terminalError;

    private final Deque<PendingEntry> unsigned = new ArrayDeque<>();
    private final SendWindow window = new SendWindow(Futures::getTimeMillis);
    private final AppendLink link;
    private final StallDetector stallDetector;
    private final Hedger hedger;
    private final LagDetector lagDetector;
    private final LossDetector lossDetector;
    private final NodeLoadQuery loadQuery;
    private @Nullable SignedSequence sequence;
    private @Nullable CompletableFuture<ProducerState> stateQuery;
    private MemberSet rejectingMembers = MemberSet.EMPTY;
    private long firstUnexpiredSequence;
    private boolean paused;
    private boolean ticking;
    /** The buffered bytes of the signed entries without a receipt. Any thread may read it. */
    private volatile long signedBytes;

    /** Whether each run of bundles gets its own nonce, so that two copies of an idle process, as from a VM snapshot, sign different leaves. */
    private boolean renewsNonce;

    /** Whether a caller of {@link #prepare} waits for the state query, which must then keep its timeout. */
    private boolean isPreparing;

    AppendPipeline(
            ShardContext shard,
            ProducerId producer,
            ProducerCredential credential,
            @Nullable ProducerState start,
            @Nullable ProducerSealing sealing) {
        this.sealing = sealing;
        this.shard = shard;
        this.producer = producer;
        this.credential = credential;
        this.automatic = start == null;
        this.buffer = new AppendBuffer(shard.getOptions().maxBufferedBytes());
        this.link = new AppendLink(shard, this::resendAll, this::handleMessage);
        this.stallDetector = new StallDetector(shard, link);
        this.hedger = new Hedger(shard, link, window);
        this.loadQuery = new NodeLoadQuery(shard, hedger::leaveSlowUplink);
        this.lagDetector = new LagDetector(shard, link);
        this.lossDetector = new LossDetector(shard, producer);
        if (start != null) {
            startSequence(start);
        }
    }

    /** Queues {@code entry}, after waiting up to {@code waitMillis} for room in the buffer. */
    CompletableFuture<SavedEntry> submit(Entry entry, long waitMillis) throws AppendException, InterruptedException {
        return enqueueEntry(reserveBuffer(entry, waitMillis));
    }

    /** The caller passes the result to {@link #enqueueEntry} or {@link #releaseBuffer}. */
    PendingEntry reserveBuffer(Entry entry, long waitMillis) throws AppendException, InterruptedException {
        PendingEntry pending = new PendingEntry(entry, waitMillis);
        // Receipts free the buffer on this loop, so a completion callback that appends must not wait.
        long allowedMillis = shard.getLoop().inEventLoop() ? 0 : waitMillis;
        if (!buffer.tryReserve(pending.getBufferedBytes(), allowedMillis)) {
            throw createOverload();
        }
        return pending;
    }

    void releaseBuffer(PendingEntry pending) {
        buffer.release(pending.getBufferedBytes());
    }

    CompletableFuture<SavedEntry> enqueueEntry(PendingEntry pending) {
        inbox.add(pending);
        // Either stop() sees the entry in the inbox, or this thread sees the error.
        AppendException error = terminalError;
        if (error != null) {
            failInbox(error);
        } else if (!flushScheduled.get() && flushScheduled.compareAndSet(false, true)) {
            shard.scheduleNanos(nextFlushNanos - System.nanoTime(), this::flushInbox);
        }
        return pending.future;
    }

    /** Connects and finds the producer's state ahead of the first entry. */
    CompletableFuture<ProducerState> prepare() {
        return CompletableFuture.runAsync(link::connect, shard.getLoop())
                .thenComposeAsync(
                        _ -> {
                            isPreparing = true;
                            return queryState();
                        },
                        shard.getLoop());
    }

    boolean isStopped() {
        return terminalError != null;
    }

    boolean isWarmingUp() {
        return loadQuery.isWarmingUp();
    }

    long getSignedBytes() {
        return signedBytes;
    }

    String describeLastProblem() {
        return link.describeLastProblem();
    }

    /** Fails every entry without a receipt. Nothing is sent once the result completes. */
    CompletableFuture<Void> close() {
        return isStopped()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(
                        () -> stop(Reason.CLOSED, "the producer was closed"), shard::runNowOrOnLoop);
    }

    private void flushInbox() {
        if (isStopped()) {
            return;
        }
        long intervalNanos = Math.clamp(
                TimeUnit.MILLISECONDS.toNanos(window.getWaitedMillis()) / TARGET_OUTSTANDING_BUNDLE_COUNT,
                MIN_BUNDLE_INTERVAL_NANOS,
                MAX_BUNDLE_INTERVAL_NANOS);
        int entryCount = drainInbox();
        if (entryCount > 0) {
            nextFlushNanos = System.nanoTime() + intervalNanos;
        }
        if (entryCount > 1) {
            // More will come, and the caller that scheduled the next flush would wake this thread once more.
            shard.scheduleNanos(intervalNanos, this::flushInbox);
        } else {
            flushScheduled.set(false);
            var _ = drainInbox();
        }
        link.probeHome();
        sendBundles();
        if (!ticking) {
            ticking = true;
            shard.schedule(TICK_MILLIS, this::checkTimers);
        }
    }

    /** Returns the number of entries that it has moved. */
    private int drainInbox() {
        int previousCount = unsigned.size();
        for (PendingEntry pending = inbox.poll(); pending != null; pending = inbox.poll()) {
            unsigned.addLast(pending);
        }
        return unsigned.size() - previousCount;
    }

    private boolean isIdle() {
        return unsigned.isEmpty() && (sequence == null || sequence.isEmpty());
    }

    private CompletableFuture<ProducerState> queryState() {
        if (stateQuery == null) {
            long nonce = ProducerStateQuery.generateNonce();
            stateQuery = ProducerStateQuery.fetchSessionStart(
                    shard, producer, nonce, link::recordProblem, () -> !isIdle() && !isPreparing);
            shard.handle(
                    stateQuery,
                    state -> {
                        renewsNonce = automatic && state.withSessionNonce(nonce).equals(state);
                        if (!renewsNonce && shard.getOptions().isPlaintext()) {
                            stop(Reason.REJECTED, ProducerStateQuery.describeMissingNonce(shard.getShard()));
                            return;
                        }
                        startSequence(state);
                        sendBundles();
                    },
                    _ -> {
                        stateQuery = null;
                        isPreparing = false;
                    });
        }
        return stateQuery;
    }

    private void startSequence(ProducerState start) {
        sequence = new SignedSequence(shard.getOrigin(), producer, credential.key(), start);
        firstUnexpiredSequence = start.nextSequence();
    }

    /** Joins short bundles, because the new node looks each one up in its log, and answers each with a checkpoint. */
    private void resendAll() {
        window.clear();
        NodeConnection connection = link.getConnection();
        while (connection != null && sequence != null && !paused && window.hasRoom()) {
            List<SignedBundle> run = sequence.findJoinableRun(window.getEndSequence(), window.getMaxBundleBytes());
            if (run.isEmpty()) {
                break;
            }
            sendRun(connection, sequence, run);
        }
        sendBundles();
    }

    private void sendBundles() {
        if (isIdle() || isStopped()) {
            return;
        }
        link.connect();
        if (sequence == null) {
            var _ = queryState();
            return;
        }
        NodeConnection connection = link.getConnection();
        if (connection == null || paused) {
            return;
        }
        for (SignedBundle signed : sequence.getBundlesFrom(window.getEndSequence())) {
            if (!window.hasRoom()) {
                return;
            }
            sendRun(connection, sequence, List.of(signed));
        }
        if (automatic && window.hasRoom()) {
            // Under overload the oldest entry is about to expire, so it would be saved and still fail, as would all
            // after it.
            long marginMillis = Math.min(2 * window.getSteadyDelayMillis(), shard.getTimeoutMillis() / 2);
            expireUnsigned(Futures.getTimeMillis() - shard.getTimeoutMillis() + marginMillis);
            refuseLateEntries();
        }
        if (renewsNonce && sequence.isEmpty()) {
            sequence.replaceNonce(ProducerStateQuery.generateNonce());
        }
        // Entries are signed as late as possible: until then, a timeout can say that they are not saved.
        while (window.hasRoom() && !unsigned.isEmpty()) {
            SignedBundle signed = sequence.signNext(unsigned, window.getMaxBundleBytes(), Futures.getTimeMillis());
            addSignedBytes(signed.entries.stream()
                    .mapToLong(PendingEntry::getBufferedBytes)
                    .sum());
            sendRun(connection, sequence, List.of(signed));
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes it.
    private void addSignedBytes(long byteCount) {
        signedBytes += byteCount;
    }

    /** Refuses the entries that the buffer took before it adapted to an overload. */
    private void refuseLateEntries() {
        long now = Futures.getTimeMillis();
        long minWaitMillis =
                OVERLOAD_DEADLINE_MILLIS - Math.min(window.getSteadyDelayMillis(), OVERLOAD_DEADLINE_MILLIS * 3 / 4);
        while (buffer.isOverloaded()
                && !unsigned.isEmpty()
                && now - unsigned.getFirst().createdMillis
                        > Math.max(minWaitMillis, unsigned.getFirst().maxWaitMillis)) {
            fail(unsigned.removeFirst(), createOverload());
        }
    }

    private AppendException createOverload() {
        return new AppendException(
                Reason.OVERLOADED,
                false,
                (buffer.isOverloaded()
                                ? "shard " + shard.getShard()
                                        + " saves entries slower than they arrive, and its buffer is limited to "
                                : "the buffer of shard " + shard.getShard() + " holds ")
                        + buffer.getCapacityBytes() + " bytes without receipts" + link.describeLastProblem());
    }

    /** Sends the consecutive bundles of {@code run} as one. */
    private void sendRun(NodeConnection connection, SignedSequence current, List<SignedBundle> run) {
        long requestId = connection.send(new Request.Append(credential.certificate(), current.joinUnsaved(run)));
        for (SignedBundle signed : run) {
            signed.requestId = requestId;
            window.add(signed);
        }
        hedger.startTimer();
    }

    private void handleMessage(long requestId, Response message) {
        NodeConnection connection = link.getConnection();
        if (connection == null || sequence == null) {
            return;
        }
        try {
            switch (message) {
                case Response.Receipts receipts -> handleReceipts(sequence, receipts);
                case Response.Conflict(Receipt proof) -> {
                    shard.getVerified().verifyCurrent(proof.certified(), shard.getShard());
                    sequence.verifyConflict(proof);
                }
                case Response.PrunedConflict(long conflictSequence) -> {
                    sequence.recordUnprovedConflict(connection.getMember(), conflictSequence, shard.getFaultLimit());
                    link.failOver(
                            NodeSelector.Failure.UNREACHABLE,
                            new IOException("member " + connection.getMember()
                                    + " reports another, pruned entry at sequence " + conflictSequence));
                }
                case Response.Refusal refusal -> handleRefusal(connection.getMember(), requestId, refusal);
                default ->
                    throw new VerificationException(message.getClass().getSimpleName() + " does not answer an append");
            }
        } catch (VerificationException | UnavailableException e) {
            link.failOver(NodeSelector.Failure.classify(e), e);
        }
        if (sequence != null && sequence.isSuperseded()) {
            handleConflict(sequence, "the log holds another entry");
        }
        sendBundles();
    }

    private void handleReceipts(SignedSequence current, Response.Receipts receipts)
            throws VerificationException, UnavailableException {
        CertifiedCheckpoint certified = shard.getVerified().verifyCurrent(receipts.certified(), shard.getShard());
        window.recordCheckpoint(certified.checkpoint().height());
        for (IncludedRun run : receipts.runs()) {
            current.verifyRun(run, certified);
            long previousBytes = signedBytes;
            long waitedMillis = window.getWaitedMillis();
            current.drainSaved(
                    pending -> {
                        releaseBuffer(pending);
                        addSignedBytes(-pending.getBufferedBytes());
                        stallDetector.recordSaved(
                                pending.getBufferedBytes(),
                                certified.checkpoint().treeSize());
                        hedger.recordSaved(pending.entry.getEncodedLength());
                        pending.future.complete(Objects.requireNonNull(pending.saved));
                    },
                    window::removeSaved);
            if (signedBytes < previousBytes) {
                if (automatic) {
                    buffer.updateCapacity(previousBytes - signedBytes, signedBytes, isWarmingUp());
                }
                stallDetector.recordReceipt(waitedMillis);
                link.recordProgress();
                rejectingMembers = MemberSet.EMPTY;
            }
        }
        // A query begins with a handshake, and a light producer is neither refused nor held back by its node's uplink.
        if (window.getSentBytes() >= SendWindow.MIN_LIMIT_BYTES) {
            long unsignedMillis = unsigned.isEmpty() ? 0 : Futures.getTimeMillis() - unsigned.getFirst().createdMillis;
            loadQuery.queryNode(link.getConnection(), window.getWaitedMillis() + unsignedMillis);
        }
    }

    private void handleRefusal(int member, long requestId, Response.Refusal refusal) {
        if (!window.isOutstanding(requestId)) {
            return;
        }
        RefusedException problem = new RefusedException(member, refusal);
        if (refusal.reason() == RefusalReason.OVERLOADED) {
            link.recordProblem(problem);
            window.rewindTo(requestId);
            paused = true;
            shard.schedule(OVERLOAD_PAUSE_MILLIS, () -> {
                paused = false;
                sendBundles();
            });
            return;
        }
        link.failOver(NodeSelector.Failure.UNREACHABLE, problem);
        if (!refusal.reason().isRetryable()) {
            rejectingMembers = rejectingMembers.with(member);
            if (rejectingMembers.size() > shard.getFaultLimit()) {
                stop(Reason.REJECTED, String.valueOf(problem.getMessage()));
            }
        }
    }

    private void handleConflict(SignedSequence superseded, String cause) {
        for (PendingEntry pending : superseded.listUnsaved().reversed()) {
            if (pending.future.isCompletedExceptionally() && automatic) {
                releaseBuffer(pending);
            } else {
                unsigned.addFirst(pending);
            }
        }
        sequence = null;
        signedBytes = 0;
        stateQuery = null;
        window.clear();
        // A new connection cannot deliver answers about the superseded bundles.
        link.disconnect();
        AppendException ambiguity =
                sealing == null ? null : sealing.explainConflict(superseded.getFirstUnsavedSequence());
        if (ambiguity != null) {
            stop(ambiguity, ambiguity);
        } else if (!automatic) {
            stop(
                    Reason.CONFLICT,
                    cause + " of producer " + producer + " at or before sequence "
                            + superseded.getFirstUnsavedSequence());
        }
    }

    private void checkTimers() {
        if (isIdle() || isStopped()) {
            ticking = false;
            return;
        }
        shard.schedule(TICK_MILLIS, this::checkTimers);
        long now = Futures.getTimeMillis();
        if (automatic) {
            expireEntries(now - shard.getTimeoutMillis());
            refuseLateEntries();
        }
        SignedSequence checked = sequence;
        if (checked != null) {
            lossDetector.checkSequence(checked, () -> {
                if (checked.equals(sequence)) {
                    handleConflict(checked, "a disaster recovery has lost an entry");
                }
            });
        }
        lagDetector.checkLag(window.getWaitedMillis());
        if (findStall() != null) {
            // On busy hosts a handshake takes seconds, in which the receipts often arrive.
            link.dialReplacement(this::leaveStalledNode);
        }
        sendBundles();
    }

    /** Returns a description of the current node's stall, or null if it has not stalled. */
    private @Nullable IOException findStall() {
        NodeConnection connection = link.getConnection();
        if (connection == null || sequence == null || sequence.isEmpty()) {
            return null;
        }
        long signedMillis = sequence.getBundlesFrom(0).iterator().next().signedMillis;
        long waitedMillis = Futures.getTimeMillis() - Math.max(signedMillis, link.getConnectedMillis());
        return stallDetector.isStalled(connection, signedMillis, window.getSentBytes())
                ? new IOException("member " + connection.getMember() + " sent no receipt for " + waitedMillis + " ms")
                : null;
    }

    private void leaveStalledNode() {
        IOException stall = findStall();
        if (stall != null) {
            stallDetector.recordStall(Objects.requireNonNull(link.getConnection()));
            window.shrink();
            link.failOver(NodeSelector.Failure.STALLED, stall);
        }
    }

    /** Fails old entries. A signed one stays in the sequence and is retried, because later entries are chained to it. */
    private void expireEntries(long createdBeforeMillis) {
        if (sequence != null) {
            for (SignedBundle signed : sequence.getBundlesFrom(firstUnexpiredSequence)) {
                int offset = (int) Math.max(0, firstUnexpiredSequence - signed.bundle.getFirstSequence());
                for (; offset < signed.entries.size(); offset++) {
                    PendingEntry pending = signed.entries.get(offset);
                    if (pending.createdMillis > createdBeforeMillis) {
                        return;
                    }
                    pending.future.completeExceptionally(createTimeout(true));
                    firstUnexpiredSequence = signed.bundle.getFirstSequence() + offset + 1;
                }
            }
        }
        expireUnsigned(createdBeforeMillis);
    }

    private void expireUnsigned(long createdBeforeMillis) {
        while (!unsigned.isEmpty() && unsigned.getFirst().createdMillis <= createdBeforeMillis) {
            fail(unsigned.removeFirst(), createTimeout(false));
        }
    }

    private AppendException createTimeout(boolean mayBeSaved) {
        return new AppendException(
                Reason.TIMEOUT,
                mayBeSaved,
                "shard " + shard.getShard() + " gave no receipt in time for the timeout of " + shard.getTimeoutMillis()
                        + " ms" + link.describeLastProblem());
    }

    private void stop(Reason reason, String detail) {
        // A caller with its own numbering may have submitted any entry before, in an earlier process.
        stop(
                new AppendException(reason, reason != Reason.CONFLICT, detail),
                new AppendException(reason, !automatic && reason != Reason.CONFLICT, detail));
    }

    private void stop(AppendException signedError, AppendException unsignedError) {
        if (isStopped()) {
            return;
        }
        terminalError = unsignedError;
        link.close();
        if (stateQuery != null) {
            stateQuery.completeExceptionally(new UnavailableException(signedError.getDetail()));
        }
        if (sequence != null) {
            sequence.listUnsaved().forEach(pending -> fail(pending, signedError));
            sequence = null;
        }
        while (!unsigned.isEmpty()) {
            fail(unsigned.removeFirst(), unsignedError);
        }
        failInbox(unsignedError);
    }

    private void failInbox(AppendException error) {
        for (PendingEntry pending = inbox.poll(); pending != null; pending = inbox.poll()) {
            fail(pending, error);
        }
    }

    private void fail(PendingEntry pending, AppendException error) {
        releaseBuffer(pending);
        pending.future.completeExceptionally(error);
    }
}
