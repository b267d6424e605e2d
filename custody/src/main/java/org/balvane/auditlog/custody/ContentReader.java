package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LruCache;
import org.jspecify.annotations.Nullable;

/** Reads the content of coded ranges at offsets, through a cache of 16 decoded runs. A sequential reader has the next
 * runs fetched ahead, since each takes a round trip; any other fetches only the stripes that it needs. Thread-safe. */
final class ContentReader {
    private static final int CACHED_RUN_COUNT = 16;

    private static final int MAX_PREFETCH_COUNT = 4;

    private final Source source;
    private final @Nullable Executor prefetchExecutor;
    private final LruCache<StripeRun, Bytes> runs = new LruCache<>(CACHED_RUN_COUNT);
    private final LruCache<StripeRun, Boolean> endStripes = new LruCache<>(CACHED_RUN_COUNT);
    private final Map<StripeRun, FutureTask<Bytes>> prefetches = new ConcurrentHashMap<>();

    interface Source {
        /** Adds cells to {@code decoder} until it has enough, or no more are available. */
        void collectCells(StripeRun run, StripeDecoder decoder) throws IOException;
    }

    /** Creates a sequential reader that fetches nothing ahead. */
    ContentReader(Source source) {
        this(source, null);
    }

    ContentReader(Source source, @Nullable Executor prefetchExecutor) {
        this.prefetchExecutor = prefetchExecutor;
        this.source = source;
    }

    /** Throws {@link HistoryUnavailableException} if too few fragments are available. */
    Bytes read(Custody custody, int offset, int length) throws IOException {
        FormatException.checkRange("content offset", offset, 0, custody.contentLength() - length);
        int stripeBytes = custody.code().getStripeBytes();
        int lastStripe = (offset + Math.max(0, length - 1)) / stripeBytes;
        boolean isSequential = isSequential(custody, offset, length);
        Encoder content = new Encoder(length);
        while (content.getLength() < length) {
            int position = offset + content.getLength();
            StripeRun run = StripeRun.findAt(custody, position);
            if (!isSequential && !runs.contains(run)) {
                int firstStripe = position / stripeBytes;
                run = new StripeRun(custody, firstStripe, Math.min(run.stripeCount(), lastStripe - firstStripe + 1));
            }
            Bytes decoded = isSequential ? readRun(run) : loadRun(run);
            int start = position - run.getContentOffset();
            content.writeRaw(decoded.slice(start, Math.min(decoded.length() - start, length - content.getLength())));
        }
        return content.toBytes();
    }

    RangeStart readStart(Custody custody) throws IOException {
        int length = new Decoder(read(custody, 0, Integer.BYTES)).readU32();
        return Decoder.decode(read(custody, Integer.BYTES, length), RangeStart::readFrom);
    }

    /** Returns whether a block starts in the stripe in which a recent one ended. A lookup's blocks and a proof's hashes lie far apart. */
    private boolean isSequential(Custody custody, int offset, int length) throws IOException {
        if (prefetchExecutor == null || length <= Hash.LENGTH) {
            return prefetchExecutor == null;
        }
        int stripeBytes = custody.code().getStripeBytes();
        // A header lies between two payloads.
        boolean isSequential = IntStream.of(offset, Math.max(0, offset - CodeParameters.CELL_BYTES))
                .anyMatch(start -> endStripes.contains(new StripeRun(custody, start / stripeBytes, 1)));
        var _ = endStripes.get(new StripeRun(custody, (offset + length - 1) / stripeBytes, 1), () -> true);
        return isSequential;
    }

    private Bytes readRun(StripeRun run) throws IOException {
        Custody custody = run.custody();
        if (prefetchExecutor != null
                && run.firstStripe() > 0
                && runs.contains(StripeRun.findAt(custody, run.getContentOffset() - 1))) {
            StripeRun next = run;
            for (int count = 0; count < MAX_PREFETCH_COUNT && next.getContentEnd() < custody.contentLength(); count++) {
                next = StripeRun.findAt(custody, next.getContentEnd());
                startPrefetch(next, prefetchExecutor);
            }
        }
        FutureTask<Bytes> prefetch = prefetches.get(run);
        if (prefetch != null) {
            try {
                prefetch.run();
                return prefetch.get();
            } catch (ExecutionException _) {
                // The caller gets the failure of its own attempt.
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while fetching " + custody.range());
            }
        }
        return loadRun(run);
    }

    private void startPrefetch(StripeRun run, Executor executor) {
        FutureTask<Bytes> task = new FutureTask<>(() -> {
            try {
                return loadRun(run);
            } finally {
                prefetches.remove(run);
            }
        });
        if (prefetches.size() < MAX_PREFETCH_COUNT
                && !runs.contains(run)
                && prefetches.putIfAbsent(run, task) == null) {
            executor.execute(task);
        }
    }

    private Bytes loadRun(StripeRun run) throws IOException {
        return runs.get(run, () -> {
            StripeDecoder decoder = new StripeDecoder(run);
            source.collectCells(run, decoder);
            return decoder.decode();
        });
    }
}
