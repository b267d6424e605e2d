package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;
import org.jspecify.annotations.Nullable;
import tools.jackson.dataformat.toml.TomlMapper;

/** One node's process, disk and monitoring port. */
final class Node {
    private static final int DISK_IMAGE_MIB = 4096;
    private static final int MAX_REMOUNT_COUNT = 20;
    private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final MemberHost host;
    private final Path settingsFile;
    private final Path dataDirectory;
    private final Path backupDirectory;
    private final Path logFile;
    private final URI metricsUri;
    private @Nullable Process process;

    Node(MemberHost host, int shard) throws IOException {
        this.host = host;
        settingsFile = host.run().getNodeDirectory(host.member(), shard).resolve("node.toml");
        dataDirectory = host.getDataDirectory(shard);
        backupDirectory = host.outputDirectory().resolve("backup-" + shard);
        logFile = host.outputDirectory().resolve("node-" + shard + ".log");
        metricsUri = URI.create("http://%s:%d/metrics"
                .formatted(
                        host.run().readSettings().hosts().get(host.member()),
                        new TomlMapper()
                                .readTree(settingsFile)
                                .required("http_port")
                                .asInt()));
        if (host.isVirtual()) {
            new DiskImage(dataDirectory).create(DISK_IMAGE_MIB);
        }
    }

    /** Starts the release in {@code root}. With {@code mayLie}, that must be this one, and the node follows its member's lies.json. */
    void startProcess(Path root, boolean mayLie) throws IOException {
        List<String> prefix = host.getCommandPrefix();
        process = mayLie
                ? Programs.startProgram(
                        logFile,
                        Programs.getJavaCommand(prefix, root),
                        "@" + root.resolve("conf/node.jvm.options"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        LiarMain.class.getName(),
                        settingsFile,
                        host.getHistoryDirectory())
                : Programs.startProgram(
                        logFile, prefix, root.resolve("bin/auditlog"), "node", "--config", settingsFile);
    }

    boolean isAlive() {
        return process != null && process.isAlive();
    }

    void sendSignal(String signal) throws IOException, InterruptedException {
        if (process != null && process.isAlive()) {
            Programs.startProgram(logFile, List.of("sh", "-c", "kill -s " + signal + " " + process.pid()))
                    .waitFor();
        }
    }

    /** Returns false if the process had to be killed, because it did not exit in time. */
    boolean awaitExit() throws InterruptedException {
        if (process == null || process.waitFor(STOP_TIMEOUT)) {
            return true;
        }
        process.destroyForcibly().waitFor();
        return false;
    }

    /** Returns the values by name and labels, without the prefix {@code auditlog_}; empty if the node does not answer. */
    Map<String, Double> fetchMetrics() throws InterruptedException {
        try {
            return HTTP.send(
                            HttpRequest.newBuilder(metricsUri)
                                    .timeout(HTTP_TIMEOUT)
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .body()
                    .lines()
                    .filter(line -> line.matches("auditlog_\\S+ [-\\d.E]+"))
                    .map(line -> line.substring("auditlog_".length()).split(" ", -1))
                    .collect(Collectors.toMap(words -> words[0], words -> Double.valueOf(words[1])));
        } catch (IOException e) {
            return Map.of();
        }
    }

    void discardUnsyncedWrites() throws IOException, InterruptedException {
        DiskImage image = new DiskImage(dataDirectory);
        image.discardUnsyncedWrites();
        for (int attempt = 1; ; attempt++) {
            try {
                image.remount();
                return;
            } catch (IOException e) {
                // A child that another thread has just forked keeps the mount busy, until it closes its inherited
                // descriptors.
                if (attempt == MAX_REMOUNT_COUNT) {
                    throw e;
                }
                Thread.sleep(Duration.ofMillis(500));
            }
        }
    }

    /** Replaces the image by an ordinary directory, which outlasts the private mount namespace. */
    void removeDiskImage() throws IOException, InterruptedException {
        backUpDisk();
        Programs.runProgram(List.of("umount"), dataDirectory);
        Files.delete(dataDirectory.resolveSibling("disk.img"));
        Files.move(backupDirectory, dataDirectory, StandardCopyOption.REPLACE_EXISTING);
    }

    void backUpDisk() throws IOException, InterruptedException {
        Programs.runProgram(List.of("rm", "-rf"), backupDirectory);
        Programs.runProgram(List.of("cp", "-a"), dataDirectory, backupDirectory);
    }

    void wipeDisk() throws IOException, InterruptedException {
        Programs.runProgram(List.of("find"), dataDirectory, "-mindepth", 1, "-delete");
        Programs.runProgram(List.of("sync", "--file-system"), dataDirectory);
    }

    void restoreDisk() throws IOException, InterruptedException {
        wipeDisk();
        Programs.runProgram(List.of("cp", "-aT"), backupDirectory, dataDirectory);
        Programs.runProgram(List.of("sync", "--file-system"), dataDirectory);
    }
}
