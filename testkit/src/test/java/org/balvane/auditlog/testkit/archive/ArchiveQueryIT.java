package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.balvane.auditlog.audit.TestLogs;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.LookupOutput;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code read}, {@code lookup} and {@code prove} on archives that are old, overlapping, remote, incomplete or forged. */
final class ArchiveQueryIT extends OfflineTestBase {
    @Test
    void theFrozenSegmentsAreSearchedWithoutIndexes() throws Exception {
        Path vectors = Path.of(System.getProperty("auditlog.root"), "vectors", "v1");
        Files.copy(vectors.resolve("genesis.json"), genesis, StandardCopyOption.REPLACE_EXISTING);
        copySegments(DataDirectory.open(vectors.resolve("logs/data-directory")).listSealedSegments());

        Auditlog.Result all = runOnArchive("read", "--shard", 0);
        assertThat(parseIndexes(all)).hasSize(21);
        String firstKey = Bytes.fromBase64(JsonMapper.shared()
                        .readTree(all.output().lines().findFirst().orElseThrow())
                        .get("key")
                        .asString())
                .toUtf8();
        assertThat(parseMatchIndexes(runOnArchive("lookup", "--key", firstKey)))
                .contains(0L)
                .isEqualTo(parseMatchIndexes(runOnArchive("lookup --trust-index", "--key", firstKey)));
    }

    @Test
    void overlappingSegmentsAndADamagedIndexChangeNoResult() throws Exception {
        List<Long> indexes = archiveSixWindows();
        Path other = root.resolve("other");
        try (LogStore store = TestLogs.openStore(other, chain.getOrigin(), 3 * LogStore.MIN_SEGMENT_BYTES / 2)) {
            for (long height = 1; height <= 20; height++) {
                TestLogs.storeBlock(store, chain.getBlock(height), chain.createSnapshot(height));
            }
        }
        Files.writeString(archive.resolve(Archive.getIndexKey(0, findRange(indexes.getLast()))), "damaged");
        copySegments(DataDirectory.open(other).listSealedSegments());

        for (String command : List.of("lookup", "lookup --trust-index")) {
            assertThat(parseMatchIndexes(runOnArchive(command, "--key", key))).isEqualTo(indexes);
            // An entry with the log time 2 s may have been saved until the log time two windows later.
            assertThat(parseMatchIndexes(runOnArchive(
                            command,
                            "--key",
                            key,
                            "--saved-since=1970-01-01T00:00:03.5Z",
                            "--saved-until=1970-01-01T00:00:05Z")))
                    .isEqualTo(indexes.subList(2, 5));
        }
        assertThat(runOnArchive("lookup", "--key", key, "--since=2020-01-01T00:00Z")
                        .errors())
                .contains("reaches beyond the archive");
    }

    @Test
    void aDamagedOrMissingSegmentGivesNoVerdict() throws Exception {
        List<Long> indexes = archiveSixWindows();
        Path segment = archive.resolve(Archive.getKey(0, findRange(indexes.getFirst())));
        flipBit(segment);
        assertThat(runOnArchive("lookup", "--key", key).expectExitCode(1).errors())
                .doesNotContain("provably");
        runOnArchive("read", "--shard", 0).expectExitCode(1);

        Files.delete(segment);
        assertThat(runOnArchive("lookup", "--key", key).expectExitCode(1).errors())
                .contains("the archive lacks");
        assertThat(parseMatchIndexes(runOnArchive("lookup", "--key", key, "--saved-since=1970-01-01T00:00:05.5Z")))
                .isEqualTo(indexes.subList(4, 6));
    }

    @Test
    void aSegmentRewrittenWithAQuorumsKeysContradictsTheNewestCheckpoint() throws Exception {
        archiveSixWindows();
        TestChain fork = new TestChain(cluster, 0);
        for (int i = 0; i < 8; i++) {
            fork.appendEntries(new ProducerId(1, 0, 0), fork.createEntries(10, 300));
        }
        SegmentFile forged = SegmentFiles.list(writeLog("fork", fork)).getFirst();
        copySegments(List.of(forged));
        Files.delete(archive.resolve(Archive.getIndexKey(0, forged.range())));

        assertThat(runOnArchive("read", "--shard", 0).expectExitCode(1).output())
                .isEmpty();
        assertThat(runOnArchive("lookup", "--key", key).expectExitCode(1).errors())
                .contains("does not continue");
    }

