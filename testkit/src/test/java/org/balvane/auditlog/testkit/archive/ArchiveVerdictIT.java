package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.audit.SegmentEditor;
import org.balvane.auditlog.audit.TestLogs;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code archive}, {@code download} and {@code prune} succeed only if what they say has been verified. */
final class ArchiveVerdictIT extends OfflineTestBase {
    private static final String COMPLETE = "holds every entry";

    private Path data;

    @BeforeEach
    void writeData() throws IOException {
        data = writeLog("data", appendBlocks(chain, 12));
    }

    @Test
    void aFailedReadBackFailsAgainUntilTheCopyIsReplaced() throws Exception {
        Path oneSegment = TestLogs.writeLog(root.resolve("short"), chain, 3);
        try (MockS3 server = new MockS3()) {
            server.damageUploads = true;
            runOnS3(server, "archive", oneSegment).expectExitCode(1);
            server.damageUploads = false;
            assertThat(runOnS3(server, "archive", oneSegment).expectExitCode(1).output())
                    .doesNotContain(COMPLETE);

            server.objects.clear();
            runOnS3(server, "archive", oneSegment).expectExitCode(0);
            server.readKeys.clear();
            assertThat(runOnS3(server, "archive", oneSegment).expectExitCode(0).output())
                    .contains(COMPLETE + " before index 20");
            assertThat(server.readKeys).singleElement().asString().endsWith(".segment");
        }
    }

    @Test
    void aCopyThatChangedAfterItsVerificationIsVerifiedAgain() throws Exception {
        runOnArchive("archive", data).expectExitCode(0);
        flipBit(findSegment(archive, 1));

        assertThat(runOnArchive("archive", data).expectExitCode(1).output()).doesNotContain(COMPLETE);
    }

    @Test
    void aNodeThatLacksHistoryArchivesTheRestAndNamesTheGap() throws Exception {
        List<SegmentFile> segments = DataDirectory.open(data).listSealedSegments();
        Files.delete(segments.getFirst().path());
        Files.delete(segments.getLast().path());

        assertThat(runOnArchive("archive", data).expectExitCode(3).output())
                .doesNotContain(COMPLETE)
                .contains(
                        segments.getFirst().range() + ", " + segments.getLast().range());
        assertThat(SegmentFiles.list(archive)).hasSize(segments.size() - 2);
    }

    @Test
    void entriesThatNoNodeSealsFailTheCommand() throws Exception {
        Path unsealed = root.resolve("unsealed");
        try (LogStore store = TestLogs.openStore(unsealed, chain.getOrigin(), LogStore.DEFAULT_SEGMENT_BYTES)) {
            for (long height = 1; height <= 3; height++) {
                TestLogs.storeBlock(store, chain.getBlock(height), chain.createSnapshot(height));
            }

            assertThat(runOnArchive("archive", unsealed).expectExitCode(3).errors())
                    .contains("are not archived");
        }
    }

    @Test
    void aCertifiedCopyOfOtherBlocksIsNoCopyOfTheNodesSegment() throws Exception {
        TestChain fork = new TestChain(cluster, 0);
        for (int i = 0; i < 12; i++) {
            fork.appendEntries(new ProducerId(1, 0, 0), fork.createEntries(10, 300));
        }
        runOnArchive("archive", writeLog("fork", fork)).expectExitCode(0);

        assertThat(runOnArchive("prune", "--before-index", 1000, data)
                        .expectExitCode(1)
                        .errors())
                .contains("certifies other blocks");
        assertThat(SegmentFiles.listPruned(data)).isEmpty();
        assertThat(runOnArchive("archive", data).expectExitCode(1).output()).doesNotContain(COMPLETE);
    }

    @Test
    void downloadVerifiesTheSegmentsThatItFindsInItsOutputDirectory() throws Exception {
        Path copy = root.resolve("copy");
        runOnArchive("archive", data).expectExitCode(0);
        runOnArchive("download", copy).expectExitCode(0);
        flipBit(findSegment(copy, 1));

        assertThat(runOnArchive("download", copy).expectExitCode(1).errors()).contains(copy + " is invalid");
    }

