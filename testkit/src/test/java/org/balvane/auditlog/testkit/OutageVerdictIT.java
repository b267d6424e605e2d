package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What status and lookup report during and after an outage of real nodes. */
@Timeout(300)
final class OutageVerdictIT {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startNew(directory.resolve("cluster"), 4, 1, LaunchHooks.NONE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void deadNodeDoesNotLeadAndAnEntryAfterTheOutageIsInItsTimeRange() throws Exception {
        waitUntil(
                "the shard has a log time",
                () -> fetchStatus().get("available").asBoolean()
                        && fetchStatus().get("time_millis").asLong() > 0);
        int leader = fetchStatus().get("leader").asInt();
        List<NodeId> stopped = List.of(new NodeId(leader, 0), new NodeId((leader + 1) % 4, 0));
        cluster.kill(stopped);
        waitUntil(
                "log time is 5 s old",
                () -> System.currentTimeMillis()
                                - fetchStatus().get("time_millis").asLong()
                        > 5000);
        JsonNode statusInOutage = fetchStatus();
        Instant since = Instant.now();
        try (AuditLogClient client = AuditLogClient.open(
                ClientConfig.read(getClientFile()),
                ClientOptions.DEFAULT.withTimeout(Duration.ofMinutes(2)).withPlaintext(true))) {
            CompletableFuture<SavedEntry> saved =
                    client.append(new Entry(Bytes.fromUtf8("patient"), Bytes.fromUtf8("read")));
            cluster.start(stopped);
            saved.get();
        }

        SoftAssertions softly = new SoftAssertions();
        softly.assertThat(statusInOutage.get("leader").isNull())
                .as("no leader in %s", statusInOutage)
                .isTrue();
        for (String mode : List.of("--trust-index", "--complete")) {
            softly.assertThat(LookupOutput.parse(Auditlog.run(
                                    "lookup", "--client", getClientFile(), "--key", "patient", "--since", since, mode))
                            .matches())
                    .as("lookup %s", mode)
                    .hasSize(1);
        }
        softly.assertAll();
    }

    @Test
    void nodeWithoutItsKeyDoesNotCompleteAQuorum() throws Exception {
        MemberDirectory member = cluster.getDirectory().getMember(3);
        Ed25519 missingKey = rotateKeyElsewhere(member);
        List<NodeId> stopped = List.of(new NodeId(2, 0));
        waitUntil("member 3 lacks its key", () -> !isReady(3));
        cluster.kill(stopped);
        try {
            JsonNode status = fetchStatus();
            assertThat(status.get("available").asBoolean()).isFalse();
            assertThat(status.get("tolerated_failures").asInt()).isEqualTo(-1);
            assertThat(status.at("/nodes/3/state").asString()).isEqualTo("unavailable");
            assertThat(status.at("/nodes/3/error").asString()).contains("lacks the key of epoch 1");
            waitUntil(
                    "member 0 reports the stalled shard",
                    () -> fetchStatus().at("/nodes/0/state").asString().equals("unavailable"));
            assertThat(isReady(0)).isFalse();
        } finally {
            member.addSigningKey(missingKey);
            cluster.start(stopped);
        }
        waitUntil(
                "every node votes",
                () -> fetchStatus().get("tolerated_failures").asInt() == 1);
    }

    /** Activates and returns a new signing key of {@code member}, which its own directory lacks. */
    private static Ed25519 rotateKeyElsewhere(MemberDirectory member) throws Exception {
        Path copy = Files.createDirectory(directory.resolve("offline"));
        Files.copy(member.getAdminKeyFile(), new MemberDirectory(copy).getAdminKeyFile());
        String genesis = "--genesis=" + cluster.getDirectory().getGenesisFile();
        Path proposal = directory.resolve("proposal.json");
        Auditlog.runSuccessfully("member", "rotate", "--directory", copy, genesis);
        String hash = Auditlog.runSuccessfully(
                        "configuration",
                        "propose",
                        genesis,
                        "--output",
                        proposal,
                        "--member",
                        "3=" + copy.resolve("descriptor.json"))
                .replaceFirst("(?s).*([0-9a-f]{64}).*", "$1");
        List<Object> submission =
                new ArrayList<>(List.of("configuration", "submit", genesis, "--client", getClientFile()));
        List<Path> signers = Stream.of(0, 1, 2)
                .map(signer -> cluster.getDirectory().getMember(signer).path())
                .toList();
        submission.addAll(
                ProposalSigning.signProposal(cluster.getDirectory().getGenesisFile(), proposal, hash, signers));
        Auditlog.runSuccessfully(submission.toArray());
        try (Stream<Path> keys = Files.list(new MemberDirectory(copy).getSigningKeyDirectory())) {
            return Ed25519.importPrivateKey(Files.readString(keys.findFirst().orElseThrow()));
        }
    }

    private static boolean isReady(int member) throws Exception {
        return cluster.getProbe(new NodeId(member, 0))
                .readHealth()
                .orElseThrow()
                .ready();
    }

    private static Path getClientFile() {
        return cluster.getDirectory().getMember(0).getClientFile();
    }

    private static JsonNode fetchStatus() throws Exception {
        return JsonMapper.shared()
                .readTree(Auditlog.runSuccessfully("status", "--json", "--timeout", 30, "--client", getClientFile()))
                .at("/shards/0");
    }
}
