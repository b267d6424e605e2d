package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.balvane.auditlog.audit.TestLogs;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.LookupOutput;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** An archive and a node whose oldest segments are expired. */
final class RetentionIT extends OfflineTestBase {
    private List<Long> indexes;
    private Path data;

    @BeforeEach
    void writeArchiveAndAdminKey() throws Exception {
        indexes = archiveSixWindows();
        data = root.resolve("data");
        writeAdminKey(cluster.adminKeys.getFirst());
    }

    @Test
    void anAuditStartsFromTheSignedRecordAndSaysWhatWasExpired() throws Exception {
        Path otherShard = writeLog("other", appendBlocks(new TestChain(cluster, 1), 1));
        assertThat(runExpire("expire --before-time=1970-01-01T00:00:04.5Z")).contains("would delete");
        assertThat(getFirstArchivedIndex()).isZero();

        runExpire("expire --delete --before-time=1970-01-01T00:00:04.5Z");
        long firstIndex = getFirstArchivedIndex();
        // The entries with the log time 3 s may have been saved after the cutoff.
        assertThat(firstIndex).isBetween(indexes.get(1) + 1, indexes.get(2) + 1);
        String statement = "the entries before index " + firstIndex;
        assertThat(runOnArchive("archive", data).expectExitCode(0).output()).contains("archived 0 segments", statement);
        runOnArchive("download", root.resolve("copy")).expectExitCode(0);
        assertThat(runOffline("audit", root.resolve("copy"), otherShard)
                        .expectExitCode(0)
                        .output())
                .contains(statement, "expired by member-0", "except shard 0 before index " + firstIndex);
        Auditlog.Result lookup = runOnArchive("lookup --complete", "--key", key);
        assertThat(LookupOutput.parse(lookup).listIndexes())
                .isEqualTo(indexes.stream().filter(index -> index >= firstIndex).toList());
        assertThat(lookup.errors())
                .contains(firstIndex + " entries, from shard 0 index 0", statement)
                .doesNotContain("provably complete");
        assertThat(runOnArchive("read", "--shard", 0).expectExitCode(2).errors())
                .contains(statement);

        Files.delete(findSegment(archive, 0));
        assertThat(runOffline("audit", archive, otherShard).expectExitCode(1).errors())
                .contains("missing segment");
    }

    @Test
    void theIndependentVerifierStartsOnlyFromAValidRecord() throws Exception {
        String sizeAndRoot = runGoVerifier("log", archive).strip();
        runExpire("expire --delete --before-index=100");

        assertThat(runGoVerifier("log", archive))
                .isEqualTo(sizeAndRoot + " from index " + getFirstArchivedIndex()
                        + "; member-0 expired the earlier entries\n");

        try (DirectoryStream<Path> records = Files.newDirectoryStream(archive.resolve("shards/0"), "*.expired")) {
            Path record = records.iterator().next();
            String text = Files.readString(record);
            Files.writeString(
                    record,
                    ((ObjectNode) JsonMapper.shared().readTree(text))
                            .put("signed_at_millis", 1)
                            .toString());
            assertThat(runGoVerifier("log", archive)).contains("not verified", "signature");
            Files.writeString(record, text);
        }
        Files.delete(findSegment(archive, 0));
        assertThat(runGoVerifier("log", archive)).contains("not verified", "no segment holds");
    }

    @Test
    void aRecordWithoutItsMembersSignatureExcusesNothing() throws Exception {
        runExpire("expire --delete --before-index=100");
        try (DirectoryStream<Path> records = Files.newDirectoryStream(archive.resolve("shards/0"), "*.expired")) {
            Path record = records.iterator().next();
            Files.writeString(
                    record,
                    ((ObjectNode) JsonMapper.shared().readTree(record))
                            .put("member", 1)
                            .toString());
        }

        assertThat(runOffline("verify log", archive).expectExitCode(1).output())
                .contains("missing segment", "lacks the signature of member 1");
        runOnArchive("prune", "--before-index", 200, data).expectExitCode(1);
        runOffline("verify log", data).expectExitCode(0);
    }

