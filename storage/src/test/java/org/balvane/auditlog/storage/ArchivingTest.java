package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.format.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file operations of {@code archive}, {@code prune} and {@code audit} under faults and concurrent changes. */
class ArchivingTest {
    private final TestChain chain = TestChain.createMixed(100);

    @TempDir
    Path directory;

    @Test
    void syncsAFileOfAnotherProgramWithItsDirectories() throws IOException {
        Path root = directory.resolve("archive");
        Path file = Files.writeString(
                Files.createDirectories(root.resolve("shards")).resolve("file"), "content");
        List<Path> syncedPaths = new ArrayList<>();
        Disk disk = new Disk() {
            @Override
            public void sync(FileChannel channel) {
                syncedPaths.add(file);
            }

            @Override
            public void syncDirectory(Path path) {
                syncedPaths.add(path);
            }
        };
        new DirectoryArchive(disk, root).syncFile("shards/file");
        assertThat(syncedPaths).contains(file, file.getParent(), root, directory);
    }

    @Test
    void anUploadReplacesNoFile() throws IOException {
        Path root = directory.resolve("archive");
        Archive archive = new DirectoryArchive(root);
        archive.upload("file", Files.writeString(directory.resolve("first"), "first"));
        archive.upload("file", Files.writeString(directory.resolve("second"), "second"));
        assertThat(root.resolve("file")).hasContent("first");
        assertThat(Disk.list(root)).hasSize(1);
    }

    @Test
    void anAbandonedUploadOfAnotherAccountIsOnlyReported() throws IOException {
        Path file = Files.writeString(directory.resolve(UUID.randomUUID() + ".locked.tmp"), "content");
        Disk disk = new Disk() {
            @Override
            public void delete(Path path) throws IOException {
                throw new AccessDeniedException(path.toString());
            }
        };
        assertThat(new DirectoryArchive(disk, directory).deleteAbandonedFiles("", false))
                .singleElement()
                .asString()
                .contains(file.toString());
    }

    @Test
    void pruningNeedsNoFreeSpace() throws IOException {
        SegmentFile segment = TestStore.writeAll(directory, chain).getFirst();
        Disk fullDisk = new CachedDisk() {
            @Override
            public void write(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
                if (Files.exists(segment.path())) {
                    throw new IOException("No space left on device");
                }
                super.write(channel, buffer, offset);
            }
        };
        DataDirectory.open(fullDisk, directory).prune(segment.range(), "archive");
        assertThat(new DataLayout(directory).getPruneMarker(segment.range())).hasContent("auditlog-pruned-v1 archive");
    }

    @Test
    void pruningKeepsTheSignedHeaders() throws Exception {
        SegmentRange range = TestStore.writeAll(directory, chain).getFirst().range();
        try (TestStore test = new TestStore(new CachedDisk(), directory, chain, LogStore.DEFAULT_SEGMENT_BYTES)) {
            DataDirectory.open(directory).prune(range, "archive");

            for (long height = range.firstHeight(); height <= range.lastHeight(); height++) {
                assertThat(test.store.readSignedHeader(height))
                        .isEqualTo(chain.getBlock(height).signedHeader());
            }
        }
    }

    @Test
    void aDamagedOpenSegmentDoesNotCountAsEmpty() throws Exception {
        LogStore.initialize(directory, TestChain.ORIGIN, TestStore.MEMBER);
        try (TestStore test = new TestStore(new CachedDisk(), directory, chain, LogStore.DEFAULT_SEGMENT_BYTES)) {
            test.appendTo(10);
        }
        try (TestStore test = new TestStore(new CachedDisk(), directory, chain, LogStore.DEFAULT_SEGMENT_BYTES)) {
            test.appendTo(50);
            CompletableFuture<Boolean> written = new CompletableFuture<>();
            test.store.writeVoteState(Bytes.fromUtf8("state"), () -> written.complete(true));
            written.get();
            Path open = new DataLayout(directory).listOpenSegments().lastEntry().getValue();
            try (ReadableFile input = ReadableFile.open(open)) {
                TestStore.flipBit(open, DiskRecord.Frame.read(input, 0).getEndOffset());
            }
            assertThat(DataDirectory.open(directory).sealEntries(Duration.ZERO)).isFalse();
        }
    }

    @Test
    void aListingSkipsFilesThatVanish() throws IOException {
        List<Path> files =
                List.of(Files.createFile(directory.resolve("a.tmp")), Files.createFile(directory.resolve("b.tmp")));
        List<Path> visitedFiles = new ArrayList<>();
        new ChangingTreeVisitor() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                visitedFiles.add(file);
                for (Path listed : files) {
                    Files.delete(listed);
                }
                return FileVisitResult.CONTINUE;
            }
        }.walkTree(directory);
        assertThat(visitedFiles).hasSize(1);
    }
}
