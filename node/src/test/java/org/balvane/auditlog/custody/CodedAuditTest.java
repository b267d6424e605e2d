package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.archive.FragmentTransfer;
import org.balvane.auditlog.archive.ShardTransfer;
import org.balvane.auditlog.archive.VerifiedArchive;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.audit.AuditOptions;
import org.balvane.auditlog.audit.AuditReport;
import org.balvane.auditlog.audit.Finding;
import org.balvane.auditlog.audit.FragmentRebuilder;
import org.balvane.auditlog.audit.SegmentInventory;
import org.balvane.auditlog.audit.ShardReport;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.SegmentRange;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Audits and archives of four members' coded history, which a configuration change has started. Any two members rebuild it. */
class CodedAuditTest {
    private static final int RANGE_BYTES = 100_000;

    @TempDir
    private Path directory;

    private TestShard shard;

    @BeforeEach
    void codeHistory() throws Exception {
        shard = new TestShard(directory, 4);
        shard.createStores();
        shard.startNodes();
        shard.appendBlocks(20);
        shard.setPolicy(RANGE_BYTES);
        shard.appendBlocks(50);
        shard.certifyAll();
    }

    @AfterEach
    void stopShard() throws IOException {
        shard.close();
    }

    @Test
    void storesAloneAreAuditedFromGenesisAcrossAConfigurationChange() throws Exception {
        AuditReport report = runAudit(shard.cluster.chain, false, getStore(0), getStore(1));

        assertThat(report.findings()).isEmpty();
        assertThat(report.shards())
                .extracting(ShardReport::size)
                .containsExactly(shard.getCoded().endIndex());
    }

    @Test
    void aRangeWithTooFewFragmentsFailsTheAuditOfStores() throws Exception {
        Files.delete(shard.getStoreLayout(0).getRangeFile(3));
        assertThat(runAudit(getChain(), false, getStore(0), getStore(1)).findings())
                .extracting(Finding::kind)
                .containsExactly(Finding.Kind.CODED);

        Files.delete(shard.getStoreLayout(1).getRangeFile(3));
        assertThat(runAudit(getChain(), true, getStore(0), getStore(1)).findings())
                .extracting(Finding::kind)
                .containsExactly(Finding.Kind.MISSING_SEGMENT);
    }

    @Test
    void oneStoreAloneVerifiesNoEntry() throws Exception {
        assertThat(runAudit(getChain(), false, getStore(0)).findings())
                .extracting(Finding::kind)
                .containsExactly(Finding.Kind.MISSING_SHARD);
    }

    @Test
    void aCodedHeaderShowsThatARetentionPrecededAHold() throws Exception {
        expireStart();
        setSettings(Map.of("retention_millis", 1000L, "hold_case", 0L));
        shard.appendBlocks(30);
        shard.certifyAll();

        assertThat(runAudit(shard.cluster.chain, true, shard.getDirectory(0), getStore(0))
                        .findings())
                .isEmpty();
    }

    @Test
    void anArchiveThatStartsAfterAnExpiryIsComplete() throws Exception {
        expireStart();
        setSettings(Map.of("retention_millis", 1000L, "hold_case", 0L));
        shard.appendBlocks(30);
        shard.certifyAll();
        Path rebuilt = Files.createDirectory(directory.resolve("rebuilt"));
        SegmentRebuilder.rebuildSegments(getChain(), List.of(getStore(0), getStore(1)), LogPeriod.ALL, rebuilt);
        StringWriter output = new StringWriter();

        try (VerifiedArchive archive = new VerifiedArchive(getChain(), new DirectoryArchive(rebuilt))) {
            ShardTransfer transfer = new ShardTransfer(archive, 0, _ -> null, new PrintWriter(output));
            transfer.verifyExistingSegments();
            assertThat(transfer.printVerdict("archived", SegmentRange.EMPTY, null, new PrintWriter(output)))
                    .isEmpty();
        }
        assertThat(output.toString()).contains("expired under the retention policy");
    }

    @Test
    void aRepeatedDownloadReplacesADamagedFragment() throws Exception {
        Path copy = directory.resolve("copy");
        Archive source = new DirectoryArchive(shard.getStoreDirectory(0));
        FragmentTransfer.copyFragments(source, new DirectoryArchive(copy), shard.chain.getOrigin());
        Path original = shard.getStoreLayout(0).getRangeFile(0);
        Path file = copy.resolve(shard.getStoreDirectory(0).relativize(original));
        Files.write(file, new byte[Math.toIntExact(Files.size(file))]);

        FragmentTransfer.copyFragments(source, new DirectoryArchive(copy), shard.chain.getOrigin());

        assertThat(file).hasSameBinaryContentAs(original);
    }

    @Test
    void aConfigurationIsArchivedAlthoughNoEntryFollowsIt() throws Exception {
        DataDirectory data = DataDirectory.open(shard.getDirectory(0));
        assertThat(data.sealEntries(Duration.ZERO)).isTrue();

        shard.chain.appendRecords(List.of(new PendingConfiguration(shard.chain.signMemberChange(1, MemberSet.EMPTY))));
        shard.getNode(0).storeBlocks();
        shard.getNode(0).awaitWrites();

        assertThat(data.sealEntries(Duration.ZERO)).isFalse();
    }

    @Test
    void aDownloadedArchiveRestoresTheCatalogThatALedgerStateProves() throws Exception {
        RangeSeries earlier = shard.getCoded();
        shard.appendBlocks(10);
        shard.certifyAll();
        ArchivedCatalog original = new ArchivedCatalog(new DirectoryArchive(directory.resolve("archive")), 0);
        original.uploadFrom(shard.getDirectory(0));
        ArchivedCatalog copy = new ArchivedCatalog(new DirectoryArchive(directory.resolve("copy")), 0);
        original.copyTo(copy.archive());
        Path data = directory.resolve("data");

        copy.restoreTo(data, new RangeSeries(earlier.lastHeight() + 1, earlier.endIndex(), earlier.statements()));
        assertThat(data).doesNotExist();
        copy.restoreTo(data, earlier);

        assertThat(new CustodyCatalog(new Disk(), CodedLayout.of(data).getCatalog()).getSeries())
                .isEqualTo(earlier);
    }

    private void expireStart() throws Exception {
        setSettings(Map.of("retention_millis", 1000L));
        shard.appendWindows(130);
        shard.certifyAll();
        assertThat(shard.chain.getState().getRanges().expired().endIndex()).isPositive();
    }

    private void setSettings(Map<String, Long> retention) {
        Map<String, Long> settings = new HashMap<>(new HistoryPolicy(4000, RANGE_BYTES).toSettings());
        settings.putAll(retention);
        shard.chain.appendRecords(List.of(shard.chain.signSettings(settings)));
    }

    private ConfigurationChain getChain() {
        return shard.chain.getState().getConfigurations();
    }

    private Path getStore(int member) {
        return shard.getStoreLayout(member).directory();
    }

    private AuditReport runAudit(ConfigurationChain chain, boolean allowPruned, Path... paths) throws Exception {
        return Audit.run(
                chain,
                SegmentInventory.scan(List.of(paths)),
                new AuditOptions(List.of(), false, Instant.MAX, false, allowPruned),
                _ -> {},
                new FragmentRebuilder(chain, LogPeriod.ALL, Files.createTempDirectory(directory, "rebuilt")));
    }
}