    @Test
    void aRunningNodeDropsTheExpiredIndexesAndStillProvesLaterEntries() throws Exception {
        runOnArchive("prune", "--before-index", 50, data).expectExitCode(0);
        runExpire("expire --delete --before-index=150");
        long firstIndex = getFirstArchivedIndex();
        try (LogStore store = TestLogs.reopenStore(data, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES)) {
            SegmentRange oldest = store.getMaintenance().findSealed(1);
            checkProofs(store, 0);
            runOnArchive("prune", "--before-index", 250, data).expectExitCode(0);

            assertThatThrownBy(() -> store.getHistory().readBlock(2)).hasMessageContaining("does not hold");
            assertThat(store.getMaintenance().scrub(oldest, _ -> {})).isTrue();
            checkProofs(store, firstIndex);
        }
        try (LogStore restarted = TestLogs.reopenStore(data, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES);
                Stream<Path> files = Files.list(data.resolve("segments/0000000"))) {
            checkProofs(restarted, firstIndex);
            assertThat(files)
                    .allMatch(file ->
                            SegmentRange.parse(file.getFileName().toString()).firstIndex() >= firstIndex);
        }
        assertThat(runOffline("verify log", data, archive).expectExitCode(0).output())
                .contains("expired by member-0");
    }

    @Test
    void aSharedArchiveKeepsSegmentsUntilEveryMemberHasExpiredThem() throws Exception {
        runOnArchive("prune", "--before-index", 200, data).expectExitCode(0);
        writeAdminKey(cluster.adminKeys.get(1));
        assertThat(runOnArchive("expire --delete --before-index=100 --shard 0", "--directory", root.resolve("member"))
                        .expectExitCode(3)
                        .errors())
                .contains("have not expired them: member-0");
        assertThat(getFirstArchivedIndex()).isZero();

        writeAdminKey(cluster.adminKeys.getFirst());
        runExpire("expire --delete --before-index=100");
        assertThat(getFirstArchivedIndex()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"member-0", "newcomer"})
    void aRetiredAdminKeysRecordDeletesNothingUntilItIsSignedAgain(String newName) throws Exception {
        runExpire("expire --delete --before-index=100");
        Ed25519 newKey = Ed25519.generate();
        List<Member> members = new ArrayList<>(cluster.chain.getNewest().members());
        Member old = members.getFirst();
        members.set(
                0, new Member(newName, newKey.getPublicKey(), old.signingKey(), old.tlsAuthority(), old.addresses()));
        try (LogStore store = TestLogs.reopenStore(data, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES)) {
            TestLogs.storeBlock(
                    store, chain.activateConfiguration(members, List.of()), chain.createSnapshot(chain.getHeight()));
        }

        runOnArchive("prune", "--before-index", 100, data).expectExitCode(1);
        runOnArchive("archive", data).expectExitCode(0);
        assertThat(getFirstArchivedIndex()).isZero();
        Files.delete(findSegment(archive, 0));
        assertThat(runOffline("verify log", archive).expectExitCode(0).output()).contains("retired admin key");

        writeAdminKey(newKey);
        runExpire("expire --delete --before-index=100");
        runOnArchive("prune", "--before-index", 100, data).expectExitCode(0);
        assertThat(runOffline("verify log", data, archive).expectExitCode(0).output())
                .contains("expired by " + newName)
                .doesNotContain("retired admin key");
    }

    @Test
    void aReplacedMembersCopiesAreKeptForItsSuccessor() throws Exception {
        List<Member> members = new ArrayList<>(cluster.chain.getNewest().members());
        Member old = members.get(1);
        members.set(1, new Member("newcomer", old.adminKey(), old.signingKey(), old.tlsAuthority(), old.addresses()));
        try (LogStore store = TestLogs.reopenStore(data, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES)) {
            TestLogs.storeBlock(
                    store, chain.activateConfiguration(members, List.of()), chain.createSnapshot(chain.getHeight()));
        }
        runOnArchive("archive", data).expectExitCode(0);
        Files.createFile(archive.resolve("shards/0/members/member-1.member"));

        assertThat(runOnArchive("expire --delete --before-index=100 --shard 0", "--directory", root.resolve("member"))
                        .expectExitCode(3)
                        .errors())
                .contains("newcomer (formerly member-1)");
        assertThat(getFirstArchivedIndex()).isZero();
    }

