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
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.ProposalSigning;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A gateway starts with a new credential, without the earlier one, and with the entries b and c in its spool. The data directory
 * {@code copy} is what a crash leaves while they are in flight. The original directory stands for a node that still holds them.
 */
final class CredentialChangeIT {
    @TempDir
    private Path root;

    private LocalCluster cluster;

    @BeforeEach
    void spoolEntriesWithoutSendingThem() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        try (GatewayProcess gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 1").start()) {
            waitUntil("a is saved", () -> postBatch(gateway, "a").statusCode() == 200);
            cluster.kill(cluster.getNodes());
            assertThat(postBatch(gateway, "b\nc").body()).contains("stay spooled");
            gateway.kill();
            Commands.runSuccessfully(gateway.getFile(""), "cp", "-a", "gateway-data", "copy");
            Commands.runSuccessfully(gateway.getFile(""), "rm", "-r", "copy/credentials");
        }
        startNodes();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void repeatsNoEntryThatCommitsAfterTheChange() throws Exception {
        try (GatewayProcess changed = startWithNewCredential()) {
            waitUntil("the earlier producer has failed", () -> changed.readLog().contains("as the earlier producer"));
            Thread.sleep(Duration.ofSeconds(3));
            List<Long> originalIndexes = deliverAsEarlierProducer();

            assertThat(readIndexes(postBatch(changed, "b\nc"))).isEqualTo(originalIndexes);
            postBatch(changed, "d");
            assertThat(readEntries(changed)).containsExactly("a", "b", "c", "d");
        }
    }

    @Test
    void signsUnsavedEntriesAgainOnlyOnceTheEarlierCredentialIsRevoked() throws Exception {
        try (GatewayProcess changed = startWithNewCredential()) {
            waitUntil(
                    "the gateway asks for a revocation",
                    () -> changed.get("", "/ready").body().contains("revoke that client"));
            assertThat(readEntries(changed)).containsExactly("a");

            MemberDirectory member = cluster.getDirectory().getMember(0);
            Path revocation = root.resolve("revocation.json");
            Auditlog.runSuccessfully(
                    "revocation",
                    "sign",
                    "--genesis",
                    cluster.getDirectory().getGenesisFile(),
                    "--directory",
                    member.path(),
                    "--number",
                    0,
                    "--output",
                    revocation);
            Auditlog.runSuccessfully(
                    "revocation", "submit", "--client", member.path().resolve("operator.toml"), revocation);

            assertThat(readIndexes(postBatch(changed, "b\nc"))).hasSize(2);
            assertThat(readEntries(changed)).containsExactly("a", "b", "c");
        }
    }

