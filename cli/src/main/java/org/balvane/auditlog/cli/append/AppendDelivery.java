package org.balvane.auditlog.cli.append;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AppendException;
import org.balvane.auditlog.client.Delivery;
import org.balvane.auditlog.client.Producer;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.client.seal.ReplaySealer;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerState;
import org.jspecify.annotations.Nullable;

/**
 * Numbers, seals, journals and sends the records of an append. Those of earlier runs keep their numberings. All others get a new
 * one with its own nonce, so two copies of the resume files share only the records from before the copy.
 */
final class AppendDelivery implements Delivery.Store {
    /**
     * Bounds the entries between the input and the receipts file. It sets the rate of a large append, and its payload just
     * fits what a home node queues for its own member (journal/client-speed.md).
     */
    static final int MAX_PENDING_BYTES = 32 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 512;

    /** The receiver completes {@code written} once it has written the receipt. */
    record Saved(SavedEntry entry, int byteCount, long endPosition, CompletableFuture<Void> written) {}

    private final ProducerStream stream;
    private final int shard;
    private final AppendInput input;
    private final EntryFactory entries;
    private final ResumeState state;
    private final LossCheck losses;
    private final Consumer<Saved> onSaved;
    private final Delivery delivery = new Delivery(this, MAX_PENDING_BYTES, ENTRY_OVERHEAD_BYTES);
    private final Map<Long, EntryFactory.Prepared> unsavedByOrdinal = new ConcurrentHashMap<>();
    private volatile @Nullable Producer producer;
    private volatile long savedEnd;

    private long numberingEnd;

    private boolean isReplaying;

    AppendDelivery(
            ProducerStream stream,
            int shard,
            AppendInput input,
            EntryFactory entries,
            ResumeState state,
            LossCheck losses,
            Consumer<Saved> onSaved) {
        this.losses = losses;
        this.stream = stream;
        this.shard = shard;
        this.input = input;
        this.entries = entries;
        this.state = state;
        this.onSaved = onSaved;
    }

    /** Returns once the receipt of every record that the input yields is written. */
    void deliverRecords(ResumePoint first) throws IOException, InterruptedException, ExecutionException {
        savedEnd = first.ordinal();
        input.startPrefetch(delivery);
        ProducerState start = first.state();
        while (delivery.awaitEntry(savedEnd)) {
            isReplaying = start != null;
            numberingEnd = isReplaying ? state.findNumberingEnd(savedEnd) : Long.MAX_VALUE;
            Producer opened = stream.openProducer(shard, start != null ? start : startNumbering());
            producer = opened;
            Throwable failure = delivery.deliverRange(opened, savedEnd, numberingEnd);
            if (failure != null) {
                requireForeignConflict(failure);
            }
            start = failure == null ? state.findNumbering(savedEnd) : null;
        }
    }

    /** Fails if the entries have had no receipt for {@code timeout}. Any thread may call it. */
    void checkProgress(Duration timeout) {
        Producer current = producer;
        if (current != null && delivery.getStallTime().compareTo(timeout) >= 0) {
            throw createFailure(
                    ExitCode.UNAVAILABLE,
                    "shard " + shard + " gave no receipt within " + timeout.toMillis() + " ms"
                            + current.describeLastProblem());
        }
    }

    @Override
    public Entry loadEntry(long ordinal) throws IOException, InterruptedException {
        if (!unsavedByOrdinal.containsKey(ordinal)) {
            prepareBatch(ordinal);
        }
        return entries.updateEntry(Objects.requireNonNull(unsavedByOrdinal.get(ordinal)), ordinal);
    }

    @Override
    public CompletableFuture<?> storeReceipt(long ordinal, SavedEntry entry) {
        EntryFactory.Prepared prepared = Objects.requireNonNull(unsavedByOrdinal.remove(ordinal));
        savedEnd = ordinal + 1;
        int byteCount = prepared.entry().getEncodedLength() + ENTRY_OVERHEAD_BYTES;
        Saved saved = new Saved(entry, byteCount, prepared.endPosition(), new CompletableFuture<>());
        onSaved.accept(saved);
        return saved.written();
    }

    private void prepareBatch(long firstOrdinal) throws IOException, InterruptedException {
        ReplaySealer sealer = entries.sealer();
        if (sealer != null) {
            sealer.settleSessions(savedEnd);
            sealer.followRecipients(firstOrdinal, this::fetchSavedEnd);
        }
        List<AppendInput.Item> items = input.takePrefetched(numberingEnd - firstOrdinal);
        List<EntryFactory.Prepared> batch = entries.prepareEntries(items);
        state.journalRecords(
                items, batch.stream().mapToLong(EntryFactory.Prepared::digest).toArray());
        for (int index = 0; index < batch.size(); index++) {
            unsavedByOrdinal.put(firstOrdinal + index, batch.get(index));
        }
    }

    private long fetchSavedEnd() throws IOException, InterruptedException {
        try {
            return isReplaying
                    ? state.computeSavedEnd(
                            stream.fetchState(shard, stream.getId()).get().nextSequence())
                    : 0;
        } catch (ExecutionException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
        }
    }

    /** No record without a receipt may be able to enter the log under an earlier numbering. */
    private ProducerState startNumbering() throws IOException, InterruptedException, ExecutionException {
        ProducerState start = stream.fetchState(shard).get();
        losses.requireNoLoss();
        if (entries.sealer() != null) {
            entries.sealer().restartSessions(savedEnd);
        }
        state.storeNumbering(savedEnd, stream.getId(), start);
        stream.setRetained(true);
        return start;
    }

    /** Returns only if another client's entry has the sequence number of the first unsaved record. */
    private void requireForeignConflict(Throwable failure) throws IOException, ExecutionException {
        if (!(failure instanceof AppendException error)) {
            throw new ExecutionException(failure);
        }
        losses.requireNoLoss();
        if (error.getReason() != AppendException.Reason.CONFLICT) {
            throw createFailure(ExitCode.BAD_INPUT, error.getDetail());
        }
        if (entries.sealer() != null && entries.sealer().revertSessions(savedEnd)) {
            throw createFailure(ExitCode.UNAVAILABLE, "the shard has just saved entries of an earlier run");
        }
        if (!state.hasJournal()) {
            throw ResumeState.createMismatch(
                    "the log holds another entry for " + describeFirstUnsaved() + ", so its input may differ");
        }
    }

    private CommandException createFailure(int exitCode, String cause) {
        return new CommandException(
                exitCode,
                cause + "; " + savedEnd + " entries have receipts, and those from " + describeFirstUnsaved()
                        + " on may or may not be saved. Run the same command with --resume to continue without duplicates");
    }

    private String describeFirstUnsaved() {
        EntryFactory.Prepared first = unsavedByOrdinal.get(savedEnd);
        return first == null ? "entry " + (savedEnd + 1) : "line " + first.lineNumber();
    }
}
