package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.Auditlog.run;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.HostAssignment;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterCommandIT {
    @TempDir
    Path temporaryDirectory;

    private Path directory;
    private int appendCount;

    @BeforeEach
    void chooseDirectory() {
        directory = temporaryDirectory.resolve("a cluster");
    }

    @AfterEach
    void killNodes() throws IOException {
        if (new ClusterDirectory(directory).isGenerated()) {
            openCluster().close();
        }
    }

    private LocalCluster openCluster() throws IOException {
        return LocalCluster.open(directory, LaunchHooks.NONE);
    }

    private Auditlog.Result appendEntry(int timeoutSeconds) throws Exception {
        Path entries = Files.writeString(temporaryDirectory.resolve("entries"), "entry\n");
        Path receipts = temporaryDirectory.resolve("receipts-" + appendCount++);
        return run(
                "append",
                "--client",
                getClientFile(),
                "--key",
                "k",
                "--receipts",
                receipts,
                "--timeout",
                timeoutSeconds,
                entries);
    }

    private Path getClientFile() {
        return directory.resolve("members/0/client.toml");
    }

    private int countRunningNodes() throws IOException {
        LocalCluster cluster = openCluster();
        int count = 0;
        for (NodeId node : cluster.getNodes()) {
            count += cluster.findPid(node).isPresent() ? 1 : 0;
        }
        return count;
    }

    @Test
    void clusterKeepsItsDataThroughFaultsRestartAndRelocation() throws Exception {
        runSuccessfully("cluster", "up", "--directory", directory, "--members", 4, "--shards", 1);
        appendEntry(60).expectExitCode(0);

        runSuccessfully("cluster", "kill", "--directory", directory, "--member", 3);
        runSuccessfully("cluster", "pause", "--directory", directory, "--member", 2, "--shard", 0);
        assertThat(countRunningNodes()).isEqualTo(3);
        run("read", "--client", getClientFile(), "--shard", 0, "--timeout", 3).expectExitCode(3);

        runSuccessfully("cluster", "resume", "--directory", directory, "--member", 2);
        appendEntry(60).expectExitCode(0);
        runSuccessfully("cluster", "start", "--directory", directory, "--member", 3);
        runSuccessfully("cluster", "pause", "--directory", directory, "--member", 1);
        runSuccessfully("cluster", "down", "--directory", directory);
        assertThat(countRunningNodes()).isZero();

        directory = Files.move(directory, temporaryDirectory.resolve("moved"));
        assertThat(run("cluster", "up", "--directory", directory, "--members", 7)
                        .expectExitCode(2)
                        .errors())
                .contains("--members 4 --shards 1");
        runSuccessfully("cluster", "up", "--directory", directory);
        assertThat(runSuccessfully("read", "--client", getClientFile(), "--shard", 0, "--node", 3))
                .hasLineCount(2);
    }

    @Test
    void eachHostStartsOnlyItsOwnNodes() throws Exception {
        Path hostsFile = Files.writeString(temporaryDirectory.resolve("hosts"), "127.0.0.1 0-3\n");
        int basePort = ClusterGenerator.findFreeBasePort(HostAssignment.createLoopback(4, 1));
        runSuccessfully(
                "cluster",
                "generate",
                "--directory",
                directory,
                "--hosts",
                hostsFile,
                "--base-port",
                basePort,
                "--set",
                "tuning.block_interval_millis = 40");
        assertThat(directory.resolve("members/2/shards/0/node.toml")).content().contains("block_interval_millis = 40");

        run("cluster", "up", "--directory", directory, "--host", "127.0.0.9").expectExitCode(2);
        assertThat(countRunningNodes()).isZero();
        runSuccessfully("cluster", "up", "--directory", directory, "--host", "127.0.0.1", "--wait");
        appendEntry(60).expectExitCode(0);
    }

    @Test
    void denseClusterGetsSlowerTimersAndTakesAppends() throws Exception {
        ProcessBuilder command = Auditlog.createProcess("cluster", "up", "--directory", directory, "--members", 9);
        command.environment().put("AUDITLOG_JAVA_OPTIONS", "-XX:ActiveProcessorCount=1");

        assertThat(command.redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor())
                .isZero();

        assertThat(directory.resolve("members/8/shards/0/node.toml")).content().contains("timer_scale = 3");
        appendEntry(60).expectExitCode(0);
    }

    @Test
    void busyPortIsNamedAndNoNodeIsLeftRunning() throws Exception {
        int basePort = ClusterGenerator.findFreeBasePort(HostAssignment.createLoopback(4, 1));
        try (ServerSocket occupant = new ServerSocket(basePort + 2, 1, InetAddress.getLoopbackAddress())) {
            assertThat(run("cluster", "up", "--directory", directory, "--base-port", basePort)
                            .expectExitCode(3)
                            .errors())
                    .contains("member 1, shard 0", "cannot listen", ":" + occupant.getLocalPort());
        }
        assertThat(countRunningNodes()).isZero();
    }

    @Test
    void processWithAReusedIdIsNotSignalled() throws Exception {
        runSuccessfully("cluster", "generate", "--directory", directory);
        runSuccessfully("cluster", "start", "--directory", directory, "--member", 0);
        runSuccessfully("cluster", "kill", "--directory", directory, "--member", 0);
        Process unrelated = new ProcessBuilder("sleep", "600").start();
        try {
            Path file = directory.resolve("members/0/shards/0/process.json");
            Files.writeString(
                    file, Files.readString(file).replaceFirst("\"pid\" : [0-9]+", "\"pid\" : " + unrelated.pid()));
            assertThat(file).content().contains("\"pid\" : " + unrelated.pid());
            runSuccessfully("cluster", "kill", "--directory", directory, "--member", 0);
            assertThat(unrelated.isAlive()).isTrue();
        } finally {
            unrelated.destroy();
        }
    }

    @Test
    void badInputIsNamedAndChangesNothing() throws Exception {
        assertThat(run("cluster", "up", "--directory", directory, "--members", 3)
                        .expectExitCode(2)
                        .errors())
                .contains("member count is 3");
        assertThat(run("cluster", "up", "--directory", directory, "--set", "segment_size = 1")
                        .expectExitCode(2)
                        .errors())
                .contains("unknown setting 'segment_size'");
        assertThat(directory).isEmptyDirectory();

        Path unrelatedFile = Files.writeString(directory.resolve("notes.txt"), "text");
        assertThat(run("cluster", "up", "--directory", directory)
                        .expectExitCode(2)
                        .errors())
                .contains("is not empty");
        assertThat(unrelatedFile).hasContent("text");
        run("cluster", "down", "--directory", directory).expectExitCode(2);
    }

    @Test
    void nodeNamesASettingThatBelongsToAnotherNode() throws Exception {
        runSuccessfully("cluster", "generate", "--directory", directory, "--shards", 2);
        Path file = directory.resolve("members/0/shards/0/node.toml");
        String settings = Files.readString(file);

        Files.writeString(file, settings.replace("member = 0", "member = 1"));
        assertThat(run("node", "--config", file).expectExitCode(2).errors()).contains("no signing key of member 1");
        Files.writeString(file, settings.replace("shard = 0", "shard = 1"));
        assertThat(run("node", "--config", file).expectExitCode(2).errors()).contains("tls_file");
        Files.writeString(file, settings + "data_directory = '../1/data'\n");
        assertThat(run("node", "--config", file).expectExitCode(2).errors()).contains("1/data");
    }
}