    @Test
    void segmentsThatWereCopiedInWithoutAnIndexArePruned() throws Exception {
        SegmentFile whole = SegmentFiles.list(writeOneSegment("whole", chain)).getFirst();
        Files.copy(
                whole.path(),
                data.resolve("segments/0000000").resolve(whole.path().getFileName()));
        try (DirectoryStream<Path> indexes = Files.newDirectoryStream(data.resolve("segments/0000000"), "*.index")) {
            for (Path index : indexes) {
                Files.delete(index);
            }
        }

        runOnArchive("archive", data).expectExitCode(0);
        runOnArchive("prune", "--before-index", 1000, data).expectExitCode(0);

        assertThat(DataDirectory.open(data).listSealedSegments()).isEmpty();
        try (LogStore store = TestLogs.reopenStore(data, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES)) {
            assertThat(store.getHistory().getSubtreeRoot(0, 5))
                    .isEqualTo(chain.getBlock(2).getLeaf(5).computeHash());
        }
    }

    @Test
    void aDamagedSegmentInsideOneThatWasCopiedInStopsNothing() throws Exception {
        flipBit(findSegment(data, 0));
        SegmentFile whole = SegmentFiles.list(writeOneSegment("whole", chain)).getFirst();
        Files.copy(
                whole.path(),
                data.resolve("segments/0000000").resolve(whole.path().getFileName()));

        runOnArchive("archive", data).expectExitCode(0);
        runOnArchive("prune", "--before-index", 1000, data).expectExitCode(0);

        assertThat(DataDirectory.open(data).listSealedSegments()).isEmpty();
    }

    @Test
    void anUnreadableOldCopyIsNamedAndStopsNoOtherShard() throws Exception {
        try (MockS3 server = new MockS3()) {
            runOnS3(server, "archive", data).expectExitCode(0);
            String oldKey = Archive.getKey(0, SegmentFiles.list(data).getFirst().range());
            server.unreadableKeys.add(oldKey);

            Auditlog.Result result =
                    runOnS3(server, "archive", data, writeLog("other", appendBlocks(new TestChain(cluster, 1), 1)));

            assertThat(result.expectExitCode(3).errors()).contains(oldKey);
            assertThat(result.output()).contains("is not confirmed", "shard 1: archived 1 segments");
        }
    }

    @Test
    void aFailedReadOfANewCopyStopsNoOtherShard() throws Exception {
        try (MockS3 server = new MockS3()) {
            server.failingKeys.add(
                    Archive.getKey(0, SegmentFiles.list(data).getFirst().range()));

            Auditlog.Result result =
                    runOnS3(server, "archive", data, writeLog("other", appendBlocks(new TestChain(cluster, 1), 1)));

            assertThat(result.expectExitCode(3).output())
                    .contains("shard 1: archived 1 segments")
                    .doesNotContain("shard 0");
        }
    }

    @Test
    void downloadFailsIfTheArchiveHasAGap() throws Exception {
        runOnArchive("archive", data).expectExitCode(0);
        SegmentFile lost = SegmentFiles.list(archive).get(1);
        Files.delete(lost.path());

        assertThat(runOnArchive("download", root.resolve("copy"))
                        .expectExitCode(3)
                        .errors())
                .contains(lost.range().toString());
    }

    @Test
    void downloadFailsIfOnlyTheIndexesOfAShardRemain() throws Exception {
        runOnArchive("archive", data).expectExitCode(0);
        for (SegmentFile segment : SegmentFiles.list(archive)) {
            Files.delete(segment.path());
        }
        runOnArchive("archive", writeLog("other", appendBlocks(new TestChain(cluster, 1), 1)))
                .expectExitCode(0);

        runOnArchive("download", root.resolve("copy")).expectExitCode(3);
    }

    @Test
    void downloadRefusesALocationWithoutSegments() throws Exception {
        assertThat(runOnArchive("download", root.resolve("copy"))
                        .expectExitCode(2)
                        .errors())
                .contains("holds no segment");
    }

    @Test
    void temporaryCredentialsSendTheirSessionToken() throws Exception {
        try (MockS3 server = new MockS3()) {
            server.sessionToken = "temporary";

            assertThat(runOnS3(server, "archive", data).expectExitCode(0).output())
                    .contains(COMPLETE + " before index 120");
        }
    }

    @Test
    void theNodesOwnFileIsNoArchivedCopy() throws Exception {
        Path shard = Files.move(
                data.resolve("segments"),
                Files.createDirectories(archive.resolve("shards")).resolve("0"));
        Files.createSymbolicLink(data.resolve("segments"), shard);
        assertThat(runOnArchive("prune", "--before-index", 1000, data)
                        .expectExitCode(2)
                        .errors())
                .contains("is the same file");
        runOnArchive("archive", data).expectExitCode(2);
    }

