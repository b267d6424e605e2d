package org.balvane.auditlog.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.LookupOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A cluster whose members never share a directory, and the proofs that it serves. */
final class CeremonyIT {
    @TempDir
    private Path directory;

    @Test
    void separateMembersFormAClusterThatServesProofsAndLookups() throws Exception {
        Path genesis = assembleGenesis();
        Path client = directory.resolve("ward/client.toml");
        Path receipts = directory.resolve("receipts.jsonl");
        try (NodeProcesses nodes = new NodeProcesses()) {
            for (int member = 0; member < 4; member++) {
                nodes.start(runSuccessfully(
                        "member", "join", "--directory", getHome(member), "--genesis", genesis, "--new-cluster"));
            }
            runSuccessfully(
                    "member",
                    "client",
                    "--directory",
                    getHome(2),
                    "--genesis",
                    genesis,
                    "--number",
                    7,
                    "--output",
                    client);
            appendLines(client, "alice", 300, receipts);
            appendLines(client, "bob", 500, directory.resolve("bob.jsonl"));
            checkLookups(client);
            checkProofs(client, genesis, receipts);
            assertThat(runSuccessfully("verify", "log", "--genesis", genesis, "--receipts", receipts, getHome(2)))
                    .contains("size 805", "300 receipts");
        }
    }

    @Test
    void onlyAFailedJoinCanBeRepeated() throws Exception {
        Object[] join = {"member", "join", "--directory", getHome(0), "--genesis", assembleGenesis(), "--new-cluster"};
        Path data = getHome(0).resolve("shards/0/data");
        Files.createDirectories(data.resolve("tmp"));
        Path obstacle = Files.createFile(data.resolve("other-file"));
        Auditlog.run(join).expectExitCode(2);

        Files.delete(obstacle);
        runSuccessfully(join);

        assertThat(data.resolve("votes")).exists();
        assertThat(Auditlog.run(join).expectExitCode(2).errors()).contains("node.toml");
    }

    @Test
    void refusesToOverwriteKeysOrJoinWithAForeignEntry() throws Exception {
        Path genesis = assembleGenesis();
        String adminKey = Files.readString(getHome(0).resolve("admin.key"));

        Auditlog.run("member", "create", "--directory", getHome(0), "--name", "again", "--address", "127.0.0.1:1")
                .expectExitCode(2);
        Auditlog.run(
                        "member",
                        "client",
                        "--directory",
                        getHome(0),
                        "--genesis",
                        genesis,
                        "--number",
                        1,
                        "--output",
                        getHome(0).resolve("admin.toml"))
                .expectExitCode(2);
        Auditlog.run(
                        "genesis",
                        "--output",
                        genesis,
                        getDescriptor(0),
                        getDescriptor(1),
                        getDescriptor(2),
                        getDescriptor(3))
                .expectExitCode(2);
        assertThat(Files.readString(getHome(0).resolve("admin.key"))).isEqualTo(adminKey);

        Path altered = Files.writeString(
                directory.resolve("altered.json"),
                Files.readString(getDescriptor(3)).replace("127.0.0.1", "127.0.0.2"));
        Path otherGenesis = directory.resolve("other-genesis.json");
        runSuccessfully(
                "genesis", "--output", otherGenesis, getDescriptor(0), getDescriptor(1), getDescriptor(2), altered);
        assertThat(Auditlog.run("member", "join", "--directory", getHome(3), "--genesis", otherGenesis)
                        .expectExitCode(2)
                        .errors())
                .contains("differs from");
    }

    /** Returns the first observed log time after {@code time}. */
    private static Instant waitForLogTimeAfter(Path client, Instant time) throws Exception {
        waitUntil("log time passes " + time, () -> fetchLogTime(client).isAfter(time));
        return fetchLogTime(client);
    }

    private static Instant fetchLogTime(Path client) throws Exception {
        JsonNode report = JsonMapper.shared()
                .readTree(Auditlog.run("status", "--json", "--client", client).output());
        return Instant.ofEpochMilli(
                report.get("shards").get(0).get("time_millis").asLong());
    }

