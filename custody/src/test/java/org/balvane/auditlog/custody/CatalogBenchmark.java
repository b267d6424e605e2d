package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.Disk;

/**
 * Times a node's catalog of coded ranges, and prints the heap that stays in use. Six years of a shard at its peak are about 3,000,000 ranges.
 * The range files are in a store that only pretends to list them.
 *
 * <p>Arguments: an empty directory, and ascending counts of ranges.
 */
final class CatalogBenchmark {
    private static final int BLOCKS_PER_RANGE = 800;
    private static final int ENTRIES_PER_RANGE = 250_000;
    private static final int BATCH_RANGE_COUNT = 1024;
    private static final int QUERY_COUNT = 1000;
    private static final Origin ORIGIN = new Origin(Hash.ZERO, 0);

    private CatalogBenchmark() {}

    static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        for (String argument : List.of(arguments).subList(1, arguments.length)) {
            long rangeCount = Long.parseLong(argument);
            CustodyCatalog written =
                    new CustodyCatalog(new Disk(), CodedLayout.of(directory).getCatalog());
            for (long first = written.getSeries().getCount(); first < rangeCount; first += BATCH_RANGE_COUNT) {
                written.append(LongStream.range(first, Math.min(rangeCount, first + BATCH_RANGE_COUNT))
                        .mapToObj(CatalogBenchmark::createStatement)
                        .toList());
            }
            try (FragmentStore fragments = new FragmentStore(_ -> createListingArchive(), "listing", ORIGIN, 0)) {
                measureStore(directory, fragments, rangeCount);
            }
        }
    }

    private static void measureStore(Path directory, FragmentStore fragments, long rangeCount) throws Exception {
        long startNanos = System.nanoTime();
        RangeStore store = new RangeStore(new Disk(), directory, fragments, 0, _ -> {});
        while (store.holdExistingFiles()) {}
        double startSeconds = (System.nanoTime() - startNanos) / 1e9;
        assertThat(store.getHeldCount()).isEqualTo(rangeCount);
        CustodyCatalog catalog = store.getCatalog();
        long[] numbers = new Random(1).longs(QUERY_COUNT, 0, rangeCount).toArray();

        startNanos = System.nanoTime();
        for (long number : numbers) {
            assertThat(findRangeOfLeaf(catalog, number * ENTRIES_PER_RANGE)).isEqualTo(number);
        }
        double searchMillis = (System.nanoTime() - startNanos) / 1e6 / QUERY_COUNT;
        startNanos = System.nanoTime();
        for (long number : numbers) {
            new CustodyMessage.Statements(
                            List.of(createStatement(number)), catalog.prove(number, number + 1, rangeCount))
                    .verify(number, catalog.getSeries());
        }
        double proofMillis = (System.nanoTime() - startNanos) / 1e6 / QUERY_COUNT;
        System.gc();
        System.out.printf(
                "%,d ranges: file %,d bytes, start %.1f s, search for a leaf %.2f ms, proof %.2f ms, live heap %.1f MiB%n",
                store.getHeldCount(),
                Files.size(store.getLayout().getCatalog()),
                startSeconds,
                searchMillis,
                proofMillis,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1048576.0);
    }

    /** Searches the heights, as {@code LogHistory} does. */
    private static long findRangeOfLeaf(CustodyCatalog catalog, long leafIndex) throws IOException {
        long low = 1;
        long high = catalog.getSeries().lastHeight();
        while (low < high) {
            long middle = (low + high) >>> 1;
            RangeDescriptor range = catalog.findByHeight(middle).range();
            low = range.endIndex() > leafIndex ? low : range.lastHeight() + 1;
            high = range.endIndex() > leafIndex ? middle : high;
        }
        return catalog.findByHeight(high).range().number();
    }

    private static Archive createListingArchive() {
        return (Archive) Proxy.newProxyInstance(
                CatalogBenchmark.class.getClassLoader(),
                new Class<?>[] {Archive.class},
                (_, method, parameters) -> switch (method.getName()) {
                    case "listFiles" -> listBucket((String) parameters[0]);
                    case "describeFile" -> new Archive.StoredFile((String) parameters[0], 0, "");
                    default -> null;
                });
    }

    private static List<Archive.StoredFile> listBucket(String prefix) {
        long firstNumber = Long.parseLong(prefix.split("/", -1)[2]) * CodedLayout.getBucketEnd(0);
        return LongStream.range(firstNumber, CodedLayout.getBucketEnd(firstNumber))
                .mapToObj(number -> new Archive.StoredFile(
                        CodedLayout.getStorePrefix(ORIGIN) + "0/" + CodedLayout.getRelativePath(number), 0, ""))
                .toList();
    }

    private static Custody createStatement(long number) {
        RangeDescriptor range = new RangeDescriptor(
                number,
                number * BLOCKS_PER_RANGE + 1,
                (number + 1) * BLOCKS_PER_RANGE,
                number * ENTRIES_PER_RANGE,
                (number + 1) * ENTRIES_PER_RANGE,
                number,
                Hash.ZERO,
                Hash.ZERO);
        return new Custody(range, 0, new CodeParameters(17), 1, Hash.ZERO);
    }
}
