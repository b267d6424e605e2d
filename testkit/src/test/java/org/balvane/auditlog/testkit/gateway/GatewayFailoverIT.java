package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.io.file.PathUtils;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.RecoveryRunbook;
import org.balvane.auditlog.testkit.faults.system.Shim;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A caller retries at another gateway of its member, which has its own store. */
final class GatewayFailoverIT {
    /** It routes to shard 0. */
    private static final String KEY = "patient-18";

    @TempDir
    private Path root;

    private LocalCluster cluster;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void eachRequestIsSavedOnceThroughAKillAndAPause() throws Exception {
        Map<String, Long> indexesByText = new ConcurrentHashMap<>();
        AtomicBoolean isRunning = new AtomicBoolean(true);
        try (GatewayProcess primary = createGateway(0, "primary").start();
                GatewayProcess standby = createGateway(1, "standby").start();
                ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            AtomicReference<GatewayProcess> active = new AtomicReference<>(primary);
            List<Future<?>> results = new ArrayList<>();
            for (int caller = 0; caller < 16; caller++) {
                String prefix = caller + "-";
                results.add(callers.submit(() -> {
                    for (int number = 0; isRunning.get(); number++) {
                        indexesByText.put(prefix + number, saveEntry(active, prefix + number));
                    }
                    return null;
                }));
            }
            try {
                waitForReceipts(indexesByText);
                primary.kill();
                active.set(standby);
                waitForReceipts(indexesByText);
                primary.start();
                standby.sendSignal("STOP");
                active.set(primary);
                waitForReceipts(indexesByText);
                standby.sendSignal("CONT");
                waitForReceipts(indexesByText);
            } finally {
                isRunning.set(false);
            }
            for (Future<?> result : results) {
                result.get();
            }
            waitUntil("the standby's spool is empty", () -> standby.readMetric("spool_bytes{spool=\"http\"}") == 0);

            for (String text : List.of("0-0", "1-0", "2-0")) {
                assertThat(saveEntry(new AtomicReference<>(standby), text)).isEqualTo(indexesByText.get(text));
            }
            List<String> saved = primary.readOwnEntries(KEY);
            assertThat(saved).containsExactlyInAnyOrderElementsOf(indexesByText.keySet());
            assertThat(primary.readOwnEntries("auditlog:gap")).isEmpty();
        }
    }

    /** With long blocks the busy gateway always has a bundle in flight, as in a wide area. */
    @Test
    void gatewayBesideABusyPeerTellsItsCallerToRetry() throws Exception {
        cluster.kill(cluster.getNodes());
        for (NodeId node : cluster.getNodes()) {
            Path file = cluster.getDirectory().getMember(node.member()).getNodeSettingsFile(node.shard());
            Files.writeString(file, Toml.override(Files.readString(file), "tuning.block_interval_millis = 100"));
        }
        cluster.start(cluster.getNodes());
        cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
        try (GatewayProcess primary = createGateway(0, "primary", 60).start();
                GatewayProcess standby = createGateway(1, "standby", 60).start();
                ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor()) {
            AtomicInteger nextId = new AtomicInteger(1000);
            var _ = load.scheduleWithFixedDelay(
                    () -> Thread.startVirtualThread(
                            new FutureTask<>(() -> postRecords(primary, nextId.getAndIncrement()))),
                    0,
                    10,
                    TimeUnit.MILLISECONDS);
            waitUntil("the primary saves", () -> primary.readMetric("receipts_total") > 50);

            HttpResponse<String> response = postRecords(standby, 1);

            // On a busy machine the primary can pause, and the standby then takes over.
            if (response.statusCode() != 200) {
                assertThat(response.statusCode()).isEqualTo(503);
                assertThat(response.body()).contains("the failover peer keeps appending");
            }
            waitUntil(
                    "the primary saves the retry", () -> postRecords(primary, 1).statusCode() == 200);
            load.shutdown();
            waitUntil("the standby's spool is empty", () -> standby.readMetric("spool_bytes{spool=\"http\"}") == 0);
            assertThat(primary.readOwnEntries(KEY)).containsOnlyOnce("{\"id\":1}");
        }
    }

    @Test
    void restartedPrimarySkipsWhatTheStandbyHasSavedOfItsSpool() throws Exception {
        expectRestartedPrimaryToSkipSavedEntries(List.of());
    }

    @Test
    void primaryThatReturnsAnHourLaterSkipsWhatTheStandbyHasSavedOfItsSpool() throws Exception {
        ExternalPrograms.requireProgram("cc", "gcc");
        Shim shim = new Shim(root.resolve("shim"), 1);
        shim.setClockOffset(MemberSet.of(0), Duration.ofHours(1));
        expectRestartedPrimaryToSkipSavedEntries(shim.getCommandPrefix(0));
    }

