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
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.LookupOutput;
import org.balvane.auditlog.testkit.ProposalSigning;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One log is pruned, coded, handed to a newcomer, held and expired, by real processes and the operators' commands. */
final class CodedLifecycleIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int BATCH_ENTRY_COUNT = 3000;
    private static final int BLOCK_COUNT = 400;

    @TempDir
    private Path root;

    private ClusterDirectory cluster;
    private int proposalCount;

    @AfterEach
    void stopCluster() throws Exception {
        runClusterCommand("down");
    }

    @Test
    void historyOutlivesItsFoundersAndEndsOnlyByThePolicy() throws Exception {
        cluster = new ClusterDirectory(root.resolve("cluster"));
        runClusterCommand("up", "--members=4");
        appendBatch("old");
        Object[] archiveOptions = {
            "--genesis", cluster.getGenesisFile(), "--archive", root.resolve("archive"), getDataDirectory(3)
        };
        runCommand("archive", archiveOptions).expectExitCode(0);
        assertThat(runCommand("prune --before-index=" + BATCH_ENTRY_COUNT, archiveOptions)
                        .expectExitCode(0)
                        .output())
                .contains("pruned 1 ");

        changePolicy("--full-copy-period=2s", "--range-bytes=200000");
        waitUntil(
                "the member that has pruned signs too",
                () -> readStatus().get("coded_size").asLong() == BATCH_ENTRY_COUNT);
        appendBlocks();
        Thread.sleep(10_000);
        Instant holdTime = Instant.now().minusSeconds(1);
        Thread.sleep(3000);
        appendBatch("held");
        int size = 2 * BATCH_ENTRY_COUNT + BLOCK_COUNT;

        runClusterCommand("add-member");
        runClusterCommand("remove-member", "--member=0");
        waitUntil("both batches are coded", () -> readStatus().get("coded_size").asLong() == size);
        assertThat(runCommand("read --shard=0 --node=4 --client", getClientFile())
                        .expectExitCode(0)
                        .output()
                        .lines())
                .hasSize(size);

        changePolicy("--retention=10s", "--hold=case=" + holdTime);
        waitUntil(
                "the old batch has expired",
                () -> readStatus().get("expired_size").asLong() >= BATCH_ENTRY_COUNT);
        runClusterCommand("kill", "--member=2");
        ClusterGenerator.deleteTree(getDataDirectory(2));
        runClusterCommand("start", "--member=2");
        waitUntil(
                "the wiped member is a holder",
                () -> readStatus().get("fragment_holders").size() == 4);
        assertThat(runCommand("read --shard=0 --client", getClientFile())
                        .expectExitCode(2)
                        .errors())
                .contains("expired under the retention policy");
        assertThat(LookupOutput.parse(runCommand("lookup --key=held --client", getClientFile()))
                        .expectOmissions("unsearched")
                        .matches())
                .hasSize(BATCH_ENTRY_COUNT);
        assertAuditsPass();

        changePolicy("--release-hold=case");
        appendBlocks();
        waitUntil(
                "the held batch has expired",
                () -> readStatus().get("expired_size").asLong() >= size);
    }

    /** Uses the fragments of the newcomer and of the wiped member. */
    private void assertAuditsPass() throws Exception {
        Path rebuilt = root.resolve("rebuilt");
        assertThat(runCommand(
                                "verify log --genesis",
                                cluster.getGenesisFile(),
                                "--receipts",
                                root.resolve("held.receipts"),
                                "--rebuild-directory",
                                rebuilt,
                                getDataDirectory(2),
                                getDataDirectory(4))
                        .expectExitCode(0)
                        .output())
                .contains("expired under the retention policy");
        assertThat(OfflineTestBase.runGoVerifier("log", cluster.getGenesisFile(), rebuilt))
                .startsWith(2 * BATCH_ENTRY_COUNT + BLOCK_COUNT + " ")
                .contains("the retention policy expired");
    }

    private void changePolicy(String... options) throws Exception {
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

    private void appendBatch(String key) throws Exception {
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

    /** A range expires only once the blocks up to the next stored checkpoint are past the retention too. */
    private void appendBlocks() throws Exception {
        try (AuditLogClient client = AuditLogClient.open(getClientFile())) {
            for (int count = 0; count < BLOCK_COUNT; count++) {
                client.append(new Entry(Bytes.fromUtf8("filler"), Bytes.fromUtf8("filler")))
                        .join();
            }
        }
    }

    private JsonNode readStatus() throws Exception {
        return JsonMapper.shared()
                .readTree(runSuccessfully("status", "--client", getClientFile(), "--json"))
                .get("shards")
                .get(0);
    }

    private void runClusterCommand(String name, String... options) throws Exception {
        runCommand(("cluster " + name + " " + String.join(" ", options)).strip(), "--directory", cluster.path())
                .expectExitCode(0);
    }

    private Path getClientFile() {
        return cluster.getMember(1).getClientFile();
    }

    private Path getDataDirectory(int member) {
        return cluster.getMember(member).getDataDirectory(0);
    }

    private static Auditlog.Result runCommand(String words, Object... arguments)
            throws IOException, InterruptedException {
        return Auditlog.run(Stream.concat(Stream.of(words.split(" ", -1)), Stream.of(arguments))
                .toArray());
    }

    private static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (!condition.call()) {
            assertThat(Instant.now()).as("timeout of: %s", description).isBefore(deadline);
            Thread.sleep(500);
        }
    }
}