    @Test
    void aCopyKeepsItsSegmentsBeforeAnExpiredGapUsable() throws Exception {
        Path segment = findSegment(archive, 1);
        Path first = findSegment(archive, 0);
        byte[] content = Files.readAllBytes(segment);
        byte[] firstContent = Files.readAllBytes(first);
        runExpire("expire --delete --before-index=200");
        long firstIndex = getFirstArchivedIndex();
        Files.write(segment, content);
        Files.write(first, firstContent);
        long heldSize = SegmentFiles.list(archive).get(1).range().endIndex();

        Auditlog.Result lookup = runOnArchive("lookup --complete", "--key", key);
        assertThat(LookupOutput.parse(lookup).listIndexes())
                .contains(indexes.getFirst())
                .isEqualTo(indexes.stream()
                        .filter(index -> index < heldSize || index >= firstIndex)
                        .toList());
        assertThat(lookup.errors())
                .contains((firstIndex - heldSize) + " entries, from shard 0 index " + heldSize)
                .doesNotContain("provably complete");
    }

    @Test
    void bothVerifiersExcuseAnExpiredGapAfterTheFirstSegment() throws Exception {
        Path first = findSegment(archive, 0);
        byte[] content = Files.readAllBytes(first);
        runExpire("expire --delete --before-index=200");
        long firstIndex = getFirstArchivedIndex();
        Files.write(first, content);
        assertThat(runOffline("verify log", archive).expectExitCode(0).output())
                .contains("except shard 0 before index " + firstIndex);
        assertThat(runGoVerifier("log", archive)).contains("from index " + firstIndex + "; member-0 expired");
    }

    @Test
    void aRecordThatRepeatsAnEpochGetsAVerdict() throws Exception {
        runExpire("expire --delete --before-index=100");
        try (DirectoryStream<Path> records = Files.newDirectoryStream(archive.resolve("shards/0"), "*.expired")) {
            Path record = records.iterator().next();
            ObjectNode document = ((ObjectNode) JsonMapper.shared().readTree(record)).put("member", 1);
            ObjectNode repeated = document.putArray("configurations").addObject();
            repeated.set("configuration", JsonMapper.shared().readTree(genesis).get("configuration"));
            repeated.putArray("signatures");
            Files.writeString(record, document.toString());
        }
        assertThat(runOffline("verify log", archive).expectExitCode(1).output()).contains("invalid expiry record");
    }

    @Test
    void anExpiryInAVersionedBucketSucceedsOnlyOnceNoVersionRemains() throws Exception {
        try (MockS3 server = new MockS3()) {
            runOnS3(server, "archive", data).expectExitCode(0);
            String command = "expire --delete --before-index=100 --shard 0";
            server.lockVersions = true;
            runOnS3(server, command, "--directory", root.resolve("member")).expectExitCode(2);
            server.lockVersions = false;
            runOnS3(server, command, "--directory", root.resolve("member")).expectExitCode(0);
            assertThat(server.noncurrentKeys).isEmpty();
            assertThat(server.objects)
                    .doesNotContainKey(
                            Archive.getKey(0, SegmentFiles.list(data).getFirst().range()));
        }
    }

    @Test
    void aKilledUploadLeavesNoCopyOfExpiredEntries() throws Exception {
        Path segment = findSegment(archive, 0);
        Path abandoned = Files.copy(segment, segment.resolveSibling(UUID.randomUUID() + ".tmp"));
        Path inProgress = Files.copy(segment, segment.resolveSibling(UUID.randomUUID() + ".locked.tmp"));
        try (FileChannel writer = FileChannel.open(inProgress, StandardOpenOption.WRITE)) {
            writer.lock();
            runExpire("expire --delete --before-index=100");
        }
        assertThat(abandoned).doesNotExist();
        assertThat(inProgress).exists();
        runOnArchive("archive", data).expectExitCode(0);
        assertThat(inProgress).doesNotExist();
    }

    @Test
    void anEarlierReleasesRunningUploadIsKeptAndShowsAnUnknownMember() throws Exception {
        Path segment = findSegment(archive, 0);
        archive = root.resolve("shared");
        Path upload = Files.copy(
                segment,
                Files.createDirectories(archive.resolve("shards/0/0000000")).resolve(UUID.randomUUID() + ".tmp"));

        runOnArchive("archive", data).expectExitCode(0);
        runOnArchive("expire --delete --before-index=100 --shard 0", "--directory", root.resolve("member"))
                .expectExitCode(3);

        assertThat(upload).exists();
        assertThat(getFirstArchivedIndex()).isZero();
    }

