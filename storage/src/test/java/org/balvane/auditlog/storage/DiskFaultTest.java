package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A full or slow disk, failing reads, and files that change beside a running store. */
class DiskFaultTest {
    private final TestChain chain = TestChain.createMixed(60);

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"000000000001.open, false", "votes, true"})
    void recoversFromAnUnreadablePage(String fileName, boolean isIntact) throws IOException {
        Path directory = writeKilledDirectory(chain);

        try (TestStore test = openStore(createUnreadableDisk(directory.resolve(fileName), 4096, 8192), directory)) {
            assertThat(test.recovered.intact()).isEqualTo(isIntact);
            assertThat(test.recovered.voteState()).isEqualTo(Bytes.fromUtf8("lock"));
            test.appendTo(chain.getHeight());
            test.assertBlocks(1, chain.getHeight());
        }
    }

    @Test
    void whollyUnreadableFileIsNotDamage() throws IOException {
        Path directory = writeKilledDirectory(chain);
        Path segment = new DataLayout(directory).getOpenSegment(0);

        assertThatThrownBy(() -> openStore(createUnreadableDisk(segment, 0, Long.MAX_VALUE), directory))
                .hasMessageContaining(segment.toString());

        try (TestStore test = TestStore.open(directory, chain)) {
            assertThat(test.recovered.intact()).isTrue();
        }
    }

    @Test
    void keepingADamagedTailTakesOneChunkOfSpace() throws IOException {
        TestChain largeChain = new TestChain(3);
        for (int i = 0; i < 20; i++) {
            largeChain.addBlock(100_000, 2);
        }
        DataLayout layout = new DataLayout(writeKilledDirectory(largeChain));
        Path segment = layout.getOpenSegment(0);
        TestStore.flipBit(segment, 1000);
        byte[] content = Files.readAllBytes(segment);
        Disk disk = new CachedDisk() {
            private long keptBytes;

            @Override
            public void write(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
                keptBytes += buffer.isDirect() ? 0 : buffer.remaining();
                super.write(channel, buffer, offset);
            }

            @Override
            public void sync(FileChannel channel) throws IOException {
                long usedBytes = keptBytes + segment.toFile().length();
                for (Path file : Disk.list(layout.getTemporaryDirectory())) {
                    usedBytes += file.toFile().length();
                }
                if (usedBytes > content.length + 1_500_000) {
                    throw new IOException("No space left on device");
                }
            }
        };

        openStore(disk, layout.directory()).close();

        assertThat(layout.getDamagedDirectory().resolve(segment.getFileName())).hasBinaryContent(content);
    }

    @Test
    void failedIndexWriteIsNotDamageOfTheSegment() throws Exception {
        SegmentRange range = TestStore.writeAll(root, chain).getFirst().range();
        Files.delete(new DataLayout(root).getIndex(range));
        AtomicBoolean isFull = new AtomicBoolean();
        Disk disk = new CachedDisk() {
            @Override
            FileChannel openDirect(Path path) throws IOException {
                if (isFull.get()) {
                    throw new IOException("No space left on device");
                }
                return super.openDirect(path);
            }
        };

        try (TestStore test = openStore(disk, root)) {
            isFull.set(true);
            assertThatThrownBy(() -> test.history.readBlock(1)).isInstanceOf(HistoryUnavailableException.class);
            assertThatThrownBy(() -> test.maintenance.scrub(range, _ -> {})).hasMessageContaining("No space");
            assertThat(test.maintenance.findSuspects()).isEmpty();
            isFull.set(false);
            test.assertBlocks(1, chain.getHeight());
        }
    }

    @Test
    void sealsAfterARestartWithoutANewCommit() throws IOException {
        Path directory = writeKilledDirectory(chain);

        try (TestStore test = TestStore.open(directory, chain)) {
            Snapshot snapshot = chain.getSnapshot(test.history.getHeight());
            test.store.commit(snapshot.certified(), () -> snapshot);
        }

        assertThat(DataDirectory.open(directory).listSealedSegments()).hasSize(1);
    }

    @Test
    void importContinuesFromItsCheckpointAfterAFalseBlock() throws Exception {
        try (TestStore test = TestStore.create(root, chain)) {
            test.installSnapshot(20);
            try (SegmentImport segment =
                    test.maintenance.startImport(new HistoryMaintenance.Bounds(null, chain.certify(20)))) {
                for (long height = 1; height <= 20; height++) {
                    segment.appendBlock(chain.createFork(height));
                    segment.discardUncertifiedBlocks();
                    segment.appendBlock(chain.getBlock(height));
                    segment.appendCheckpoint(chain.certify(height));
                }
                segment.finish();
            }
            test.assertBlocks(1, 20);
            assertThat(test.history.readCheckpoint(7)).isEqualTo(chain.certify(7));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"000000000001.open", "votes"})
    void acknowledgesNoWriteToADeletedFile(String fileName) throws IOException {
        try (TestStore test = TestStore.create(root, chain)) {
            Files.delete(root.resolve(fileName));

            assertThatThrownBy(() -> {
                        test.appendTo(1);
                        test.writeVoteState(Bytes.fromUtf8("lock"));
                    })
                    .hasMessageContaining(fileName + " was deleted");
        }
    }

    @Test
    void noticesASegmentThatIsCopiedIntoAGap() throws Exception {
        SegmentFile archived =
                TestStore.writeAll(root.resolve("archive"), chain).getFirst();
        DataLayout layout = new DataLayout(root.resolve("data"));
        try (TestStore test = TestStore.open(layout.directory(), chain)) {
            test.installSnapshot(archived.range().lastHeight());
            assertThat(test.maintenance.findGaps()).hasSize(1);

            Files.createDirectories(layout.getSegment(archived.range()).getParent());
            Files.copy(archived.path(), layout.getSegment(archived.range()));

            assertThat(test.maintenance.findGaps()).isEmpty();
            test.assertBlocks(1, archived.range().lastHeight());
        }
    }

    @Test
    void keepsAPrunedSegmentThatIsBeingCopiedBack() throws Exception {
        SegmentFile file = TestStore.writeAll(root, chain).getFirst();
        byte[] content = Files.readAllBytes(file.path());
        Files.createFile(new DataLayout(root).getPruneMarker(file.range()));
        Files.write(new DataLayout(root).getIndex(file.range()), new byte[9]);
        Files.write(file.path(), Arrays.copyOf(content, 5000));

        try (TestStore test = TestStore.open(root, chain)) {
            assertThat(test.maintenance.scrub(file.range(), _ -> {})).isFalse();
            assertThatThrownBy(() -> test.maintenance.prepareRepair(file.range()))
                    .hasMessageContaining("copied back");
            Files.write(file.path(), content);
            assertThat(test.maintenance.scrub(file.range(), _ -> {})).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsAnIncompleteCopyAsDamageOnlyOnceItHasStopped(boolean isPruned) throws Exception {
        SegmentFile file = TestStore.writeAll(root, chain).getFirst();
        byte[] content = Files.readAllBytes(file.path());
        if (isPruned) {
            DataDirectory.open(root).prune(file.range(), "archive");
        } else {
            Files.delete(new DataLayout(root).getIndex(file.range()));
        }

        try (TestStore test = TestStore.open(root, chain)) {
            Files.write(file.path(), Arrays.copyOf(content, content.length / 2));
            assertThat(test.maintenance.scrub(file.range(), _ -> {})).isFalse();
            assertThatThrownBy(() -> test.history.readBlock(file.range().lastHeight()))
                    .isInstanceOf(HistoryUnavailableException.class);
            assertThat(test.damageReports).isEmpty();
            assertThatThrownBy(() -> test.maintenance.prepareRepair(file.range()))
                    .hasMessageContaining("being copied");
            assertThat(file.path()).exists();

            Files.setLastModifiedTime(file.path(), FileTime.fromMillis(0));
            assertThat(test.maintenance.scrub(file.range(), _ -> {})).isFalse();
            assertThat(test.damageReports).hasSize(1);

            Files.write(file.path(), content);
            assertThat(test.maintenance.scrub(file.range(), _ -> {})).isTrue();
            test.assertBlocks(1, file.range().lastHeight());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void movesADamagedSegmentAsideOnceAnIntactOneContainsIt(int position) throws Exception {
        DataLayout layout = new DataLayout(root.resolve("data"));
        List<SegmentFile> files = TestStore.writeAll(layout.directory(), chain);
        try (TestStore peer = TestStore.open(root.resolve("peer"), chain)) {
            peer.installSnapshot(files.get(2).range().lastHeight());
            peer.importRange(0, files.get(2).range().lastHeight());
        }
        SegmentFile copy = SegmentFiles.list(root.resolve("peer")).getFirst();
        SegmentFile damaged = files.get(position);
        TestStore.flipBit(damaged.path(), damaged.syncedLength() / 2);

        try (TestStore test = TestStore.open(layout.directory(), chain)) {
            assertThat(test.maintenance.scrub(damaged.range(), _ -> {})).isFalse();
            Files.copy(copy.path(), layout.getSegment(copy.range()));
            assertThat(test.maintenance.findGaps()).isEmpty();
            for (SegmentRange suspect : test.maintenance.findSuspects()) {
                assertThat(test.maintenance.scrub(suspect, _ -> {})).isTrue();
            }

            assertThat(damaged.path()).doesNotExist();
            assertThat(layout.getDamagedDirectory().resolve(damaged.path().getFileName()))
                    .exists();
            assertThat(files.get(2).path()).exists();
            assertThat(test.maintenance.listMissingRanges()).isEmpty();
            test.assertBlocks(1, chain.getHeight());
        }
    }

    @Test
    void readOfAnUnwrittenSegmentDoesNotBlockSealing() throws Exception {
        Semaphore renameStarts = new Semaphore(0);
        Semaphore renamePermits = new Semaphore(0);
        Disk disk = new CachedDisk() {
            @Override
            void rename(Path source, Path target) throws IOException {
                if (target.toString().endsWith(".segment")) {
                    renameStarts.release();
                    renamePermits.acquireUninterruptibly();
                }
                super.rename(source, target);
            }
        };
        try (TestStore test = openStore(disk, root)) {
            // The first seal holds the catalog's lock, and the log writer waits for it before the other three.
            for (long height = 1; height <= 4; height++) {
                Snapshot snapshot = chain.getSnapshot(height);
                test.store.writeBlock(chain.getBlock(height), () -> {});
                test.store.commit(snapshot.certified(), () -> snapshot);
                Files.createFile(new DataLayout(root).getSealRequestFile());
                test.maintenance.pollSealRequest();
            }
            renameStarts.acquire();
            FutureTask<Block> read = new FutureTask<>(() -> test.history.readBlock(4));
            Thread reader = Thread.ofPlatform().start(read);
            while (reader.getState() == Thread.State.RUNNABLE) {
                Thread.sleep(1);
            }

            renamePermits.release(4);

            try {
                assertThat(read.get(20, TimeUnit.SECONDS)).isEqualTo(chain.getBlock(4));
            } finally {
                reader.interrupt();
            }
        }
    }

    @Test
    void whollyUnreadableSegmentNeedsRepair() throws Exception {
        SegmentFile file = TestStore.writeAll(root, chain).getFirst();

        try (TestStore test = openStore(createUnreadableDisk(file.path(), 0, Long.MAX_VALUE), root)) {
            assertThat(test.maintenance.scrub(file.range(), _ -> {})).isFalse();
            assertThat(test.maintenance.prepareRepair(file.range())).isNotNull();
        }
    }

    @Test
    void retainedFileKeepsOnlyTheBlocksThatTheLogLacks() throws Exception {
        try (TestStore test = openStore(new CachedDisk(), root)) {
            test.appendTo(10);
            test.installSnapshot(40);
        }

        try (TestStore test = TestStore.open(root, chain)) {
            test.maintenance.deleteRedundantFiles();
            test.assertBlocks(1, 10);
            // Sealed segments are a source of local blocks too.
            for (SegmentFile segment : SegmentFiles.list(new DataLayout(root).getSegmentDirectory())) {
                Files.delete(segment.path());
            }

            LocalBlockSource blocks = test.maintenance.findLocalBlocks(1, chain.certify(13));
            assertThat(blocks.readBlock(10)).isNull();
            assertThat(blocks.readBlock(11)).isEqualTo(chain.getBlock(11));
            assertThat(blocks.listBounds())
                    .containsExactly(new HistoryMaintenance.Bounds(chain.getSnapshot(10), chain.certify(13)));
        }
    }

    private TestStore openStore(Disk disk, Path directory) throws IOException {
        return new TestStore(disk, directory, chain, LogStore.DEFAULT_SEGMENT_BYTES);
    }

    /** Returns a directory whose open segment holds all of {@code content}. */
    private Path writeKilledDirectory(TestChain content) throws IOException {
        Path running = root.resolve("running");
        try (TestStore test = new TestStore(new CachedDisk(), running, content, LogStore.DEFAULT_SEGMENT_BYTES)) {
            test.appendTo(content.getHeight());
            test.await(onDurable -> test.store.writeBlock(content.getBlock(1), onDurable));
            test.writeVoteState(Bytes.fromUtf8("lock"));
            TestStore.copyDirectory(running, root.resolve("killed"));
        }
        return root.resolve("killed");
    }

    private static Disk createUnreadableDisk(Path file, long startOffset, long endOffset) {
        return new CachedDisk() {
            @Override
            ReadableFile openReadable(Path path) throws IOException {
                ReadableFile input = super.openReadable(path);
                return new ReadableFile() {
                    @Override
                    public long getSize() throws IOException {
                        return input.getSize();
                    }

                    @Override
                    public Bytes read(long offset, int length, byte[] target) throws IOException {
                        if (path.equals(file) && offset < endOffset && offset + length > startOffset) {
                            throw new IOException("Input/output error");
                        }
                        return input.read(offset, length, target);
                    }

                    @Override
                    public void close() throws IOException {
                        input.close();
                    }
                };
            }
        };
    }
}
