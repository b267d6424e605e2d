package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fails each open, write, sync, truncation, rename and deletion of a workload in turn. */
class CrashTest {
    private static final int SNAPSHOT_HEIGHT = 50;

    private final TestChain chain = TestChain.createMixed(64);

    /** What the store acknowledged before it failed. */
    private static final class Acknowledged {
        long height;
        int voteNumber = -1;
        boolean gapFilled;
    }

    @Test
    void acknowledgedWritesSurviveAFailureAtEveryOperation(@TempDir Path root) throws Exception {
        int successCount = 0;
        for (boolean failed = true; failed; successCount++) {
            Path directory = root.resolve("killed-" + successCount);
            Path image = root.resolve("power-loss-" + successCount);
            LogStore.initialize(new CachedDisk(), directory, TestChain.ORIGIN, TestStore.MEMBER);
            Acknowledged acknowledged = new Acknowledged();
            try (CrashingDisk disk = new CrashingDisk(directory, successCount)) {
                try {
                    runWorkload(disk, directory, acknowledged);
                } catch (IOException e) {
                    assertThat(e).hasMessage("No space left on device");
                }
                failed = disk.hasFailed();
                disk.writePowerLossImage(image);
            }
            checkRecovery(directory, acknowledged);
            checkRecovery(image, acknowledged);
        }
        assertThat(successCount).isGreaterThan(200);
    }

    @Test
    void aFailureDuringRecoveryDoesNotHideDamage(@TempDir Path root) throws Exception {
        Path original = root.resolve("original");
        try (TestStore test = TestStore.create(root.resolve("running"), chain)) {
            test.appendTo(2);
            test.writeVoteState(createVoteState(1));
            TestStore.copyDirectory(root.resolve("running"), original);
        }
        TestStore.flipBit(new DataLayout(original).getOpenSegment(0), 300);
        for (int successCount = 0; successCount < 30; successCount++) {
            Path directory = root.resolve("killed-" + successCount);
            Path image = root.resolve("power-loss-" + successCount);
            TestStore.copyDirectory(original, directory);
            try (CrashingDisk disk = new CrashingDisk(directory, successCount)) {
                try {
                    new TestStore(disk, directory, chain, LogStore.MIN_SEGMENT_BYTES).close();
                } catch (IOException e) {
                    assertThat(disk.hasFailed()).isTrue();
                }
                disk.writePowerLossImage(image);
            }
            for (Path path : List.of(directory, image)) {
                Path segment = new DataLayout(path).getOpenSegment(0);
                assertThat(List.of(
                                segment,
                                new DataLayout(path).getDamagedDirectory().resolve(segment.getFileName())))
                        .as("the damaged segment or its copy")
                        .anySatisfy(file ->
                                assertThat(file).hasSameBinaryContentAs(new DataLayout(original).getOpenSegment(0)));
                try (TestStore test = TestStore.open(path, chain)) {
                    assertThat(test.recovered.intact()).as(path.toString()).isFalse();
                }
            }
        }
    }

    private void runWorkload(Disk disk, Path directory, Acknowledged acknowledged) throws Exception {
        for (List<Integer> heights : List.of(List.of(6, 12, 18), List.of(24, 30, 56, 60))) {
            try (TestStore test = new TestStore(disk, directory, chain, LogStore.MIN_SEGMENT_BYTES)) {
                try {
                    for (int height : heights) {
                        if (height == 56) {
                            test.installSnapshot(SNAPSHOT_HEIGHT);
                        }
                        test.appendTo(height);
                        test.writeVoteState(createVoteState(acknowledged.voteNumber + 1));
                        acknowledged.voteNumber++;
                    }
                    if (test.history.getHeight() > SNAPSHOT_HEIGHT) {
                        test.importRange(28, SNAPSHOT_HEIGHT);
                        acknowledged.gapFilled = true;
                    }
                } finally {
                    acknowledged.height = Math.max(acknowledged.height, test.durableHeight);
                }
            }
        }
    }

    private void checkRecovery(Path directory, Acknowledged acknowledged) throws Exception {
        try (TestStore test = TestStore.open(directory, chain)) {
            RecoveredState state = test.recovered;
            assertThat(state.intact()).as(directory.toString()).isTrue();
            assertThat(test.damageReports).noneMatch(report -> report.contains("damaged"));
            assertThat(state.voteState())
                    .isIn(createVoteState(acknowledged.voteNumber), createVoteState(acknowledged.voteNumber + 1));
            long snapshotHeight =
                    state.snapshot() == null ? 0 : state.snapshot().header().height();
            for (long height = snapshotHeight + 1; height <= acknowledged.height; height++) {
                assertThat(state.blocks()).as(directory.toString()).contains(chain.getBlock(height));
            }
            test.appendTo(chain.getHeight());
            List<HistoryMaintenance.Gap> gaps = test.maintenance.findGaps();
            for (HistoryMaintenance.Gap gap : gaps) {
                assertThat(gap.last()).isEqualTo(chain.certify(SNAPSHOT_HEIGHT));
                assertThat(gap.firstHeight()).as(directory.toString()).isEqualTo(31);
                assertThat(acknowledged.gapFilled).isFalse();
                test.importRange(gap.firstHeight() - 1, SNAPSHOT_HEIGHT);
            }
        }
        try (TestStore test = TestStore.open(directory, chain)) {
            test.assertBlocks(1, chain.getHeight());
        }
        assertThat(SegmentReaderTest.readAll(directory).values()).hasSize(chain.getHeight());
    }

    /** Vote states vary in length, so that a torn slot mixes sectors of several writes. */
    private static Bytes createVoteState(int number) {
        return number < 0
                ? Bytes.EMPTY
                : Bytes.fromUtf8(Integer.toString(number).repeat(100 + number % 3 * 5000));
    }
}
