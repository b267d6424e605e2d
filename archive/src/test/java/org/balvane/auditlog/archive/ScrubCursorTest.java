package org.balvane.auditlog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.SegmentRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScrubCursorTest {
    @Test
    void aPassReachesEverySegmentAlthoughEachRunAddsOne(@TempDir Path directory) throws Exception {
        List<Long> scrubbedHeights = new ArrayList<>();
        for (int segmentCount = 4; segmentCount < 9; segmentCount++) {
            ScrubCursor cursor = new ScrubCursor(new DirectoryArchive(directory), 0);
            SegmentRange next = cursor.sortByDueTime(LongStream.rangeClosed(1, segmentCount)
                            .mapToObj(height -> new SegmentRange(height, height, height - 1, height))
                            .toList())
                    .getFirst();
            cursor.store(next);
            scrubbedHeights.add(next.lastHeight());
        }

        assertThat(scrubbedHeights).containsExactly(4L, 3L, 2L, 1L, 8L);
    }
}