    @Test
    void primaryThatResumesAnHourLaterSkipsWhatTheStandbyHasSaved() throws Exception {
        ExternalPrograms.requireProgram("cc", "gcc");
        Shim shim = new Shim(root.resolve("shim"), 1);
        try (GatewayProcess primary = createGateway(0, "primary").start(shim.getCommandPrefix(0));
                GatewayProcess standby = createGateway(1, "standby").start()) {
            saveEntry(new AtomicReference<>(primary), "first");
            primary.sendSignal("STOP");
            long index = saveEntry(new AtomicReference<>(standby), "retried");
            standby.kill();
            waitUntilLogTimePassesAllEntries();
            shim.setClockOffset(MemberSet.of(0), Duration.ofHours(1));
            primary.sendSignal("CONT");

            assertThat(saveEntry(new AtomicReference<>(primary), "retried")).isEqualTo(index);
            assertThat(primary.readOwnEntries(KEY)).containsExactly("first", "retried");
        }
    }

    @Test
    void primaryThatIsKilledAfterItResumesSkipsWhatTheStandbyHasSaved() throws Exception {
        ExternalPrograms.requireProgram("cc", "gcc");
        Shim shim = new Shim(root.resolve("shim"), 1);
        try (GatewayProcess primary = createGateway(0, "primary").start(shim.getCommandPrefix(0));
                GatewayProcess standby = createGateway(1, "standby").start()) {
            waitUntil("the primary saves", () -> postRecords(primary, 1).statusCode() == 200);
            primary.sendSignal("STOP");
            waitUntil("the standby saves", () -> postRecords(standby, 2).statusCode() == 200);
            standby.kill();
            waitUntilLogTimePassesAllEntries();
            cluster.kill(cluster.getNodes());
            shim.setClockOffset(MemberSet.of(0), Duration.ofHours(1));
            primary.sendSignal("CONT");
            // If the primary had read the standby's entry already, only record 3 waits.
            assertThat(postRecords(primary, 2, 3).body()).contains("stay spooled");
            primary.kill();
            cluster.start(cluster.getNodes());

            primary.start(shim.getCommandPrefix(0));
            waitUntil("the primary saves", () -> postRecords(primary, 4).statusCode() == 200);
            assertThat(primary.readOwnEntries(KEY))
                    .containsExactly("{\"id\":1}", "{\"id\":2}", "{\"id\":3}", "{\"id\":4}");
        }
    }

    private void expectRestartedPrimaryToSkipSavedEntries(List<String> restartCommandPrefix) throws Exception {
        try (GatewayProcess primary = createGateway(0, "primary").start();
                GatewayProcess standby = createGateway(1, "standby").start()) {
            assertThat(postRecords(primary, 1).statusCode()).isEqualTo(200);
            cluster.kill(cluster.getNodes());
            assertThat(postRecords(primary, 2, 3, 4, 5).body()).contains("stay spooled");
            primary.kill();
            cluster.start(cluster.getNodes());
            cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
            waitUntil(
                    "the standby saves", () -> postRecords(standby, 1, 2, 4, 6).statusCode() == 200);
            waitUntilLogTimePassesAllEntries();

            primary.start(restartCommandPrefix);
            waitUntil("the primary saves", () -> postRecords(primary, 6, 7).statusCode() == 200);
            assertThat(primary.readOwnEntries(KEY))
                    .map(record ->
                            GatewayProcess.JSON.readTree(record).get("id").asInt())
                    .containsExactly(1, 2, 4, 6, 3, 5, 7);
            assertThat(postRecords(primary, 1, 2, 3, 4, 5, 6, 7).body().lines().map(GatewayFailoverIT::parseIndex))
                    .containsExactly(0L, 1L, 4L, 2L, 5L, 3L, 6L);
        }
    }

    @Test
    void standbyReadsTheIndexesThatADisasterRecoveryReuses() throws Exception {
        try (GatewayProcess primary = createGateway(0, "primary").start();
                GatewayProcess standby = createGateway(1, "standby").start()) {
            Path archive = root.resolve("archive");
            saveEntry(new AtomicReference<>(primary), "archived");
            waitUntil("the standby has the receipt", () -> standby.readMetric("receipts_total") > 0);
            Auditlog.runSuccessfully(
                    "archive",
                    "--genesis",
                    cluster.getDirectory().getGenesisFile(),
                    "--archive",
                    archive,
                    cluster.getDirectory().getMember(0).getDataDirectory(0));
            Auditlog.runSuccessfully(
                    "append",
                    "--client",
                    cluster.getDirectory().getMember(2).getClientFile(),
                    "--key",
                    KEY,
                    "--receipts",
                    root.resolve("lost.jsonl"),
                    Files.writeString(root.resolve("lost.txt"), "lost\n".repeat(10)));
            // Its takeover reads the whole log, and appends nothing.
            standby.kill();
            saveEntry(new AtomicReference<>(standby.start()), "archived");
            RecoveryRunbook runbook = new RecoveryRunbook(cluster, root);
            runbook.loseDisks(0, 1, 2, 3);
            runbook.runOnNode(2, "import", archive).expectExitCode(0);
            runbook.restartShard(2);

            // The client of the running standby has verified a checkpoint that is lost.
            long index = saveEntry(new AtomicReference<>(primary), "later");
            assertThat(saveEntry(new AtomicReference<>(standby), "later")).isEqualTo(index);
            assertThat(primary.readOwnEntries(KEY)).containsExactly("archived", "later");
        }
    }

