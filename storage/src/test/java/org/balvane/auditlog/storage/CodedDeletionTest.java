package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CodedDeletionTest {
    private final TestChain chain = TestChain.createMixed(60);

    @TempDir
    private Path directory;

    private record HeldPrefix(long getCertifiedHeight, long getHeldHeight) implements CodedHistory {
        @Override
        public long getExpiredHeight() {
            return 0;
        }

        @Override
        public long getExpiredSize() {
            return 0;
        }

        @Override
        public List<SegmentRange> listDamagedRanges() {
            return List.of();
        }

        @Override
        public <T> T query(long height, HistorySection.Query<T> query) {
            throw new UnsupportedOperationException("height is " + height);
        }
    }

    @Test
    void onlySegmentsWhollyInHeldRangesAreDeleted() throws Exception {
        List<SegmentFile> files = TestStore.writeAll(directory, chain);
        long thirdHeight = files.get(2).firstHeight();
        try (TestStore test = TestStore.open(directory, chain)) {
            test.maintenance.attachCodedHistory(new HeldPrefix(chain.getHeight(), thirdHeight - 2), false);

            test.maintenance.deleteCodedSegments(0, 0);

            assertThat(files.getFirst().path()).doesNotExist();
            test.assertBlocks(files.get(1).firstHeight(), chain.getHeight());
        }
    }

    @Test
    void anInterruptedDeletionIsNoDamageAndIsCompleted() throws Exception {
        SegmentFile first = TestStore.writeAll(directory, chain).getFirst();
        SegmentRange range = Objects.requireNonNull(first.range());
        Files.delete(first.path());
        try (TestStore test = TestStore.open(directory, chain)) {
            test.maintenance.attachCodedHistory(new HeldPrefix(range.lastHeight(), 0), false);

            test.maintenance.scrub(range, _ -> {});

            assertThat(test.damageReports).isEmpty();
            assertThat(test.maintenance.findSuspects()).isEmpty();
            test.maintenance.attachCodedHistory(new HeldPrefix(range.lastHeight(), range.lastHeight()), false);
            test.maintenance.deleteCodedSegments(0, 0);
            assertThat(new DataLayout(directory).getIndex(range)).doesNotExist();
        }
    }
}
