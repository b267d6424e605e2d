package org.balvane.auditlog.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.ProposalSigning;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/disaster-recovery.md. Member 3 takes no part, and continues as after a lost disk. */
class DisasterRecoveryIT {
    private static final List<Integer> SIGNERS = List.of(0, 1, 2);

    @TempDir
    private Path directory;

    private LocalCluster cluster;
    private Path genesis;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.startNew(directory.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        genesis = cluster.getDirectory().getGenesisFile();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void shardThatLostHalfOfItsDisksKeepsEveryReceipt() throws Exception {
        Path before = appendEntries("before");
        assertThat(runOnNode(1, "report", "--output", directory.resolve("early.json"))
                        .expectExitCode(2)
                        .errors())
                .contains("in use");
        loseDisks(0, 3);

        restartShard(1, 2);

        Path after = appendEntries("after");
        cluster.stop(cluster.getNodes());
        assertThat(runSuccessfully(
                        "verify",
                        "log",
                        "--genesis",
                        genesis,
                        "--receipts",
                        before,
                        "--receipts",
                        after,
                        getMember(1).getDataDirectory(0)))
                .contains("size 200,");
        assertThat(getMember(1).getDataDirectory(0).resolve("restart")).doesNotExist();
    }

    @Test
    void shardRestartsFromAnArchiveAndLaterReceiptsProveTheLoss() throws Exception {
        Path archived = appendEntries("archived");
        Path archive = directory.resolve("archive");
        runSuccessfully(
                "archive",
                "--genesis",
                genesis,
                "--archive",
                archive,
                getMember(0).getDataDirectory(0));
        Path lost = appendEntries("lost");
        loseDisks(0, 1, 2, 3);
        runOnNode(2, "import", archive).expectExitCode(0);

        restartShard(2);

        Path after = appendEntries("after");
        runSuccessfully("verify", "receipts", "--genesis", genesis, archived);
        assertThat(Auditlog.run("verify", "receipts", "--genesis", genesis, lost)
                        .expectExitCode(1)
                        .errors())
                .contains("proof of a loss: index 100 ");
        cluster.stop(cluster.getNodes());
        assertThat(runSuccessfully(
                        "audit",
                        "--genesis",
                        genesis,
                        "--all-signatures",
                        "--receipts",
                        archived,
                        "--receipts",
                        after,
                        getMember(2).getDataDirectory(0)))
                .contains("size 200,", "restarts after a disaster");
    }

    private void loseDisks(int... members) throws Exception {
        cluster.kill(cluster.getNodes());
        for (int member : members) {
            ClusterGenerator.deleteTree(getMember(member).getDataDirectory(0));
        }
    }

    private void restartShard(int... survivors) throws Exception {
        Path proposal = directory.resolve("proposal.json");
        List<Object> propose =
                new ArrayList<>(List.of("configuration", "propose", "--genesis", genesis, "--output", proposal));
        for (int member : survivors) {
            Path report = directory.resolve("report-" + member + ".json");
            runOnNode(member, "report", "--output", report).expectExitCode(0);
            propose.addAll(List.of("--recover", report));
        }
        assertThat(Auditlog.run(propose.toArray()).expectExitCode(2).errors())
                .contains("rotates the signing keys of members []");
        for (int member : SIGNERS) {
            propose.add("--member=" + member + "="
                    + runSuccessfully(
                                    "member",
                                    "rotate",
                                    "--directory",
                                    getMember(member).path(),
                                    "--genesis",
                                    genesis)
                            .strip());
        }
        String changes = runSuccessfully(propose.toArray());
        List<Path> signed = ProposalSigning.signProposal(
                genesis,
                proposal,
                changes.substring(changes.lastIndexOf(' ')).strip(),
                SIGNERS.stream().map(member -> getMember(member).path()).toList());
        for (int member : SIGNERS) {
            runOnNode(member, "start", signed.toArray()).expectExitCode(0);
        }
        cluster.start(cluster.getNodes());
        assertThat(cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(1)))
                .isEmpty();
    }

    private Auditlog.Result runOnNode(int member, String subcommand, Object... arguments) throws Exception {
        return Auditlog.run(Stream.concat(
                        Stream.of(
                                "recovery",
                                subcommand,
                                "--config",
                                getMember(member).getNodeSettingsFile(0)),
                        Stream.of(arguments))
                .toArray());
    }

    /** Appends 100 entries, and returns their receipts. */
    private Path appendEntries(String name) throws Exception {
        Path input = Files.writeString(directory.resolve(name + ".txt"), (name + "\n").repeat(100));
        Path receipts = directory.resolve(name + ".jsonl");
        runSuccessfully(
                "append", "--client", getMember(0).getClientFile(), "--key=patient", "--receipts", receipts, input);
        return receipts;
    }

    private MemberDirectory getMember(int member) {
        return cluster.getDirectory().getMember(member);
    }
}