    @Test
    void aDryRunNamesTheFilesThatAnInterruptedExpiryLeft() throws Exception {
        Path first = findSegment(archive, 0);
        byte[] content = Files.readAllBytes(first);
        runExpire("expire --delete --before-index=100");
        assertThat(runExpire("expire --before-index=100"))
                .contains("were expired")
                .doesNotContain("would delete");
        Files.write(first, content);

        assertThat(runExpire("expire --before-index=100"))
                .contains("--delete would delete")
                .doesNotContain("were expired");
        assertThat(first).exists();
    }

    @Test
    void aDryRunNamesTheMembersThatPreventTheDeletion() throws Exception {
        writeAdminKey(cluster.adminKeys.get(1));

        assertThat(runExpire("expire --before-index=100")).contains("have not expired them: member-0");
    }

    @Test
    void aDownloadDoesNotCompleteTheMemberListOfAnotherArchive() throws Exception {
        Path target = root.resolve("target");
        runOffline("archive", "--archive", target, data).expectExitCode(0);
        Files.delete(target.resolve("shards/0/members/complete"));

        runOnArchive("download", target).expectExitCode(0);

        assertThat(target.resolve("shards/0/members/complete")).doesNotExist();
    }

    @Test
    void aDownloadedArchiveKeepsItsMembers() throws Exception {
        runOnArchive("download", root.resolve("moved")).expectExitCode(0);
        archive = root.resolve("moved");
        assertThat(archive.resolve("shards/0/members/complete")).exists();
        checkOtherMemberDeletesNothing();
    }

    @Test
    void anEarlierReleasesArchiveOfSeveralNodesIsKeptUntilItsMembersAreKnown() throws Exception {
        runOnArchive("archive", TestLogs.writeLog(root.resolve("other"), chain, 8))
                .expectExitCode(0);
        Files.delete(archive.resolve("shards/0/members/member-0.member"));
        Files.deleteIfExists(archive.resolve("shards/0/members/complete"));
        int segmentCount = SegmentFiles.list(archive).size();

        checkOtherMemberDeletesNothing();
        assertThat(SegmentFiles.list(archive)).hasSize(segmentCount);

        Files.createFile(archive.resolve("shards/0/members/complete"));
        runExpire("expire --delete --before-index=100");
        assertThat(SegmentFiles.list(archive)).hasSizeLessThan(segmentCount);
    }

    @Test
    void anArchiveOfAnEarlierReleaseKeepsOtherMembersSegments() throws Exception {
        Files.delete(archive.resolve("shards/0/members/member-0.member"));
        Files.delete(archive.resolve("shards/0/members/complete"));
        checkOtherMemberDeletesNothing();
    }

    @Test
    void aRecordIsSignedAgainAlthoughASegmentOverlapsItsEnd() throws Exception {
        runExpire("expire --delete --before-index=100");
        long firstIndex = getFirstArchivedIndex();
        SegmentFile whole = SegmentFiles.list(writeOneSegment("whole", chain)).getFirst();
        Files.copy(whole.path(), archive.resolve(Archive.getKey(0, whole.range())));
        writeAdminKey(cluster.adminKeys.get(1));
        assertThat(runExpire("expire --delete --before-index=100"))
                .contains("before index " + firstIndex, "expired by member-1");
    }

    @Test
    void aSegmentThatWasFetchedAgainIsArchivedWithoutItsExpiredEntries() throws Exception {
        runExpire("expire --delete --before-index=100");
        long firstIndex = getFirstArchivedIndex();
        Path refilled = writeOneSegment("refilled", appendBlocks(chain, 2));

        assertThat(runOnArchive("archive", refilled).expectExitCode(0).output())
                .contains("from index " + firstIndex + " to before index "
                        + chain.getBlock(chain.getHeight()).header().treeSize());
        assertThat(getFirstArchivedIndex()).isEqualTo(firstIndex);
        assertThat(runOnArchive("archive", refilled).expectExitCode(0).output()).contains("archived 0 segments");

        runOnArchive("prune", "--before-index", 1000, refilled).expectExitCode(0);
        assertThat(SegmentFiles.listPruned(refilled)).hasSize(1);
        runOnArchive("archive", refilled).expectExitCode(0);
        runOffline("verify log --all-signatures", refilled, archive).expectExitCode(0);
        try (LogStore store = TestLogs.reopenStore(refilled, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES)) {
            checkProofs(store, firstIndex);
        }
    }

