package org.balvane.auditlog.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.Auditlog.runSuccessfully;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.ProposalSigning;
import org.balvane.auditlog.testkit.RecoveryRunbook;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/disaster-recovery.md. */
class DisasterRecoveryIT {
    @TempDir
    private Path directory;

    private LocalCluster cluster;
    private Path genesis;
    private RecoveryRunbook runbook;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.startNew(directory.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        genesis = cluster.getDirectory().getGenesisFile();
        runbook = new RecoveryRunbook(cluster, directory);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void shardThatLostHalfOfItsDisksKeepsEveryReceipt() throws Exception {
        Path before = appendEntries("before");
        assertThat(runbook.runOnNode(1, "report", "--output", directory.resolve("early.json"))
                        .expectExitCode(2)
                        .errors())
                .contains("in use");
        runbook.loseDisks(0, 3);

        runbook.restartShard(1, 2);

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
    void shardRestartsFromTheReportOfAMemberThatThenStaysAway() throws Exception {
        appendEntries("before");
        runbook.loseDisks(0, 1, 2);
        runbook.orderRestart(3);

        runbook.startNodes(cluster.selectNodes(node -> node.member() != 3));

        assertThat(Files.readAllLines(appendEntries("after")).getFirst()).contains("\"index\":100");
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
        runbook.loseDisks(0, 1, 2, 3);
        assertThat(runbook.runOnNode(2, "report", "--output", directory.resolve("none.json"))
                        .output())
                .contains("proves nothing");
        runbook.runOnNode(2, "import", archive).expectExitCode(0);

        runbook.restartShard(2);

        Path after = appendEntries("after");
        runSuccessfully("verify", "receipts", "--genesis", genesis, archived);
        assertThat(Auditlog.run("verify", "receipts", "--genesis", genesis, lost)
                        .expectExitCode(1)
                        .errors())
                .contains("proof of a loss: index 100 ");
        assertClientsReportTheLoss(lost, after);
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

    /** Member 3 misses the recovery, which loses its last entries and a revocation. */
    @Test
    void lateSurvivorMovesItsBranchAsideAndARevocationStays() throws Exception {
        appendEntries("archived");
        Path archive = directory.resolve("archive");
        runSuccessfully(
                "archive",
                "--genesis",
                genesis,
                "--archive",
                archive,
                getMember(0).getDataDirectory(0));
        Path stolen = directory.resolve("stolen/client.toml");
        Path revocation = directory.resolve("revocation.json");
        Path home = getMember(1).path();
        runSuccessfully(
                "member", "client", "--genesis", genesis, "--directory", home, "--number=7", "--output", stolen);
        runSuccessfully(
                "revocation", "sign", "--genesis", genesis, "--directory", home, "--number=7", "--output", revocation);
        runSuccessfully("revocation", "submit", "--client", getMember(1).getClientFile(), revocation);
        Path lost = appendEntries("lost");
        runSuccessfully("read", "--client", getMember(3).getClientFile(), "--shard=0", "--node=3", "--receipts", lost);
        cluster.stop(cluster.getNodes());
        runbook.loseDisks(0, 1, 2);
        runbook.runOnNode(0, "import", archive).expectExitCode(0);
        runbook.orderRestart(0);
        runbook.startNodes(cluster.selectNodes(node -> node.member() != 3));
        Path after = appendEntries("after");
        Path survivor = getMember(3).getDataDirectory(0);
        assertThat(Auditlog.run("archive", "--genesis", genesis, "--archive", archive, survivor)
                        .expectExitCode(3)
                        .errors())
                .contains("beyond the point of the disaster recovery");

        runbook.startNodes(cluster.selectNodes(node -> node.member() == 3));

        assertThat(Auditlog.run("read", "--client", stolen, "--shard=0", "--timeout=3")
                        .errors())
                .contains("revoked");
        runSuccessfully("read", "--client", getMember(3).getClientFile(), "--shard=0", "--node=3", "--receipts", after);
        assertThat(Auditlog.run(
                                "prove",
                                "inclusion",
                                "--client",
                                getMember(0).getClientFile(),
                                "--shard=0",
                                "--index=150",
                                "--receipts",
                                lost,
                                "--timeout=5")
                        .expectExitCode(1)
                        .errors())
                .contains("proof of a loss");
        cluster.stop(cluster.getNodes());
        assertThat(runSuccessfully("verify", "log", "--genesis", genesis, "--receipts", after, survivor))
                .contains("size 200,");
        assertThat(SegmentFiles.list(survivor.resolve("lost-branches/epoch-1")))
                .anyMatch(file -> file.range() != null && file.range().endIndex() == 200);
    }

    /** Member 2 signs without having reported, so the shard keeps its entries. */
    @Test
    void receiptOfAKeptEntryIsRenewed() throws Exception {
        appendEntries("archived");
        Path archive = directory.resolve("archive");
        runSuccessfully(
                "archive",
                "--genesis",
                genesis,
                "--archive",
                archive,
                getMember(0).getDataDirectory(0));
        Path kept = appendEntries("kept");
        runSuccessfully("read", "--client", getMember(2).getClientFile(), "--shard=0", "--node=2", "--receipts", kept);
        cluster.stop(cluster.getNodes());
        runbook.loseDisks(0, 1, 3);
        runbook.runOnNode(0, "import", archive).expectExitCode(0);
        runbook.orderRestart(0);
        runbook.startNodes(cluster.selectNodes(node -> node.member() != 3));

        assertThat(runSuccessfully(
                        "prove",
                        "inclusion",
                        "--client",
                        getMember(0).getClientFile(),
                        "--shard=0",
                        "--index=150",
                        "--receipts",
                        kept))
                .contains("index 150");
    }

    /** The signers have older logs of their own, and have signed a change that no node has seen. */
    @Test
    void recoveryFollowsAnUnsubmittedChangeWithoutTheHighestReporter() throws Exception {
        appendEntries("archived");
        Path archive = directory.resolve("archive");
        runSuccessfully(
                "archive",
                "--genesis",
                genesis,
                "--archive",
                archive,
                getMember(0).getDataDirectory(0));
        appendEntries("reported");
        cluster.stop(cluster.getNodes());
        runbook.loseDisks(0, 1, 2);
        for (int member = 0; member < 3; member++) {
            runbook.runOnNode(member, "import", archive).expectExitCode(0);
        }
        Path proposal = directory.resolve("change/proposal.json");
        String changes =
                runSuccessfully("configuration", "propose", "--genesis", genesis, "--revoke=3:7", "--output", proposal);
        List<Object> submit = new ArrayList<>(List.of(
                "configuration",
                "submit",
                "--genesis",
                genesis,
                "--client",
                getMember(0).getClientFile(),
                "--timeout=1"));
        submit.addAll(ProposalSigning.signProposal(
                genesis,
                proposal,
                changes.substring(changes.lastIndexOf(' ')).strip(),
                Stream.of(0, 1, 2).map(member -> getMember(member).path()).toList()));
        assertThat(Auditlog.run(submit.toArray()).expectExitCode(3).errors()).contains("saved epoch 1");

        runbook.orderRestart(0, 3);
        runbook.startNodes(cluster.selectNodes(node -> node.member() != 3));

        assertThat(Files.readAllLines(appendEntries("after")).getFirst()).contains("\"index\":200");
    }

    private void assertClientsReportTheLoss(Path lost, Path after) throws Exception {
        String client = "--client=" + getMember(0).getClientFile();
        Path mixed =
                Files.writeString(directory.resolve("mixed.jsonl"), Files.readString(after) + Files.readString(lost));
        Auditlog.Result resumed = Auditlog.run(
                "append", client, "--key=patient", "--resume", "--receipts", lost, directory.resolve("lost.txt"));
        Auditlog.Result read = Auditlog.run("read", client, "--shard=0", "--receipts", mixed);
        Auditlog.Result lookup = Auditlog.run("lookup", client, "--key=patient", "--exclude-source=*");

        assertThat(List.of(resumed.exitCode(), read.exitCode(), lookup.exitCode()))
                .containsExactly(1, 1, 2);
        assertThat(resumed.errors()).contains("lost 100 saved entries of this append, from line 1 to line 100");
        assertThat(read.errors()).contains("proof of a loss");
        assertThat(lookup.output()).contains("\"kind\":\"lost\"");
        runSuccessfully("lookup", client, "--key=patient", "--exclude-source=disaster-recovery");
        runSuccessfully("lookup", client, "--key=patient", "--saved-until=1970-01-01T00:00Z");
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
