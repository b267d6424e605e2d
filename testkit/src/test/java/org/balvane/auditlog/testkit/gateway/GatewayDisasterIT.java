package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.RecoveryRunbook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway whose shard restarts from an archive that lacks its last entry. */
final class GatewayDisasterIT {
    @TempDir
    private Path root;

    @Test
    void deliversItsSpoolAndAppendsARetriedLostRecordAgain() throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
                GatewayProcess gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 8").start()) {
            Path genesis = cluster.getDirectory().getGenesisFile();
            MemberDirectory member = cluster.getDirectory().getMember(0);
            Path archive = root.resolve("archive");
            String archivedReceipt = waitForReceipt(gateway, "archived");
            Auditlog.runSuccessfully("archive", "--genesis", genesis, "--archive", archive, member.getDataDirectory(0));
            String lostReceipt = waitForReceipt(gateway, "lost");
            RecoveryRunbook runbook = new RecoveryRunbook(cluster, root);
            runbook.loseDisks(0, 1, 2, 3);
            assertThat(postRecord(gateway, "spooled").statusCode()).isEqualTo(503);
            runbook.runOnNode(2, "import", archive).expectExitCode(0);

            runbook.restartShard(2);
            GatewayProcess.waitUntil(
                    "the gateway exits", () -> gateway.readLog().contains("start it again"));
            gateway.kill();
            gateway.start();

            waitForReceipt(gateway, "spooled");
            assertThat(waitForReceipt(gateway, "archived")).isEqualTo(archivedReceipt);
            assertThat(waitForReceipt(gateway, "lost")).isNotEqualTo(lostReceipt);
            assertThat(gateway.readOwnEntries("key")).containsExactly("archived", "spooled", "lost");
            GatewayProcess.waitUntil(
                    "the gap entry is saved",
                    () -> gateway.readGapCauses("gateway").contains("store_lost"));
            Path dataDirectory = gateway.getSettingsFile()
                    .resolveSibling(gateway.readSettings().dataDirectory());
            assertThat(Files.readString(dataDirectory.resolve("lost-receipts.jsonl")))
                    .isEqualTo(lostReceipt);
        }
    }

    @Test
    void idleGatewayNoticesTheLoss() throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
                GatewayProcess gateway = new GatewayProcess(cluster, 0).start()) {
            Path archive = root.resolve("archive");
            waitForReceipt(gateway, "archived");
            Auditlog.runSuccessfully(
                    "archive",
                    "--genesis",
                    cluster.getDirectory().getGenesisFile(),
                    "--archive",
                    archive,
                    cluster.getDirectory().getMember(0).getDataDirectory(0));
            waitForReceipt(gateway, "lost");
            RecoveryRunbook runbook = new RecoveryRunbook(cluster, root);
            runbook.loseDisks(0, 1, 2, 3);
            runbook.runOnNode(2, "import", archive).expectExitCode(0);

            runbook.restartShard(2);

            GatewayProcess.waitUntil(
                    "the gateway exits", () -> gateway.readLog().contains("start it again"));
        }
    }

    @Test
    void entriesOfALostCodedRangeAreNotCalledSaved() throws Exception {
        Path path = root.resolve("cluster");
        Auditlog.runSuccessfully("cluster", "up", "--directory", path, "--full-copy-period=2s");
        try (LocalCluster cluster = LocalCluster.open(path, LaunchHooks.NONE);
                GatewayProcess gateway = new GatewayProcess(cluster, 0).start()) {
            Path client = cluster.getDirectory().getMember(1).getClientFile();
            Path separateGenesis = Files.copy(cluster.getDirectory().getGenesisFile(), root.resolve("genesis.json"));
            Files.writeString(client, Toml.override(Files.readString(client), "genesis = '" + separateGenesis + "'"));
            Path input = Files.writeString(root.resolve("input"), "line\n");
            Object[] append = {
                "append", "--client", client, "--key=k", "--resume", "--receipts", root.resolve("receipts"), input
            };
            Auditlog.runSuccessfully(append);
            String lostReceipt = waitForReceipt(gateway, "lost");
            Path survivor = cluster.getDirectory().getMember(2).getDataDirectory(0);
            GatewayProcess.waitUntil(
                    "the survivor has deleted its full copies",
                    () -> SegmentFiles.list(survivor).stream()
                                    .allMatch(file ->
                                            file.range() == null || file.range().firstIndex() == 2)
                            && Auditlog.runSuccessfully("status", "--json", "--client", client)
                                    .matches("(?s).*\"coded_size\" *: *2\\b.*"));
            RecoveryRunbook runbook = new RecoveryRunbook(cluster, root);
            runbook.loseDisks(0, 1, 3);

            runbook.restartShard(2);

            Auditlog.Result resumed = Auditlog.run(append);
            assertThat(resumed.expectExitCode(1).errors()).contains("could not rebuild");
            GatewayProcess.waitUntil(
                    "the gateway exits", () -> gateway.readLog().contains("start it again"));
            gateway.kill();
            gateway.start();
            String newReceipt = waitForReceipt(gateway, "lost");
            assertThat(newReceipt).isNotEqualTo(lostReceipt);
            gateway.kill();
            gateway.start();
            assertThat(waitForReceipt(gateway, "lost")).isEqualTo(newReceipt);
        }
    }

    private static String waitForReceipt(GatewayProcess gateway, String data) throws Exception {
        GatewayProcess.waitUntil(
                data + " is saved", () -> postRecord(gateway, data).statusCode() / 100 == 2);
        return postRecord(gateway, data).body();
    }

    private static HttpResponse<String> postRecord(GatewayProcess gateway, String data) throws Exception {
        return gateway.post("/v1/entries", data, "Routing-Key", "key", "Idempotency-Key", data);
    }
}