    @Test
    void newStoreRecognizesARetryOfItsPredecessor() throws Exception {
        long index;
        try (GatewayProcess lost = new GatewayProcess(cluster, 0).start()) {
            index = saveEntry(new AtomicReference<>(lost), "first");
        }
        try (GatewayProcess replacement = new GatewayProcess(cluster, 0, "data_directory = 'new'").start()) {
            assertThat(saveEntry(new AtomicReference<>(replacement), "first")).isEqualTo(index);
            assertThat(replacement
                            .post("/v1/entries", "first", "Routing-Key", KEY, "Idempotency-Key", "other")
                            .statusCode())
                    .isEqualTo(201);
            assertThat(replacement.readOwnEntries(KEY)).containsExactly("first", "first");
        }
    }

    @Test
    void restoredAndAdditionalStoresRecognizeARetry() throws Exception {
        long index;
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0).start()) {
            index = saveEntryAfterBackup(gateway, "retried");
            assertThat(saveEntry(new AtomicReference<>(gateway.start()), "retried"))
                    .isEqualTo(index);
        }
        try (GatewayProcess replacement = new GatewayProcess(cluster, 0, "data_directory = 'new'")
                .declareNewStore(true)
                .start()) {
            assertThat(saveEntry(new AtomicReference<>(replacement), "retried")).isEqualTo(index);
        }
    }

    @Test
    void gatewayOfAPairReportsItsRestoredAndItsLostStore() throws Exception {
        try (GatewayProcess primary = createGateway(0, "primary").start()) {
            long index = saveEntryAfterBackup(primary, "retried");
            assertThat(saveEntry(new AtomicReference<>(primary.start()), "retried"))
                    .isEqualTo(index);
            waitUntil("the restore has a gap entry", () -> countLostStores(primary) == 1);

            primary.kill();
            ClusterGenerator.deleteTree(primary.getFile("gateway-data"));
            primary.start();
            waitUntil("the loss has a gap entry", () -> countLostStores(primary) == 2);
        }
    }

    @Test
    void standbyRecognizesAnOldRetryUnderANewCredentialAndToken() throws Exception {
        ExternalPrograms.requireProgram("cc", "gcc");
        Shim shim = new Shim(root.resolve("shim"), 1);
        try (GatewayProcess primary = createGateway(0, "primary").start();
                GatewayProcess standby = createGateway(1, "standby").start()) {
            saveEntry(new AtomicReference<>(standby), "first");
            standby.kill();
            long index = saveEntry(new AtomicReference<>(primary), "retried");
            primary.kill();
            waitUntilLogTimePassesAllEntries();
            Path clientFile = root.resolve("client-7/client.toml");
            Auditlog.runSuccessfully(
                    "member",
                    "client",
                    "--directory",
                    cluster.getDirectory().getMember(0).path(),
                    "--genesis",
                    cluster.getDirectory().getGenesisFile(),
                    "--number",
                    7,
                    "--output",
                    clientFile);
            shim.setClockOffset(MemberSet.of(0), Duration.ofHours(1));
            Files.writeString(standby.getFile("shipper.token"), "a".repeat(64));

            try (GatewayProcess renewed =
                    new GatewayProcess(cluster, 1, "client = '" + clientFile + "'").start(shim.getCommandPrefix(0))) {
                assertThat(saveEntry(new AtomicReference<>(renewed), "retried")).isEqualTo(index);
            }
        }
    }

    /** Leaves {@code gateway} stopped, with the data directory from before the entry {@code text}, whose index it returns. */
    private long saveEntryAfterBackup(GatewayProcess gateway, String text) throws Exception {
        Path data = gateway.getFile("gateway-data");
        saveEntry(new AtomicReference<>(gateway), "before the backup");
        gateway.kill();
        PathUtils.copyDirectory(data, root.resolve("backup"));
        long index = saveEntry(new AtomicReference<>(gateway.start()), text);
        gateway.kill();
        ClusterGenerator.deleteTree(data);
        Files.move(root.resolve("backup"), data);
        return index;
    }

    private static long countLostStores(GatewayProcess gateway) throws Exception {
        return gateway.readOwnEntries("auditlog:gap").stream()
                .filter(gap -> gap.contains("store_lost"))
                .count();
    }

    /** See journal/retry-identity-depended-on-the-parse.md. */
    @Test
    @ExpectedFailure(message = "(?s).*entries of the event.*")
    void standbyRecognizesAnEventThatThePrimaryHasStoredInAnotherForm() throws Exception {
        String event = "{\"resourceType\":\"AuditEvent\",\"id\":\"1\",\"patient\":{\"reference\":\"Patient/1\"}}";
        String bundle =
                "{\"resourceType\":\"Bundle\",\"type\":\"batch\",\"entry\":[{\"fullUrl\":\"https://a/AuditEvent/1\",\"resource\":"
                        + event + "}]}";
        try (GatewayProcess primary = createGateway(0, "primary", 60).start();
                GatewayProcess standby = createGateway(1, "standby", 60).start()) {
            waitUntil(
                    "the primary saves",
                    () -> primary.post("/fhir/AuditEvent", event).statusCode() == 201);
            waitUntil("the standby answers", () -> standby.post("/fhir", bundle).statusCode() == 200);

            assertThat(primary.readOwnEntries("Patient/1"))
                    .as("entries of the event")
                    .hasSize(1);
        }
    }

    @Test
    void newStoreSaysWhyItsFirstEntryWaits() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 3").start()) {
            waitUntil(
                    "both shards are numbered",
                    () -> gateway.readLog()
                                    .lines()
                                    .filter(line -> line.contains("compared the data directory"))
                                    .count()
                            == 2);
            cluster.kill(cluster.getNodes());
            assertThat(postRecords(gateway, 1).body()).contains("this member's other gateways");
        }
    }

    /** A search by time includes the last scoring windows whatever the time, which would hide an import that starts too late. */
    private void waitUntilLogTimePassesAllEntries() throws Exception {
        try (AuditLogClient client =
                AuditLogClient.open(cluster.getDirectory().getMember(2).getClientFile())) {
            long entryCount = client.fetchCheckpoint(0).checkpoint().treeSize();
            long futureMillis = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
            waitUntil(
                    "the log time passes all entries", () -> client.findFirstIndexSince(0, futureMillis) >= entryCount);
        }
    }

    private GatewayProcess createGateway(int member, String role) throws IOException {
        return createGateway(member, role, 3);
    }

    /** Uses the directory and the ports of {@code member}'s gateway, and the credential and the token of member 0. */
    private GatewayProcess createGateway(int member, String role, int timeoutSeconds) throws IOException {
        Path original = cluster.getDirectory().getMember(0).getClientFile();
        Path clientFile = Files.writeString(
                original.resolveSibling(role + ".toml"),
                Toml.override(Files.readString(original), "state_directory = '" + role + "-state'"));
        GatewayProcess gateway = new GatewayProcess(
                        cluster,
                        member,
                        "client = '" + clientFile + "'",
                        "failover = '" + role + "'",
                        "http.timeout_seconds = " + timeoutSeconds)
                .declareNewStore(member > 0);
        Files.copy(
                cluster.getDirectory().getMember(0).getGatewayDirectory().resolve("shipper.token"),
                gateway.getFile("shipper.token"),
                StandardCopyOption.REPLACE_EXISTING);
        return gateway;
    }

    private static void waitForReceipts(Map<String, Long> indexesByText) throws Exception {
        int expectedCount = indexesByText.size() + 200;
        waitUntil(expectedCount + " receipts", () -> indexesByText.size() >= expectedCount);
    }

    /** Retries at the gateway that is active at the time, and returns the index. */
    private static long saveEntry(AtomicReference<GatewayProcess> active, String text) throws Exception {
        AtomicReference<String> receipt = new AtomicReference<>();
        waitUntil(text + " is saved", () -> {
            GatewayProcess gateway = active.get();
            try {
                HttpResponse<String> response = gateway.send(gateway.createRequest("shipper", "/v1/entries")
                        .timeout(Duration.ofSeconds(4))
                        .headers("Routing-Key", KEY, "Idempotency-Key", text)
                        .POST(HttpRequest.BodyPublishers.ofString(text)));
                receipt.set(response.body());
                return response.statusCode() == 201;
            } catch (IOException _) {
                return false;
            }
        });
        return parseIndex(receipt.get());
    }

    private static HttpResponse<String> postRecords(GatewayProcess gateway, int... ids) throws Exception {
        StringBuilder body = new StringBuilder();
        for (int id : ids) {
            body.append("{\"id\":").append(id).append("}\n");
        }
        return gateway.post(
                "/v1/batches?id_pointer=/id",
                body.toString(),
                "Content-Type",
                "application/x-ndjson",
                "Routing-Key",
                KEY);
    }

    private static long parseIndex(String receipt) {
        return GatewayProcess.JSON.readTree(receipt).get("index").asLong();
    }
}
