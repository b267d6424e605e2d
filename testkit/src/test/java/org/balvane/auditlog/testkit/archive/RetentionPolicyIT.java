package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.cli.PolicyOptions;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The log has entries at the log times 0 to 6 s, and ends at 6 s. */
final class RetentionPolicyIT extends OfflineTestBase {
    @ParameterizedTest
    @CsvSource({"retention_millis, 2000", "hold_case, 4000"})
    void aMemberExpiresOnlyWhatThePolicyAllows(String setting, long value) throws Exception {
        List<Long> indexes = archiveLog(Map.of(setting, value));

        assertThat(runExpire(indexes.get(4)).expectExitCode(2).errors())
                .contains("the retention policy keeps the entries of shard 0 from 1970-01-01T00:00:04Z on");
        assertThat(SegmentFiles.list(archive).getFirst().firstHeight()).isOne();

        runExpire(indexes.get(1)).expectExitCode(0);
        assertThat(runOffline("verify log", archive).expectExitCode(0).output()).contains("expired by member-0");
        assertThat(runGoVerifier("log", archive)).contains("member-0 expired");

        deleteWithRecord(indexes.get(5), chain.getState().getConfigurations());
        assertThat(runOffline("verify log", archive).expectExitCode(1).errors()).contains("forbidden deletion");
        assertThat(runGoVerifier("log", archive)).contains("does not allow the expiry");
    }

    @Test
    void aShorterRetentionAppliesOnlyOnceTheArchiveShowsItActive() throws Exception {
        List<Long> indexes = archiveLog(Map.of("retention_millis", 1_000_000L));
        GenesisFile.write(
                genesis,
                chain.getState().getConfigurations().extend(chain.signSettings(Map.of("retention_millis", 1000L))));
        assertThat(runExpire(indexes.get(1)).expectExitCode(2).errors()).contains("the retention policy keeps");
    }

    @Test
    void aHoldAppliesThatOnlyAnotherShardHasLogged() throws Exception {
        List<Long> indexes = archiveSixWindows();
        TestChain other = new TestChain(cluster, 1);
        other.appendRecords(List.of(other.signSettings(Map.of("hold_case", 0L))));
        runOnArchive("archive", writeLog("other", appendBlocks(other, 12))).expectExitCode(0);
        assertThat(runExpire(indexes.get(1)).expectExitCode(2).errors()).contains("the retention policy keeps");
    }

    @Test
    void aHoldAppliesThatOnlyTheOpenSegmentOfTheMembersNodeHas() throws Exception {
        List<Long> indexes = archiveSixWindows();
        chain.appendRecords(List.of(chain.signSettings(Map.of("hold_case", 0L))));
        MemberDirectory member = new MemberDirectory(root.resolve("member"));
        Files.createDirectories(member.getNodeDirectory(0));
        Files.writeString(member.getNodeSettingsFile(0), """
                version = 1
                member = 0
                shard = 0
                genesis_file = "genesis.json"
                signing_key_directory = "keys"
                tls_file = "node.pem"
                http_port = 1
                """);
        writeOneSegment("member/shards/0/data", chain);
        assertThat(runExpire(indexes.get(1)).expectExitCode(2).errors()).contains("the retention policy keeps");
    }

    @Test
    void aMemberExpiresNothingThatAPolicyHasYetToCode() throws Exception {
        List<Long> indexes = archiveLog(new HistoryPolicy(1_000_000, 1 << 20).toSettings());

        assertThat(runExpire(indexes.get(1)).expectExitCode(2).errors()).contains("only those before index 0 as coded");
        assertThat(SegmentFiles.list(archive).getFirst().firstHeight()).isOne();
    }

    @Test
    void aDeletionWithoutARecordPassesOnlyAfterTheRetention() throws Exception {
        List<Long> indexes = archiveLog(Map.of("retention_millis", 2000L));

        deleteSegments(indexes.get(2));
        assertThat(runOffline("verify log", archive).expectExitCode(0).output())
                .contains("expired under the retention policy");
        assertThat(runGoVerifier("log", archive)).contains("the retention policy expired");

        deleteSegments(indexes.get(5));
        assertThat(runOffline("verify log", archive).expectExitCode(1).errors()).contains("missing segment");
        assertThat(runGoVerifier("log", archive)).contains("no segment holds");
    }

    @Test
    void aRecordThatClaimsToPrecedeThePolicyFailsUntilAQuorumConfirmsIt() throws Exception {
        appendBlocks(chain, 12);
        ConfigurationChain earlier = chain.getState().getConfigurations();
        archiveLog(Map.of("retention_millis", 1_000_000L));

        deleteWithRecord(100, earlier);

        assertThat(runOffline("verify log", archive).expectExitCode(1).errors())
                .contains("unconfirmed expiry", "--accept-expiry 1970-01-01T00:00:00Z");
        assertThat(runGoVerifier("log", archive)).contains("no quorum has confirmed");

        PolicyOptions options =
                CommandLine.populateCommand(new PolicyOptions(), "--accept-expiry=1970-01-01T00:00:00Z");
        ConfigurationChain current = chain.getState().getConfigurations();
        GenesisFile.write(
                genesis,
                current.extend(chain.signSettings(
                        options.applyTo(current.getNewest().extension()).settings())));
        runOffline("verify log", archive).expectExitCode(0);
        assertThat(runGoVerifier("log", archive)).contains("member-0 expired");
    }

