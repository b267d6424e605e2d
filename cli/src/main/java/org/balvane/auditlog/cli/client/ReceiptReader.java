package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.balvane.auditlog.audit.LineChunks;
import org.balvane.auditlog.cli.source.LogSource;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.UnknownEpochException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.jspecify.annotations.Nullable;

/** Selects a receipt from a JSON Lines file, and learns newer epochs from the source as needed. */
final class ReceiptReader {
    private static final int THREAD_COUNT = 8;

    private record Line(long number, Bytes text) {}

    private final LogSource source;
    private final Path file;
    private final int shard;
    private final Predicate<Receipt> filter;

    private ReceiptReader(LogSource source, Path file, int shard, Predicate<Receipt> filter) {
        this.source = source;
        this.file = file;
        this.shard = shard;
        this.filter = filter;
    }

    /** Returns the verified receipt whose tree holds the entries of all receipts of {@code shard}. Throws if a disaster has lost one. */
    static @Nullable Receipt findCovering(LogSource source, Path file, int shard)
            throws IOException, VerificationException, InterruptedException {
        // A recovery cuts off the end of the log, so it keeps all entries of an epoch if it keeps the last.
        Map<Integer, Receipt> lastReceiptsByEpoch = new ConcurrentHashMap<>();
        Receipt largest = findLargest(source, file, shard, receipt -> {
            lastReceiptsByEpoch.merge(
                    receipt.certified().checkpoint().epoch(),
                    receipt,
                    BinaryOperator.maxBy(Comparator.comparingLong(Receipt::index)));
            return true;
        });
        for (Receipt last : lastReceiptsByEpoch.values()) {
            source.getConfigurations().verifyRetained(last.certified().checkpoint(), last.index());
        }
        return largest;
    }

    /** Returns the verified receipt of {@code shard} with the largest tree among those that pass {@code filter}. */
    static @Nullable Receipt findLargest(LogSource source, Path file, int shard, Predicate<Receipt> filter)
            throws IOException, VerificationException, InterruptedException {
        Receipt largest = new ReceiptReader(source, file, shard, filter).searchFile();
        if (largest != null) {
            largest.verify(source.getConfigurations());
        }
        return largest;
    }

    /** Returns the receipt of the entry at {@code index} with its proof and signatures verified, even if a disaster may have lost it. */
    static @Nullable Receipt findSigned(LogSource source, Path file, int shard, long index)
            throws IOException, VerificationException, InterruptedException {
        Receipt receipt = new ReceiptReader(source, file, shard, candidate -> candidate.index() == index).searchFile();
        if (receipt != null) {
            receipt.verifyInclusion();
            receipt.certified().verifySignatures(source.getConfigurations(), shard);
        }
        return receipt;
    }

    private @Nullable Receipt searchFile() throws IOException, VerificationException, InterruptedException {
        Receipt largest = null;
        Queue<BackgroundTask<@Nullable Receipt>> tasks = new ArrayDeque<>();
        try (InputStream input = Files.newInputStream(file)) {
            Iterator<Bytes> chunks =
                    LineChunks.stream(input, file, LineChunks.CHUNK_BYTES).iterator();
            long lineCount = 0;
            while (chunks.hasNext()) {
                List<Line> chunk = new ArrayList<>();
                for (Bytes text : LineChunks.splitLines(chunks.next())) {
                    lineCount++;
                    if (text.length() > 0) {
                        chunk.add(new Line(lineCount, text));
                    }
                }
                tasks.add(new BackgroundTask<>(() -> searchChunk(chunk)));
                if (tasks.size() > THREAD_COUNT) {
                    largest = selectLarger(largest, tasks.remove().await());
                }
            }
        }
        while (!tasks.isEmpty()) {
            largest = selectLarger(largest, tasks.remove().await());
        }
        return largest;
    }

    private @Nullable Receipt searchChunk(List<Line> chunk)
            throws IOException, VerificationException, InterruptedException {
        ReceiptJson json = new ReceiptJson();
        Receipt largest = null;
        for (Line line : chunk) {
            Receipt receipt = parseReceipt(json, line);
            if (receipt != null && receipt.getShard() == shard && filter.test(receipt)) {
                largest = selectLarger(largest, receipt);
            }
        }
        return largest;
    }

    private static @Nullable Receipt selectLarger(@Nullable Receipt first, @Nullable Receipt second) {
        return first == null || (second != null && getTreeSize(second) > getTreeSize(first)) ? second : first;
    }

    /** Returns null for another shard's receipt of an unknown epoch. */
    private @Nullable Receipt parseReceipt(ReceiptJson json, Line line)
            throws IOException, VerificationException, InterruptedException {
        try {
            return parseWithNewEpochs(json, line);
        } catch (FormatException e) {
            throw new FormatException(file + ": line " + line.number() + ": " + e.getMessage(), e);
        } catch (UnknownEpochException e) {
            throw new FormatException(
                    file + ": line " + line.number() + ": cannot check the receipt: " + e.getMessage(), e);
        } catch (VerificationException e) {
            throw new VerificationException(file + ": line " + line.number() + ": " + e.getMessage(), e);
        }
    }

    private @Nullable Receipt parseWithNewEpochs(ReceiptJson json, Line line)
            throws IOException, VerificationException, InterruptedException {
        ConfigurationChain chain = source.getConfigurations();
        while (true) {
            try {
                return json.parse(line.text(), chain);
            } catch (UnknownEpochException e) {
                if (Json.parse(line.text(), Map.class).get("shard") instanceof Integer lineShard
                        && lineShard != shard) {
                    return null;
                }
                int nextEpoch = chain.getEpoch() + 1;
                chain = source.fetchConfigurations(shard, nextEpoch);
                if (chain.getEpoch() < nextEpoch) {
                    throw e;
                }
            }
        }
    }

    private static long getTreeSize(Receipt receipt) {
        return receipt.certified().checkpoint().treeSize();
    }
}
