package org.balvane.auditlog.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.SegmentFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RebuiltSegmentsTest {
    @TempDir
    private Path directory;

    @Test
    void aSegmentThatItsNodeDeletesDuringTheAuditIsTakenFromTheRebuilder() throws Exception {
        TestCluster cluster = new TestCluster(4, 1);
        TestChain chain = new TestChain(cluster, 0);
        for (int block = 0; block < 20; block++) {
            chain.appendEntries(10, 300);
        }
        Path data = TestLogs.writeLog(directory.resolve("data"), chain);
        SegmentInventory inventory = SegmentInventory.scan(List.of(data));
        Path first = inventory.getFiles().getFirst().path();
        Path rebuilt = Files.move(first, directory.resolve(first.getFileName()));

        AuditReport report = Audit.run(
                cluster.chain,
                inventory,
                new AuditOptions(List.of(), false, Instant.MAX, false, false),
                _ -> {},
                _ -> SegmentFiles.list(rebuilt));

        assertThat(report.findings()).isEmpty();
        assertThat(report.shards().getFirst().size()).isEqualTo(200);
    }
}