    @Test
    void aLookupInS3RestoresAndReadsOnlyTheSegmentsThatMatch() throws Exception {
        List<Long> indexes = archiveSixWindows();
        Set<String> matchingKeys = new HashSet<>();
        for (long index : indexes) {
            matchingKeys.add(Archive.getKey(0, findRange(index)));
        }
        try (MockS3 server = new MockS3()) {
            runOnS3(server, "archive", root.resolve("data")).expectExitCode(0);
            server.objects.keySet().stream()
                    .filter(name -> name.endsWith(".segment"))
                    .forEach(server.coldKeys::add);
            for (int run = 0; run < 2; run++) {
                assertThat(runOnS3(server, "lookup --trust-index", "--key", key)
                                .expectExitCode(3)
                                .errors())
                        .contains("6 segments", "cold storage; a restore is requested");
            }
            assertThat(server.restoreRequests).isEqualTo(matchingKeys).hasSizeLessThan(server.coldKeys.size());

            server.coldKeys.removeAll(matchingKeys);
            Auditlog.Result restored = runOnS3(server, "lookup --trust-index", "--key", key);
            assertThat(parseMatchIndexes(restored)).isEqualTo(indexes);
            assertThat(restored.errors()).contains("an unverified index can omit entries");
        }
    }

    @Test
    void aRangeBeyondTheLastSegmentIsNeverComplete() throws Exception {
        archiveSixWindows();
        assertThat(runOnArchive("lookup --until=1970-01-02T00:00Z", "--key", key)
                        .expectExitCode(2)
                        .errors())
                .contains("beyond the archive")
                .doesNotContain("provably complete");

        Files.delete(SegmentFiles.list(archive).getLast().path());

        assertThat(runOnArchive("lookup", "--key", key).expectExitCode(1).errors())
                .contains("the archive lacks");
        assertThat(runOnArchive("download", root.resolve("copy")).output()).doesNotContain("holds every entry");
        assertThat(parseMatchIndexes(runOnArchive("lookup --saved-until=1970-01-01T00:00:02Z", "--key", key)))
                .hasSize(2);
    }

    @Test
    void aLookupNeedsEveryShardAndFindsAnEventInAnother() throws Exception {
        long index = appendMatch(chain, "match");
        runOnArchive("archive", writeLog("data", chain)).expectExitCode(0);
        assertThat(runOnArchive("lookup --format csv", "--key", key)
                        .expectExitCode(2)
                        .output())
                .contains("\"incomplete\"", "shard 1, the archive holds no segment");
        TestChain other = new TestChain(cluster, 1);
        String event = "{\"resourceType\":\"AuditEvent\",\"patient\":{\"identifier\":{\"value\":\"" + key + "\"}}}";
        other.appendEntries(
                new ProducerId(1, 0, 0),
                List.of(new Entry(other.createEntries(1, 1).getFirst().key(), Bytes.fromUtf8(event))));
        runOnArchive("archive", writeLog("other", other)).expectExitCode(0);

        LookupOutput output =
                LookupOutput.parse(runOnArchive("lookup", "--key", key)).expectOmissions();

        assertThat(output.listIndexes()).containsExactly(index, 0L);
        assertThat(output.listEntries()).containsExactly("match", event);
    }

    @Test
    void aSealedEntryOutsideTheShardOfItsKeyHasNoDisclosure() throws Exception {
        SealingDirectory keys = new SealingDirectory(root.resolve("keys"), Author.fromEpoch(cluster.chain, 0, 1));
        keys.createKeys("member-1");
        keys.createTagSecret();
        Entry sealed = keys.createSealer(2)
                .seal(new TestChain(cluster, 1).createEntries(1, 10).getFirst());
        chain.appendEntries(new ProducerId(1, 0, 0), List.of(new Entry(Bytes.fromUtf8(key), sealed.data())));
        runOnArchive("archive", writeLog("data", chain)).expectExitCode(0);

        assertThat(runOnArchive("prove content --shard 0 --index 0", "--sealing-directory", keys.path())
                        .expectExitCode(1)
                        .errors())
                .contains("its key routes to shard 1");
    }

