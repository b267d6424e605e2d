package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AppendException;
import org.balvane.auditlog.client.Producer;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.ProducerState;
import org.jspecify.annotations.Nullable;

/** Streams entries into one shard on a background thread, while the caller's thread writes their receipts in order. */
final class AppendJob {
    /**
     * Bounds the entries between the input and the receipts file. It sets the rate of a large append, and its payload just
     * fits what a home node queues for its own member (journal/client-speed.md).
     */
    static final int MAX_PENDING_BYTES = 32 << 20;

    /** The share of {@link #MAX_PENDING_BYTES} that one write of receipts frees at most. */
    private static final int MAX_WRITE_BYTES = 4 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 512;

    private sealed interface Event {}

    private static final class Submitted implements Event {
        final EntryPrefetcher.Prefetched prefetched;
        CompletableFuture<SavedEntry> result;

        Submitted(EntryPrefetcher.Prefetched prefetched, CompletableFuture<SavedEntry> result) {
            this.prefetched = prefetched;
            this.result = result;
        }
    }

    /** The record at {@code ordinal} starts a numbering, and is submitted once {@code started} is released. */
    private record NumberingReached(LaterNumberings numberings, long ordinal, Semaphore started) implements Event {}

    private record InputEnded(@Nullable Exception error) implements Event {}

