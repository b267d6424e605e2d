package org.balvane.auditlog.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.launcher.NodeProbe;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.ProposalSigning;
import org.balvane.auditlog.testkit.liar.Conspiracy;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.liar.LyingNodeMain;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.RecordingHandler;
import org.balvane.auditlog.transport.RejectedConnectionException;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.balvane.auditlog.transport.tls.Credentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Configuration changes on real processes under load. {@code -Dauditlog.members=45} sizes the quorum test. */
final class ConfigurationIT {
    private static final LaunchHooks SWITCHABLE_LIARS = new LaunchHooks() {
        @Override
        public String getMainClass(NodeId node) {
            return LyingNodeMain.class.getName();
        }
    };

    @TempDir
    private Path directory;

    private LocalCluster cluster;
    private Path genesis;

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void rotatesEveryLiveKeyWithExactlyAQuorumUp() throws Exception {
        int memberCount = Integer.getInteger("auditlog.members", 4);
        int quorum = 2 * memberCount / 3 + 1;
        startCluster(memberCount, 1, LaunchHooks.NONE);
        List<NodeId> absent = cluster.selectNodes(node -> node.member() >= quorum);
        cluster.kill(absent);
        try (BackgroundLoad load = new BackgroundLoad(getClient(0), getReceipts())) {
            load.waitForEpoch(1, 0);
            changeConfiguration(listMembers(quorum), rotateKeys(listMembers(quorum)));
            load.waitForEpoch(1, 1);
            long receiptCount = load.stop();
            cluster.start(absent);
            assertThat(runSuccessfully("read", "--client", getClient(0), "--shard", 0, "--node", quorum)
                            .lines())
                    .hasSize((int) receiptCount);
            cluster.stop(cluster.selectNodes(node -> node.member() > 0));
            assertThat(runSuccessfully("read", "--client", getClient(0), "--shard", 0, "--receipts", getReceipts())
                            .lines())
                    .as("entries of both epochs from the only running node")
                    .hasSize((int) receiptCount);
            cluster.close();
            assertThat(runSuccessfully(
                            "verify",
                            "log",
                            "--genesis",
                            genesis,
                            "--receipts",
                            getReceipts(),
                            directory.resolve("cluster")))
                    .contains("size " + receiptCount + ",");
        }
    }

    @Test
    void movesANodeRevokesAClientAndAdmitsAnAuditor() throws Exception {
        startCluster(4, 1, LaunchHooks.NONE);
        Path input = Files.writeString(directory.resolve("input.txt"), "event\n");
        Path auditor = directory.resolve("auditor");
        runSuccessfully("auditor", "--genesis", genesis, "--directory", auditor, "--name", "regulator");
        runSuccessfully("append", "--client", getClient(1), "--key", "k", "--receipts", getReceipts(), input);
        runSuccessfully("member", "rotate", "--directory", getHome(2), "--genesis", genesis, "--admin-key");
        int port = ClusterGenerator.findFreeBasePort(HostAssignment.createLoopback(4, 1));

        changeConfiguration(
                listMembers(3),
                List.of(
                        "--revoke=1:0",
                        "--add-auditor=" + auditor.resolve("descriptor.json"),
                        "--member=2=" + getHome(2).resolve("descriptor.json"),
                        "--move=3:0=127.0.0.1:" + port));

        NodeId moved = new NodeId(3, 0);
        cluster.stop(List.of(moved));
        cluster.start(List.of(moved));
        cluster.kill(List.of(new NodeId(1, 0)));
        Path reissued = directory.resolve("reissued.toml");
        runSuccessfully(
                "member",
                "client",
                "--directory",
                getHome(2),
                "--genesis",
                genesis,
                "--number",
                0,
                "--output",
                reissued);
        runSuccessfully("read", "--client", reissued, "--shard", 0);
        // As an earlier release issued it, without the admin key.
        CertificateAuthority.read(getHome(2).resolve("authority.pem"))
                .issueClient(0)
                .write(directory.resolve("reissued.pem"));
        runSuccessfully("append", "--new", "--client", reissued, "--key", "k", "--receipts", getReceipts(), input);
        runSuccessfully("read", "--client", reissued, "--shard", 0);
        assertThat(Auditlog.run(
                                "append",
                                "--new",
                                "--client",
                                getClient(1),
                                "--key",
                                "k",
                                "--receipts",
                                getReceipts(),
                                "--timeout",
                                5,
                                input)
                        .exitCode())
                .isNotZero();
        runSuccessfully(
                "configuration", "fetch", "--genesis", auditor.resolve("genesis.json"), "--client", getClient(0));
        Object[] read = {"read", "--client", auditor.resolve("client.toml"), "--shard", 0, "--node", 3, "--timeout", 10
        };
        assertThat(runSuccessfully(read).lines()).hasSize(2);

        changeConfiguration(List.of(0, 2, 3), List.of("--remove-auditor=regulator"));

        assertThat(Auditlog.run(read).exitCode()).isNotZero();
    }

