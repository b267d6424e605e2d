package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.testkit.LookupOutput;
import org.junit.jupiter.api.Test;

/** One log is pruned, coded, handed to a newcomer, held and expired, by real processes and the operators' commands. */
final class CodedLifecycleIT extends CodedClusterTestBase {

    private static final int BLOCK_COUNT = 400;

    @Test
    void historyOutlivesItsFoundersAndEndsOnlyByThePolicy() throws Exception {
        cluster = new ClusterDirectory(root.resolve("cluster"));
        runClusterCommand("up", "--members=4");
        appendBatch("old");
        Object[] archiveOptions = {
            "--genesis", cluster.getGenesisFile(), "--archive", root.resolve("archive"), getDataDirectory(3)
        };
        runCommand("archive", archiveOptions).expectExitCode(0);
        assertThat(runCommand("prune --before-index=" + BATCH_ENTRY_COUNT, archiveOptions)
                        .expectExitCode(0)
                        .output())
                .contains("pruned 1 ");

        changePolicy("--full-copy-period=2s", "--range-bytes=200000");
        waitUntil(
                "the member that has pruned signs too",
                () -> readStatus().get("coded_size").asLong() == BATCH_ENTRY_COUNT);
        appendBlocks();
        Thread.sleep(10_000);
        Instant holdTime = Instant.now().minusSeconds(1);
        Thread.sleep(3000);
        appendBatch("held");
        int size = 2 * BATCH_ENTRY_COUNT + BLOCK_COUNT;

        runClusterCommand("add-member");
        runClusterCommand("remove-member", "--member=0");
        waitUntil("both batches are coded", () -> readStatus().get("coded_size").asLong() == size);
        assertThat(runCommand("read --shard=0 --node=4 --client", getClientFile())
                        .expectExitCode(0)
                        .output()
                        .lines())
                .hasSize(size);

        changePolicy("--retention=10s", "--hold=case=" + holdTime);
        waitUntil(
                "the old batch has expired",
                () -> readStatus().get("expired_size").asLong() >= BATCH_ENTRY_COUNT);
        runClusterCommand("kill", "--member=2");
        ClusterGenerator.deleteTree(getDataDirectory(2));
        runClusterCommand("start", "--member=2");
        waitUntil(
                "the wiped member is a holder",
                () -> readStatus().get("fragment_holders").size() == 4);
        assertThat(runCommand("read --shard=0 --client", getClientFile())
                        .expectExitCode(2)
                        .errors())
                .contains("expired under the retention policy");
        assertThat(LookupOutput.parse(runCommand("lookup --key=held --client", getClientFile()))
                        .expectOmissions("unsearched")
                        .matches())
                .hasSize(BATCH_ENTRY_COUNT);
        assertAuditsPass();

        changePolicy("--release-hold=case");
        appendBlocks();
        waitUntil(
                "the held batch has expired",
                () -> readStatus().get("expired_size").asLong() >= size);
    }

    /** Uses the fragments of the newcomer and of the wiped member. */
    private void assertAuditsPass() throws Exception {
        Path rebuilt = root.resolve("rebuilt");
        assertThat(runCommand(
                                "verify log --genesis",
                                cluster.getGenesisFile(),
                                "--receipts",
                                root.resolve("held.receipts"),
                                "--rebuild-directory",
                                rebuilt,
                                getDataDirectory(2),
                                getDataDirectory(4))
                        .expectExitCode(0)
                        .output())
                .contains("expired under the retention policy");
        assertThat(OfflineTestBase.runGoVerifier("log", cluster.getGenesisFile(), rebuilt))
                .startsWith(2 * BATCH_ENTRY_COUNT + BLOCK_COUNT + " ")
                .contains("the retention policy expired");
    }

    /** A range expires only once the blocks up to the next stored checkpoint are past the retention too. */
    private void appendBlocks() throws Exception {
        try (AuditLogClient client = AuditLogClient.open(getClientFile())) {
            for (int count = 0; count < BLOCK_COUNT; count++) {
                client.append(new Entry(Bytes.fromUtf8("filler"), Bytes.fromUtf8("filler")))
                        .join();
            }
        }
    }
}