    @Test
    void anEntrysTextStaysTextInAReportAndInASpreadsheet() throws Exception {
        List<String> texts = List.of(
                "=1+1",
                "-2",
                "@SUM(A1)",
                "007",
                "Mar 1",
                "\t=1",
                "a;=1;\"@b\n+1; c",
                "Zoë said \"yes\",\nthen left",
                "erase\u001b[2J\r");
        for (String text : texts) {
            appendMatch(chain, text);
        }
        runOnArchive("archive", writeLog("other", appendBlocks(new TestChain(cluster, 1), 1)))
                .expectExitCode(0);
        runOnArchive("archive", writeLog("data", chain)).expectExitCode(0);

        assertThat(runOnArchive("lookup --format csv", "--key", key)
                        .expectExitCode(0)
                        .output())
                .startsWith(
                        "time,member,member_name,shard,index,seal,key,text\n\"1970-01-01T00:00:00.000Z\",1,\"member-1\",0,50,\"none\",\""
                                + key + "\",\"'=1+1\"\n")
                .containsSubsequence(
                        "\"'-2\"\n",
                        "\"'@SUM(A1)\"\n",
                        "\"'007\"\n",
                        "\"'Mar 1\"\n",
                        "\"'\t'=1\"\n",
                        "\"a;'=1;'\"\"@b\n'+1; c\"\n",
                        "\"Zoë said \"\"yes\"\",\nthen left\"\n",
                        "\"complete\"");
        assertThat(runOnArchive("lookup --format text", "--key", key)
                        .expectExitCode(0)
                        .output())
                .contains(
                        "1970-01-01T00:00:00.000Z  member-1  shard 0, index 50",
                        "    Zoë said \"yes\",\n    then left\n",
                        "erase<U+001B>[2J<U+000D>")
                .endsWith("provably complete\n");
    }

    @Test
    void aDisclosureNamesTheMemberOfItsEpochAndEveryFieldIsVerified() throws Exception {
        appendBlocks(chain, 1);
        closeWindow(7000);
        long index = appendMatch(chain, "text");
        List<Member> members = new ArrayList<>(cluster.chain.getNewest().members());
        Member old = members.get(1);
        members.set(1, new Member("newcomer", old.adminKey(), old.signingKey(), old.tlsAuthority(), old.addresses()));
        chain.activateConfiguration(members, List.of());
        runOnArchive("archive", writeLog("data", appendBlocks(chain, 1))).expectExitCode(0);
        ObjectNode document = (ObjectNode) JsonMapper.shared()
                .readTree(runOnArchive("prove content", "--shard", 0, "--index", index)
                        .expectExitCode(0)
                        .output());

        assertThat(verifyContent(document).expectExitCode(0).errors())
                .contains("member 1 (member-1), at log time 1970-01-01T00:00:07.000Z, with routing key \"" + key);
        for (String field : List.of("time", "member_name", "key", "entry", "stored_entry")) {
            verifyContent(document.deepCopy().put(field, "AAAA")).expectExitCode(1);
        }
        assertThat(verifyContent(document.retain("version", "receipt", "stored_entry", "entry_key"))
                        .expectExitCode(0)
                        .errors())
                .doesNotContain("log time");
    }

    @Test
    void aWrongSourceOrSealingDirectoryIsBadInput() throws Exception {
        assertThat(runOnArchive("lookup", "--key", key).expectExitCode(2).errors())
                .contains("holds no segment");
        assertThat(runOnArchive("lookup", "--key", key, "--sealing-directory", root)
                        .expectExitCode(2)
                        .errors())
                .contains("tag.secret");
        assertThat(runOnArchive("lookup", "--key", key, "--client", root)
                        .expectExitCode(2)
                        .errors())
                .contains("either --client");
    }

    @Test
    void theNameOfAFileThatIsNotReadHidesNoEntry() throws Exception {
        chain.appendEntries(new ProducerId(1, 0, 0), List.of(new Entry(Bytes.fromUtf8(key), Bytes.fromUtf8("match"))));
        runOnArchive("archive", writeLog("data", appendBlocks(chain, 1))).expectExitCode(0);
        Files.createFile(archive.resolve(Archive.getKey(0, new SegmentRange(0, 0, 1000, 5))));
        for (String command : List.of("lookup", "lookup --trust-index")) {
            assertThat(parseMatchIndexes(runOnArchive(command, "--key", key))).containsExactly(0L);
        }
    }

    @Test
    void aReadFailsAtALostLastSegment() throws Exception {
        runOnArchive("archive", writeLog("data", appendBlocks(chain, 12))).expectExitCode(0);
        Files.delete(SegmentFiles.list(archive).getLast().path());
        for (String command : List.of("read", "prove inclusion --index 119")) {
            assertThat(runOnArchive(command, "--shard", 0).expectExitCode(1).errors())
                    .contains("the archive lacks");
        }
    }