    @Test
    void aMemberSignsOneSuccessorAndAMinorityChangesNothing() throws Exception {
        startCluster(4, 1, LaunchHooks.NONE);
        List<Path> signed = signProposal(listMembers(3), List.of("--revoke=1:5"));
        Path rival = directory.resolve("rival.json");
        String hash = parseHash(
                runSuccessfully("configuration", "propose", "--genesis", genesis, "--revoke=1:6", "--output", rival));

        assertThat(Auditlog.run(
                                "configuration",
                                "endorse",
                                "--round=2",
                                "--genesis",
                                genesis,
                                "--directory",
                                getHome(0),
                                "--hash",
                                hash,
                                "--output",
                                rival,
                                rival)
                        .expectExitCode(2)
                        .errors())
                .contains("already signed");
        assertThat(Auditlog.run(
                                "configuration",
                                "submit",
                                "--genesis",
                                genesis,
                                "--client",
                                getClient(0),
                                signed.get(0),
                                signed.get(1),
                                signed.get(1))
                        .expectExitCode(1)
                        .errors())
                .contains("found 2 distinct signers");
        assertThat(runSuccessfully("configuration", "fetch", "--genesis", genesis, "--client", getClient(0)))
                .startsWith("epoch 0,");
    }

    @Test
    void replacementWaitsForIntactDisksAndARestartDoesNotStrandIt() throws Exception {
        startCluster(4, 1, LaunchHooks.NONE);
        int port = ClusterGenerator.findFreeBasePort(HostAssignment.createLoopback(4, 1));
        String descriptor = runSuccessfully(
                "member",
                "create",
                "--directory",
                directory.resolve("newcomer"),
                "--name=newcomer",
                "--address=127.0.0.1:" + port);
        List<Path> signed = signProposal(listMembers(3), List.of("--member=3=" + descriptor.strip()));
        cluster.kill(List.of(new NodeId(2, 0)));

        Stream<Object> submit =
                Stream.of("configuration", "submit", "--genesis", genesis, "--client", getClient(0), "--timeout=2");
        assertThat(Auditlog.run(Stream.concat(submit, signed.stream()).toArray())
                        .expectExitCode(3)
                        .errors())
                .contains("nothing was submitted");

        // As if another shard had activated it, and saved it in the file that a member's nodes share.
        List<NodeId> quorum = cluster.selectNodes(node -> node.member() != 2);
        cluster.kill(quorum);
        GenesisFile.writeSuccessors(genesis, GenesisFile.read(genesis).extend(ProposalSigning.joinSignatures(signed)));
        for (NodeId node : quorum) {
            cluster.launch(node);
        }
        NodeProbe probe = cluster.getProbe(quorum.getFirst());
        waitUntil(
                "the old quorum activates epoch 1",
                () -> probe.readHealth().isPresent()
                        && probe.readMetricValues().getOrDefault("auditlog_epoch", 0.0) == 1);
    }

