package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.ProposalSigning;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Drives a local cluster whose history is coded through the operators' commands. Members 1 to 3 sign its policies. */
abstract class CodedClusterTestBase {
    static final int BATCH_ENTRY_COUNT = 3000;
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @TempDir
    Path root;

    ClusterDirectory cluster;
    private int proposalCount;

    @AfterEach
    void stopCluster() throws Exception {
        runClusterCommand("down");
    }

    void changePolicy(String... options) throws Exception {
        String genesisOption = "--genesis=" + cluster.getGenesisFile();
        Path proposal = Files.createDirectory(root.resolve("proposal-" + proposalCount++))
                .resolve("proposal.json");
        runSuccessfully("configuration", "fetch", genesisOption, "--client", getClientFile());
        String hash = runCommand(
                        "configuration propose " + String.join(" ", options), genesisOption, "--output", proposal)
                .expectExitCode(0)
                .output()
                .replaceFirst("(?s).*([0-9a-f]{64}).*", "$1");
        List<Object> arguments = new ArrayList<>(List.of(genesisOption, "--client", getClientFile()));
        arguments.addAll(ProposalSigning.signProposal(
                cluster.getGenesisFile(),
                proposal,
                hash,
                Stream.of(1, 2, 3)
                        .map(member -> cluster.getMember(member).path())
                        .toList()));
        runCommand("configuration submit", arguments.toArray()).expectExitCode(0);
    }

    void appendBatch(String key) throws Exception {
        Path input = Files.write(
                root.resolve(key),
                IntStream.range(0, BATCH_ENTRY_COUNT)
                        .mapToObj(number -> key + " " + number)
                        .toList());
        runCommand(
                        "append --key=" + key,
                        "--client",
                        getClientFile(),
                        "--receipts",
                        root.resolve(key + ".receipts"),
                        input)
                .expectExitCode(0);
    }

    JsonNode readStatus() throws Exception {
        return JsonMapper.shared()
                .readTree(runSuccessfully("status", "--client", getClientFile(), "--json"))
                .get("shards")
                .get(0);
    }

    void runClusterCommand(String name, String... options) throws Exception {
        runCommand(("cluster " + name + " " + String.join(" ", options)).strip(), "--directory", cluster.path())
                .expectExitCode(0);
    }

    Path getClientFile() {
        return cluster.getMember(1).getClientFile();
    }

    Path getDataDirectory(int member) {
        return cluster.getMember(member).getDataDirectory(0);
    }

    static Auditlog.Result runCommand(String words, Object... arguments) throws IOException, InterruptedException {
        return Auditlog.run(Stream.concat(Stream.of(words.split(" ", -1)), Stream.of(arguments))
                .toArray());
    }

    static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (!condition.call()) {
            assertThat(Instant.now()).as("timeout of: %s", description).isBefore(deadline);
            Thread.sleep(500);
        }
    }
}
