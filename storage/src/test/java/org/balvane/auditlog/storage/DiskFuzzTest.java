package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.Mutations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mutates the files of a data directory at random. The property {@code auditlog.fuzzCount} lengthens the run. */
class DiskFuzzTest {
    private static final int RUN_COUNT = Integer.getInteger("auditlog.fuzzCount", 250);

    private final TestChain chain = TestChain.createMixed(50);

    @TempDir
    Path root;

    @Test
    void damagedFilesNeverYieldAWrongAnswer() throws Exception {
        Path original = createKilledDirectory();
        for (int seed = 0; seed < RUN_COUNT; seed++) {
            Random random = new Random(seed);
            Path directory = root.resolve("seed-" + seed);
            TestStore.copyDirectory(original, directory);
            Path file = pickFile(directory, "votes|.*\\.(open|segment|index)", random);
            Files.write(file, mutate(Files.readAllBytes(file), random));
            readOffline(directory)
                    .forEach((height, stored) -> assertThat(stored.getBlock()).isEqualTo(chain.getBlock(height)));
            try (TestStore test = TestStore.open(directory, chain)) {
                if (test.recovered.intact()) {
                    assertThat(test.recovered.voteState().toUtf8())
                            .as("seed " + seed)
                            .isEqualTo("lock");
                    assertThat(test.recovered.blocks()).as("seed " + seed).contains(chain.getBlock(chain.getHeight()));
                }
                readHistory(test, (height, block) -> assertThat(block).isEqualTo(chain.getBlock(height)));
            }
        }
    }

    @Test
    void recordsWithValidChecksumsAndArbitraryBodiesCauseOnlyDeclaredExceptions() throws Exception {
        Path original = createKilledDirectory();
        for (int seed = 0; seed < RUN_COUNT; seed++) {
            Random random = new Random(seed);
            Path directory = root.resolve("seed-" + seed);
            TestStore.copyDirectory(original, directory);
            mutateRecord(pickFile(directory, ".*\\.(open|segment|index)", random), random);
            readOffline(directory).values().forEach(StoredBlock::findFirstAlteredIndex);
            try (TestStore test = TestStore.open(directory, chain)) {
                readHistory(
                        test,
                        (height, block) -> assertThat(block.header().height()).isEqualTo(height));
            } catch (FileSystemException e) {
                assertThat(e).hasMessageContaining("belongs to");
            }
        }
    }

    private Path createKilledDirectory() throws IOException {
        Path directory = root.resolve("original");
        try (TestStore test = TestStore.create(directory, chain)) {
            test.appendTo(chain.getHeight() - 6);
        }
        try (TestStore test = new TestStore(new Disk(), directory, chain, LogStore.DEFAULT_SEGMENT_BYTES)) {
            test.appendTo(chain.getHeight() - 2);
            test.writeVoteState(Bytes.fromUtf8("lock"));
            TestStore.copyDirectory(directory, root.resolve("killed"));
        }
        return root.resolve("killed");
    }

    private static Map<Long, StoredBlock> readOffline(Path directory) throws IOException {
        try {
            return SegmentReaderTest.readAll(directory);
        } catch (DamagedSegmentException e) {
            return Map.of();
        }
    }

    private void readHistory(TestStore test, BiConsumer<Long, Block> check) {
        for (long height = 1; height <= Math.min(test.history.getHeight(), chain.getHeight()); height++) {
            try {
                check.accept(height, test.history.readBlock(height));
                assertThat(test.history.readHeaders(height).getHeaders()).isNotEmpty();
                Leaf leaf = chain.leaves.get((int) height * 3);
                test.history.getSubtreeRoot(2, height);
                test.history.findLeafIndex(leaf.producer(), leaf.sequence());
                test.history.findKey(leaf.key(), 0, test.history.getTreeSize(), 3);
            } catch (HistoryUnavailableException e) {
                assertThat(e.getReason()).isNotEqualTo(HistoryUnavailableException.Reason.PRUNED);
            }
        }
    }

    private static Path pickFile(Path directory, String namePattern, Random random) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            List<Path> files = paths.filter(
                            path -> path.getFileName().toString().matches(namePattern))
                    .sorted()
                    .toList();
            return files.get(random.nextInt(files.size()));
        }
    }

    private static void mutateRecord(Path file, Random random) throws IOException {
        List<DiskRecord.Frame> frames = new ArrayList<>();
        try (ReadableFile input = ReadableFile.open(file)) {
            for (long offset = 0; ; offset = frames.getLast().getEndOffset()) {
                frames.add(DiskRecord.Frame.read(input, offset));
            }
        } catch (FormatException e) {
            assertThat(frames).isNotEmpty();
        }
        DiskRecord.Frame frame = frames.get(random.nextInt(frames.size()));
        byte[] content = Files.readAllBytes(file);
        int end = (int) frame.getEndOffset();
        byte[] body = mutate(Arrays.copyOfRange(content, end - frame.bodyLength(), end), random);
        Encoder output = new Encoder()
                .writeRaw(Bytes.wrap(content, 0, (int) frame.offset()))
                .writeRaw(new DiskRecord(frame.type(), List.of(Bytes.wrap(body))).encodeFrame())
                .writeRaw(Bytes.wrap(body))
                .writeRaw(Bytes.wrap(content, end, content.length - end));
        Files.write(file, output.toBytes().toByteArray());
    }

    private static byte[] mutate(byte[] content, Random random) {
        if (content.length > 512 && random.nextInt(4) == 0) {
            int offset = random.nextInt(content.length / 512) * 512;
            Arrays.fill(content, offset, offset + 512, (byte) 0);
            return content;
        }
        return Mutations.mutate(Bytes.wrap(content), random).toByteArray();
    }
}