    @Test
    void restartedNodeOfAStoppedShardIsNotReady() throws Exception {
        startCluster(4, 1, LaunchHooks.NONE);
        Path offline = Files.createDirectory(directory.resolve("offline"));
        Files.copy(getHome(3).resolve("admin.key"), offline.resolve("admin.key"));
        changeConfiguration(
                listMembers(3),
                List.of("--member=3="
                        + runSuccessfully("member", "rotate", "--directory", offline, "--genesis", genesis)
                                .strip()));
        waitUntil(
                "the shard is available",
                () -> readStatus().get(0).get("available").asBoolean());
        int leader = readStatus().get(0).get("leader").asInt(0);
        List<NodeId> followers = cluster.selectNodes(node -> node.member() != leader && node.member() != 3);
        NodeProbe leaderProbe = cluster.getProbe(new NodeId(leader, 0));
        waitUntil(
                "the node without its key is reachable, but no voter",
                () -> leaderProbe
                        .readMetricValues()
                        .entrySet()
                        .containsAll(Map.of("auditlog_reachable_peers", 3.0, "auditlog_voting_peers", 2.0)
                                .entrySet()));
        cluster.kill(followers.subList(0, 1));
        Thread.sleep(1000);
        cluster.stop(followers.subList(1, 2));
        cluster.launch(followers.get(1));
        NodeProbe probe = cluster.getProbe(followers.get(1));

        waitUntil(
                "the node has recovered",
                () -> probe.readHealth()
                        .filter(health -> !health.reason().contains("recovering"))
                        .isPresent());
        assertThatThrownBy(() -> cluster.waitUntilReady(followers.subList(1, 2), Duration.ofSeconds(2)))
                .hasMessageContaining("is not ready");
    }

    @Test
    void handoverContinuesAfterAShardWhoseNodeIsDown() throws Exception {
        startCluster(4, 2, LaunchHooks.NONE);
        cluster.kill(List.of(new NodeId(0, 0)));

        Auditlog.Result result = Auditlog.run("handover", "--client", getHome(0).resolve("operator.toml"))
                .expectExitCode(3);

        assertThat(result.output()).contains("shard 1: member");
    }

    @Test
    void aLogWithABanRotationsAReplacementAndPruningVerifiesFromGenesisAlone() throws Exception {
        startCluster(4, 2, SWITCHABLE_LIARS);
        Path originalGenesis = Files.copy(
                genesis, Files.createDirectory(directory.resolve("auditor")).resolve("genesis.json"));
        Path archive = directory.resolve("archive");
        int liar = readStatus().get(0).get("leader").asInt();
        List<Integer> honest =
                listMembers(4).stream().filter(member -> member != liar).toList();
        long receiptCount;
        try (NodeProcesses newcomer = new NodeProcesses();
                BackgroundLoad load = new BackgroundLoad(getClient(honest.getFirst()), getReceipts())) {
            load.waitForEpoch(2, 0);
            LyingNodeMain.writeControlFile(
                    cluster.getDirectory().getMember(liar),
                    new Conspiracy(Set.of(Lie.EQUIVOCATE), List.of(liar), honest.getFirst()));
            waitUntil("both shards ban member " + liar, () -> isBannedEverywhere(liar));
            String evidence = runSuccessfully(
                            "evidence", "--client", getClient(honest.getFirst()), "--output-directory", directory)
                    .strip();
            assertThat(runSuccessfully("verify", "evidence", "--genesis", originalGenesis, evidence))
                    .contains("(member-" + liar + ")");

            changeConfiguration(honest, rotateKeys(listMembers(4)));
            load.waitForEpoch(2, 1);
            assertThat(isBannedEverywhere(liar)).isTrue();

            for (int member : honest) {
                runSuccessfully(
                        "archive", "--genesis", genesis, "--archive", archive, getData(member, 0), getData(member, 1));
                runSuccessfully(
                        "prune",
                        "--genesis",
                        genesis,
                        "--archive",
                        archive,
                        "--before-index",
                        Integer.MAX_VALUE,
                        getData(member, 0),
                        getData(member, 1));
            }
            replaceMember(liar, honest, newcomer);
            load.waitForEpoch(2, 2);
            cluster.kill(cluster.selectNodes(node -> node.member() == honest.getLast()));
            changeConfiguration(honest, rotateKeys(honest.subList(0, 2)));
            load.waitForEpoch(2, 3);
            receiptCount = load.stop();
            Path oldProof = Files.writeString(
                    directory.resolve("old.tlog-proof"),
                    runSuccessfully(
                            "prove",
                            "inclusion",
                            "--client",
                            getClient(honest.getFirst()),
                            "--shard",
                            0,
                            "--index",
                            0,
                            "--receipts",
                            getReceipts()));
            runSuccessfully("verify", "receipts", "--genesis", genesis, oldProof);
        }
        cluster.stop(cluster.getNodes());
        runSuccessfully(
                "archive",
                "--genesis",
                genesis,
                "--archive",
                archive,
                getData(honest.getFirst(), 0),
                getData(honest.getFirst(), 1));

        checkArchive(originalGenesis, archive, liar, receiptCount);
    }

