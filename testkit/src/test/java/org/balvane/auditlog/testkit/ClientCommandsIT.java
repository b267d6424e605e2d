package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands append, read and status against four node processes. */
@Timeout(600)
final class ClientCommandsIT {
    private static final JsonMapper JSON = new JsonMapper();
    private static final Path PIPE = Path.of("-");

    private final List<Process> processes = new ArrayList<>();
    private Path directory;
    private LocalCluster cluster;
    private Path clientFile;
    private Path receiptsFile;

    @BeforeEach
    void startCluster(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        cluster = LocalCluster.startNew(directory.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        clientFile = cluster.getDirectory().getMember(0).getClientFile();
        receiptsFile = directory.resolve("receipts.jsonl");
    }

    @AfterEach
    void stopCluster() throws IOException {
        processes.forEach(Process::destroyForcibly);
        cluster.close();
    }

    private Path writeInput(String text) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "input", ".txt"), text);
    }

    private Auditlog.Result append(Path input, String... options) throws Exception {
        return Auditlog.run(createArguments(receiptsFile, input, options));
    }

    private Auditlog.Result resumeAppend(Path input) throws Exception {
        return append(input, "--resume");
    }

    private Object[] createArguments(Path receipts, Object input, String... options) {
        return Stream.concat(
                        Stream.of("append", "--client", clientFile, "--key", "k", "--receipts", receipts, input),
                        Stream.of(options))
                .toArray();
    }

    private Process startAppend(Path receipts, Object input, int timeoutSeconds, String... options) throws IOException {
        Object[] arguments = Stream.concat(
                        Stream.of(createArguments(receipts, input, options)), Stream.of("--timeout", timeoutSeconds))
                .toArray();
        processes.add(Auditlog.createProcess(arguments)
                .redirectInput(ProcessBuilder.Redirect.PIPE)
                .start());
        return processes.getLast();
    }

    /** Pipes {@code text} into an append, and returns the process once it has ended. */
    private Process pipeInput(Path receipts, String text, String... options) throws Exception {
        Process process = startAppend(receipts, "-", 120, options);
        try (OutputStream input = process.getOutputStream()) {
            input.write(text.getBytes(StandardCharsets.UTF_8));
        }
        process.waitFor();
        return process;
    }

    /** Kills an append with receipts on a pipe once it has printed one for each of {@code lines}. */
    private void interruptPipedAppend(List<String> lines, String... options) throws Exception {
        Process interrupted = startAppend(PIPE, "-", 120, options);
        writeLines(interrupted, lines);
        assertThat(interrupted.inputReader().lines().limit(lines.size())).hasSize(lines.size());
        interrupted.destroyForcibly().waitFor();
    }

    private List<String> appendThroughPipes(String text, String... options) throws Exception {
        Process process = pipeInput(PIPE, text, options);
        assertThat(process.exitValue()).isZero();
        return process.inputReader(StandardCharsets.UTF_8).lines().toList();
    }

    private static void writeLines(Process process, List<String> lines) throws IOException {
        process.getOutputStream().write((String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8));
        process.getOutputStream().flush();
    }

    private void waitForReceipts(int count) throws Exception {
        waitUntil(
                count + " receipts exist",
                () -> Files.exists(receiptsFile)
                        && Files.readAllLines(receiptsFile).size() >= count);
    }

    private static List<String> decodeEntries(String output) {
        return output.lines()
                .map(line -> Bytes.fromBase64(JSON.readTree(line).get("entry").asString())
                        .toUtf8())
                .toList();
    }

    private List<String> readLog() throws Exception {
        return decodeEntries(Auditlog.runSuccessfully("read", "--client", clientFile, "--shard", 0));
    }

    private static List<String> createLines(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> prefix + index + " " + "x".repeat(200))
                .toList();
    }

    /** Asserts that receipt i verifies and names the position of line i in {@code log}. */
    private void assertReceipts(Path receipts, List<String> lines, List<String> log) throws Exception {
        Auditlog.runSuccessfully(
                "verify", "receipts", "--genesis", cluster.getDirectory().getGenesisFile(), receipts);
        assertThat(Files.readAllLines(receipts).stream()
                        .map(line -> log.get(JSON.readTree(line).get("index").asInt()))
                        .toList())
                .isEqualTo(lines);
    }

    @Test
    void linesComeBackAndRepeatedInputIsAppendedAgainOnlyAsANewAppend() throws Exception {
        String longest = "x".repeat(Limits.MAX_ENTRY_BYTES);
        Path input = writeInput("\uFEFFa\r\n\n" + longest + "\nä");
        assertThat(append(input).expectExitCode(0).errors()).contains("saved 3 entries", "skipped 1 empty");
        assertThat(append(input).expectExitCode(2).errors()).contains("--resume", "--new");
        resumeAppend(input).expectExitCode(0);
        assertThat(directory.resolve("receipts.jsonl.resume")).content().contains("\"sealing_session\" : \"\"");
        append(input, "--new").expectExitCode(0);

        List<String> log = readLog();
        assertThat(log).containsExactly("a", longest, "ä", "a", longest, "ä");
        assertReceipts(receiptsFile, log.subList(0, 3), log);
        assertThat(directory.resolve("receipts.jsonl.~1~")).content().hasLineCount(3);
    }

    @Test
    void anIdTellsAppendsWithEqualInputAndOneReceiptsFileApart() throws Exception {
        Path input = writeInput("a\n");
        for (String id : List.of("monday", "monday", "tuesday", "monday", "tuesday")) {
            append(input, "--resume", "--id", id).expectExitCode(0);
        }
        assertThat(resumeAppend(input).expectExitCode(2).errors()).contains("it had --id tuesday");

        assertThat(readLog()).containsExactly("a", "a");
        assertThat(directory.resolve("receipts.jsonl.~1~")).content().hasLineCount(1);
    }

    @Test
    void badInputChangesNothing() throws Exception {
        Path oversized = writeInput("a\n" + "x".repeat(Limits.MAX_ENTRY_BYTES + 1) + "\nb\n");
        assertThat(append(oversized).expectExitCode(2).errors()).contains("line 2", "262144");
        assertThat(append(writeInput("a\rb\r")).expectExitCode(2).errors()).contains("carriage returns");
        append(directory.resolve("missing")).expectExitCode(2);
        assertThat(Auditlog.run("status", "--client", directory)
                        .expectExitCode(2)
                        .errors())
                .contains(directory + " is a directory");
        assertThat(Auditlog.run("lookup", "--client", clientFile, "--key", "k", "--since", "2027-01-08")
                        .expectExitCode(2)
                        .errors())
                .contains("expected a date, time and zone");
        Path input = writeInput("a\n");
        Auditlog.run("append", "--client", clientFile, "--key", "k".repeat(257), "--receipts", receiptsFile, input)
                .expectExitCode(2);
        Auditlog.run(
                        "append",
                        "--client",
                        clientFile,
                        "--key",
                        "k",
                        "--receipts",
                        directory.resolve("missing/r"),
                        input)
                .expectExitCode(2);
        Auditlog.run("read", "--client", clientFile, "--shard", 1).expectExitCode(2);
        Auditlog.run("read", "--client", clientFile, "--shard", 0, "--node", 4).expectExitCode(2);
        Auditlog.run("read", "--client", clientFile, "--shard", 0, "--receipts", input)
                .expectExitCode(2);
        assertThat(readLog()).isEmpty();
    }

    @Test
    void keysAreUtf8InTheCLocale() throws Exception {
        assertThat(appendInCLocale("M\\374ller")).isEqualTo(2);
        assertThat(appendInCLocale("M\\303\\274ller")).isZero();

        JsonNode entry = JSON.readTree(Auditlog.runSuccessfully("read", "--client", clientFile, "--shard", 0));
        assertThat(entry.get("key").asString())
                .isEqualTo(Bytes.fromUtf8("Müller").toBase64());
    }

    /** The shell expands the octal escapes of {@code key}, so this JVM's own locale does not matter. */
    private int appendInCLocale(String key) throws Exception {
        ProcessBuilder builder =
                Auditlog.createProcess("append", "--client", clientFile, "--receipts", receiptsFile, writeInput("a"));
        List<String> command = new ArrayList<>(List.of("sh", "-c", "LC_ALL=C \"$@\" --key \"$(printf \"$0\")\"", key));
        command.addAll(builder.command());
        return builder.command(command).start().waitFor();
    }

    @Test
    void resultsReachStandardOutputOrTheCommandFails() throws Exception {
        Files.writeString(clientFile, "\uFEFF" + Files.readString(clientFile));
        Files.writeString(
                receiptsFile,
                Auditlog.runSuccessfully(
                        "append", "--client", clientFile, "--key", "k", "--receipts", "-", writeInput("a")));
        assertReceipts(receiptsFile, List.of("a"), readLog());

        Process proof = Auditlog.createProcess("prove", "inclusion", "--client", clientFile, "--shard", 0, "--index", 0)
                .redirectOutput(new File("/dev/full"))
                .start();
        assertThat(proof.errorReader().readLine()).contains("cannot write to standard output");
        assertThat(proof.waitFor()).isEqualTo(3);
    }

    @Test
    void concurrentAppendsShareOneConfiguration() throws Exception {
        for (int i = 0; i < 3; i++) {
            startAppend(
                    directory.resolve("receipts-" + i), writeInput(String.join("\n", createLines(i + "-", 5000))), 120);
        }
        for (Process process : processes) {
            assertThat(process.waitFor()).isZero();
        }
        List<String> log = readLog();
        assertThat(log).hasSize(15_000).doesNotHaveDuplicates();
        for (int i = 0; i < 3; i++) {
            assertReceipts(directory.resolve("receipts-" + i), createLines(i + "-", 5000), log);
        }
    }

    @Test
    void killedAppendContinuesWithoutDuplicates() throws Exception {
        List<String> lines = createLines("", 20_000);
        Process process = startAppend(receiptsFile, "-", 120);
        writeLines(process, lines.subList(0, 15_000));
        waitForReceipts(1000);
        process.destroyForcibly().waitFor();
        // Losing the tail of the receipts makes the rerun resubmit entries that are in the log.
        try (FileChannel channel = FileChannel.open(receiptsFile, StandardOpenOption.WRITE)) {
            channel.truncate(channel.size() / 2);
        }
        assertThat(resumeAppend(writeInput(lines.getFirst() + "\nother\n"))
                        .expectExitCode(2)
                        .errors())
                .contains("differs from line 2");

        resumeAppend(writeInput(String.join("\n", lines))).expectExitCode(0);
        assertThat(readLog()).isEqualTo(lines);
        assertReceipts(receiptsFile, lines, lines);
    }

    @Test
    void changedCommandCannotContinueAnInterruptedAppend() throws Exception {
        List<String> lines = List.of("one", "two", "three", "four");
        Process process = startAppend(receiptsFile, "-", 120);
        writeLines(process, lines);
        waitForReceipts(4);
        process.destroyForcibly().waitFor();
        // The last three lines were saved after their sender died.
        Files.writeString(receiptsFile, Files.readAllLines(receiptsFile).getFirst() + "\n");

        Map<String, String> expectedErrors = Map.of(
                "one\nedited\nthree\nfour\n",
                "differs from line 2",
                "one\ntwo\nfour\n",
                "differs from line 3",
                "one\ntwo\n",
                "ends after 2",
                "edited\ntwo\nthree\nfour\n",
                "differs from line 1",
                "two\nthree\nfour\n",
                "differs from line 1",
                "new\n".repeat(5000) + "a\nb\nc\nfour\n",
                "differs from line 1",
                "",
                "ends after 0");
        for (Map.Entry<String, String> expected : expectedErrors.entrySet()) {
            assertThat(resumeAppend(writeInput(expected.getKey()))
                            .expectExitCode(2)
                            .errors())
                    .contains(expected.getValue());
        }
        Process piped = startAppend(receiptsFile, "/dev/stdin", 120, "--resume");
        writeLines(piped, List.of("edited", "two", "three", "four"));
        piped.getOutputStream().close();
        assertThat(piped.waitFor()).isEqualTo(2);
        Path input = writeInput("one\ntwo\nthree\nfour\nfive\n");
        Path otherClient = cluster.getDirectory().getMember(1).getClientFile();
        assertThat(Auditlog.run(
                                "append",
                                "--resume",
                                "--client",
                                otherClient,
                                "--key",
                                "k",
                                "--receipts",
                                receiptsFile,
                                input)
                        .expectExitCode(2)
                        .errors())
                .containsPattern("credential of producer 0\\.0\\.[0-9]+;");
        Path tagFile = clientFile.resolveSibling("sealing/tag.secret");
        String tagSecret = Files.readString(tagFile);
        Files.writeString(tagFile, Files.readString(otherClient.resolveSibling("sealing/tag.secret")));
        assertThat(resumeAppend(input).expectExitCode(2).errors()).contains("tag.secret");
        Files.writeString(tagFile, tagSecret);
        resumeAppend(input).expectExitCode(0);

        List<String> log = readLog();
        assertThat(log).containsExactly("one", "two", "three", "four", "five");
        assertReceipts(receiptsFile, log, log);
    }

    @Test
    void appendWithReceiptsOnAPipeContinuesOnlyWithResume() throws Exception {
        Process interrupted = startAppend(PIPE, "-", 120);
        writeLines(interrupted, List.of("a", "b"));
        assertThat(interrupted.inputReader().lines().limit(2)).hasSize(2);
        // A running append is no interrupted one.
        appendThroughPipes("a\nb\n");
        interrupted.destroyForcibly().waitFor();
        assertThat(Auditlog.run(createArguments(PIPE, writeInput("a\nb\n")))
                        .expectExitCode(2)
                        .errors())
                .contains("--resume", "--new");
        assertThat(pipeInput(PIPE, "a\nother\n", "--resume").exitValue()).isEqualTo(2);

        Files.write(receiptsFile, appendThroughPipes("a\nb\nc\n", "--resume"));
        appendThroughPipes("a\nb\n");

        List<String> log = readLog();
        assertThat(log).containsExactly("a", "b", "a", "b", "c", "a", "b");
        assertReceipts(receiptsFile, List.of("a", "b", "c"), log);
    }

    @Test
    void idSelectsAnAppendAlsoAfterItHasCompleted() throws Exception {
        interruptPipedAppend(List.of("header", "monday"), "--id=monday");
        appendThroughPipes("header\ntuesday\n", "--id=tuesday");
        assertThat(appendThroughPipes("header\nmonday\n", "--id=monday", "--resume"))
                .hasSize(2);

        Auditlog.run(createArguments(PIPE, writeInput("header\nmonday\n"), "--id=monday"))
                .expectExitCode(2);
        Files.write(receiptsFile, appendThroughPipes("header\nmonday\nlate\n", "--id=monday", "--resume"));
        assertReceipts(receiptsFile, List.of("header", "monday", "late"), readLog());
        appendThroughPipes("header\n", "--id=monday", "--new");

        assertThat(readLog()).containsExactly("header", "monday", "header", "tuesday", "late", "header");
    }

    @Test
    void newAppendMayEqualAnInterruptedOneWhichStaysResumable() throws Exception {
        Process interrupted = startAppend(receiptsFile, "-", 120);
        writeLines(interrupted, List.of("one", "two"));
        waitForReceipts(2);
        interrupted.destroyForcibly().waitFor();
        Path input = writeInput("one\ntwo\n");
        assertThat(append(input).expectExitCode(2).errors()).contains("an interrupted append");

        // The retry of a new append that timed out continues that one.
        List<NodeId> paused = cluster.selectNodes(_ -> true);
        cluster.pause(paused);
        assertThat(startAppend(receiptsFile, input, 1, "--new").waitFor()).isEqualTo(3);
        cluster.resume(paused);
        resumeAppend(input).expectExitCode(0);
        Auditlog.run(createArguments(Path.of(receiptsFile + ".~1~"), writeInput("one\ntwo\nthree\n"), "--resume"))
                .expectExitCode(0);

        assertThat(readLog()).containsExactly("one", "two", "one", "two", "three");
    }

    @Test
    void completedAppendIsReplayedWhileAnotherClientHoldsItsStream() throws Exception {
        assertThat(appendThroughPipes("a\n", "--id", "held", "--resume")).hasSize(1);
        try (AuditLogClient client = PlaintextClients.openClient(clientFile);
                ProducerStream _ = client.lockFreeStream()) {
            assertThat(appendThroughPipes("a\n", "--id", "held", "--resume")).hasSize(1);
            assertThat(appendThroughPipes("a\nb\n", "--id", "held", "--resume")).hasSize(2);
        }

        assertThat(readLog()).containsExactly("a", "b");
    }

    @Test
    void interruptedAppendContinuesAfterAnotherUsedItsStream() throws Exception {
        Process process = startAppend(receiptsFile, "-", 120);
        writeLines(process, List.of("a"));
        waitForReceipts(1);
        process.destroyForcibly().waitFor();
        // Without the locks, nothing tells the other append that the stream is retained.
        ClusterGenerator.deleteTree(clientFile.resolveSibling("client-state"));
        assertThat(startAppend(directory.resolve("other"), writeInput("other\n"), 120)
                        .waitFor())
                .isZero();

        resumeAppend(writeInput("a\nb\nc\n")).expectExitCode(0);
        List<String> log = readLog();
        assertThat(log).containsExactly("a", "other", "b", "c");
        assertReceipts(receiptsFile, List.of("a", "b", "c"), log);
    }

    @Test
    void plaintextAppendContinuesAfterItsStreamWasReused() throws Exception {
        Path input = writeInput("a\nb\n");
        interruptPlaintextAppend();
        Auditlog.run(createPlaintextArguments(receiptsFile, input)).expectExitCode(0);
        assertThat(readLog()).containsExactly("a", "b");

        Files.delete(receiptsFile);
        interruptPlaintextAppend();
        try (AuditLogClient client = PlaintextClients.openClient(clientFile)) {
            for (int runIndex = 1; runIndex < 16; runIndex++) {
                try (ProducerStream stream = client.lockFreeStream()) {
                    stream.setRetained(true);
                }
            }
        }
        Auditlog.run(createPlaintextArguments(directory.resolve("other"), writeInput("b\n")))
                .expectExitCode(0);

        Auditlog.run(createPlaintextArguments(receiptsFile, input)).expectExitCode(0);
        assertThat(receiptsFile).content().hasLineCount(2).contains("\"index\":3,");
        assertThat(readLog()).containsExactly("a", "b", "a", "b", "b");
    }

    @Test
    void plaintextAppendContinuesAfterTheLossOfTheStateDirectory() throws Exception {
        interruptPlaintextAppend();
        ClusterGenerator.deleteTree(clientFile.resolveSibling("client-state"));
        try (AuditLogClient client = PlaintextClients.openClient(clientFile)) {
            client.append(new Entry(Bytes.fromUtf8("k"), Bytes.fromUtf8("b"))).get();
        }

        Auditlog.run(createPlaintextArguments(receiptsFile, writeInput("a\nb\nb\n")))
                .expectExitCode(0);
        assertThat(readLog()).containsExactly("a", "b", "b", "b");
        assertThat(receiptsFile).content().hasLineCount(3).doesNotContain("\"index\":2,");
    }

    private Object[] createPlaintextArguments(Path receipts, Object input) {
        return createArguments(receipts, input, "--plaintext", "--resume");
    }

    /** Leaves an append that has submitted the lines a and b, and has a receipt only for a. */
    private void interruptPlaintextAppend() throws Exception {
        Process process = Auditlog.createProcess(createArguments(receiptsFile, "-", "--plaintext"))
                .redirectInput(ProcessBuilder.Redirect.PIPE)
                .start();
        processes.add(process);
        writeLines(process, List.of("a", "b"));
        waitForReceipts(2);
        process.destroyForcibly().waitFor();
        Files.writeString(receiptsFile, Files.readAllLines(receiptsFile).getFirst() + "\n");
    }

    @Test
    void interruptedAppendContinuesWhileALaterClientRuns() throws Exception {
        Process process = startAppend(receiptsFile, "-", 120);
        writeLines(process, List.of("a"));
        waitForReceipts(1);
        process.destroyForcibly().waitFor();

        try (AuditLogClient client = PlaintextClients.openClient(clientFile)) {
            int nextStream = client.lockFreeStream().getId().stream();
            resumeAppend(writeInput("a\nb\n")).expectExitCode(0);
            assertThat(client.lockFreeStream().getId().stream()).isEqualTo(Math.floorMod(nextStream - 1, 120));
        }
        assertThat(readLog()).containsExactly("a", "b");
    }

    @Test
    void withoutAQuorumOnlyAPresentedReceiptIsServed() throws Exception {
        Process process = startAppend(receiptsFile, "-", 10);
        writeLines(process, List.of("a"));
        waitForReceipts(1);
        List<NodeId> stopped = cluster.selectNodes(node -> node.member() >= 2);
        cluster.kill(stopped);
        writeLines(process, List.of("b"));
        assertThat(process.waitFor()).isEqualTo(3);

        Auditlog.run("read", "--client", clientFile, "--shard", 0, "--timeout", 4)
                .expectExitCode(3);
        assertThat(decodeEntries(Auditlog.runSuccessfully(
                        "read", "--client", clientFile, "--shard", 0, "--receipts", receiptsFile)))
                .containsExactly("a");
        JsonNode shard = JSON.readTree(
                        Auditlog.runSuccessfully("status", "--client", clientFile, "--json", "--timeout", 30))
                .get("shards")
                .get(0);
        assertThat(shard.get("size").asInt()).isEqualTo(1);
        assertThat(shard.get("tolerated_failures").asInt()).isEqualTo(-1);
        assertThat(shard.get("nodes").get(3).get("state").asString()).isEqualTo("down");

        cluster.start(stopped);
        resumeAppend(writeInput("a\nb\n")).expectExitCode(0);
        assertThat(readLog()).containsExactly("a", "b");
    }

    @Test
    void appendAndFollowSurviveTheirHomeNode() throws Exception {
        Path output = directory.resolve("followed");
        processes.add(Auditlog.createProcess("read", "--client", clientFile, "--shard", 0, "--follow")
                .redirectOutput(output.toFile())
                .start());
        List<String> lines = createLines("", 9000);
        List<NodeId> home = List.of(new NodeId(0, 0));
        Process process = startAppend(receiptsFile, "-", 120);
        writeLines(process, lines.subList(0, 3000));
        waitForReceipts(1);
        cluster.pause(home);
        writeLines(process, lines.subList(3000, 6000));
        waitForReceipts(6000);
        cluster.resume(home);
        writeLines(process, lines.subList(6000, 9000));
        cluster.kill(home);
        process.getOutputStream().close();

        assertThat(process.waitFor()).isZero();
        assertReceipts(receiptsFile, lines, lines);
        waitUntil(
                "the follower has printed the log",
                () -> Files.readString(output)
                                .chars()
                                .filter(character -> character == '\n')
                                .count()
                        >= lines.size());
        assertThat(decodeEntries(Files.readString(output))).isEqualTo(lines);
    }

    @Test
    void receiptsShareAnInheritedDescriptor() throws Exception {
        List<String> command = new ArrayList<>(List.of(
                "sh",
                "-ec",
                "exec >\"$0\" 2>&1 3>\"$0.3\"; \"$@\" -; \"$@\" /dev/fd/3; echo end >&3",
                receiptsFile.toString()));
        ProcessBuilder builder =
                Auditlog.createProcess("append", "--client", clientFile, "--key", "k", writeInput("a"), "--receipts");
        command.addAll(builder.command());

        assertThat(builder.command(command).start().waitFor()).isZero();

        // A slow run also prints its progress.
        assertThat(receiptsFile).content().containsPattern("(?m)^\\{.*}\n(saved .* MB/s\n)*saved 1 entries");
        assertThat(Path.of(receiptsFile + ".3")).content().matches("\\{.*}\nend\n");
    }

    @Test
    void linesAfterARotationAreSealedForTheCurrentRecipient() throws Exception {
        SealingDirectory keys = cluster.getDirectory().getMember(0).getSealingDirectory();
        Process process = startAppend(receiptsFile, "-", 120);
        writeLines(process, List.of("a"));
        waitForReceipts(1);
        replaceSealingKey(keys, "second");
        writeLines(process, List.of("b"));
        waitForReceipts(2);
        process.destroyForcibly().waitFor();
        assertThat(readLog()).endsWith("b").doesNotContain("a");

        // Without receipts, the next run must seal each submitted line in its original session.
        Files.writeString(receiptsFile, "");
        replaceSealingKey(keys, "third");
        resumeAppend(writeInput("a\nb\nc\n")).expectExitCode(0);

        assertThat(readLog()).hasSize(3).endsWith("c").doesNotContain("a", "b");
    }

    @Test
    void journaledLinesThatTheLogLacksAreSealedForTheCurrentRecipient() throws Exception {
        SealingDirectory keys = cluster.getDirectory().getMember(0).getSealingDirectory();
        Process process = startAppend(receiptsFile, "-", 120);
        writeLines(process, List.of("a", "b"));
        waitForReceipts(2);
        process.destroyForcibly().waitFor();
        // The kill came after c was journaled, and before it was sent.
        journalLine("c");
        Files.writeString(receiptsFile, "");
        replaceSealingKey(keys, "second");
        // A later run resealed b, which a node then submitted as it was first sealed.
        Path markerFile = directory.resolve("receipts.jsonl.resume");
        String marker = Files.readString(markerFile);
        String first = JSON.readTree(marker).get("sealing_session").asString();
        String second = ClientConfig.read(clientFile)
                .getSealingDirectory()
                .createSealer(1)
                .getCurrentSession()
                .exportSecret()
                .toBase64();
        Files.writeString(markerFile, marker.replace(first, first + ",1:" + second + ";1;" + first));
        Path input = writeInput("a\nb\nc\n");

        assertThat(resumeAppend(input).expectExitCode(3).errors()).contains("has just saved entries of an earlier run");
        resumeAppend(input).expectExitCode(0);

        assertThat(readLog()).hasSize(3).endsWith("c").doesNotContain("a", "b");
    }

    /** Release 0.2.0 kept no journal. */
    @Test
    void appendWithoutAJournalContinuesAfterARotation() throws Exception {
        Process process = startAppend(receiptsFile, "-", 120);
        writeLines(process, List.of("a", "b"));
        waitForReceipts(2);
        process.destroyForcibly().waitFor();
        Files.delete(directory.resolve("receipts.jsonl.resume-input"));
        Files.writeString(receiptsFile, "");
        replaceSealingKey(cluster.getDirectory().getMember(0).getSealingDirectory(), "second");

        resumeAppend(writeInput("a\nb\nc\n")).expectExitCode(0);

        assertThat(readLog()).hasSize(3).endsWith("c").doesNotContain("a", "b");
    }

    @Test
    void journaledLineIsSealedForTheCurrentRecipientAfterAnotherUsedItsStream() throws Exception {
        Process process = startAppend(receiptsFile, "-", 120);
        writeLines(process, List.of("a"));
        waitForReceipts(1);
        process.destroyForcibly().waitFor();
        journalLine("b");
        ClusterGenerator.deleteTree(clientFile.resolveSibling("client-state"));
        assertThat(startAppend(directory.resolve("other"), writeInput("other\n"), 120)
                        .waitFor())
                .isZero();
        replaceSealingKey(cluster.getDirectory().getMember(0).getSealingDirectory(), "second");

        resumeAppend(writeInput("a\nb\n")).expectExitCode(0);

        assertThat(readLog()).hasSize(3).endsWith("b");
    }

    @Test
    void identicalLinesThatFollowACopyOfAnInterruptedAppendStayTwo() throws Exception {
        interruptPlaintextAppend();
        for (String suffix : List.of("", ".resume", ".resume-input")) {
            Files.copy(directory.resolve("receipts.jsonl" + suffix), directory.resolve("copy" + suffix));
        }

        for (Path receipts : List.of(receiptsFile, directory.resolve("copy"))) {
            Auditlog.run(createPlaintextArguments(receipts, writeInput("a\nb\nc\n")))
                    .expectExitCode(0);
        }

        assertThat(readLog()).containsExactly("a", "b", "c", "c");
    }

    @Test
    void appendThatWasInterruptedTwicePrintsEveryReceiptAgain() throws Exception {
        List<String> lines = List.of("a", "b", "c");
        interruptPipedAppend(lines.subList(0, 1));
        interruptPipedAppend(lines.subList(0, 2), "--resume");

        Files.write(receiptsFile, appendThroughPipes("a\nb\nc\n", "--resume"));

        assertThat(readLog()).isEqualTo(lines);
        assertReceipts(receiptsFile, lines, lines);
    }

    @Test
    void runningAppendCannotBeResumed() throws Exception {
        interruptPipedAppend(List.of("header", "a"));
        Process other = startAppend(PIPE, "-", 120, "--resume");
        writeLines(other, List.of("header"));
        assertThat(other.inputReader().lines().limit(1)).hasSize(1);

        assertThat(startAppend(PIPE, writeInput("header\na\n"), 120, "--resume").waitFor())
                .isEqualTo(2);

        assertThat(readLog()).containsExactly("header", "a");
    }

    private void journalLine(String line) throws IOException {
        long digest = Hash.compute(new Encoder()
                        .write(Bytes.fromUtf8("k"))
                        .write(Hash.compute(Bytes.fromUtf8(line)))
                        .toBytes())
                .word0();
        Files.write(
                directory.resolve("receipts.jsonl.resume-input"),
                ByteBuffer.allocate(Long.BYTES).putLong(digest | 1).array(),
                StandardOpenOption.APPEND);
    }

    private static void replaceSealingKey(SealingDirectory keys, String name) throws IOException {
        for (String recipient : keys.listRecipients()) {
            Files.delete(keys.path().resolve(recipient));
            Files.delete(keys.path().resolve(recipient.replace(".recipient", ".identity")));
        }
        keys.createKeys(name);
    }

    @Test
    void signalAfterTheEndOfAPipeLeavesTheAppendUnfinished() throws Exception {
        Process process = startAppend(receiptsFile, "-", 120);
        writeLines(process, List.of("first"));
        waitForReceipts(1);
        process.getOutputStream().write("la".getBytes(StandardCharsets.UTF_8));
        // A signal to a pipeline takes effect in the producer first.
        process.getOutputStream().close();
        Thread.sleep(20);
        process.toHandle().destroy();
        assertThat(process.waitFor()).isNotZero();

        resumeAppend(writeInput("first\nlast\n")).expectExitCode(0);

        assertThat(readLog()).containsExactly("first", "last");
    }

    @Test
    void inputThatEndsEarlyKeepsTheResumeFilesOfAPipe() throws Exception {
        interruptPipedAppend(List.of("one", "two"));
        for (String prefix : List.of("one\n", "one\ntw")) {
            assertThat(pipeInput(PIPE, prefix, "--resume").exitValue()).isEqualTo(2);
        }

        appendThroughPipes("one\ntwo\nthree\n", "--resume");

        assertThat(readLog()).containsExactly("one", "two", "three");
    }

    @Test
    void producerThatDiesLeavesNoFragmentAndNoDuplicate() throws Exception {
        Process cut = pipeInput(receiptsFile, "one\ntw");
        assertThat(cut.exitValue()).isEqualTo(2);
        assertThat(cut.errorReader().readLine()).contains("line 2", "not saved");
        // A death at a line boundary looks like a complete input.
        assertThat(pipeInput(receiptsFile, "one\ntwo\n", "--resume").exitValue())
                .isZero();
        assertThat(pipeInput(receiptsFile, "one\ntwo\nthree\n", "--resume").exitValue())
                .isZero();
        appendThroughPipes("whole", "--format=whole");

        List<String> log = readLog();
        assertThat(log).containsExactly("one", "two", "three", "whole");
        assertReceipts(receiptsFile, log.subList(0, 3), log);
    }

    @Test
    void summaryPrecedesTheDeletionOfTheMarker() throws Exception {
        Path errorFile = directory.resolve("errors.txt");
        finishAppendWithoutAnId(errorFile).destroyForcibly().waitFor();

        assertThat(errorFile).content().contains("saved 1 entries");
    }

    @Test
    void signalAfterTheLastStepLeavesExitCodeZero() throws Exception {
        Process process = finishAppendWithoutAnId(directory.resolve("errors.txt"));
        process.toHandle().destroy();

        assertThat(process.waitFor()).isZero();
    }

    /** Returns as soon as an append with receipts on a pipe has deleted its marker. */
    private Process finishAppendWithoutAnId(Path errorFile) throws Exception {
        Process process = Auditlog.createProcess(createArguments(PIPE, "-"))
                .redirectInput(ProcessBuilder.Redirect.PIPE)
                .redirectError(errorFile.toFile())
                .start();
        processes.add(process);
        writeLines(process, List.of("a"));
        assertThat(process.inputReader().readLine()).isNotNull();
        Path marker;
        try (Stream<Path> files = Files.walk(clientFile.resolveSibling("client-state"))) {
            marker = files.filter(file -> file.toString().endsWith(".resume"))
                    .findAny()
                    .orElseThrow();
        }
        process.getOutputStream().close();
        while (process.isAlive() && Files.exists(marker)) {
            Thread.onSpinWait();
        }
        return process;
    }
}
