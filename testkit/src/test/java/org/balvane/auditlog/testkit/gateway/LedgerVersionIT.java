package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of real processes writes a log under ledger version 1, upgrades it, uses the new rules, and is audited. */
final class LedgerVersionIT {
    private static final int SHARD_COUNT = 2;
    private static final int LATE_MEMBER = 3;

    @TempDir
    private Path directory;

    private LocalCluster cluster;

    @BeforeEach
    void startQuorumAtVersion1() throws Exception {
        HostAssignment hosts = HostAssignment.createLoopback(4, SHARD_COUNT);
        Path path = directory.resolve("cluster");
        ClusterGenerator.generate(path, hosts, ClusterGenerator.findFreeBasePort(hosts), List.of(), List.of(), 1);
        cluster = LocalCluster.open(path, LaunchHooks.NONE);
        startNodes(node -> node.member() != LATE_MEMBER);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void upgradedLogEnforcesTheNewRulesAndPassesTheAudit() throws Exception {
        appendLines(0, "before").expectExitCode(0);
        Auditlog.runSuccessfully(
                "revocation",
                "sign",
                "--genesis",
                getGenesisFile(),
                "--directory",
                getMember(0).path(),
                "--number",
                0,
                "--output",
                directory.resolve("revocation.json"));
        assertThat(submitRevocation().expectExitCode(3).errors()).contains("ledger version 1");

        activateWithoutLateMember();
        startNodes(node -> node.member() == LATE_MEMBER);
        for (NodeId node : cluster.getNodes()) {
            waitUntil(
                    node + " is at the newest ledger version",
                    () -> cluster.getProbe(node)
                            .readMetrics()
                            .contains("auditlog_ledger_version " + LedgerVersion.NEWEST + ".0"));
        }
        assertStreamQuota();
        revokeRunningGateway();
        assertClientIsRevoked();
        appendLines(2, "after").expectExitCode(0);

        cluster.stop(cluster.getNodes());
        Auditlog.runSuccessfully(
                "audit",
                "--genesis",
                getGenesisFile(),
                "--receipts",
                directory.resolve("before"),
                "--receipts",
                directory.resolve("after"),
                getMember(2).getDataDirectory(0),
                getMember(2).getDataDirectory(1));
    }

    private void activateWithoutLateMember() throws Exception {
        assertThat(runUpgrade("activate", LATE_MEMBER, "--timeout", 0.5)
                        .expectExitCode(3)
                        .errors())
                .contains("shards [0, 1] have not confirmed");
        assertThat(runUpgrade("activate", 0, "--without", "2,3")
                        .expectExitCode(2)
                        .errors())
                .contains("leaves 2 members; a shard needs 3");
        runUpgrade("activate", 0).expectExitCode(0);
        runUpgrade("activate", 1).expectExitCode(0);
        runUpgrade("withdraw", 0).expectExitCode(0);
        assertThat(runUpgrade("status", 0).output())
                .contains("ledger version 1 is active; version 2 lacks the consent of members [0, 2, 3]");
        for (int member = 0; member < LATE_MEMBER; member++) {
            runUpgrade("activate", member, "--without", LATE_MEMBER).expectExitCode(0);
        }
        waitUntil(
                "shard 0 is at the newest ledger version",
                () -> runUpgrade("status", 0)
                        .output()
                        .contains("shard 0: ledger version " + LedgerVersion.NEWEST + " is active\n"));
    }

    private Auditlog.Result runUpgrade(String subcommand, int member, Object... options) throws Exception {
        return Auditlog.run(Stream.concat(
                        Stream.of(
                                "upgrade",
                                subcommand,
                                "--client",
                                getMember(member).getOperatorFile()),
                        Stream.of(options))
                .toArray());
    }

    private void assertStreamQuota() throws Exception {
        try (AuditLogClient client = AuditLogClient.open(getMember(1).getClientFile())) {
            List<CompletableFuture<SavedEntry>> results = new ArrayList<>();
            for (int stream = 0; stream < 128; stream++) {
                results.add(appendToNewStream(client, stream));
            }
            CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).get(2, TimeUnit.MINUTES);
            assertThatThrownBy(() -> appendToNewStream(client, 128).get(2, TimeUnit.MINUTES))
                    .hasMessageContaining("limit of 128 streams");
        }
    }