    @Test
    void anAuditOfAPeriodJudgesADeletionAtTheEndOfTheLog() throws Exception {
        List<Long> indexes = archiveLog(Map.of("retention_millis", 2000L));
        runExpire(indexes.get(1)).expectExitCode(0);
        TestChain other = appendBlocks(new TestChain(cluster, 1), 12);
        runOnArchive("archive", writeLog("other", other)).expectExitCode(0);

        runOffline("audit --since=1970-01-01T00:00:00Z --until=1970-01-01T00:00:01.500Z", archive)
                .expectExitCode(0);
    }

    @Test
    void aNodeKeepsAndArchivesExpiredEntriesThatAHoldCovers() throws Exception {
        List<Long> indexes = archiveSixWindows();
        runExpire(indexes.get(2)).expectExitCode(0);
        chain.appendRecords(List.of(chain.signSettings(Map.of("hold_case", 0L))));
        Path data = writeLog("held", appendBlocks(chain, 12));

        runOnArchive("prune", "--before-index", indexes.get(2), data).expectExitCode(1);
        assertThat(SegmentFiles.list(data).getFirst().firstHeight()).isOne();
        assertThat(runOnArchive("archive", data).expectExitCode(0).errors())
                .contains("the retention policy keeps them now");
        assertThat(SegmentFiles.list(archive).getFirst().firstHeight()).isOne();
    }

    @Test
    void pruningRefusesALocationThatLacksWhatWasPrunedToIt() throws Exception {
        List<Long> indexes = archiveSixWindows();
        Path data = root.resolve("data");
        runOnArchive("prune", "--before-index", indexes.get(1), data).expectExitCode(0);
        Files.move(archive, root.resolve("unmounted"));
        runOnArchive("archive", data).expectExitCode(3);
        List<SegmentFile> segments = SegmentFiles.list(data);

        assertThat(runOnArchive("prune", "--before-index", indexes.get(4), data)
                        .expectExitCode(1)
                        .errors())
                .contains("which this node has pruned to it");
        assertThat(SegmentFiles.list(data)).isEqualTo(segments);
    }

    @Test
    void aRetentionExcusesNothingThatAPendingHoldKeeps() throws Exception {
        chain.appendRecords(List.of(chain.signSettings(Map.of("retention_millis", 2000L))));
        Configuration next = chain.signMemberChange(1, MemberSet.EMPTY).configuration();
        Configuration held = new Configuration(
                next.epoch(),
                next.previousHash(),
                next.shardCount(),
                next.members(),
                next.auditors(),
                next.revokedClients(),
                ConfigurationExtension.ofSettings(Map.of("retention_millis", 2000L, "hold_case", 0L)));
        chain.appendRecords(List.of(new PendingConfiguration(new SignedConfiguration(
                held,
                MemberSignatures.of(IntStream.range(0, 4)
                        .boxed()
                        .collect(Collectors.toMap(
                                member -> member,
                                member -> cluster.adminKeys.get(member).sign(held.getSignedMessage()))))))));

        deleteSegments(archiveSixWindows().get(2));

        assertThat(runOffline("verify log", archive).expectExitCode(1).errors()).contains("missing segment");
        assertThat(runGoVerifier("log", archive)).contains("no segment holds");
    }

    @Test
    void neitherVerifierCountsTheSnapshotOfAFileServer() throws Exception {
        archiveSixWindows();
        Path lost = findSegment(archive, 1);
        Files.move(
                lost,
                Files.createDirectories(archive.resolve(".snapshot/hourly.0")).resolve(lost.getFileName()));

        assertThat(runOffline("verify log", archive).expectExitCode(1).errors()).contains("missing segment");
        assertThat(runGoVerifier("log", archive)).contains("no segment holds");
    }

    @Test
    void aRetentionExcusesNoSegmentThatIsLostAfterTheStart() throws Exception {
        archiveLog(Map.of("retention_millis", 2000L));
        Files.delete(findSegment(archive, 1));

        assertThat(runOffline("verify log", archive).expectExitCode(1).errors()).contains("missing segment");
        assertThat(runGoVerifier("log", archive)).contains("no segment holds");
    }

    private List<Long> archiveLog(Map<String, Long> settings) throws Exception {
        chain.appendRecords(List.of(chain.signSettings(settings)));
        return archiveSixWindows();
    }

    private Auditlog.Result runExpire(long index) throws Exception {
        Path keyFile = new MemberDirectory(root.resolve("member")).getAdminKeyFile();
        Files.createDirectories(keyFile.getParent());
        AtomicFiles.writePrivate(keyFile, cluster.adminKeys.getFirst().exportPrivateKey());
        return runOnArchive(
                "expire --delete --shard=0", "--before-index", index, "--directory", root.resolve("member"));
    }

    /** Does what a member with a modified program can. */
    private void deleteWithRecord(long index, ConfigurationChain configurations) throws Exception {
        deleteSegments(index);
        long height = SegmentFiles.list(archive).getFirst().firstHeight() - 1;
        Expiry expiry =
                Expiry.sign(chain.certify(height), configurations, 0, cluster.adminKeys.getFirst(), Instant.EPOCH);
        Files.writeString(archive.resolve(expiry.getArchiveKey()), expiry.text());
    }

    private void deleteSegments(long index) throws Exception {
        for (SegmentFile file : SegmentFiles.list(archive)) {
            if (Objects.requireNonNull(file.range()).endIndex() <= index) {
                Files.delete(file.path());
            }
        }
    }
}
