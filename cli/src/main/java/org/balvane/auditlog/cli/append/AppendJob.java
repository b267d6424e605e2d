package org.balvane.auditlog.cli.append;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.ProducerStream;

/** Runs an {@link AppendDelivery} on a background thread, while the caller's thread writes its receipts in order. */
final class AppendJob {
    /** The share of {@link AppendDelivery#MAX_PENDING_BYTES} that one write of receipts frees at most. */
    private static final int MAX_WRITE_BYTES = 4 << 20;

    private static final long POLL_MILLIS = 10;

    private final BlockingQueue<AppendDelivery.Saved> unwritten = new LinkedBlockingQueue<>();
    private final AppendDelivery delivery;
    private final AppendInput input;
    private final ResumeState state;
    private final ReceiptOutput receipts;
    private final LossCheck losses;

    AppendJob(
            ProducerStream stream,
            int shard,
            AppendInput input,
            EntryFactory entries,
            ResumeState state,
            ReceiptOutput receipts,
            LossCheck losses) {
        this.losses = losses;
        this.delivery = new AppendDelivery(stream, shard, input, entries, state, losses, unwritten::add);
        this.input = input;
        this.state = state;
        this.receipts = receipts;
    }

    /**
     * Appends the input from {@code first} on, and returns the number of its records.
     *
     * @param onProgress gets the input offset up to which entries are saved
     */
    long run(ResumePoint first, Duration timeout, LongConsumer onProgress)
            throws IOException, InterruptedException, ExecutionException {
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            delivery.deliverRecords(first);
            return true;
        });
        Thread.ofPlatform().name("append-submit").daemon().start(task);
        long receiptCount = first.ordinal();
        while (!task.isDone()) {
            AppendDelivery.Saved next = unwritten.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
            if (next == null) {
                delivery.checkProgress(timeout);
                continue;
            }
            List<AppendDelivery.Saved> batch = new ArrayList<>(List.of(next));
            for (int byteCount = next.byteCount(); byteCount < MAX_WRITE_BYTES && !unwritten.isEmpty(); ) {
                batch.add(unwritten.remove());
                byteCount += batch.getLast().byteCount();
            }
            receipts.write(batch.stream().map(AppendDelivery.Saved::entry).toList(), losses::addNewReceipt);
            losses.requireNoLoss();
            receiptCount += batch.size();
            batch.forEach(saved -> saved.written().complete(null));
            onProgress.accept(batch.getLast().endPosition());
        }
        var _ = task.get();
        Exception failure = input.getFailure();
        if (failure != null) {
            throw new CommandException(
                    ExitCode.BAD_INPUT,
                    failure.getMessage() + "; the first " + receiptCount + " entries have receipts"
                            + (receiptCount == 0 ? "" : ", and --resume with the whole input continues after them"));
        }
        state.checkInputEnd(receiptCount);
        return receiptCount;
    }
}
