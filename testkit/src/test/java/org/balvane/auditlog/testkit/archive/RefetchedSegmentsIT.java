package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rebuilt node has the archived blocks again, in a segment with other bounds. */
final class RefetchedSegmentsIT extends OfflineTestBase {
    private Path rebuilt;

    @BeforeEach
    void archiveAndRebuild() throws Exception {
        runOnArchive("archive", writeLog("data", appendBlocks(chain, 12))).expectExitCode(0);
        rebuilt = writeOneSegment("rebuilt", chain);
    }

    @Test
    void theArchiveStoresThemOnceAndLetsTheNodePruneThem() throws Exception {
        List<SegmentFile> archived = SegmentFiles.list(archive);
        assertThat(archived).hasSizeGreaterThan(1);

        assertThat(runOnArchive("archive", rebuilt).expectExitCode(0).output()).contains("archived 0 segments");
        assertThat(runPrune(rebuilt).expectExitCode(0).output()).contains("pruned 1 segments");

        assertThat(SegmentFiles.list(archive)).isEqualTo(archived);
        runOffline("verify log", archive, rebuilt).expectExitCode(0);
    }

    @Test
    void nothingIsPrunedIfAPartOfTheCopyIsDamagedOrMissing() throws Exception {
        flipBit(findSegment(archive, 1));
        runPrune(rebuilt).expectExitCode(1);

        Files.delete(findSegment(archive, 1));
        runPrune(rebuilt).expectExitCode(1);

        runOffline("verify log", rebuilt).expectExitCode(0);
    }

    @Test
    void aForkAtTheSameHeightsIsNeitherConfirmedNorPruned() throws Exception {
        TestChain fork = new TestChain(cluster, 0);
        fork.appendEntries(10, 299);
        Path forked = writeOneSegment("forked", appendBlocks(fork, 10));

        runOnArchive("archive", forked).expectExitCode(1);
        runPrune(forked).expectExitCode(1);

        runOffline("verify log", forked).expectExitCode(0);
    }

    private Auditlog.Result runPrune(Path data) throws Exception {
        return runOnArchive("prune --before-index=1000", data);
    }
}