    @Test
    void retiredAdminKeyEndsACredentialWhoseNumberIsReissued() throws Exception {
        MemberDirectory member = cluster.getDirectory().getMember(0);
        Commands.runSuccessfully(member.getGatewayDirectory(), "cp", "-a", "gateway-data/credentials", "copy");
        rotateAdminKey(member);
        Auditlog.runSuccessfully(
                "append",
                "--client",
                issueCredential(0),
                "--key",
                "other",
                "--receipts",
                root.resolve("receipts.jsonl"),
                Files.writeString(root.resolve("input.txt"), "other\n"));

        try (GatewayProcess changed = startWithNewCredential()) {
            assertThat(readIndexes(postBatch(changed, "b\nc"))).hasSize(2);
            assertThat(readEntries(changed)).containsExactly("a", "b", "c");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejoinedMemberDeliversItsSpoolOnceAndItOpens(boolean wasSaved) throws Exception {
        if (wasSaved) {
            deliverAsEarlierProducer();
        }
        MemberDirectory predecessor = cluster.getDirectory().getMember(0);
        Path home = root.resolve("rejoined");
        String address = "127.0.0.1:" + ClusterGenerator.findFreeBasePort(HostAssignment.createLoopback(4, 1));
        Auditlog.runSuccessfully("member", "create", "--directory", home, "--name", "rejoined", "--address", address);
        submitDescriptor(home);
        Path clientFile = root.resolve("ward/client.toml");
        issueCredential(home, 0, clientFile);
        Commands.runSuccessfully(
                predecessor.path(),
                "sh",
                "-c",
                "cp sealing/*.identity \"$0\"",
                clientFile.resolveSibling("sealing").toString());

        try (GatewayProcess rejoined = startOnCopy(clientFile)) {
            assertThat(readIndexes(postBatch(rejoined, "b\nc"))).hasSize(2);
            assertThat(readEntries(rejoined)).containsExactly("a", "b", "c");
        }
    }

    @Test
    void findsTheReceiptsOfPrunedEntries() throws Exception {
        List<Long> originalIndexes = deliverAsEarlierProducer();
        pruneAllEntries();

        try (GatewayProcess changed = startWithNewCredential()) {
            assertThat(changed.get("reader", "/v1/shards/0/entries?from=1").body())
                    .containsIgnoringCase("pruned");
            assertThat(readIndexes(postBatch(changed, "b\nc"))).isEqualTo(originalIndexes);
        }
        assertThat(compareWithLog(new GatewayProcess(cluster, 2)))
                .as("the log of a member's first gateway")
                .doesNotContain("gap entry follows");
    }

    @Test
    void reportsNoLossForANewGatewayIfAnotherGatewaysEntriesArePruned() throws Exception {
        deliverAsEarlierProducer();
        pruneAllEntries();

        assertThat(compareWithLog(new GatewayProcess(cluster, 0, "data_directory = 'second'", "stream = 2000")
                        .declareNewStore(true)))
                .as("the log of an additional gateway")
                .doesNotContain("gap entry follows");
        assertThat(compareWithLog(new GatewayProcess(cluster, 3, "data_directory = 'second'", "stream = 2000")
                        .declareNewStore(false)))
                .as("the log of a gateway that may replace another")
                .contains("history_unknown")
                .doesNotContain("store_lost");
    }

    @Test
    void reportsAStoreThatWasLostBeforeItSavedAnything() throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(cluster, 2)) {
            assertThat(compareWithLog(gateway)).doesNotContain("gap entry follows");
            ClusterGenerator.deleteTree(gateway.getFile("gateway-data"));
        }

        try (GatewayProcess rebuilt = new GatewayProcess(cluster, 2).start()) {
            waitUntil("the gap entry", () -> !rebuilt.readGapCauses("gateway").isEmpty());
            assertThat(rebuilt.readGapCauses("gateway")).containsExactly("history_unknown");
        }
        assertThat(compareWithLog(new GatewayProcess(cluster, 2)))
                .as("the log of the next start")
                .doesNotContain("gap entry follows");
        assertThat(compareWithLog(
                        new GatewayProcess(cluster, 3, "data_directory = 'other'", "syslog.allow_plain = false")))
                .as("the log of a gateway whose senders all wait for receipts")
                .doesNotContain("gap entry follows");
    }

    /** See journal/gateway-store-continuity.md. */
    @Test
    @ExpectedFailure(message = "(?s).*log after the second init.*")
    void reportsALostStoreThatIsDeclaredNewAgain() throws Exception {
        GatewayProcess gateway = new GatewayProcess(cluster, 2);
        compareWithLog(gateway);
        ClusterGenerator.deleteTree(gateway.getFile("gateway-data"));

        assertThat(compareWithLog(new GatewayProcess(cluster, 2).declareNewStore(false)))
                .as("log after the second init")
                .contains("gap entry follows");
    }

    @Test
    void reportsNoLossIfAnotherGatewaysNumberIsReissued() throws Exception {
        deliverAsEarlierProducer();
        Path retiredCredential = issueCredential(77, "retired.toml");
        new GatewayProcess(cluster, 0, "data_directory = 'second'")
                .declareNewStore(true)
                .close();
        assertThat(saveEntryAndReadLog(retiredCredential, "second", "d")).doesNotContain("store_lost");
        rotateAdminKey(cluster.getDirectory().getMember(0));

        assertThat(saveEntryAndReadLog(issueCredential(77), "gateway-data", "e"))
                .as("the log after the number is reissued")
                .doesNotContain("store_lost");
        assertThat(saveEntryAndReadLog(issueCredential(0), "second", "f"))
                .as("the log after both numbers are swapped")
                .doesNotContain("store_lost");
    }

