package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostBranchFilesTest {
    @TempDir
    private Path directory;

    @Test
    void movedSegmentRemainsASourceOfRepair() throws IOException {
        DataLayout layout = new DataLayout(directory);
        Path segment = Files.writeString(layout.getOpenSegment(0), "blocks");
        LostBranchFiles files = new LostBranchFiles(directory);

        files.startMove();
        Path target = Objects.requireNonNull(files.finishMove(new TestCluster(4, 1).chain, 0, List.of()));

        assertThat(segment).doesNotExist();
        assertThat(List.of(target, layout.getRetainedDirectory()))
                .allSatisfy(parent ->
                        assertThat(parent.resolve(segment.getFileName())).hasContent("blocks"));
    }
}
