package org.balvane.auditlog.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member revokes the certificates of its operator and its node, on real processes. */
final class CertificateRevocationIT {
    private static final NodeId NODE = new NodeId(0, 0);

    @TempDir
    private Path root;

    private LocalCluster cluster;
    private MemberDirectory member;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        member = cluster.getDirectory().getMember(0);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void operatorCertificateEndsOnOpenConnectionsAndAfterACrashAndALostDisk() throws Exception {
        Path receipts = root.resolve("receipts.jsonl");
        Path input = Files.writeString(root.resolve("input"), "event\n");
        Auditlog.runSuccessfully(
                "append", "--client", member.getClientFile(), "--key", "k", "--receipts", receipts, input);
        Files.copy(member.getOperatorTlsFile(), member.path().resolve("old.pem"));
        Path oldSettings = Files.writeString(
                member.path().resolve("old.toml"),
                Files.readString(member.getOperatorFile()).replace("operator.pem", "old.pem"));
        Path followed = root.resolve("followed");
        Process follower = Auditlog.createProcess(
                        "read", "--client", oldSettings, "--shard", 0, "--follow", "--timeout", 3)
                .redirectErrorStream(true)
                .redirectOutput(followed.toFile())
                .start();
        try {
            waitUntil(
                    "the old certificate reads",
                    () -> Files.readString(followed).contains("\"index\":0"));
            Path revocation = signRevocation("--operator");
            assertThat(Auditlog.run("revocation", "submit", "--client", oldSettings, revocation)
                            .expectExitCode(2)
                            .errors())
                    .contains("ends the certificate of --client");
            submitRevocation(revocation);
            submitRevocation(revocation);
            waitUntil("the follower has exited", () -> !follower.isAlive());
            assertThat(followed).content().contains("is revoked");
        } finally {
            follower.destroyForcibly();
        }
        Auditlog.runSuccessfully(
                "read", "--client", cluster.getDirectory().getMember(1).getOperatorFile(), "--shard", 0);

        cluster.kill(cluster.getNodes());
        cluster.start(List.of(NODE));
        assertOnlyTheNewCertificateReads(oldSettings, receipts);

        cluster.kill(List.of(NODE));
        ClusterGenerator.deleteTree(member.getDataDirectory(0));
        cluster.start(cluster.getNodes());
        assertThat(cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(1)))
                .isEmpty();
        Auditlog.runSuccessfully("renew", "--authority", member.getAuthorityFile(), member.getOperatorTlsFile());
        assertOnlyTheNewCertificateReads(oldSettings, receipts);
    }

    @Test
    void nodeWithARevokedCertificateLosesItsPeersUntilItHasTheNewOne() throws Exception {
        Path tlsFile = member.getNodeTlsFile(0);
        String oldCredentials = Files.readString(tlsFile);
        Path revocation = signRevocation("--node=0");
        String newCredentials = Files.readString(tlsFile);
        AtomicFiles.write(tlsFile, oldCredentials);
        submitRevocation(revocation);

        waitUntil("the node is cut off", () -> !isReady());
        cluster.kill(List.of(NODE));
        cluster.start(List.of(NODE));
        Auditlog.run("read", "--client", member.getClientFile(), "--shard", 0, "--node", 0, "--timeout", 5)
                .expectExitCode(3);

        AtomicFiles.write(tlsFile, newCredentials);
        waitUntil("the node is back", this::isReady);
    }

    private boolean isReady() throws IOException {
        return cluster.getProbe(NODE).readHealth().orElseThrow().ready();
    }

    private Path signRevocation(String target) throws Exception {
        Path file = root.resolve("revocation.json");
        Auditlog.runSuccessfully(
                "revocation",
                "sign",
                "--genesis",
                cluster.getDirectory().getGenesisFile(),
                "--directory",
                member.path(),
                target,
                "--output",
                file);
        return file;
    }

    private void submitRevocation(Path file) throws Exception {
        assertThat(Auditlog.runSuccessfully("revocation", "submit", "--client", member.getClientFile(), file))
                .contains("is revoked");
    }

    private void assertOnlyTheNewCertificateReads(Path oldSettings, Path receipts) throws Exception {
        Function<Path, Object[]> createArguments = settings -> new Object[] {
            "read", "--client", settings, "--shard", 0, "--node", 0, "--receipts", receipts, "--timeout", 5
        };
        assertThat(Auditlog.runSuccessfully(createArguments.apply(member.getOperatorFile())))
                .contains("\"index\":0");
        Auditlog.Result refusal = Auditlog.run(createArguments.apply(oldSettings));
        assertThat(refusal.output()).isEmpty();
        assertThat(refusal.errors()).contains("is revoked");
    }
}
