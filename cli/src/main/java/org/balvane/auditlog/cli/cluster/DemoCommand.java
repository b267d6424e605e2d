package org.balvane.auditlog.cli.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.Main;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.node.monitoring.Health;
import picocli.CommandLine.Command;

/** Runs the main job from start to end with the same commands that a user would type. */
@Command(
        name = "demo",
        description = "Starts four nodes, appends, kills the leader, reads, verifies, detects tampering, and stops.")
public final class DemoCommand implements Callable<Integer> {
    private static final int MEMBER_COUNT = 4;
    private static final int BATCH_ENTRY_COUNT = 3;
    private static final int ALTERED_ENTRY_INDEX = 1;

    @Override
    public Integer call() throws IOException, InterruptedException, TimeoutException {
        Path directory = Files.createTempDirectory("auditlog-demo-");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> removeCluster(directory)));
        printStep("Start " + MEMBER_COUNT + " nodes, each a process with its own keys and disk directory");
        runCommand(
                ExitCode.SUCCESS, "cluster", "up", "--directory", directory, "--members", MEMBER_COUNT, "--shards", 1);
        LocalCluster cluster = LocalCluster.open(directory, LaunchHooks.NONE);
        int leader = cluster.getProbe(new NodeId(0, 0))
                .readHealth()
                .filter(Health::ready)
                .orElseThrow(() -> new IOException("member 0 is not ready"))
                .leader();
        MemberDirectory survivor = cluster.getDirectory().getMember((leader + 1) % MEMBER_COUNT);
        Path clientFile = survivor.getClientFile();
        Path genesisFile = cluster.getDirectory().getGenesisFile();

        printStep("Append entries; each is saved once its receipt has 3 of the 4 members' signatures");
        Path firstReceipts = appendBatch(directory, clientFile, 0);

        printStep("Kill the leader, member " + leader + ", and append more");
        runCommand(ExitCode.SUCCESS, "cluster", "kill", "--directory", directory, "--member", leader);
        Path secondReceipts = appendBatch(directory, clientFile, 1);
        runCommand(ExitCode.SUCCESS, "status", "--client", clientFile);

        printStep("Read the log; the client verifies every entry against a signed checkpoint");
        runCommand(ExitCode.SUCCESS, "read", "--client", clientFile, "--shard", 0, "--receipts", secondReceipts);

        Bytes storedEntry = readStoredEntry(clientFile);

        printStep("Read as another member; the entries are sealed, so it verifies them but cannot open them");
        runCommand(
                ExitCode.SUCCESS,
                "read",
                "--client",
                cluster.getDirectory().getMember(leader).getClientFile(),
                "--shard",
                0,
                "--from",
                2 * BATCH_ENTRY_COUNT - 1);

        printStep("Stop the cluster, then verify the receipts and one node's disk offline");
        runCommand(ExitCode.SUCCESS, "cluster", "down", "--directory", directory);
        runCommand(ExitCode.SUCCESS, "verify", "receipts", "--genesis", genesisFile, firstReceipts);
        Path dataDirectory = survivor.getDataDirectory(0);
        runCommand(
                ExitCode.SUCCESS,
                "verify",
                "log",
                "--genesis",
                genesisFile,
                "--receipts",
                secondReceipts,
                dataDirectory);

        printStep("Change one bit of entry " + ALTERED_ENTRY_INDEX + " on that disk; verification must fail");
        alterEntry(dataDirectory, storedEntry);
        runCommand(ExitCode.VERIFICATION_FAILED, "verify", "log", "--genesis", genesisFile, dataDirectory);

        printStep("Done: no entry was lost with the leader, and the tampering was detected");
        return ExitCode.SUCCESS;
    }

    private static Path appendBatch(Path directory, Path clientFile, int batchIndex) throws IOException {
        Path entriesFile = directory.resolve("entries-" + batchIndex + ".txt");
        Path receiptsFile = directory.resolve("receipts-" + batchIndex + ".jsonl");
        Files.write(
                entriesFile,
                IntStream.range(0, BATCH_ENTRY_COUNT)
                        .mapToObj(index -> formatEntry(batchIndex * BATCH_ENTRY_COUNT + index))
                        .toList());
        runCommand(
                ExitCode.SUCCESS,
                "append",
                "--client",
                clientFile,
                "--key",
                "patient-17",
                "--receipts",
                receiptsFile,
                entriesFile);
        return receiptsFile;
    }

    private static String formatEntry(int index) {
        return "nurse-" + index + " read the chart";
    }

    private static Bytes readStoredEntry(Path clientFile) throws IOException, InterruptedException {
        try (AuditLogClient client = AuditLogClient.open(clientFile);
                LogReader reader = client.read(0, ReadOptions.from(ALTERED_ENTRY_INDEX))) {
            return reader.readNext().getFirst().getData();
        } catch (VerificationException e) {
            throw new CommandException(ExitCode.VERIFICATION_FAILED, String.valueOf(e.getMessage()));
        }
    }

    private static void alterEntry(Path dataDirectory, Bytes storedEntry) throws IOException {
        String entry = new String(storedEntry.toByteArray(), StandardCharsets.ISO_8859_1);
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            for (Path file :
                    paths.filter(path -> path.toString().endsWith(".segment")).toList()) {
                byte[] content = Files.readAllBytes(file);
                int offset = new String(content, StandardCharsets.ISO_8859_1).indexOf(entry);
                if (offset >= 0) {
                    content[offset + entry.length() - 1] ^= 1;
                    Files.write(file, content);
                    return;
                }
            }
        }
        throw new IOException("no segment in " + dataDirectory + " contains entry " + ALTERED_ENTRY_INDEX);
    }

    private static void printStep(String description) {
        System.out.println("\n== " + description);
    }

    private static void runCommand(int expectedExitCode, Object... arguments) {
        List<String> words = Stream.of(arguments).map(String::valueOf).toList();
        System.out.println("$ auditlog " + String.join(" ", words));
        int exitCode = Main.createCommandLine().execute(words.toArray(String[]::new));
        if (exitCode != expectedExitCode) {
            throw new CommandException(
                    Math.max(exitCode, ExitCode.VERIFICATION_FAILED),
                    "the exit code is " + exitCode + "; expected " + expectedExitCode);
        }
    }

    private static void removeCluster(Path directory) {
        try {
            if (new ClusterDirectory(directory).isGenerated()) {
                LocalCluster.open(directory, LaunchHooks.NONE).close();
            }
            ClusterGenerator.deleteTree(directory);
        } catch (IOException e) {
            System.err.println("auditlog: cannot remove " + directory + ": " + e);
        }
    }
}