    private static CompletableFuture<SavedEntry> appendToNewStream(AuditLogClient client, int stream) throws Exception {
        Entry entry = new Entry(Bytes.fromUtf8("key"), Bytes.fromUtf8("data"));
        return client.lockStream(stream)
                .openProducer(client.computeShard(entry.key()), ProducerState.INITIAL)
                .appendAsStored(0, entry);
    }

    private void revokeRunningGateway() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0).start()) {
            assertThat(postEntry(gateway, "saved").statusCode()).isBetween(200, 201);
            assertThat(checkGateway().output()).contains("ownership").doesNotContain("is revoked");
            assertThat(submitRevocation().expectExitCode(0).output().lines()).hasSize(SHARD_COUNT);
            assertThat(checkGateway().expectExitCode(2).output()).containsPattern("shard 0 .*of member 0 is revoked");

            assertThat(gateway.post("/v1/entries", "unspooled").statusCode()).isEqualTo(503);
            assertThat(gateway.get("", "/ready").body()).contains("is revoked");
            assertThat(gateway.get("monitor", "/").body()).contains("the latest append failed");
            assertThat(postEntry(gateway, "spooled").body()).contains("is revoked", "cannot be saved");
            assertThat(gateway.get("", "/ready").body()).contains("spooled entries", "is revoked");
            assertThat(postEntry(gateway, "refused").body()).contains("is revoked", "nothing was appended");
        }
        Path replacement = getMember(0).path().resolve("replacement.toml");
        Auditlog.runSuccessfully(
                "member",
                "client",
                "--genesis",
                getGenesisFile(),
                "--directory",
                getMember(0).path(),
                "--number",
                1,
                "--output",
                replacement);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0, "client = '" + replacement + "'").start()) {
            gateway.expectEntries("gateway", List.of("saved", "spooled"));
        }
    }

    private Auditlog.Result checkGateway() throws Exception {
        return Auditlog.run(
                "check", "--gateway", getMember(0).getGatewayDirectory().resolve("gateway.toml"));
    }

    private static HttpResponse<String> postEntry(GatewayProcess gateway, String text) throws Exception {
        return gateway.post("/v1/entries", text, "Routing-Key", "gateway", "Idempotency-Key", text);
    }

    private void assertClientIsRevoked() throws Exception {
        assertThat(appendLines(0, "revoked").expectExitCode(2).errors()).contains("client 0 of member 0 is revoked");
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            Auditlog.Result result =
                    Auditlog.run("read", "--client", getMember(0).getClientFile(), "--shard", shard);
            assertThat(result.expectExitCode(3).errors()).contains("is revoked");
            assertThat(result.output()).isEmpty();
        }
    }

    private Auditlog.Result appendLines(int member, String receiptsName) throws Exception {
        Path input = Files.writeString(directory.resolve("input"), "first\nsecond\n");
        return Auditlog.run(
                "append",
                "--client",
                getMember(member).getClientFile(),
                "--key",
                "key",
                "--receipts",
                directory.resolve(receiptsName),
                input);
    }

    private Auditlog.Result submitRevocation() throws Exception {
        return Auditlog.run(
                "revocation",
                "submit",
                "--client",
                getMember(0).getOperatorFile(),
                directory.resolve("revocation.json"));
    }

    private void startNodes(Predicate<NodeId> isSelected) throws Exception {
        cluster.start(cluster.selectNodes(isSelected));
        cluster.waitUntilReady(cluster.selectNodes(isSelected), Duration.ofMinutes(2));
    }

    private MemberDirectory getMember(int member) {
        return cluster.getDirectory().getMember(member);
    }

    private Path getGenesisFile() {
        return cluster.getDirectory().getGenesisFile();
    }
}