    private void checkLookups(Path client) throws Exception {
        // The second window after the earlier entries proves that they precede the range.
        Instant end = waitForLogTimeAfter(client, waitForLogTimeAfter(client, fetchLogTime(client)));
        Instant start = Instant.now();
        appendLines(client, "alice", 4, directory.resolve("later.jsonl"));
        try (AuditLogClient producer = AuditLogClient.open(client)) {
            SealingDirectory sealing = producer.getConfig().getSealingDirectory();

            producer.append(sealing.createSealer(1)
                            .seal(new Entry(Bytes.fromUtf8("alice"), Bytes.fromUtf8("sealed event"))))
                    .get();
        }
        List<Long> early = LongStream.range(0, 300).boxed().toList();
        List<Long> late = LongStream.range(800, 805).boxed().toList();
        for (String mode : List.of("--trust-index", "--complete")) {
            assertThat(findIndexes(client, mode, "--key=alice"))
                    .isEqualTo(Stream.concat(early.stream(), late.stream()).toList());
            assertThat(findIndexes(client, mode, "--key=alice", "--saved-since=" + start))
                    .isEqualTo(late);
            assertThat(findIndexes(client, mode, "--key=alice", "--saved-until=" + end))
                    .isEqualTo(early);
            assertThat(findIndexes(client, mode, "--key=carol")).isEmpty();
        }
    }

    private void checkProofs(Path client, Path genesis, Path receipts) throws Exception {
        Path inclusion = Files.writeString(
                directory.resolve("entry.tlog-proof"),
                runSuccessfully("prove", "inclusion", "--client", client, "--shard", 0, "--index", 400));
        Path consistency = Files.writeString(
                directory.resolve("consistency.json"),
                runSuccessfully("prove", "consistency", "--client", client, "--shard", 0, "--receipts", receipts));
        runSuccessfully(
                "prove", "export", "--genesis", genesis, "--output-directory", directory.resolve("proofs"), receipts);

        assertThat(runSuccessfully(
                        "verify",
                        "receipts",
                        "--genesis",
                        genesis,
                        inclusion,
                        directory.resolve("proofs/0-299.tlog-proof"),
                        receipts))
                .contains("302 receipts");
        assertThat(runSuccessfully("verify", "consistency", "--genesis", genesis, consistency))
                .contains("size 805 of shard 0 extends size 300");
        Files.writeString(inclusion, Files.readString(inclusion).replace("index 400", "index 401"));
        Auditlog.run("verify", "receipts", "--genesis", genesis, inclusion).expectExitCode(1);
        Auditlog.run("prove", "inclusion", "--client", client, "--shard", 0, "--index", 805)
                .expectExitCode(2);
    }

    private static List<Long> findIndexes(Path client, String mode, String... options) throws Exception {
        LookupOutput output = LookupOutput.parse(
                Auditlog.run(Stream.concat(Stream.of("lookup", "--client", client, mode), Stream.of(options))
                        .toArray()));
        // The client holds its member's tag secret, but no identity.
        assertThat(output.verdict().get("verdict").asString().contains("an unverified index"))
                .isEqualTo(mode.equals("--trust-index"));
        return output.listIndexes();
    }

    private void appendLines(Path client, String key, int lineCount, Path receipts) throws Exception {
        Path input = Files.write(
                directory.resolve("input.txt"),
                IntStream.range(0, lineCount).mapToObj(i -> key + " event " + i).toList());
        runSuccessfully("append", "--client", client, "--key", key, "--receipts", receipts, "--timeout", 120, input);
    }

    private Path assembleGenesis() throws Exception {
        int basePort = ClusterGenerator.findFreeBasePort(HostAssignment.createLoopback(4, 1));
        for (int member = 0; member < 4; member++) {
            runSuccessfully(
                    "member",
                    "create",
                    "--directory",
                    getHome(member),
                    "--name",
                    "hospital-" + member,
                    "--address",
                    "127.0.0.1:" + (basePort + 2 * member));
        }
        Path genesis = directory.resolve("genesis.json");
        runSuccessfully(
                "genesis", "--output", genesis, getDescriptor(0), getDescriptor(1), getDescriptor(2), getDescriptor(3));
        return genesis;
    }

    private Path getHome(int member) {
        return directory.resolve("hospital-" + member);
    }

    private Path getDescriptor(int member) {
        return getHome(member).resolve("descriptor.json");
    }
}