    @Test
    void reportsNoLossIfOneSpoolTakesOverTheProducerOfTheOthersBacklog() throws Exception {
        FollowedSource source = SourcePool.createSource(root, "backlog", "lines");
        source.appendText("a.log", "one\n");
        try (GatewayProcess gateway = new GatewayProcess(
                        cluster, 2, FollowedSource.formatSettings(List.of(source)), "http.timeout_seconds = 100")
                .start()) {
            gateway.expectEntries(source.name(), List.of("one"));
            cluster.kill(cluster.getNodes());
            source.appendText("a.log", "two\n");
            waitUntil("the backlog", () -> gateway.readMetric("spool_bytes{spool=\"sources\"}") > 0);
            gateway.terminate();
        }
        startNodes();

        try (GatewayProcess changed = new GatewayProcess(cluster, 2, "stream = 1025").start()) {
            changed.expectEntries(source.name(), List.of("one", "two"));
            assertThat(readIndexes(postBatch(changed, "d"))).hasSize(1);

            assertThat(changed.readLog()).doesNotContain("store_lost");
        }
    }

    @Test
    void reportsALostStoreThatUsedTheOtherDefaultStream() throws Exception {
        try (GatewayProcess rebuilt =
                new GatewayProcess(cluster, 0, "data_directory = 'rebuilt'", "plaintext = true").start()) {
            waitUntil("a new entry is saved", () -> postBatch(rebuilt, "d").statusCode() == 200);

            waitUntil("the gap entry", () -> rebuilt.readLog().contains("store_lost"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsNoExpiredEntryAndContinuesWhileTheOnlyNodeWithItsIndexIsDown(boolean hasNewCredential)
            throws Exception {
        List<Long> originalIndexes = deliverAsEarlierProducer();
        Pruning.archiveAllNodes(cluster, root, 3);
        Auditlog.runSuccessfully(
                "append",
                "--client",
                cluster.getDirectory().getMember(1).getClientFile(),
                "--key",
                "other",
                "--receipts",
                root.resolve("receipts.jsonl"),
                Files.writeString(root.resolve("input.txt"), "other\n"));
        List<NodeId> holder = cluster.selectNodes(node -> node.member() == 3);
        Pruning.expireNodes(cluster, root, 3, List.of(cluster.getDirectory().getMember(3)));
        cluster.kill(holder);

        Path clientFile = hasNewCredential
                ? issueCredential(77)
                : cluster.getDirectory().getMember(0).getClientFile();
        try (GatewayProcess restarted = startOnCopy(clientFile)) {
            waitUntil("a new entry is saved", () -> postBatch(restarted, "d").statusCode() == 200);
            HttpResponse<String> retry = postBatch(restarted, "b\nc");
            assertThat(retry.statusCode()).isEqualTo(410);
            assertThat(retry.body()).contains("the entries are saved");
            restarted.kill();
            cluster.start(holder);
            cluster.waitUntilReady(holder, Duration.ofMinutes(2));

            assertThat(readIndexes(postBatch(restarted.start(), "b\nc"))).isEqualTo(originalIndexes);
            assertThat(readIndexes(postBatch(restarted, "d")))
                    .as("the index after a, b, c and other")
                    .containsExactly(4L);
            assertThat(restarted.readLog()).doesNotContain("Gap in source gateway");
        }
    }

    /** A gateway compares its store with the log before it sends a new entry, so the result has any warning about that. */
    private String saveEntryAndReadLog(Path clientFile, String dataDirectory, String text) throws Exception {
        try (GatewayProcess gateway = new GatewayProcess(
                        cluster, 0, "client = '" + clientFile + "'", "data_directory = '" + dataDirectory + "'")
                .start()) {
            assertThat(readIndexes(postBatch(gateway, text))).hasSize(1);
            return gateway.readLog();
        }
    }

    /** Runs {@code gateway} until it has compared its data directory with the log, and returns its log. */
    private static String compareWithLog(GatewayProcess gateway) throws Exception {
        try (gateway) {
            Files.deleteIfExists(gateway.getFile("gateway.log"));
            gateway.start();
            waitUntil("the check", () -> gateway.readLog().contains("compared the data directory"));
            gateway.terminate();
            return gateway.readLog();
        }
    }

    /** First adds an entry of member 3's gateway. */
    private void pruneAllEntries() throws Exception {
        try (GatewayProcess other = new GatewayProcess(cluster, 3, "plaintext = true").start()) {
            waitUntil(
                    "the entry is saved",
                    () -> other.post("/v1/entries", "d", "Routing-Key", "new", "Idempotency-Key", "d")
                                    .statusCode()
                            == 201);
        }
        Pruning.pruneAllNodes(cluster, root, 4);
    }

    /** Runs the original data directory under the earlier credential, and returns the indexes of b and c. */
    private List<Long> deliverAsEarlierProducer() throws Exception {
        try (GatewayProcess earlier = new GatewayProcess(cluster, 0, "http.timeout_seconds = 100").start()) {
            return readIndexes(postBatch(earlier, "b\nc"));
        }
    }

    private void rotateAdminKey(MemberDirectory member) throws Exception {
        Path genesis = cluster.getDirectory().getGenesisFile();
        Auditlog.runSuccessfully("member", "rotate", "--directory", member.path(), "--genesis", genesis, "--admin-key");
        submitDescriptor(member.path());
    }

    /** Activates the descriptor in {@code memberDirectory} as member 0. */
    private void submitDescriptor(Path memberDirectory) throws Exception {
        Path genesis = cluster.getDirectory().getGenesisFile();
        Path proposal = root.resolve("proposal.json");
        String output = Auditlog.runSuccessfully(
                "configuration",
                "propose",
                "--genesis",
                genesis,
                "--output",
                proposal,
                "--member=0=" + memberDirectory.resolve("descriptor.json"));
        List<Object> submission = new ArrayList<>(List.of(
                "configuration",
                "submit",
                "--genesis",
                genesis,
                "--client",
                cluster.getDirectory().getMember(1).getClientFile()));
        submission.addAll(ProposalSigning.signProposal(
                genesis,
                proposal,
                output.substring(output.lastIndexOf(' ')).strip(),
                IntStream.range(0, 3)
                        .mapToObj(signer ->
                                cluster.getDirectory().getMember(signer).path())
                        .toList()));
        Auditlog.runSuccessfully(submission.toArray());
    }

    private Path issueCredential(int number) throws Exception {
        return issueCredential(number, "next-" + number + ".toml");
    }

    private Path issueCredential(int number, String fileName) throws Exception {
        MemberDirectory member = cluster.getDirectory().getMember(0);
        Path clientFile = member.getClientFile().resolveSibling(fileName);
        issueCredential(member.path(), number, clientFile);
        return clientFile;
    }

    private void issueCredential(Path memberDirectory, int number, Path clientFile) throws Exception {
        Auditlog.runSuccessfully(
                "member",
                "client",
                "--directory",
                memberDirectory,
                "--genesis",
                cluster.getDirectory().getGenesisFile(),
                "--number",
                number,
                "--output",
                clientFile);
    }

    private GatewayProcess startWithNewCredential() throws Exception {
        return startOnCopy(issueCredential(77));
    }

    /** Uses the settings file and the port of member 1's gateway, so that it can run beside the original. */
    private GatewayProcess startOnCopy(Path clientFile) throws Exception {
        MemberDirectory member = cluster.getDirectory().getMember(0);
        return new GatewayProcess(
                        cluster,
                        1,
                        "client = '" + clientFile + "'",
                        "data_directory = '" + member.getGatewayDirectory().resolve("copy") + "'",
                        "http.timeout_seconds = 100")
                .start();
    }

    private void startNodes() throws Exception {
        cluster.start(cluster.getNodes());
        cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
    }

    /** The batch's {@code text} is its idempotency key too. */
    private static HttpResponse<String> postBatch(GatewayProcess gateway, String text) throws Exception {
        return gateway.post(
                "/v1/batches",
                text,
                "Content-Type",
                "text/plain",
                "Routing-Key",
                "changed",
                "Idempotency-Key",
                text.replace('\n', '-'));
    }

    private static List<Long> readIndexes(HttpResponse<String> response) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return response.body()
                .lines()
                .map(line -> GatewayProcess.JSON.readTree(line).get("index").asLong())
                .toList();
    }

    private static List<String> readEntries(GatewayProcess gateway) throws Exception {
        return gateway.readAllEntries().stream()
                .filter(entry -> GatewayProcess.decodeField(entry, "key").equals("changed"))
                .map(entry -> GatewayProcess.decodeField(entry, "entry"))
                .toList();
    }
}