    private final ProducerStream stream;
    private final int shard;
    private final EntrySource input;
    private final ReceiptFile receipts;
    private final Duration timeout;
    private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);
    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    private final @Nullable LaterNumberings laterNumberings;
    private volatile Producer producer;

    /** For a continued append without a journal, the number of its records that the log held at the start of this run. */
    private long initialSavedCount;

    /** Starts at the end of the stream's sequence, unless {@code continuation} has a state. */
    AppendJob(
            ProducerStream stream,
            int shard,
            ReceiptFile.@Nullable Continuation continuation,
            EntrySource input,
            ReceiptFile receipts,
            Duration timeout)
            throws IOException, InterruptedException, ExecutionException {
        this.stream = stream;
        this.shard = shard;
        this.receipts = receipts;
        this.input = input;
        this.timeout = timeout;
        this.laterNumberings = continuation == null ? null : continuation.laterNumberings();
        ProducerState start = continuation == null ? null : continuation.state();
        if (start != null) {
            resealUnsaved(start);
        }
        this.producer = stream.openProducer(shard, start != null ? start : startNumbering());
    }

    /** Appends the rest of the input; {@code onProgress} gets the input offset up to which entries are saved. */
    void run(LongConsumer onProgress) throws IOException, InterruptedException, ExecutionException {
        Thread.ofPlatform().name("append-submit").daemon().start(this::submitAll);
        while (true) {
            switch (events.take()) {
                case Submitted first -> {
                    List<SavedEntry> saved = new ArrayList<>(List.of(awaitSaved(first)));
                    int byteCount = getPendingBytes(first.prefetched);
                    Submitted last = first;
                    while (byteCount < MAX_WRITE_BYTES
                            && events.peek() instanceof Submitted next
                            && next.result.state() == Future.State.SUCCESS) {
                        events.remove();
                        saved.add(next.result.resultNow());
                        byteCount += getPendingBytes(next.prefetched);
                        last = next;
                    }
                    receipts.write(saved);
                    receipts.settleResealing(input);
                    pendingBytes.release(byteCount);
                    onProgress.accept(last.prefetched.endPosition());
                }
                case NumberingReached(LaterNumberings numberings, long ordinal, Semaphore started) -> {
                    startLaterNumbering(numberings, ordinal);
                    started.release();
                }
                case InputEnded(Exception error) -> {
                    if (error != null) {
                        throw new CommandException(
                                ExitCode.BAD_INPUT,
                                error.getMessage() + "; the first " + receipts.getReceiptCount()
                                        + " entries have receipts");
                    }
                    receipts.checkInputComplete();
                    stream.setRetained(false);
                    return;
                }
            }
        }
    }

    private static int getPendingBytes(EntryPrefetcher.Prefetched prefetched) {
        return prefetched.entry().getEncodedLength() + ENTRY_OVERHEAD_BYTES;
    }

    private ProducerState startNumbering() throws IOException, InterruptedException, ExecutionException {
        ProducerState state = stream.fetchState(shard).get();
        receipts.markNumbering(stream.getId(), state, input);
        stream.setRetained(true);
        return state;
    }

    /** Every record before {@code ordinal} has a receipt. */
    private void startLaterNumbering(LaterNumberings numberings, long ordinal)
            throws IOException, InterruptedException, ExecutionException {
        ProducerState state = numberings.findStart(ordinal);
        if (state == null) {
            state = stream.fetchState(shard).get();
            numberings.storeStart(ordinal, state);
        }
        producer.close();
        producer = stream.openProducer(shard, state);
    }

    /** Seals the records of an interrupted run that the log lacks for the current recipients. The first without a receipt follows {@code start}. */
    private void resealUnsaved(ProducerState start) throws IOException, InterruptedException, ExecutionException {
        receipts.settleResealing(input);
        if (laterNumberings == null) {
            initialSavedCount = receipts.getReceiptCount() + fetchEndSequence() - start.nextSequence();
        } else if (receipts.canReseal(input, 0)) {
            long endSequence = fetchEndSequence();
            long savedCount = endSequence - start.nextSequence();
            if (laterNumberings.getLastOrdinal() >= receipts.getReceiptCount()) {
                long ordinal = laterNumberings.getLastOrdinal();
                savedCount = ordinal
                        - receipts.getReceiptCount()
                        + endSequence
                        - Objects.requireNonNull(laterNumberings.findStart(ordinal))
                                .nextSequence();
            }
            if (savedCount >= 0 && receipts.canReseal(input, savedCount)) {
                receipts.resealRecords(input, savedCount);
            }
        }
    }

    private long fetchEndSequence() throws InterruptedException, ExecutionException {
        return stream.fetchState(shard, stream.getId()).get().nextSequence();
    }

    private void submitAll() {
        EntryPrefetcher prefetcher = new EntryPrefetcher(input);
        try {
            for (var items = prefetcher.takeAvailable(); !items.isEmpty(); items = prefetcher.takeAvailable()) {
                int firstIndex = 0;
                for (int index = 0; index < items.size(); index++) {
                    long ordinal = items.get(index).ordinal();
                    if (laterNumberings != null && laterNumberings.hasStartAt(ordinal)) {
                        submitBatch(prefetcher, items.subList(firstIndex, index));
                        firstIndex = index;
                        Semaphore started = new Semaphore(0);
                        events.add(new NumberingReached(laterNumberings, ordinal, started));
                        started.acquire();
                    }
                }
                submitBatch(prefetcher, items.subList(firstIndex, items.size()));
            }
            events.add(new InputEnded(prefetcher.getFailure()));
        } catch (IOException | InterruptedException | RuntimeException e) {
            events.add(new InputEnded(e));
        }
    }

    private void submitBatch(EntryPrefetcher prefetcher, List<EntrySource.Item> items)
            throws IOException, InterruptedException {
        if (items.isEmpty()) {
            return;
        }
        receipts.updateSealingSession(
                input, Math.max(initialSavedCount, items.getFirst().ordinal()));
        List<EntryPrefetcher.Prefetched> batch = prefetcher.sealBatch(items);
        receipts.recordSubmission(batch);
        for (EntryPrefetcher.Prefetched next : batch) {
            pendingBytes.acquire(getPendingBytes(next));
            synchronized (this) {
                events.add(new Submitted(next, submit(next)));
            }
        }
    }

    private CompletableFuture<SavedEntry> submit(EntryPrefetcher.Prefetched next)
            throws AppendException, InterruptedException {
        return producer.appendAsStored(producer.getNextSequence(), input.updateEntry(next.entry(), next.ordinal()));
    }

    private SavedEntry awaitSaved(Submitted first) throws IOException, InterruptedException, ExecutionException {
        while (true) {
            try {
                return first.result.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                throw createFailure(
                        ExitCode.UNAVAILABLE,
                        first,
                        "shard " + shard + " gave no receipt within " + timeout.toMillis() + " ms"
                                + producer.describeLastProblem());
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof AppendException failure)) {
                    throw e;
                }
                if (failure.getReason() != AppendException.Reason.CONFLICT) {
                    throw createFailure(ExitCode.BAD_INPUT, first, failure.getDetail());
                }
                if (receipts.revertResealing(input)) {
                    throw createFailure(
                            ExitCode.UNAVAILABLE, first, "the shard has just saved entries of an earlier run");
                }
                renumberFrom(first);
            }
        }
    }

    /** A conflict proves that no pending entry can be included under its sequence number, so all get new ones, and the current recipients. */
    private synchronized void renumberFrom(Submitted first)
            throws IOException, InterruptedException, ExecutionException {
        receipts.checkRenumbering(first.prefetched.lineNumber());
        producer = stream.openProducer(shard, startNumbering());
        first.result = submit(first.prefetched);
        for (Event event : events) {
            if (event instanceof Submitted later) {
                later.result = submit(later.prefetched);
            }
        }
    }

    private CommandException createFailure(int exitCode, Submitted first, String cause) {
        return new CommandException(
                exitCode,
                cause + "; " + receipts.getReceiptCount() + " entries have receipts, and those from line "
                        + first.prefetched.lineNumber()
                        + " on may or may not be saved. Run the same command again to continue without duplicates");
    }
}