    @Test
    void aCopyWithAnInvalidIntermediateCheckpointIsInvalid() throws Exception {
        runOnArchive("archive", data).expectExitCode(0);
        SegmentEditor.editRecords(findSegment(archive, 0), records -> {
            int index = SegmentEditor.findRecords(records, SegmentEditor.CHECKPOINT_TYPE)[0];
            records.set(index, records.get(index).flipLastBit());
        });
        runOnArchive("prune", "--before-index", 1000, data).expectExitCode(1);
        assertThat(SegmentFiles.listPruned(data)).isEmpty();
        runOnArchive("archive", data).expectExitCode(1);
    }

    @Test
    void anotherClustersArchiveIsRefusedUnchanged() throws Exception {
        TestCluster foreignCluster = new TestCluster(4, 2);
        GenesisFile.write(genesis, foreignCluster.chain);
        runOnArchive("archive", writeOneSegment("foreign", appendBlocks(new TestChain(foreignCluster, 0), 20)))
                .expectExitCode(0);
        GenesisFile.write(genesis, cluster.chain);
        assertThat(runOnArchive("archive", data).expectExitCode(2).errors()).contains("another cluster");
        assertThat(SegmentFiles.list(archive)).hasSize(1);
    }

    @Test
    void aForkInsideALongerArchivedSegmentIsNotArchived() throws Exception {
        TestChain fork = new TestChain(cluster, 0);
        fork.appendEntries(1, 10);
        runOnArchive("archive", writeOneSegment("fork", appendBlocks(fork, 20))).expectExitCode(0);
        assertThat(runOnArchive("archive", data).expectExitCode(1).output()).doesNotContain(COMPLETE);
        assertThat(SegmentFiles.list(archive)).hasSize(1);
    }

    @Test
    void aSegmentThatAppearsDuringItsUploadIsNotReplaced() throws Exception {
        try (MockS3 server = new MockS3()) {
            String key = Archive.getKey(0, SegmentFiles.list(data).getFirst().range());
            server.objects.put(key, new byte[] {7});
            server.unlistedKeys.add(key);
            runOnS3(server, "archive", data).expectExitCode(1);
            assertThat(server.objects.get(key)).containsExactly(7);
        }
    }

    @Test
    void aCopyThatDecaysWithoutANewVersionIsNotConfirmed() throws Exception {
        try (MockS3 server = new MockS3()) {
            String decayedKey = archiveAndDecay(server);

            assertThat(runOnS3(server, "archive", data).expectExitCode(1).output())
                    .doesNotContain(COMPLETE);

            // A later run remembers the damage without reading the copy.
            server.coldKeys.add(decayedKey);
            assertThat(runOnS3(server, "archive", data).expectExitCode(3).output())
                    .doesNotContain(COMPLETE);

            server.coldKeys.clear();
            server.objects.remove(decayedKey);
            runOnS3(server, "archive", data).expectExitCode(0);
            server.coldKeys.add(decayedKey);
            assertThat(runOnS3(server, "archive", data).expectExitCode(0).output())
                    .contains("before index 120", "cannot confirm 1 segments")
                    .doesNotContain(COMPLETE);
        }
    }

    @Test
    void aCopyThatDecaysInColdStorageIsNotConfirmed() throws Exception {
        try (MockS3 server = new MockS3()) {
            server.coldKeys.add(archiveAndDecay(server));

            assertThat(runOnS3(server, "archive", data).output())
                    .as("the verdict on a decayed copy")
                    .doesNotContain(COMPLETE);
        }
    }

    @Test
    void anArchiveInColdStorageIsExtendedWithoutReadingIt() throws Exception {
        try (MockS3 server = new MockS3()) {
            runOnS3(server, "archive", data).expectExitCode(0);
            server.coldKeys.addAll(server.objects.keySet());
            try (LogStore store = TestLogs.reopenStore(data, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES)) {
                TestLogs.storeBlock(store, chain.appendEntries(1, 10), chain.createSnapshot(chain.getHeight()));
            }
            assertThat(runOnS3(server, "archive", data).expectExitCode(0).output())
                    .contains("archived 1 segments", "has a segment for every entry before index 121");
        }
    }

    /** Returns the key of the segment that has changed under its ETag. */
    private String archiveAndDecay(MockS3 server) throws Exception {
        server.keepTags = true;
        runOnS3(server, "archive", data).expectExitCode(0);
        String decayedKey = Archive.getKey(0, SegmentFiles.list(data).getFirst().range());
        server.objects.get(decayedKey)[1000] ^= 1;
        return decayedKey;
    }
}
