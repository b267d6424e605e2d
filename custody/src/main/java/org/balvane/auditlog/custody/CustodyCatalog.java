package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.LruCache;
import org.balvane.auditlog.storage.ReadableFile;
import org.jspecify.annotations.Nullable;

/**
 * The statements of the logged custody certificates, in a file of fixed-length rows, so that neither memory nor start-up time depends
 * on their number. Row {@code i} also has the root of the largest subtree of statements that ends with it, from which proofs are built.
 * One thread may write while others read.
 */
final class CustodyCatalog {
    private static final int ROW_BYTES = Custody.LENGTH + Hash.LENGTH + Integer.BYTES;

    /** A search for a leaf or a time is a search of searches, which share most of their rows. */
    private static final int CACHED_ROW_COUNT = 1024;

    private final Disk disk;
    private final Path path;
    private final AtomicLong firstDamagedRow = new AtomicLong(Long.MAX_VALUE);
    private volatile RangeSeries series = RangeSeries.EMPTY;
    /** It is set before {@link #series} counts it. */
    private volatile @Nullable RangeDescriptor firstRange;

    private volatile LruCache<Long, Custody> searchedRows = new LruCache<>(CACHED_ROW_COUNT);

    private record Row(Custody custody, Hash subtreeRoot) {}

    /** Reads {@code path}, which need not exist, and changes nothing. */
    CustodyCatalog(Disk disk, Path path) throws IOException {
        this.disk = disk;
        this.path = path;
        loadPrefix(countStoredRows());
    }

    RangeSeries getSeries() {
        return series;
    }

    /** Returns range 0, or null if no range is known. */
    @Nullable
    RangeDescriptor getFirstRange() {
        return firstRange;
    }

    /** Throws {@link FormatException} if the row is damaged, as do the other reads. */
    Custody read(long number) throws IOException {
        return readRow(number).custody();
    }

    /** Returns the statement of the range that holds the certified {@code height}. */
    Custody findByHeight(long height) throws IOException {
        LruCache<Long, Custody> rows = searchedRows;
        long low = 0;
        long high = series.getCount() - 1;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (rows.get(middle, () -> read(middle)).range().lastHeight() >= height) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        long number = low;
        Custody custody = rows.get(number, () -> read(number));
        FormatException.checkRange(
                "the height's distance from the end of " + custody.range(),
                custody.range().lastHeight() - height,
                0,
                RangeDescriptor.MAX_BLOCK_COUNT);
        return custody;
    }

    /** Proves the statements from {@code firstNumber} to {@code endNumber}, exclusive, in the tree of the first {@code count}. */
    RangeProof prove(long firstNumber, long endNumber, long count) throws IOException {
        try {
            return RangeProof.build(this::readSubtreeRoot, firstNumber, endNumber, count);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** Durably appends {@code statements}, which the caller has verified against a checkpoint. */
    void append(List<Custody> statements) throws IOException {
        RangeSeries extended = series;
        Encoder rows = new Encoder();
        for (Custody custody : statements) {
            extended = extended.append(custody.range(), custody);
            Bytes row = new Encoder()
                    .write(custody)
                    .write(extended.statements().subtreeRoots().getLast())
                    .toBytes();
            rows.writeRaw(row).writeRaw(computeChecksum(row));
        }
        Path directory = Objects.requireNonNull(path.getParent());
        disk.createDirectories(directory);
        try (FileChannel channel = disk.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            long offset = series.getCount() * ROW_BYTES;
            Channels.newOutputStream(channel.truncate(offset).position(offset))
                    .write(rows.toBytes().toByteArray());
            disk.sync(channel);
        }
        disk.syncDirectory(directory);
        if (series.getCount() == 0 && !statements.isEmpty()) {
            firstRange = statements.getFirst().range();
        }
        series = extended;
    }

    /** Forgets the rows from the first one that a read found damaged, so that they are appended again. Returns whether there was one. */
    boolean dropDamagedRows() throws IOException {
        boolean isDamaged = firstDamagedRow.get() < series.getCount();
        if (isDamaged) {
            loadPrefix(Math.min(firstDamagedRow.get(), countStoredRows()));
        }
        return isDamaged;
    }

    private long countStoredRows() throws IOException {
        try {
            return Files.size(path) / ROW_BYTES;
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    private void loadPrefix(long maxCount) throws IOException {
        for (long count = maxCount; ; count = Math.min(count - 1, firstDamagedRow.get())) {
            firstDamagedRow.set(Long.MAX_VALUE);
            try {
                if (count > 0) {
                    firstRange = read(0).range();
                }
                series = readSeries(count);
                searchedRows = new LruCache<>(CACHED_ROW_COUNT);
                return;
            } catch (FormatException _) {
                // The prefix before the damaged row is tried next.
            }
        }
    }

    private RangeSeries readSeries(long count) throws IOException {
        if (count == 0) {
            return RangeSeries.EMPTY;
        }
        List<Hash> frontier = new ArrayList<>();
        for (long end = count; end > 0; end -= Long.lowestOneBit(end)) {
            frontier.addFirst(readRow(end - 1).subtreeRoot());
        }
        RangeDescriptor last = read(count - 1).range();
        return new RangeSeries(last.lastHeight(), last.endIndex(), new MerkleFrontier(count, frontier));
    }

    private Hash readSubtreeRoot(int level, long index) {
        try {
            if (index % 2 == 0) {
                return readRow(((index + 1) << level) - 1).subtreeRoot();
            }
            return level == 0
                    ? RangeSeries.hashStatement(read(index))
                    : MerkleHashes.hashChildren(
                            readSubtreeRoot(level - 1, 2 * index), readSubtreeRoot(level - 1, 2 * index + 1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Row readRow(long number) throws IOException {
        try (ReadableFile input = ReadableFile.open(path)) {
            Decoder decoder = new Decoder(input.read(number * ROW_BYTES, ROW_BYTES));
            Row row = new Row(Custody.readFrom(decoder), decoder.readHash());
            if (!computeChecksum(decoder.sliceFrom(0)).equals(decoder.readRaw(Integer.BYTES))
                    || row.custody().range().number() != number) {
                throw new FormatException("its checksum or number is wrong");
            }
            return row;
        } catch (IOException | FormatException e) {
            if (Disk.isOutage(e)) {
                throw e;
            }
            firstDamagedRow.accumulateAndGet(number, Math::min);
            throw new FormatException("row " + number + " of " + path + " is damaged: " + e.getMessage(), e);
        }
    }

    private static Bytes computeChecksum(Bytes row) {
        return Hash.compute(row).toBytes().slice(0, Integer.BYTES);
    }
}