    private void checkArchive(Path originalGenesis, Path archive, int liar, long receiptCount) throws Exception {
        Path exported = directory.resolve("exported");
        JsonNode report = JsonMapper.shared()
                .readTree(runSuccessfully(
                        "audit",
                        "--genesis",
                        originalGenesis,
                        "--receipts",
                        getReceipts(),
                        "--json",
                        "--export",
                        exported,
                        archive));

        assertThat(report.get("configurations")).hasSize(3);
        assertThat(report.get("shards")
                        .valueStream()
                        .mapToLong(shard -> shard.get("size").asLong())
                        .sum())
                .isEqualTo(receiptCount);
        for (JsonNode shard : report.get("shards")) {
            assertThat(shard.get("complete").asBoolean()).isTrue();
            assertThat(shard.get("anchored_size").asLong()).isPositive();
            assertThat(shard.get("eligibility_changes").findValuesAsString("height"))
                    .isNotEmpty();
            assertThat(shard.get("members").get(liar).get("name").asString()).isEqualTo("newcomer");
            assertThat(shard.get("members").get(liar).get("banned").asBoolean()).isFalse();
        }
        assertThat(runSuccessfully("verify", "receipts", "--genesis", exported.resolve("genesis.json"), getReceipts()))
                .contains(receiptCount + " receipts");
        runSuccessfully(
                "verify",
                "evidence",
                "--genesis",
                originalGenesis,
                exported.resolve("evidence-member-" + liar + "-epoch-0.json"));
        assertThat(runSuccessfully("audit", "--genesis", originalGenesis, "--all-signatures", archive))
                .contains("replaced by newcomer");
        assertThat(Auditlog.run("audit", "--genesis", originalGenesis, archive.resolve("shards/0"))
                        .expectExitCode(1)
                        .errors())
                .contains("shard 1, index 0", "missing shard");
    }

    private void replaceMember(int member, List<Integer> signers, NodeProcesses newNodes) throws Exception {
        Path home = directory.resolve("newcomer");
        int port = ClusterGenerator.findFreeBasePort(HostAssignment.createLoopback(4, 1));
        String descriptor = runSuccessfully(
                        "member",
                        "create",
                        "--directory",
                        home,
                        "--name",
                        "newcomer",
                        "--address",
                        "127.0.0.1:" + port + ",127.0.0.1:" + (port + 2))
                .strip();
        changeConfiguration(signers, List.of("--member=" + member + "=" + descriptor));
        cluster.kill(cluster.selectNodes(node -> node.member() == member));
        assertAuthorityIsRejected(member, signers.getFirst());
        newNodes.start(runSuccessfully("member", "join", "--directory", home, "--genesis", genesis));
        waitUntil(
                "the newcomer has caught up",
                () -> readStatus()
                        .valueStream()
                        .allMatch(shard -> shard.get("nodes")
                                .get(member)
                                .get("state")
                                .asString()
                                .matches("follower|leader")));
    }

