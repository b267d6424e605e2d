package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.JSON;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Samples;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.LookupOutput;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Sealing through the command line. Each test has its own routing key. */
class SealedCommandsIT {
    @TempDir
    static Path root;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "pgaudit/pg15.csvlog.csv, csv, 22",
        "pgaudit/pg15.jsonlog.jsonl, lines, 22",
        "fhir/audit-event-example-pixQuery.json, whole, 1"
    })
    void returnsASampleUnchanged(String name, String format, int recordCount) throws Exception {
        append(format, Samples.requirePath(name), "--format=" + format);

        List<String> entries = lookUp(0, format).stream()
                .map(entry -> GatewayProcess.decodeField(entry, "entry"))
                .toList();

        assertThat(entries).hasSize(recordCount);
        assertThat(String.join("\n", entries) + (format.equals("whole") ? "" : "\n"))
                .isEqualTo(Files.readString(Samples.requirePath(name)));
    }

    @Test
    void sealsTheLargestIncompressibleEntry() throws Exception {
        byte[] largest = new byte[Limits.MAX_ENTRY_BYTES];
        new Random(1).nextBytes(largest);

        append("largest", Files.write(root.resolve("largest"), largest), "--format=whole");

        assertThat(lookUp(0, "largest").getFirst().get("entry").binaryValue()).isEqualTo(largest);
    }

    @Test
    void keepsTheOrderOfEntriesThatAreSealedAndOpenedInParallel() throws Exception {
        List<String> lines = IntStream.range(0, 3000)
                .mapToObj(index -> index + "x".repeat(index % 50 == 0 ? 200_000 : 10))
                .toList();
        Path input = Files.write(root.resolve("ordered.txt"), lines);
        Path receipts = root.resolve("ordered.jsonl");
        Auditlog.runSuccessfully("append", "--client", getClient(0), "--key", "ordered", "--receipts", receipts, input);

        List<JsonNode> entries = lookUp(0, "ordered");

        assertThat(entries.stream()
                        .map(entry -> GatewayProcess.decodeField(entry, "entry"))
                        .toList()
                        .equals(lines))
                .as("the entries equal the lines")
                .isTrue();
        long index = entries.get(2000).get("index").asLong();
        assertThat(Auditlog.runSuccessfully(
                        "prove",
                        "inclusion",
                        "--client",
                        getClient(0),
                        "--shard",
                        0,
                        "--index",
                        index,
                        "--receipts",
                        receipts))
                .contains("index " + index + "\n");
        Process lookup = Auditlog.createProcess("lookup", "--client", getClient(0), "--key", "ordered")
                .start();
        lookup.getInputStream().close();
        assertThat(lookup.waitFor())
                .as("the exit code once the consumer has closed the pipe")
                .isEqualTo(2);
    }

    @Test
    void showsAnotherMemberOnlyPlaintextAndWhatIsSealedForIt() throws Exception {
        Path input = Files.writeString(root.resolve("shared.txt"), "shared");
        long firstIndex = append("shared", input, "--format=lines");
        append("shared", input, "--plaintext");
        Path recipient = Path.of(Auditlog.runSuccessfully(
                        "sealing", "create", "--directory", getSealingDirectory(2), "--name", "auditor")
                .strip());
        Files.copy(recipient, getSealingDirectory(0).resolve("auditor.recipient"));
        append("shared", input, "--format=lines");

        assertThat(Auditlog.runSuccessfully("read", "--client", getClient(2), "--shard", 0, "--from", firstIndex)
                        .lines()
                        .map(JSON::readTree))
                .extracting(entry -> entry.get("seal").asString() + " "
                        + GatewayProcess.decodeField(entry, "entry").contains("shared"))
                .containsExactly("closed false", "none true", "opened true");
    }

    @Test
    void provesOneEntryToAThirdPartyAndNoOther() throws Exception {
        long index =
                append("disclosed", Files.writeString(root.resolve("two.txt"), "first\nsecond\n"), "--format=lines");
        Path genesis = cluster.getDirectory().getGenesisFile();
        ObjectNode first = disclose(index);
        ObjectNode second = disclose(index + 1);
        Path file = root.resolve("disclosure.json");

        assertThat(Auditlog.runSuccessfully(
                        "verify", "content", "--genesis", genesis, Files.writeString(file, first.toPrettyString())))
                .isEqualTo("first");
        for (String field : List.of("entry_key", "stored_entry", "receipt")) {
            Files.writeString(
                    file, second.deepCopy().set(field, first.get(field)).toString());
            assertThat(Auditlog.run("verify", "content", "--genesis", genesis, file)
                            .expectExitCode(1)
                            .output())
                    .isEmpty();
        }
        assertThat(Auditlog.run("prove", "content", "--client", getClient(1), "--shard", 0, "--index", index)
                        .expectExitCode(2)
                        .errors())
                .contains("not sealed for");
    }

    private static ObjectNode disclose(long index) throws Exception {
        return (ObjectNode) JSON.readTree(
                Auditlog.runSuccessfully("prove", "content", "--client", getClient(0), "--shard", 0, "--index", index));
    }

    /** Returns the index of the first entry. */
    private static long append(String key, Path input, String option) throws Exception {
        Path receipts = Files.createTempFile(root, "receipts", ".jsonl");
        Auditlog.runSuccessfully(
                "append", "--client", getClient(0), "--key", key, "--receipts", receipts, option, input);
        return JSON.readTree(Files.readAllLines(receipts).getFirst())
                .get("index")
                .asLong();
    }

    private static List<JsonNode> lookUp(int member, String key) throws Exception {
        return LookupOutput.parse(
                        Auditlog.run("lookup", "--client", getClient(member), "--key", key, "--exclude-source=*"))
                .expectOmissions()
                .matches();
    }

    private static Path getClient(int member) {
        return cluster.getDirectory().getMember(member).getClientFile();
    }

    private static Path getSealingDirectory(int member) {
        return cluster.getDirectory().getMember(member).getSealingDirectory().path();
    }
}
