package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.gateway.Supervisor;
import org.balvane.auditlog.gateway.store.ContinuityCheck;
import org.balvane.auditlog.gateway.store.Database;
import org.balvane.auditlog.gateway.store.EarlierProducers;
import org.balvane.auditlog.gateway.store.Position;
import org.balvane.auditlog.gateway.store.ReceiptStore;
import org.balvane.auditlog.gateway.store.RetryScope;
import org.balvane.auditlog.gateway.store.Spool;
import org.balvane.auditlog.gateway.store.StoreContext;
import org.balvane.auditlog.gateway.store.StoreGaps;
import org.balvane.auditlog.gateway.store.StoredConfigurations;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.ProposalSigning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GatewayEpochIT {
    @TempDir
    private Path root;

    @Test
    void servesAReceiptOfALaterEpochWithoutTheClientStateOrTheCluster() throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
                GatewayProcess gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 60")) {
            Path clientFile = cluster.getDirectory().getMember(0).getClientFile();
            Path genesisCopy = Files.copy(cluster.getDirectory().getGenesisFile(), root.resolve("genesis.json"));
            Files.writeString(
                    clientFile, Toml.override(Files.readString(clientFile), "genesis = '" + genesisCopy + "'"));
            activateNextEpoch(cluster, root, "--revoke=3:9");
            assertThat(gateway.start()
                            .post("/v1/entries", "a", "Idempotency-Key", "a")
                            .statusCode())
                    .isEqualTo(201);
            gateway.kill();
            cluster.kill(cluster.getNodes());
            Files.writeString(clientFile, Toml.override(Files.readString(clientFile), "state_directory = 'empty'"));

            assertThat(gateway.start()
                            .post("/v1/entries", "a", "Idempotency-Key", "a")
                            .statusCode())
                    .isEqualTo(201);
        }
    }

    @Test
    void aNewcomerReportsNoLossForItsPredecessorsEntries() throws Exception {
        assertThat(runNewcomer(true)).doesNotContain("store_lost", "history_unknown");
    }

    @Test
    void aNewcomerReportsNoLossIfEveryEntryBeforeItsJoinIsPruned() throws Exception {
        assertThat(runNewcomer(false)).contains("history_unknown").doesNotContain("store_lost");
    }

    private void expectExportToContinueUnderTheNewName(LocalCluster cluster, Path newcomerClient) throws Exception {
        Path cursor = root.resolve("cursor");
        Path otherClient = cluster.getDirectory().getMember(0).getClientFile();
        Auditlog.Result stopped = Auditlog.run(
                        "export", "--client", otherClient, "--cursor", cursor, "--member=member-3", "--skip-to=0=1")
                .expectExitCode(2);
        assertThat(stopped.errors()).contains("give --member newcomer");
        assertThat(stopped.output()).contains("\"entry\":\"YQ==\"");

        assertThat(Auditlog.runSuccessfully("export", "--client", newcomerClient, "--cursor", cursor))
                .contains("\"entry\":\"Yg==\"")
                .doesNotContain("\"entry\":\"YQ==\"");
    }

    /** Replaces member 3 after its gateway has saved entries, and returns the log of the newcomer's gateway. */
    private String runNewcomer(boolean keepsReadableEntry) throws Exception {
        try (LocalCluster cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE)) {
            FollowedSource source = SourcePool.createSource(root, "followed", "lines");
            source.appendText("a.log", "pruned\n");
            try (GatewayProcess predecessor = new GatewayProcess(
                            cluster,
                            3,
                            "http.timeout_seconds = 60",
                            "plaintext = true",
                            FollowedSource.formatSettings(List.of(source)))
                    .start()) {
                predecessor.expectEntries(source.name(), List.of("pruned"));
                // Only the last entry of the other spool stays readable.
                Pruning.pruneAllNodes(cluster, root, 1);
                if (keepsReadableEntry) {
                    assertThat(predecessor
                                    .post("/v1/entries", "a", "Idempotency-Key", "a")
                                    .statusCode())
                            .isEqualTo(201);
                }
            }
            Path home = root.resolve("newcomer");
            int port = ClusterGenerator.findFreeBasePort(HostAssignment.createLoopback(4, 1));
            Auditlog.runSuccessfully(
                    "member", "create", "--directory", home, "--name", "newcomer", "--address", "127.0.0.1:" + port);
            activateNextEpoch(cluster, root, "--member=3=" + home.resolve("descriptor.json"));
            Path clientFile = home.resolve("client.toml");
            Auditlog.runSuccessfully(
                    "member",
                    "client",
                    "--directory",
                    home,
                    "--genesis",
                    cluster.getDirectory().getGenesisFile(),
                    "--number",
                    0,
                    "--output",
                    clientFile);

            if (keepsReadableEntry) {
                expectNoLossAfterAFailedRead(clientFile);
            }

            Files.delete(
                    cluster.getDirectory().getMember(3).getGatewayDirectory().resolve("gateway.log"));
            try (GatewayProcess newcomer = new GatewayProcess(
                            cluster, 3, "client = '" + clientFile + "'", "data_directory = 'new'")
                    .declareNewStore(keepsReadableEntry)
                    .start()) {
                GatewayProcess.waitUntil(
                        "the entry is saved",
                        () -> newcomer.post("/v1/entries", "b", "Idempotency-Key", "b")
                                        .statusCode()
                                == 201);
                if (keepsReadableEntry) {
                    expectExportToContinueUnderTheNewName(cluster, clientFile);
                }
                GatewayProcess.waitUntil(
                        "the check and the file's record",
                        () -> newcomer.readLog().contains("compared the data directory")
                                && newcomer.readMetric("receipts_total") >= 2);
                newcomer.terminate();

                return newcomer.readLog();
            }
        }
    }

    /** The queries of the spool's stream succeed, and every read of the log times out. */
    private void expectNoLossAfterAFailedRead(Path clientFile) throws Exception {
        ClientConfig config = ClientConfig.read(clientFile);
        try (AuditLogClient client = AuditLogClient.open(config, ClientOptions.DEFAULT);
                AuditLogClient failingClient =
                        AuditLogClient.open(config, ClientOptions.DEFAULT.withTimeout(Duration.ofMillis(1)));
                ProducerStream stream = client.lockStream(ProducerStream.FIRST_GATEWAY_STREAM)) {
            // The spool's threads outlive this method, so the database stays open.
            Database database = new Database(
                    root.resolve("database"), client.getConfigurations().getGenesisHash());
            Supervisor supervisor = new Supervisor();
            EarlierProducers producers = new EarlierProducers(root.resolve("credentials"), client, Set.of());
            StoreGaps gaps = new StoreGaps(database);
            StoreContext store = new StoreContext(
                    database,
                    new ReceiptStore(
                            database,
                            new StoredConfigurations(root.resolve("configurations"), List.of(client)),
                            supervisor),
                    failingClient,
                    producers,
                    new ContinuityCheck(database, failingClient, producers, gaps, null),
                    gaps);
            Spool spool = new Spool(store, 0, stream, 1 << 20, RetryScope.OWN_STORE, supervisor);
            List<Position> positions = spool.put(
                            List.of(new Entry(Bytes.EMPTY, Bytes.fromUtf8("waiting"))), Map.of(), null)
                    .get();

            GatewayProcess.waitUntil(
                    "the result of the read",
                    () -> spool.getByteCount() == 0
                            || spool.describeLastProblem(positions).contains("within 1 ms"));

            List<Bytes> cursorNames = new ArrayList<>();
            spool.scanCursors(Bytes.EMPTY, (name, _) -> cursorNames.add(name));
            assertThat(cursorNames).as("the requests for gap entries").isEmpty();
        }
    }

    static void activateNextEpoch(LocalCluster cluster, Path root, String change) throws Exception {
        Path genesis = cluster.getDirectory().getGenesisFile();
        Path proposal = root.resolve("proposal.json");
        Auditlog.Result result = Auditlog.run(
                        "configuration", "propose", "--genesis", genesis, change, "--output", proposal)
                .expectExitCode(0);
        String hash = Pattern.compile("[0-9a-f]{64}")
                .matcher(result.output() + result.errors())
                .results()
                .reduce((_, last) -> last)
                .orElseThrow()
                .group();
        List<Path> members = Stream.of(0, 1, 2)
                .map(member -> cluster.getDirectory().getMember(member).path())
                .toList();
        List<Object> arguments = new ArrayList<>(List.of(
                "configuration",
                "submit",
                "--genesis",
                genesis,
                "--client",
                members.get(1).resolve("operator.toml")));
        arguments.addAll(ProposalSigning.signProposal(genesis, proposal, hash, members));
        Auditlog.runSuccessfully(arguments.toArray());
    }
}
