package org.balvane.auditlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.node.monitoring.Health;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.balvane.auditlog.transport.tls.Credentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operation of single nodes in a cluster of four processes. */
final class NodeIT {
    private LocalCluster cluster;
    private AuditLogClient client;
    private NodeId leader;
    private NodeId follower;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.startNew(directory, 4, 1, LaunchHooks.NONE);
        client = PlaintextClients.openClient(cluster.getDirectory().getMember(0).getClientFile());
        appendEntry();
        leader = new NodeId(readHealth(new NodeId(0, 0)).leader(), 0);
        follower = new NodeId((leader.member() + 1) % 4, 0);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
        client.close();
    }

    private long appendEntry() throws Exception {
        return client.append(new Entry(Bytes.EMPTY, Bytes.fromUtf8("entry")))
                .get(1, TimeUnit.MINUTES)
                .getIndex();
    }

    private Health readHealth(NodeId node) throws IOException {
        return cluster.getProbe(node).readHealth().orElseThrow();
    }

    private double readMetric(NodeId node, String name) throws IOException {
        return cluster.getProbe(node)
                .readMetrics()
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .sum();
    }

    @Test
    void metricsFollowTheLog() throws Exception {
        waitUntil("the follower has the entry", () -> readMetric(follower, "auditlog_tree_size") == 1);
        assertThat(readMetric(follower, "auditlog_member_score{member=\"0\"}")).isPositive();
        assertThat(readMetric(follower, "auditlog_sync_seconds_count{kind=\"block\"}"))
                .isPositive();
        assertThat(readMetric(follower, "auditlog_transport_stream_sent_bytes_total"))
                .isPositive();
        assertThat(readMetric(follower, "process_cpu_seconds_total")).isPositive();
    }

    @Test
    void leaderHandsOverOnSigterm() throws Exception {
        cluster.stop(List.of(leader));

        assertThat(appendEntry()).isEqualTo(1);
        assertThat(cluster.getDirectory().getMember(follower.member()).getLogFile(0))
                .content()
                .contains("HANDOVER SHUTDOWN");
    }

    @Test
    void onlyTheLeadersOperatorCanRequestAHandover() throws Exception {
        MemberDirectory member = cluster.getDirectory().getMember(leader.member());
        Auditlog.run("handover", "--client", member.getClientFile()).expectExitCode(2);
        assertThat(Auditlog.runSuccessfully(
                        "handover",
                        "--client",
                        cluster.getDirectory().getMember(follower.member()).getOperatorFile()))
                .contains("does not lead");

        assertThat(Auditlog.runSuccessfully("handover", "--client", member.getOperatorFile()))
                .contains("leads in place of member " + leader.member());
        assertThat(appendEntry()).isEqualTo(1);
    }

    @Test
    void nodeSignsNothingWhileWritesFailAndThenRecovers() throws Exception {
        ExternalPrograms.requireProgram("prlimit", "util-linux");
        setFileSizeLimit(follower, "0");
        waitUntil(
                "the node reports the failure",
                () -> readHealth(follower).reason().contains("storage failed"));
        assertThat(readMetric(follower, "auditlog_storage_failed")).isEqualTo(1);
        assertThat(appendEntry()).isEqualTo(1);

        cluster.kill(List.of(leader));
        Path clientFile = cluster.getDirectory().getMember(0).getClientFile();
        Auditlog.run("read", "--client", clientFile, "--shard", 0, "--timeout", 3)
                .expectExitCode(3);

        setFileSizeLimit(follower, "unlimited");
        assertThat(appendEntry()).isEqualTo(2);
        assertThat(readMetric(follower, "auditlog_storage_failed")).isZero();
    }

    @Test
    void renewedCertificateIsLoadedWithoutARestart() throws Exception {
        MemberDirectory member = cluster.getDirectory().getMember(follower.member());
        Credentials renewed = CertificateAuthority.read(member.getAuthorityFile())
                .withValidity(Duration.ofDays(3))
                .issueNode(0);
        renewed.write(member.getNodeTlsFile(0));

        waitUntil(
                "the node has the new certificate",
                () -> (long) readMetric(follower, "auditlog_tls_expiry_timestamp_seconds")
                        == renewed.getExpiry().getEpochSecond());
        assertThat(Auditlog.runSuccessfully(
                        "read", "--client", member.getClientFile(), "--shard", 0, "--node", follower.member()))
                .hasLineCount(1);
    }

    private void setFileSizeLimit(NodeId node, String softLimit) throws Exception {
        String pid = cluster.findPid(node).orElseThrow().toString();
        assertThat(new ProcessBuilder("prlimit", "--pid", pid, "--fsize=" + softLimit + ":")
                        .start()
                        .waitFor())
                .isZero();
    }
}
