package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Payload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogStoreTest {
    private final TestChain chain = TestChain.createMixed(120);

    @TempDir
    Path root;

    @Test
    void onlyAnInitializedDirectoryIsIntact() throws IOException {
        try (TestStore test = TestStore.create(root.resolve("new"), chain)) {
            assertThat(test.recovered).isEqualTo(new RecoveredState(true, Bytes.EMPTY, null, List.of(), null));
        }
        for (int restart = 0; restart < 2; restart++) {
            try (TestStore test = TestStore.open(root.resolve("missing"), chain)) {
                assertThat(test.recovered).isEqualTo(new RecoveredState(false, Bytes.EMPTY, null, List.of(), null));
            }
        }
        try (TestStore test = TestStore.open(root.resolve("missing"), chain)) {
            test.writeVoteState(Bytes.wrap(new byte[VoteSlot.MAX_VOTE_STATE_BYTES]));
        }
        try (TestStore test = TestStore.open(root.resolve("missing"), chain)) {
            assertThat(test.recovered.intact()).isTrue();
            assertThat(test.recovered.voteState().length()).isEqualTo(VoteSlot.MAX_VOTE_STATE_BYTES);
        }
        assertThatThrownBy(() -> LogStore.initialize(root.resolve("missing"), TestChain.ORIGIN, 0))
                .hasMessageContaining("not empty");
    }

    @Test
    void refusesADirectoryThatIsInUseOrForeign() throws IOException {
        try (TestStore test = TestStore.create(root, chain)) {
            assertThatThrownBy(() -> TestStore.open(root, chain)).hasMessageContaining("in use");
            test.appendTo(60);
            test.close();
            assertThatThrownBy(() -> LogStore.open(root, TestChain.ORIGIN, 1, 1 << 20, test))
                    .hasMessageContainingAll("belongs to member 2 of shard 3", "expected member 1");
            Origin otherShard = new Origin(TestChain.ORIGIN.genesisHash(), 0);
            assertThatThrownBy(() -> LogStore.open(root, otherShard, 2, 1 << 20, test))
                    .hasMessageContaining("expected member 2 of shard 0");
            Files.delete(root.resolve("votes"));
            assertThatThrownBy(() -> LogStore.open(root, new Origin(Hash.ZERO, 3), 2, 1 << 20, test))
                    .hasMessageContaining("belongs to " + TestChain.ORIGIN);
        }
    }

    @Test
    void keepsUncommittedBlocksOfEveryForkAcrossSealingAndRestarts() throws IOException {
        try (TestStore test = TestStore.create(root, chain)) {
            test.appendTo(54);
        }
        try (TestStore test = TestStore.open(root, chain)) {
            assertThat(test.recovered.checkpoint()).isEqualTo(chain.certify(54));
            assertThat(test.recovered.blocks())
                    .endsWith(
                            chain.getBlock(55),
                            chain.createFork(55),
                            chain.createFork(56),
                            chain.getBlock(56),
                            chain.getBlock(57));
            test.store.commit(chain.certify(50), () -> chain.getSnapshot(50));
            assertThat(test.history.getHeight()).isEqualTo(54);
        }
    }

    @Test
    void cutsAnUnsyncedTailButReportsDamageToASyncedOne() throws IOException {
        Path running = root.resolve("running");
        LogStore.initialize(running, TestChain.ORIGIN, TestStore.MEMBER);
        try (TestStore test = new TestStore(new Disk(), running, chain, LogStore.DEFAULT_SEGMENT_BYTES)) {
            test.appendTo(30);
            test.writeVoteState(Bytes.fromUtf8("lock"));
            for (String name : List.of("torn", "flipped", "truncated", "deleted", "start")) {
                TestStore.copyDirectory(running, root.resolve(name));
            }
        }
        String open = "000000000001.open";
        Files.write(root.resolve("torn").resolve(open), new byte[] {1, 1, 0, 0, 9}, StandardOpenOption.APPEND);
        try (TestStore test = TestStore.open(root.resolve("torn"), chain)) {
            assertThat(test.recovered.intact()).isTrue();
            assertThat(test.damageReports).isEmpty();
            assertThat(test.recovered.blocks()).contains(chain.getBlock(33));
        }
        TestStore.flipBit(root.resolve("flipped").resolve(open), 20_000);
        TestStore.flipBit(root.resolve("start").resolve(open), 20);
        Files.delete(root.resolve("deleted").resolve(open));
        try (FileChannel channel =
                FileChannel.open(root.resolve("truncated").resolve(open), StandardOpenOption.WRITE)) {
            channel.truncate(20_000);
        }
        for (String name : List.of("flipped", "truncated", "deleted", "start")) {
            try (TestStore test = TestStore.open(root.resolve(name), chain)) {
                assertThat(test.damageReports).singleElement().asString().contains(open);
                assertThat(test.recovered.voteState()).isEqualTo(Bytes.fromUtf8("lock"));
            }
            try (TestStore test = TestStore.open(root.resolve(name), chain)) {
                assertThat(test.recovered.intact()).as(name).isFalse();
                test.appendTo(60);
                test.assertBlocks(1, 60);
            }
        }
    }

    @Test
    void discardsAnOpenSegmentWhoseEntriesContradictItsHeaders() throws IOException {
        TestChain twoBlocks = new TestChain(3);
        twoBlocks.addBlock(100, 2);
        twoBlocks.addBlock(100, 2);
        Block block = twoBlocks.getBlock(1);
        try (TestStore test = TestStore.create(root.resolve("running"), twoBlocks)) {
            test.store.writeBlock(Block.parse(block.signedHeader(), Payload.EMPTY.encode()), () -> {});
            test.store.commit(twoBlocks.certify(1), () -> twoBlocks.getSnapshot(1));
            test.await(onDurable -> test.store.writeBlock(twoBlocks.getBlock(2), onDurable));
            TestStore.copyDirectory(root.resolve("running"), root.resolve("killed"));
        }
        try (TestStore test = TestStore.open(root.resolve("killed"), twoBlocks)) {
            assertThat(test.recovered).isEqualTo(new RecoveredState(false, Bytes.EMPTY, null, List.of(), null));
            assertThat(test.damageReports).singleElement().asString().contains("do not match the tree root");
        }
    }

    @Test
    void damageToTheNewestVoteSlotIsNeverMistakenForATornWrite() throws IOException {
        Path original = root.resolve("original");
        try (TestStore test = TestStore.create(original, chain)) {
            test.writeVoteState(Bytes.fromUtf8("older"));
            test.writeVoteState(Bytes.fromUtf8("newest"));
        }
        long slotLength = Files.size(original.resolve("votes")) / 2;
        for (long offset : new long[] {0, 70, 4095, slotLength, slotLength + 70, slotLength + 4095}) {
            Path copy = root.resolve("copy-" + offset);
            TestStore.copyDirectory(original, copy);
            TestStore.flipBit(copy.resolve("votes"), offset);
            try (TestStore test = TestStore.open(copy, chain)) {
                boolean inOlderSlot = offset < slotLength;
                assertThat(test.recovered.intact()).isEqualTo(inOlderSlot);
                assertThat(test.recovered.voteState().toUtf8()).isEqualTo(inOlderSlot ? "newest" : "older");
            }
        }
    }

    @Test
    void continuesFromGenesisBesideSealedSegmentsIfTheOpenOneIsLost() throws Exception {
        TestStore.writeAll(root, chain);
        Files.delete(new DataLayout(root).listOpenSegments().lastEntry().getValue());
        try (TestStore test = TestStore.open(root, chain)) {
            assertThat(test.recovered.intact()).isFalse();
            test.appendTo(47);
            test.installSnapshot(chain.getHeight());
        }
        try (TestStore test = TestStore.open(root, chain)) {
            test.assertBlocks(1, 100);
        }
    }

    @Test
    void aStalledBlockWriteDelaysNeitherVotesNorReads() throws Exception {
        AtomicBoolean stalled = new AtomicBoolean();
        Semaphore resume = new Semaphore(0);
        Disk disk = new Disk() {
            @Override
            public void sync(FileChannel channel) throws IOException {
                if (stalled.get() && Thread.currentThread().getName().equals("log-writer")) {
                    resume.acquireUninterruptibly();
                }
                super.sync(channel);
            }
        };
        try (TestStore test = new TestStore(disk, root, chain, LogStore.DEFAULT_SEGMENT_BYTES)) {
            test.appendTo(20);
            stalled.set(true);
            AtomicBoolean durable = new AtomicBoolean();
            test.store.writeBlock(chain.getBlock(24), () -> durable.set(true));
            test.writeVoteState(Bytes.fromUtf8("lock"));
            assertThat(test.history.readHeaders(1).last()).isEqualTo(chain.certify(20));
            assertThat(durable).isFalse();
            stalled.set(false);
            resume.release();
        }
    }

    @Test
    void storesAtMost115BytesPer100EntryBytes() throws IOException {
        TestChain peakLoad = new TestChain(31);
        int[] entryCounts = new int[45];
        Arrays.fill(entryCounts, 7);
        for (int i = 0; i < 100; i++) {
            peakLoad.addBlock(1000, entryCounts);
        }
        try (TestStore test = new TestStore(new Disk(), root, peakLoad, 16 << 20)) {
            for (int height = 1; height <= peakLoad.getHeight(); height++) {
                test.appendTo(height);
            }
            assertThat(test.history.readHeaders(1).getHeaders()).hasSize(25);
        }
        assertThat(measureBytes(root.resolve("segments")))
                .isBetween(1000L * peakLoad.leaves.size(), 1150L * peakLoad.leaves.size());
    }

    @Test
    void anIdleShardStoresFewCheckpointsAndReplaysFewBlocks() throws IOException {
        TestChain idle = new TestChain(31);
        for (int i = 0; i < 1500; i++) {
            idle.addBlock(0);
        }
        // The first close seals the log's first segment.
        for (long height : new long[] {1, idle.getHeight()}) {
            try (TestStore test = new TestStore(new Disk(), root, idle, LogStore.DEFAULT_SEGMENT_BYTES)) {
                test.appendTo(height);
            }
        }
        assertThat(Files.size(root.resolve("000000000002.open"))).isLessThan(600L * idle.getHeight());
        try (TestStore test = TestStore.open(root, idle)) {
            assertThat(test.recovered.checkpoint()).isEqualTo(idle.certify(1500));
            assertThat(test.recovered.blocks()).hasSizeLessThan(1024);
        }
    }

    private static long measureBytes(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.mapToLong(path -> path.toFile().length()).sum();
        }
    }
}