    @Test
    void anExpiryNamesTheEntriesThatAnOverlappingSegmentStillHolds() throws Exception {
        runExpire("expire --delete --before-index=100");
        SegmentFile whole = SegmentFiles.list(writeOneSegment("whole", chain)).getFirst();
        Files.copy(whole.path(), archive.resolve(Archive.getKey(0, whole.range())));

        assertThat(runExpire("expire --delete --before-index=100")).contains("some of those from index 0 remain");
    }

    @Test
    void aDownloadAcceptsAGapThatItsOutputDirectoryHasExpired() throws Exception {
        Path source = root.resolve("source");
        runOnArchive("download", source).expectExitCode(0);
        Files.delete(findSegment(source, 0));
        runExpire("expire --delete --before-index=100");

        assertThat(runOffline("download", "--archive", source, archive)
                        .expectExitCode(0)
                        .output())
                .contains("expired by member-0");
    }

    @Test
    void aRecordInColdStorageStopsNoUploadOfLaterSegments() throws Exception {
        try (MockS3 server = new MockS3()) {
            runOnS3(server, "archive", data).expectExitCode(0);
            runOnS3(server, "expire --delete --before-index=100 --shard 0", "--directory", root.resolve("member"))
                    .expectExitCode(0);
            server.coldKeys.addAll(server.objects.keySet());
            try (LogStore store = TestLogs.reopenStore(data, chain.getOrigin(), LogStore.MIN_SEGMENT_BYTES)) {
                TestLogs.storeBlock(store, chain.appendEntries(1, 10), chain.createSnapshot(chain.getHeight()));
            }

            Auditlog.Result result = runOnS3(server, "archive", data).expectExitCode(3);

            assertThat(result.errors()).contains(".expired", "cold storage");
            assertThat(result.output()).doesNotContain("every entry");
            List<SegmentFile> segments = DataDirectory.open(data).listSealedSegments();
            assertThat(server.objects.keySet())
                    .contains(Archive.getKey(0, segments.getLast().range()))
                    .doesNotContain(Archive.getKey(0, segments.getFirst().range()));
        }
    }

    private void checkOtherMemberDeletesNothing() throws Exception {
        writeAdminKey(cluster.adminKeys.get(1));
        runOnArchive("expire --delete --before-index=100 --shard 0", "--directory", root.resolve("member"));
        assertThat(getFirstArchivedIndex())
                .as("the first index after another member's expiry")
                .isZero();
    }

    private void writeAdminKey(Ed25519 adminKey) throws IOException {
        Path keyFile = new MemberDirectory(root.resolve("member")).getAdminKeyFile();
        Files.createDirectories(keyFile.getParent());
        AtomicFiles.writePrivate(keyFile, adminKey.exportPrivateKey());
    }

    private void checkProofs(LogStore store, long firstIndex) throws IOException {
        assertThat(TestLogs.createReceipts(chain).stream().skip(firstIndex))
                .allSatisfy(receipt -> assertThat(MerkleProofs.buildInclusionProof(
                                store.getHistory(),
                                receipt.index(),
                                receipt.certified().checkpoint().treeSize()))
                        .isEqualTo(receipt.proof()));
        assertThat(store.getHistory().findLeafIndex(new ProducerId(1, 0, 0), 3)).hasValue(indexes.get(3));
        assertThat(store.getMaintenance().findGaps()).isEmpty();
    }

    private String runExpire(String command) throws Exception {
        return runOnArchive(command, "--shard", 0, "--directory", root.resolve("member"))
                .expectExitCode(0)
                .output();
    }

    private long getFirstArchivedIndex() throws IOException {
        return SegmentFiles.list(archive).getFirst().range().firstIndex();
    }
}
