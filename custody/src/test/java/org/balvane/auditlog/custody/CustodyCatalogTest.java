package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.storage.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CustodyCatalogTest {
    private static final int BLOCKS_PER_RANGE = 800;

    @TempDir
    private Path directory;

    /** Six years at the peak are about 3,000,000 ranges: set the property {@code catalog.range.count} to test them. */
    @Test
    void findsAndProvesAnyRangeAfterARestart() throws Exception {
        int rangeCount = Integer.getInteger("catalog.range.count", 30_001);
        CustodyCatalog written = new CustodyCatalog(new Disk(), directory.resolve("catalog"));
        for (int first = 0; first < rangeCount; first += 10_000) {
            written.append(createStatements(first, Math.min(rangeCount, first + 10_000)));
        }

        CustodyCatalog catalog = new CustodyCatalog(new Disk(), directory.resolve("catalog"));

        assertThat(catalog.getSeries()).isEqualTo(written.getSeries());
        assertThat(catalog.getSeries().encode().length()).isLessThan(1000);
        for (int number : new Random(1).ints(200, 0, rangeCount).toArray()) {
            List<Custody> expected = createStatements(number, Math.min(rangeCount, number + 3));
            RangeDescriptor range = expected.getFirst().range();
            assertThat(List.of(catalog.findByHeight(range.firstHeight()), catalog.findByHeight(range.lastHeight())))
                    .containsOnly(expected.getFirst());
            new CustodyMessage.Statements(expected, catalog.prove(number, number + expected.size(), rangeCount))
                    .verify(number, catalog.getSeries());
        }
    }

    @Test
    void aTornAppendIsRepeated() throws Exception {
        Path file = directory.resolve("catalog");
        new CustodyCatalog(new Disk(), file).append(createStatements(0, 8));
        byte[] whole = Files.readAllBytes(file);
        byte[] torn = Arrays.copyOf(whole, whole.length - 10);
        Arrays.fill(torn, whole.length * 6 / 8 + 50, torn.length, (byte) 0);
        Files.write(file, torn);

        CustodyCatalog catalog = new CustodyCatalog(new Disk(), file);
        assertThat(catalog.getSeries().getCount()).isEqualTo(6);
        catalog.append(createStatements(6, 8));

        assertThat(file).hasBinaryContent(whole);
    }

    /** A directory opens like a file, and then fails each read as a bad sector does. */
    @Test
    void unreadableRowsAndAnUnreadablePendingFileAreDamage() throws Exception {
        CodedLayout layout = CodedLayout.of(directory);
        for (int number = 0; number < 20; number++) {
            // On some file systems, only its entries give a directory the size of a row.
            Files.createDirectories(layout.getCatalog().resolve("entry-" + number));
        }
        Files.createDirectories(
                layout.getPendingFile().resolve("an entry whose name is longer than a range file's footer"));

        RangeStore store = new RangeStore(new Disk(), directory, null, 0, _ -> {});

        assertThat(store.getCatalog().getSeries().getCount()).isZero();
        assertThat(store.readPending()).isNull();
    }

    private static List<Custody> createStatements(long firstNumber, long endNumber) {
        return LongStream.range(firstNumber, endNumber)
                .mapToObj(number -> new RangeDescriptor(
                        number,
                        number * BLOCKS_PER_RANGE + 1,
                        (number + 1) * BLOCKS_PER_RANGE,
                        number,
                        number + 1,
                        number,
                        Hash.ZERO,
                        Hash.ZERO))
                .map(range -> new Custody(range, 0, new CodeParameters(17), 1, Hash.ZERO))
                .toList();
    }
}
