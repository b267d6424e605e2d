package org.balvane.auditlog.custody.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.index.EntryGroup;
import org.balvane.auditlog.format.index.PostingProof;
import org.balvane.auditlog.format.index.PostingQuery;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.StoreListener;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LookupIndexTest {
    private static final int ENTRY_COUNT = 35_000;
    private static final int INDEXED_COUNT = 34 * 1024;
    private static final RunId FIRST_MERGED = new RunId(1, 0);
    private static final TestChain CHAIN = new TestChain(new TestCluster(4, 1), 0);
    private static final List<Entry> ENTRIES = new ArrayList<>();

    @TempDir
    private Path directory;

    private LogStore log;
    private LookupIndex index;
    private LogIndexer indexer;
    private long nowNanos;
    private long expiredSize;

    /** Half of the entries have one key, so that its postings span many pages. Every 5,000th may be an event. */
    @BeforeAll
    static void createEntries() {
        Random random = new Random(1);
        while (ENTRIES.size() < ENTRY_COUNT) {
            List<Entry> entries = IntStream.range(ENTRIES.size(), ENTRIES.size() + 700)
                    .mapToObj(number -> new Entry(
                            Bytes.fromUtf8(number % 2 == 0 ? "Patient/busy" : "key-" + random.nextInt(3000)),
                            Bytes.fromUtf8(number % 5000 == 4999 ? "AuditEvent" : "text")))
                    .toList();
            CHAIN.appendEntries(new ProducerId(ENTRIES.size() / 700 % 2, 0, 0), entries);
            ENTRIES.addAll(entries);
        }
    }

    @BeforeEach
    void openLog() throws IOException {
        log = LogStore.open(directory, CHAIN.getOrigin(), 0, LogStore.DEFAULT_SEGMENT_BYTES, new StoreListener() {
            @Override
            public void onFailure(IOException cause) {
                throw new UncheckedIOException(cause);
            }

            @Override
            public void onDamage(String description) {
                throw new AssertionError(description);
            }
        });
        reopenIndex();
    }

    @AfterEach
    void closeLog() throws IOException {
        log.close();
    }

    @Test
    void provesExactlyTheEntriesOfAKey() throws Exception {
        indexAll();

        assertThat(listRuns())
                .containsExactly(FIRST_MERGED, new RunId(1, 16_384), new RunId(0, 32_768), new RunId(0, 33_792));
        for (String key : List.of("Patient/busy", "key-0", "key-7", "key-2999", "absent")) {
            assertThat(findIndexes(Postings.computePrefix(Bytes.fromUtf8(key))))
                    .containsExactly(LongStream.range(0, INDEXED_COUNT)
                            .filter(number ->
                                    ENTRIES.get((int) number).key().toUtf8().equals(key))
                            .toArray());
        }
        assertThat(findIndexes(0)).isEmpty();
        assertThat(findIndexes((1L << 48) - 1)).isEmpty();
    }

    @Test
    void countsEachEntryOnceAndLocatesTheUndeclaredOnes() throws Exception {
        indexAll();

        List<RunHeader.Row> rows = index.listRuns(0, ENTRY_COUNT, 100).stream()
                .flatMap(run -> run.rows().stream())
                .toList();
        assertThat(rows.stream().mapToLong(RunHeader.Row::entryCount).sum()).isEqualTo(INDEXED_COUNT);
        assertThat(rows.size()).isLessThan(4 * 2 * 12);
        assertThat(findIndexes(new EntryGroup.Kind(1, false, EntryClass.UNDECLARED).computePrefix()))
                .containsExactly(4999, 14_999, 24_999);
    }

    @Test
    void aProofOfOtherPagesOrOfAlteredOnesIsRejected() throws Exception {
        indexAll();
        RunHeader run = index.listRuns(0, 1, 1).getFirst();
        PostingQuery query = new PostingQuery(FIRST_MERGED, Postings.computePrefix(Bytes.fromUtf8("Patient/busy")), 0);

        for (PostingQuery other : List.of(
                new PostingQuery(FIRST_MERGED, query.prefix(), 2000),
                new PostingQuery(FIRST_MERGED, query.prefix() + 1, 0))) {
            assertThatThrownBy(() -> prove(other).verify(run, query)).hasMessageContaining("do not enclose");
        }
        assertThatThrownBy(() -> prove(query).verify(run, new PostingQuery(FIRST_MERGED, 1L << 47, 0)))
                .hasMessageContaining("do not enclose");
        PostingProof proof = prove(query);
        byte[] altered = proof.pages().toByteArray();
        altered[altered.length / 2] ^= 1;
        assertThatThrownBy(() ->
                        new PostingProof(proof.firstPage(), Bytes.wrap(altered), proof.proof()).verify(run, query))
                .isInstanceOf(VerificationException.class);
    }

    @Test
    void aKeyWithMorePostingsThanOneProofIsContinued() throws Exception {
        RunId id = new RunId(2, 0);
        Path path = directory.resolve("long.run");
        try (RunWriter writer = new RunWriter(path, id, 50_000)) {
            for (int offset = 0; offset < 50_000; offset++) {
                writer.addPosting(7, offset);
            }
            writer.finish(List.of());
        }
        RunHeader header = RunFile.open(path).readHeader();

        LongStream.Builder indexes = LongStream.builder();
        int proofCount = 0;
        for (PostingQuery query = new PostingQuery(id, 7, 0); query != null; proofCount++) {
            PostingProof.Answer answer = RunFile.open(path).prove(query).verify(header, query);
            LongStream.of(answer.indexes()).forEach(indexes);
            query = answer.next();
        }

        assertThat(proofCount).isEqualTo(4);
        assertThat(indexes.build().toArray())
                .isEqualTo(LongStream.range(0, 50_000).toArray());
    }

    @Test
    void runsDoNotDependOnTheOrderOfTheirConstruction() throws Exception {
        for (long height = 1; height <= CHAIN.getHeight(); height++) {
            storeBlocks(height);
            runSteps();
        }
        advanceClock(Duration.ofHours(1));
        List<RunHeader> followed = index.listRuns(0, ENTRY_COUNT, 100);

        for (Path path : listFiles()) {
            Files.delete(path);
        }
        reopenIndex();
        indexAll();

        assertThat(index.listRuns(0, ENTRY_COUNT, 100)).hasSize(4).isEqualTo(followed);
    }

    @Test
    void committedBlocksGiveTheSameRunsWithoutReadingTheLog() throws Exception {
        for (long height = 1; height <= CHAIN.getHeight(); height++) {
            index.offerBlocks(List.of(CHAIN.getBlock(height)));
            runSteps();
        }
        advanceClock(Duration.ofHours(1));
        List<RunHeader> followed = index.listRuns(0, ENTRY_COUNT, 100);

        reopenIndex();
        assertThat(listFiles()).isEmpty();
        indexAll();

        assertThat(index.listRuns(0, ENTRY_COUNT, 100)).hasSize(4).isEqualTo(followed);
    }

    @Test
    void theRunsOfABlockThatWasNotOfferedComeFromTheLog() throws Exception {
        for (long height = 1; height <= CHAIN.getHeight(); height++) {
            index.offerBlocks(height % 10 == 0 ? List.of() : List.of(CHAIN.getBlock(height)));
        }
        indexAll();

        assertThat(listRuns()).hasSize(4);
        assertThat(findIndexes(Postings.computePrefix(Bytes.fromUtf8("Patient/busy"))))
                .isEqualTo(LongStream.range(0, INDEXED_COUNT / 2)
                        .map(number -> 2 * number)
                        .toArray());
    }

    @Test
    void childrenAreOfferedAndThenConfirmedForAWhileAfterTheirMerge() throws Exception {
        storeBlocks(CHAIN.getHeight());
        runSteps();
        List<RunId> children = listRuns();
        assertThat(children).hasSize(34);
        List<Hash> hashes = index.listHashes(children);
        assertThat(hashes).doesNotContain(Hash.ZERO);

        advanceClock(RunStore.MIN_OFFER_DELAY);
        assertThat(listRuns()).hasSize(4);
        assertThat(index.listHashes(children)).isEqualTo(hashes);

        advanceClock(RunStore.MIN_OFFER_DELAY.plus(RunStore.DELETION_DELAY));
        assertThat(listFiles()).hasSize(4);
        assertThat(index.listHashes(children.subList(0, 32))).containsOnly(Hash.ZERO);
    }

    @Test
    void aDamagedRunIsRefusedAndBuiltAgain() throws Exception {
        indexAll();
        List<RunHeader> intact = index.listRuns(0, ENTRY_COUNT, 100);
        overwriteStart(listFiles().getFirst());

        assertThatThrownBy(() -> prove(new PostingQuery(FIRST_MERGED, 0, 0)))
                .isInstanceOf(HistoryUnavailableException.class);

        indexAll();
        assertThat(index.listRuns(0, ENTRY_COUNT, 100)).isEqualTo(intact);
        assertThat(findIndexes(0)).isEmpty();
    }

    /** The offsets are in the first page, a later page and the tree. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.5, 0.99})
    void theScrubberFindsDamageThatNoLookupHasRead(double relativeOffset) throws Exception {
        indexAll();
        Path file = listFiles().getFirst();
        byte[] intact = Files.readAllBytes(file);
        // The first pass starts at a random run.
        scrubAll();
        scrubAll();
        assertThat(file).hasBinaryContent(intact);
        byte[] damaged = intact.clone();
        damaged[(int) (relativeOffset * intact.length)] ^= 1;
        Files.write(file, damaged);

        scrubAll();
        indexAll();

        assertThat(file).hasBinaryContent(intact);
    }

    @Test
    void aDamagedChildDoesNotEnterItsParent() throws Exception {
        storeBlocks(10);
        runSteps();
        overwriteStart(listFiles().getFirst());
        storeBlocks(CHAIN.getHeight());

        assertThatThrownBy(this::runSteps).isInstanceOf(HistoryUnavailableException.class);

        indexAll();
        assertThat(findIndexes(Postings.computePrefix(Bytes.fromUtf8("Patient/busy"))))
                .hasSize(INDEXED_COUNT / 2);
        assertThat(findIndexes(0)).isEmpty();
    }

    @Test
    void aRestartKeepsIntactRunsAndReplacesTornOnes() throws Exception {
        indexAll();
        List<RunHeader> intact = index.listRuns(0, ENTRY_COUNT, 100);
        Files.write(listFiles().getLast(), new byte[100]);
        Files.copy(listFiles().getFirst(), directory.resolve("lookup/1.incomplete"));

        reopenIndex();
        assertThat(index.listRuns(0, ENTRY_COUNT, 100)).isEqualTo(intact.subList(0, 3));
        assertThat(listFiles()).hasSize(3);

        indexAll();
        assertThat(index.listRuns(0, ENTRY_COUNT, 100)).isEqualTo(intact);
    }

    @Test
    void theRunsOfExpiredEntriesAreDeleted() throws Exception {
        indexAll();

        expiredSize = 20_000;
        advanceClock(Duration.ofSeconds(1));

        assertThat(listRuns()).hasSize(3).doesNotContain(FIRST_MERGED);
        assertThat(listFiles()).hasSize(3);
    }

    private void reopenIndex() throws IOException {
        index = new LookupIndex(directory, log.getHistory(), () -> expiredSize, () -> nowNanos);
        indexer = index.createIndexer(new RunSource() {
            @Override
            public RunHeader fetchHeader(long entryIndex) {
                throw new AssertionError("the log has entry " + entryIndex);
            }

            @Override
            public Bytes fetchPages(RunHeader header, long firstPage) {
                throw new AssertionError("no header was fetched");
            }
        });
    }

    private void storeBlocks(long lastHeight) {
        for (long height = log.getHistory().getHeight() + 1; height <= lastHeight; height++) {
            Block block = CHAIN.getBlock(height);
            Snapshot snapshot = CHAIN.createSnapshot(height);
            CompletableFuture<Boolean> durable = new CompletableFuture<>();
            log.writeBlock(block, () -> durable.complete(true));
            durable.join();
            log.commit(snapshot.certified(), () -> snapshot);
        }
    }

    private void indexAll() throws Exception {
        storeBlocks(CHAIN.getHeight());
        advanceClock(Duration.ofSeconds(1));
        advanceClock(Duration.ofHours(1));
    }

    private void advanceClock(Duration duration) throws Exception {
        nowNanos += duration.toNanos();
        runSteps();
    }

    private void scrubAll() {
        nowNanos += RunScrubber.MIN_PASS_INTERVAL.toNanos();
        while (index.scrubNextPages()) {}
    }

    private void runSteps() throws Exception {
        while (index.runShortStep(indexer) || index.runLongStep()) {}
    }

    private List<RunId> listRuns() {
        return index.listRuns(0, ENTRY_COUNT, 100).stream().map(RunHeader::id).toList();
    }

    private PostingProof prove(PostingQuery query) {
        return index.provePostings(List.of(query)).getFirst();
    }

    private long[] findIndexes(long prefix) throws VerificationException {
        LongStream.Builder indexes = LongStream.builder();
        for (RunHeader run : index.listRuns(0, ENTRY_COUNT, 100)) {
            PostingQuery query = new PostingQuery(run.id(), prefix, 0);
            PostingProof.Answer answer = prove(query).verify(run, query);
            assertThat(answer.next()).isNull();
            LongStream.of(answer.indexes()).forEach(indexes);
        }
        return indexes.build().toArray();
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("lookup"))) {
            return files.sorted().toList();
        }
    }

    private static void overwriteStart(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(16));
        }
    }
}
