package org.balvane.auditlog.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.ProposalSigning;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class MemberChangeIT {
    @TempDir
    private Path directory;

    @AfterEach
    void stopCluster() throws IOException {
        LocalCluster.open(getCluster().path(), LaunchHooks.NONE).close();
    }

    @Test
    void twoShardsGrowAndShrinkUnderLoadWhileAMemberIsDown() throws Exception {
        runClusterCommand("up", "--members=4", "--shards=2");
        Path staleClient = issueClientWithGenesisAlone();
        Path receipts = directory.resolve("receipts.jsonl");
        long receiptCount;
        try (BackgroundLoad load = new BackgroundLoad(getCluster().getMember(3).getClientFile(), receipts)) {
            load.waitForEpoch(2, 0);
            runClusterCommand("kill", "--member=1");
            assertThat(runClusterCommand("add-member")).contains("member 4 has joined");
            runClusterCommand("add-member");
            assertStatus(getCluster().getMember(5).getClientFile(), 5, 0, 1, 2, 3, 4, 5);
            runClusterCommand("remove-member", "--member=0", "--member=2");

            // The quorum now needs member 1, which last ran in epoch 0.
            runClusterCommand("start", "--member=1");
            runClusterCommand("kill", "--member=4");
            assertThat(appendEntry(getCluster().getMember(5).getClientFile())).isZero();
            assertThat(appendEntry(staleClient)).isZero();
            load.waitForEpoch(2, 3);
            receiptCount = load.stop();
        }
        assertStatus(staleClient, 3, 1, 3, 4, 5);
        assertThat(LocalCluster.open(getCluster().path(), LaunchHooks.NONE)
                        .getProbe(new NodeId(3, 0))
                        .readMetrics())
                .contains("member_score{member=\"5\"}")
                .doesNotContain("member_score{member=\"0\"}");
        assertThat(appendEntry(getCluster().getMember(0).getClientFile())).isNotZero();
        assertThat(Auditlog.run(
                                "cluster",
                                "remove-member",
                                "--directory",
                                getCluster().path(),
                                "--member=1")
                        .expectExitCode(2)
                        .errors())
                .contains("voter count is 3");

        runClusterCommand("down");
        assertThat(runSuccessfully(
                        "verify", "receipts", "--genesis", getCluster().getGenesisFile(), receipts))
                .contains(receiptCount + " receipts");
        assertThat(runSuccessfully(
                        "audit",
                        "--genesis",
                        getCluster().getGenesisFile(),
                        "--all-signatures",
                        "--receipts",
                        receipts,
                        getCluster().getMember(3).path()))
                .contains("member 5 (member-5): joins", "member 2 (member-2): leaves");
    }

    /** Follows docs/membership.md. */
    @Test
    void replacementSurvivesADiskThatIsLostBeforeTheNewcomerStarts() throws Exception {
        runClusterCommand("up", "--members=4");
        Path genesis = getCluster().getGenesisFile();
        Path home = directory.resolve("newcomer");
        Path client = getCluster().getMember(0).getClientFile();
        int port = ClusterGenerator.findFreeBasePort(HostAssignment.createLoopback(4, 1));
        String descriptor = runSuccessfully(
                        "member", "create", "--directory", home, "--name=newcomer", "--address=127.0.0.1:" + port)
                .strip();
        Path proposal = directory.resolve("proposal.json");
        String changes = runSuccessfully(
                "configuration",
                "propose",
                "--genesis",
                genesis,
                "--add-member",
                descriptor,
                "--remove-member=3",
                "--output",
                proposal);
        List<Object> submit =
                new ArrayList<>(List.of("configuration", "submit", "--genesis", genesis, "--client", client));
        submit.addAll(ProposalSigning.signProposal(
                genesis,
                proposal,
                changes.substring(changes.lastIndexOf(' ')).strip(),
                Stream.of(0, 1, 2)
                        .map(member -> getCluster().getMember(member).path())
                        .toList()));
        assertThat(runSuccessfully(submit.toArray())).contains("activates once members [4] have caught up");
        JsonNode pending = readStatus(client).get(0);
        assertThat(pending.get("nodes").findValuesAsString("state").getLast()).isEqualTo("joining");
        assertThat(pending.get("member_count").asInt()).isEqualTo(4);

        runClusterCommand("kill", "--member=2");
        ClusterGenerator.deleteTree(getCluster().getMember(2).getDataDirectory(0));
        try (NodeProcesses newcomer = new NodeProcesses()) {
            newcomer.start(runSuccessfully("member", "join", "--directory", home, "--genesis", genesis));
            submit.addAll(List.of("--wait", "--timeout=120"));
            assertThat(runSuccessfully(submit.toArray())).contains("epoch 1 is active");
            assertThat(runSuccessfully(submit.toArray())).contains("epoch 1 was active already");
            runClusterCommand("kill", "--member=3");

            assertThat(appendEntry(client)).isZero();
        }
    }

    /** No member reads another's directory, and the node of member 1 restarts in between. */
    @Test
    void ceremonyPassesItsFilesThroughTheNodes() throws Exception {
        runClusterCommand("up", "--members=4");
        Path genesis = getCluster().getGenesisFile();
        Path file = directory.resolve("outgoing.json");
        Path inbox = directory.resolve("inbox");
        Object[] collect = {
            "configuration",
            "collect",
            "--genesis",
            genesis,
            "--client",
            getCluster().getMember(3).getClientFile(),
            "--output-directory",
            inbox
        };
        String changes =
                runSuccessfully("configuration", "propose", "--genesis", genesis, "--revoke=3:7", "--output", file);
        String hash = changes.substring(changes.lastIndexOf(' ')).strip();
        Auditlog.run(
                        "configuration",
                        "publish",
                        "--client",
                        getCluster().getMember(1).getClientFile(),
                        file)
                .expectExitCode(2);
        runSuccessfully(
                "configuration",
                "publish",
                "--client",
                getCluster().getMember(1).getOperatorFile(),
                file);
        runClusterCommand("kill", "--member=1");
        runClusterCommand("start", "--member=1");
        assertThat(runSuccessfully(collect)).contains("proposed by [member-1]: hash " + hash);

        List<Path> inputs = List.of(inbox.resolve("proposed/member-1.json"));
        for (String step : List.of("endorse", "confirm", "sign")) {
            for (int member = 0; member < 3; member++) {
                MemberDirectory home = getCluster().getMember(member);
                runSuccessfully(Stream.concat(
                                Stream.of(
                                        "configuration",
                                        step,
                                        "--genesis",
                                        genesis,
                                        "--directory",
                                        home.path(),
                                        "--hash",
                                        hash,
                                        "--output",
                                        file),
                                inputs.stream())
                        .toArray());
                runSuccessfully("configuration", "publish", "--client", home.getOperatorFile(), file);
            }
            runSuccessfully(collect);
            try (Stream<Path> files = Files.list(inbox.resolve(step.replaceFirst("e?$", "ed")))) {
                inputs = files.toList();
            }
        }

        assertThat(runSuccessfully(Stream.concat(
                                Stream.of(
                                        "configuration",
                                        "submit",
                                        "--genesis",
                                        genesis,
                                        "--client",
                                        getCluster().getMember(0).getClientFile()),
                                inputs.stream())
                        .toArray()))
                .contains("epoch 1 is active");
        assertThat(Auditlog.run(collect).expectExitCode(3).errors()).contains("about epoch 2");
        assertThat(inbox.resolve("signed")).isEmptyDirectory();
        // A member whose file is outdated must not get the finished ceremony.
        collect[3] = Files.copy(
                genesis, Files.createDirectory(directory.resolve("outdated")).resolve("genesis.json"));
        assertThat(Auditlog.run(collect).expectExitCode(3).errors()).contains("saved epoch 1", "about epoch 2");
    }

    private ClusterDirectory getCluster() {
        return new ClusterDirectory(directory.resolve("cluster"));
    }

    private String runClusterCommand(String name, Object... options) throws Exception {
        return runSuccessfully(Stream.concat(
                        Stream.of("cluster", name, "--directory", getCluster().path()), Stream.of(options))
                .toArray());
    }

    private Path issueClientWithGenesisAlone() throws Exception {
        Path home = Files.createDirectory(directory.resolve("stale"));
        Path genesis = Files.copy(getCluster().getGenesisFile(), home.resolve("genesis.json"));
        runSuccessfully(
                "member",
                "client",
                "--directory",
                getCluster().getMember(3).path(),
                "--genesis",
                genesis,
                "--number=1",
                "--output",
                home.resolve("client.toml"));
        return home.resolve("client.toml");
    }

    /** Returns the exit code. */
    private int appendEntry(Path client) throws Exception {
        Path scratch = Files.createTempDirectory(directory, "append");
        Path input = Files.writeString(scratch.resolve("input.txt"), "event\n");
        return Auditlog.run(
                        "append",
                        "--client",
                        client,
                        "--key=patient",
                        "--receipts",
                        scratch.resolve("receipts.jsonl"),
                        input)
                .exitCode();
    }

    private static void assertStatus(Path client, int quorum, Integer... members) throws Exception {
        assertThat(readStatus(client)).hasSize(2).allSatisfy(shard -> {
            assertThat(shard.get("quorum").asInt()).isEqualTo(quorum);
            assertThat(shard.get("member_count").asInt()).isEqualTo(members.length);
            assertThat(shard.get("nodes")
                            .valueStream()
                            .map(node -> node.get("member").asInt()))
                    .containsExactly(members);
        });
    }

    private static JsonNode readStatus(Path client) throws Exception {
        return JsonMapper.shared()
                .readTree(Auditlog.run("status", "--json", "--client", client).output())
                .get("shards");
    }
}
