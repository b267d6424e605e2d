package org.balvane.auditlog.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies of data directories, on real processes. */
final class CopiedDirectoryIT {
    @Test
    void movedNodesVoteAtOnceAndARestoredNodeWaitsForAQuorumOfOthers(@TempDir Path root) throws Exception {
        List<NodeId> nodes =
                IntStream.range(0, 4).mapToObj(member -> new NodeId(member, 0)).toList();
        try (LocalCluster cluster = LocalCluster.startNew(root, 4, 1, LaunchHooks.NONE)) {
            Path input = Files.writeString(root.resolve("input"), "event\n");
            Path client = cluster.getDirectory().getMember(0).getClientFile();
            assertThat(cluster.waitUntilReady(nodes, Duration.ofMinutes(1))).isEmpty();
            cluster.stop(nodes);
            MemberDirectory moved = cluster.getDirectory().getMember(0);
            MemberDirectory restored = cluster.getDirectory().getMember(1);
            runShell(moved, "mv data original && cp -a original data");
            runShell(restored, "cp -a data backup");

            Auditlog.Result refusal = Auditlog.run("node", "--config", moved.getNodeSettingsFile(0));
            assertThat(refusal.expectExitCode(2).errors()).contains("is a copy");
            assertThat(Auditlog.run("check", "--node", moved.getNodeSettingsFile(0))
                            .output())
                    .contains("is a copy");
            Auditlog.runSuccessfully("data", "moved", "--config", moved.getNodeSettingsFile(0));
            cluster.start(nodes.subList(0, 3));
            Auditlog.runSuccessfully(
                    "append", "--client", client, "--key", "patient-17", "--receipts", root.resolve("receipts"), input);

            cluster.kill(nodes.subList(1, 2));
            runShell(restored, "cp -aT backup data");
            assertThatThrownBy(() -> cluster.start(nodes.subList(1, 2))).hasMessageContaining("is a copy");
            Auditlog.runSuccessfully("data", "restored", "--config", restored.getNodeSettingsFile(0));
            cluster.start(nodes.subList(1, 2));
            Auditlog.run("read", "--client", client, "--shard", 0, "--timeout", 5)
                    .expectExitCode(3);

            cluster.start(nodes.subList(3, 4));
            assertThat(cluster.waitUntilReady(nodes, Duration.ofMinutes(1))).isEmpty();
            assertThat(Auditlog.runSuccessfully("read", "--client", client, "--shard", 0))
                    .contains("\"entry\":\"ZXZlbnQ=\"");

            cluster.stop(nodes.subList(0, 1));
            runShell(moved, "rm -r data && mv original data");
            cluster.start(nodes.subList(0, 1));
            assertThat(cluster.waitUntilReady(nodes, Duration.ofMinutes(1))).isEmpty();
            assertThat(moved.getLogFile(0)).content().contains("is older than the directory that this node last voted");
        }
    }

    private static void runShell(MemberDirectory member, String command) throws Exception {
        Process process = new ProcessBuilder("sh", "-c", command)
                .directory(member.getNodeDirectory(0).toFile())
                .start();
        assertThat(process.waitFor()).as(command).isZero();
    }
}