    @Test
    void theEntriesBeforeALostSegmentStayReadable() throws Exception {
        List<Long> indexes = archiveSixWindows();
        SegmentRange lost = findRange(127);
        for (String lostKey : List.of(Archive.getKey(0, lost), Archive.getIndexKey(0, lost))) {
            Files.delete(archive.resolve(lostKey));
            assertThat(runOnArchive("read", "--shard", 0)
                            .expectExitCode(1)
                            .output()
                            .lines()
                            .count())
                    .isEqualTo(lost.firstIndex());
            Auditlog.Result lookup = runOnArchive("lookup --saved-until=1970-01-01T00:00:01Z", "--key", key);
            assertThat(parseMatchIndexes(lookup)).containsExactly(indexes.getFirst());
            assertThat(lookup.errors().contains("instead of the newest")).isEqualTo(lostKey.endsWith(".index"));
        }
    }

    @Test
    void anotherShardsReceiptOfALaterEpochIsSkipped() throws Exception {
        runOnArchive("archive", writeLog("data", appendBlocks(chain, 1))).expectExitCode(0);
        TestChain other = new TestChain(cluster, 1);
        other.activateConfiguration(cluster.chain.getNewest().members(), List.of());
        String otherReceipts = Files.readString(writeReceipts(appendBlocks(other, 1)));
        Path receipts = Files.writeString(writeReceipts(chain), otherReceipts, StandardOpenOption.APPEND);
        assertThat(parseIndexes(runOnArchive("read", "--shard", 0, "--receipts", receipts)))
                .hasSize(10);
    }

    @Test
    void aForgedIndexHidesNoEntry() throws Exception {
        long index = appendMatch(chain, "match");
        runOnArchive("archive", writeLog("data", chain)).expectExitCode(0);
        Path indexFile = archive.resolve(Archive.getIndexKey(0, findRange(index)));
        Files.write(indexFile, eraseKeys(Files.readAllBytes(indexFile)));
        assertThat(parseMatchIndexes(runOnArchive("lookup", "--key", key)))
                .as("the matches of a default lookup")
                .containsExactly(index);
    }

    @Test
    void aForgedIndexHidesNoEntryInColdStorage() throws Exception {
        long index = appendMatch(chain, "match");
        Path data = writeLog("data", appendBlocks(chain, 8));
        try (MockS3 server = new MockS3()) {
            runOnS3(server, "archive", data).expectExitCode(0);
            SegmentRange range = findRange(data, index);
            eraseKeys(server.objects.get(Archive.getIndexKey(0, range)));
            server.coldKeys.add(Archive.getKey(0, range));

            assertThat(runOnS3(server, "lookup", "--key", key).expectExitCode(3).errors())
                    .contains("a restore is requested");
            server.coldKeys.removeAll(server.restoreRequests);
            assertThat(parseMatchIndexes(runOnS3(server, "lookup", "--key", key)))
                    .containsExactly(index);
        }
    }

    /** Changes and returns the {@code content} of an index. */
    private static byte[] eraseKeys(byte[] content) {
        // The last page holds the keys, its number and its checksum.
        int pageOffset = content.length - 4096;
        Arrays.fill(content, pageOffset, content.length - 8, (byte) 0);
        CRC32C checksum = new CRC32C();
        checksum.update(content, pageOffset, 4092);
        ByteBuffer.wrap(content).putInt(content.length - 4, (int) checksum.getValue());
        return content;
    }

    private Auditlog.Result verifyContent(JsonNode document) throws Exception {
        return runOffline("verify content", Files.writeString(root.resolve("disclosure.json"), document.toString()));
    }

    private SegmentRange findRange(long index) throws IOException {
        return findRange(archive, index);
    }

    private static SegmentRange findRange(Path directory, long index) throws IOException {
        return SegmentFiles.list(directory).stream()
                .map(SegmentFile::range)
                .filter(range -> range.endIndex() > index)
                .findFirst()
                .orElseThrow();
    }

    private void copySegments(List<SegmentFile> files) throws IOException {
        for (SegmentFile file : files) {
            new DirectoryArchive(archive).writeFile(Archive.getKey(0, file.range()), Files.readAllBytes(file.path()));
        }
    }
}
