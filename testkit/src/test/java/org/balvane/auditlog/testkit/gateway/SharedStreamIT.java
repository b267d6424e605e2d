package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.PlaintextClients;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes that share a credential and a stream, but no lock, append identical plaintext entries. */
final class SharedStreamIT {
    private static final String KEY = "shared";
    private static final Entry ENTRY = new Entry(Bytes.fromUtf8(KEY), Bytes.fromUtf8("login"));

    @TempDir
    private Path root;

    private LocalCluster cluster;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void eachEntryOfThreeClientsGetsItsOwnIndex() throws Exception {
        List<CompletableFuture<SavedEntry>> results = new ArrayList<>();
        try (AuditLogClient first = openClientOfStreamZero("first");
                AuditLogClient second = openClientOfStreamZero("second");
                AuditLogClient third = openClientOfStreamZero("third")) {
            for (int entryCount : new int[] {1, 1, 2, 10, 100}) {
                for (int index = 0; index < entryCount; index++) {
                    for (AuditLogClient client : List.of(first, second, third)) {
                        results.add(client.append(ENTRY));
                    }
                }
                results.forEach(CompletableFuture::join);
            }
        }

        assertThat(results).allMatch(result -> result.join().getProducer().stream() == 0);
        assertThat(results)
                .map(result -> result.join().getIndex())
                .doesNotHaveDuplicates()
                .allMatch(index -> index < results.size());
        cluster.stop(cluster.getNodes());
        Auditlog.runSuccessfully(
                "audit",
                "--genesis",
                cluster.getDirectory().getGenesisFile(),
                cluster.getDirectory().getMember(0).getDataDirectory(0));
    }

    @Test
    void eachEntryOfTwoGatewaysIsSaved() throws Exception {
        try (GatewayProcess first = createGateway(0).start();
                GatewayProcess second = createGateway(1).start()) {
            for (int round = 0; round < 3; round++) {
                saveEntry(first, "first-" + round);
                saveEntry(second, "second-" + round);
            }
            assertThat(first.readOwnEntries(KEY)).hasSize(6);
        }
    }

    @Test
    void restoredStoreTakesNoReceiptOfTheOriginalEvenIfItRestartsBeforeSending() throws Exception {
        try (GatewayProcess gateway = createGateway(0).start()) {
            saveEntry(gateway, "before-backup");
            gateway.sendSignal("STOP");
            Commands.runSuccessfully(gateway.getFile(""), "cp", "-a", "gateway-data", "backup");
            gateway.sendSignal("CONT");
            saveEntry(gateway, "after-backup");
        }
        cluster.kill(cluster.getNodes());
        try (GatewayProcess restored = new GatewayProcess(cluster, 0, "data_directory = 'backup'").start()) {
            assertThat(postEntry(restored, "after-restore").body()).contains("stay spooled");
            restored.kill();
            cluster.start(cluster.getNodes());
            cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
            saveEntry(restored.start(), "after-restore");

            assertThat(restored.readOwnEntries(KEY)).hasSize(3);
            waitUntil("the gap entry", () -> restored.readGapCauses("gateway").contains("store_lost"));
        }
    }

    private AuditLogClient openClientOfStreamZero(String name) throws Exception {
        AuditLogClient client = PlaintextClients.openClient(copyClientFile(name));
        for (int number = 1; number < 120; number++) {
            try (ProducerStream stream = client.lockStream(number)) {
                stream.setRetained(true);
            }
        }
        client.prepareAppends().get();
        return client;
    }

    /** Uses the settings file and the port of {@code member}'s gateway, and the credential of member 0. */
    private GatewayProcess createGateway(int member) throws IOException {
        return new GatewayProcess(
                cluster,
                member,
                "client = '" + copyClientFile("gateway-" + member) + "'",
                "plaintext = true",
                "http.timeout_seconds = 3");
    }

    private Path copyClientFile(String name) throws IOException {
        Path clientFile = cluster.getDirectory().getMember(0).getClientFile();
        return Files.writeString(
                clientFile.resolveSibling(name + ".toml"),
                Toml.override(Files.readString(clientFile), "state_directory = '" + name + "-state'"));
    }

    private static void saveEntry(GatewayProcess gateway, String idempotencyKey) throws Exception {
        waitUntil(
                idempotencyKey + " is saved",
                () -> postEntry(gateway, idempotencyKey).statusCode() == 200);
    }

    private static HttpResponse<String> postEntry(GatewayProcess gateway, String idempotencyKey) throws Exception {
        return gateway.post(
                "/v1/batches",
                "login",
                "Content-Type",
                "text/plain",
                "Routing-Key",
                KEY,
                "Idempotency-Key",
                idempotencyKey);
    }
}
