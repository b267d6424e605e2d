package org.balvane.auditlog.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.LogStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EquivocationSearchTest {
    private static final int FORK_HEIGHT = 12;

    private final TestCluster cluster = new TestCluster(4, 1);
    private final TestChain chain = new TestChain(cluster, 0);

    @TempDir
    private Path directory;

    private Block fork;

    @BeforeEach
    void createForkedChain() {
        while (chain.getHeight() < 2 * FORK_HEIGHT) {
            if (chain.getHeight() == FORK_HEIGHT - 1) {
                fork = chain.buildBlock(chain.getState().getHeader().leadership(), List.of(), List.of(), Handover.NONE);
            }
            chain.appendEntries(10, 300);
        }
    }

    @Test
    void pairsOneNodesUncommittedBlockWithAnothersLog() throws Exception {
        TestLogs.writeLog(directory.resolve("majority"), chain);
        writeMinority((store, onDurable) -> store.writeBlock(fork, onDurable));

        assertLeaderIsConvicted(runAudit());
    }

    @Test
    void pairsARetainedHeaderWithAnotherNodesLog() throws Exception {
        TestLogs.writeLog(directory.resolve("majority"), chain);
        writeRetainedHeaders(fork.signedHeader());

        assertLeaderIsConvicted(runAudit());
    }

    @Test
    void pairsTwoHeadersOfWhichNeitherIsCommitted() throws Exception {
        writeRetainedHeaders(
                fork.signedHeader(), chain.getBlock(FORK_HEIGHT + 1).signedHeader());

        assertLeaderIsConvicted(runAudit());
    }

    @Test
    void forgedAndCommittedHeadersConvictNobody() throws Exception {
        TestLogs.writeLog(directory.resolve("majority"), chain);
        writeRetainedHeaders(
                SignedHeader.sign(fork.header(), Ed25519.generate()),
                chain.getBlock(FORK_HEIGHT).signedHeader());

        AuditReport report = runAudit();

        assertThat(report.evidence()).isEmpty();
        assertThat(report.warnings()).isEmpty();
    }

    @Test
    void damagedHeaderFileIsAWarning() throws Exception {
        Path file = TestLogs.writeLog(directory.resolve("majority"), chain).resolve("headers");
        Files.write(file, new byte[100]);

        AuditReport report = runAudit();

        assertThat(report.findings()).isEmpty();
        assertThat(report.warnings()).singleElement().asString().contains(file.toString());
    }

    private void writeRetainedHeaders(SignedHeader... headers) throws Exception {
        writeMinority((store, onDurable) ->
                store.writeRetainedHeaders(new RetainedHeaders(List.of(headers), List.of(), List.of()), onDurable));
    }

    private void writeMinority(BiConsumer<LogStore, Runnable> write) throws Exception {
        Path minority = TestLogs.writeLog(directory.resolve("minority"), chain, FORK_HEIGHT - 1);
        try (LogStore store = TestLogs.reopenStore(minority, chain.getOrigin(), LogStore.DEFAULT_SEGMENT_BYTES)) {
            CompletableFuture<Boolean> durable = new CompletableFuture<>();
            write.accept(store, () -> durable.complete(true));
            durable.get(60, TimeUnit.SECONDS);
        }
    }

    private AuditReport runAudit() throws Exception {
        return Audit.run(
                cluster.chain,
                SegmentInventory.scan(List.of(directory)),
                new AuditOptions(List.of(), true, Instant.MAX, false, false),
                _ -> {});
    }

    private void assertLeaderIsConvicted(AuditReport report) throws VerificationException {
        assertThat(report.findings()).isEmpty();
        assertThat(report.evidence())
                .extracting(Evidence::getAccused)
                .containsExactly(fork.header().leader());
        report.evidence().getFirst().verify(cluster.chain);
        assertThat(report.warnings()).singleElement().asString().contains("signed conflicting headers in shard 0");
    }
}
