package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostBranchRangesTest {
    @TempDir
    private Path directory;

    /** A second log in a later epoch stands for the restarted shard, whose member 0 still has the files of the first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFilesOfReusedNumbersAreKept(boolean hasStores) throws Exception {
        try (TestShard lost = new TestShard(directory.resolve("lost"), 4);
                TestShard restarted = new TestShard(directory.resolve("restarted"), 4)) {
            lost.startNodes();
            lost.setPolicy(50_000);
            lost.appendBlocks(60);
            lost.certifyAll();
            if (hasStores) {
                restarted.createStores();
            }
            CodedLayout layout = hasStores ? restarted.getStoreLayout(0) : CodedLayout.of(restarted.getDirectory(0));
            restarted.startNodes();
            Files.createDirectories(layout.getRangeFile(0).getParent());
            List<Path> originals = new ArrayList<>();
            for (long number = 0; number < lost.getCoded().getCount(); number++) {
                originals.add(CodedLayout.of(lost.getDirectory(0)).getRangeFile(number));
                Files.copy(originals.getLast(), layout.getRangeFile(number));
            }

            restarted.setPolicy(50_000);
            restarted.setPolicy(100_000);
            restarted.appendBlocks(20);
            restarted.certifyAll();

            Path root = hasStores ? restarted.getStoreDirectory(0) : restarted.getDirectory(0);
            CodedLayout kept = new CodedLayout(root.resolve("lost-branches/ranges-of-epoch-1")
                    .resolve(CodedLayout.getStorePrefix((hasStores ? restarted : lost).chain.getOrigin()) + 0));
            for (int number = 0; number < originals.size(); number++) {
                assertThat(kept.getRangeFile(number)).hasSameBinaryContentAs(originals.get(number));
            }
            assertThat(restarted.getNode(0).damageReports).isEmpty();
            restarted.stopNode(2);
            restarted.stopNode(3);
            restarted.assertBlocksReadBack(0, 1, restarted.chain.getHeight());
        }
    }
}