    /** Connects with a new certificate of the replaced member's authority, as whoever stole it would. */
    private void assertAuthorityIsRejected(int replaced, int target) throws Exception {
        Credentials credentials = CertificateAuthority.read(getHome(replaced).resolve("authority.pem"))
                .issueClient(99);
        try (TestNetwork network = new TestNetwork(4, 1)) {
            Endpoint endpoint = network.createEndpoint(GenesisFile.read(genesis), credentials);
            waitUntil(
                    "the replaced authority is rejected",
                    () -> endpoint.connect(target, 0, new RecordingHandler())
                            .handle((_, failure) -> failure instanceof RejectedConnectionException)
                            .get());
        }
    }

    private void startCluster(int memberCount, int shardCount, LaunchHooks hooks) throws Exception {
        cluster = LocalCluster.startNew(directory.resolve("cluster"), memberCount, shardCount, hooks);
        genesis = cluster.getDirectory().getGenesisFile();
    }

    /** Returns the options that propose the new keys. */
    private List<String> rotateKeys(List<Integer> members) {
        return members.parallelStream()
                .map(member -> "--member=" + member + "="
                        + runUnchecked("member", "rotate", "--directory", getHome(member), "--genesis", genesis)
                                .strip())
                .toList();
    }

    private void changeConfiguration(List<Integer> signers, List<String> changes) throws Exception {
        Stream<Object> command =
                Stream.of("configuration", "submit", "--genesis", genesis, "--client", getClient(signers.getFirst()));
        runSuccessfully(
                Stream.concat(command, signProposal(signers, changes).stream()).toArray());
    }

    private List<Path> signProposal(List<Integer> signers, List<String> changes) throws Exception {
        Path proposal = directory.resolve("proposal.json");
        Stream<Object> command = Stream.of("configuration", "propose", "--genesis", genesis, "--output", proposal);
        String hash = parseHash(
                runSuccessfully(Stream.concat(command, changes.stream()).toArray()));
        return ProposalSigning.signProposal(
                genesis, proposal, hash, signers.stream().map(this::getHome).toList());
    }

    private static String runUnchecked(Object... arguments) {
        return assertDoesNotThrow(() -> runSuccessfully(arguments));
    }

    private static String parseHash(String output) {
        return output.substring(output.lastIndexOf(' ')).strip();
    }

    private static List<Integer> listMembers(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private boolean isBannedEverywhere(int member) throws Exception {
        return readStatus()
                .valueStream()
                .allMatch(shard -> shard.get("nodes").get(member).get("banned").asBoolean());
    }

    /** Asks as a member that is still in the cluster. */
    private JsonNode readStatus() throws Exception {
        Configuration newest = GenesisFile.read(genesis).getNewest();
        int member = newest.members().getFirst().name().equals("member-0") ? 0 : 1;
        return JsonMapper.shared()
                .readTree(Auditlog.run("status", "--json", "--client", getClient(member))
                        .output())
                .get("shards");
    }

    private Path getHome(int member) {
        return cluster.getDirectory().getMember(member).path();
    }

    private Path getClient(int member) {
        return cluster.getDirectory().getMember(member).getClientFile();
    }

    private Path getData(int member, int shard) {
        return cluster.getDirectory().getMember(member).getDataDirectory(shard);
    }

    private Path getReceipts() {
        return directory.resolve("receipts.jsonl");
    }
}
