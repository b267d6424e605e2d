package org.balvane.auditlog.testkit.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.balvane.auditlog.audit.TestLogs;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.LookupOutput;
import org.balvane.auditlog.testkit.ProposalSigning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sealed entries of several members on real nodes, found and proved while the nodes prune and after the cluster is deleted. */
final class ArchiveAloneIT {
    /** Three members append under this key, so it names its server. */
    private static final String PATIENT = "https://mpi.example/Patient/7";

    private static final int SEALING_MEMBER_COUNT = 3;

    private final List<String> expectedEntries = new ArrayList<>();
    private LocalCluster cluster;
    private Path genesis;

    @TempDir
    Path root;

    @Test
    void anAuditorFindsAndProvesAPatientsEntriesWithoutTheCluster() throws Exception {
        Path archive = root.resolve("archive-0");
        try (LocalCluster started = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE)) {
            cluster = started;
            genesis = Files.copy(cluster.getDirectory().getGenesisFile(), root.resolve("genesis.json"));
            appendEntries("before the rotation");
            rotateKeys();
            appendEntries("after the rotation");
            assertAll(() -> checkProofs("--client", getMember(2).getClientFile()), this::checkPrunedNodes);
        }
        List<Object> source = new ArrayList<>(List.of("--genesis", genesis, "--archive", archive));
        for (int member = 0; member < SEALING_MEMBER_COUNT; member++) {
            source.add("--sealing-directory="
                    + Files.move(getMember(member).getSealingDirectory().path(), root.resolve("keys-" + member)));
        }
        ClusterGenerator.deleteTree(root.resolve("cluster"));

        assertThat(decodeEntries(
                        runCommand("lookup --trust-index --key " + PATIENT, source.toArray()), "unverified_index"))
                .isEqualTo(expectedEntries);
        Auditlog.Result scanned = runCommand("lookup --key " + PATIENT, source.toArray());
        assertThat(decodeEntries(scanned)).isEqualTo(expectedEntries);
        assertThat(scanned.errors()).endsWith("provably complete\n");
        checkProofs(source.toArray());

        source.removeLast();
        assertThat(runCommand("lookup --key " + PATIENT, source.toArray())
                        .expectExitCode(2)
                        .errors())
                .contains("\n4 entries", "may be missing", "of member-2")
                .doesNotContain("provably");
        assertThat(root.resolve("configurations.json")).doesNotExist();
    }

    /** The third party has the original genesis.json and nothing else. */
    private void checkProofs(Object... source) throws Exception {
        Auditlog.Result content = verifyProof("content", runCommand("prove content --shard 0 --index 11", source));
        assertThat(content.output()).isEqualTo(expectedEntries.getLast());
        assertThat(content.errors()).contains("(member-2), at log time 2", "routing key \"" + PATIENT + "\"");
        verifyProof("receipts", runCommand("prove inclusion --shard 0 --index 0", source));
        verifyProof(
                "consistency",
                runCommand(
                        "prove consistency --shard 0",
                        Stream.concat(Stream.of(source), Stream.of("--receipts", root.resolve("receipts.jsonl")))
                                .toArray()));
    }

    private Auditlog.Result verifyProof(String kind, Auditlog.Result proof) throws Exception {
        return runCommand(
                        "verify " + kind,
                        "--genesis",
                        genesis,
                        Files.writeString(
                                root.resolve("proof"), proof.expectExitCode(0).output()))
                .expectExitCode(0);
    }

    private void checkPrunedNodes() throws Exception {
        // A command that waited for this timeout would outlast the limit of Auditlog.run.
        Object[] client = {"--client", getMember(0).getClientFile(), "--timeout", 1000};
        String wholeLog = runCommand("read --shard 0", client).expectExitCode(0).output();
        for (int member = 0; member < 3; member++) {
            archiveAndPrune(member);
        }
        Stream<Object> otherKeys = Stream.of(3, 2, 1)
                .map(member -> "--sealing-directory="
                        + getMember(member).getSealingDirectory().path());
        assertThat(decodeEntries(runCommand(
                        "lookup --member member-0 --key " + PATIENT,
                        "--client",
                        getMember(0).getClientFile())))
                .containsExactly(expectedEntries.get(0), expectedEntries.get(3));
        assertThat(decodeEntries(runCommand(
                        "lookup --key " + PATIENT,
                        Stream.concat(Stream.of(client), otherKeys).toArray())))
                .isEqualTo(expectedEntries);
        assertThat(runCommand("read --shard 0", client).output()).isEqualTo(wholeLog);
        assertThat(runCommand("read --shard 0 --node 1", client)
                        .expectExitCode(2)
                        .errors())
                .contains("archive-1");

        archiveAndPrune(3);
        for (String command : List.of("read --shard 0", "lookup --key " + PATIENT)) {
            assertThat(runCommand(command, client).expectExitCode(2).errors())
                    .contains("its archive is " + root.resolve("archive-0"), "--archive");
        }
        assertThat(runCommand(
                                "read --shard 0",
                                "--genesis",
                                genesis,
                                "--archive",
                                root.resolve("archive-0"),
                                "--sealing-directory",
                                getMember(0).getSealingDirectory().path())
                        .output())
                .isEqualTo(wholeLog);
    }

    private void archiveAndPrune(int member) throws Exception {
        Object[] arguments = {
            "--genesis",
            genesis,
            "--archive",
            root.resolve("archive-" + member),
            getMember(member).getDataDirectory(0)
        };
        runCommand("archive", arguments).expectExitCode(0);
        runCommand("prune --before-index 1000", arguments).expectExitCode(0);
    }

    private void appendEntries(String occasion) throws Exception {
        for (int member = 0; member < SEALING_MEMBER_COUNT; member++) {
            expectedEntries.add("a nurse of member " + member + " read the chart " + occasion);
            try (AuditLogClient client = AuditLogClient.open(getMember(member).getClientFile())) {
                for (String key : List.of("Patient/8", PATIENT)) {
                    Receipt receipt = client.append(
                                    new Entry(Bytes.fromUtf8(key), Bytes.fromUtf8(expectedEntries.getLast())))
                            .get(1, TimeUnit.MINUTES)
                            .getReceipt();
                    if (receipt.index() == 0) {
                        TestLogs.writeReceipts(
                                root.resolve("receipts.jsonl"), List.of(receipt), client.getConfigurations());
                    }
                }
            }
        }
    }

    /** Replaces member 1's signing key in a new epoch, and its sealing key. */
    private void rotateKeys() throws Exception {
        getMember(1).getSealingDirectory().createKeys("next");
        Files.delete(getMember(1).getSealingDirectory().getRecipientFile("member-1"));

        String genesisOption = "--genesis=" + cluster.getDirectory().getGenesisFile();
        Path proposal = root.resolve("proposal.json");
        String descriptor = Auditlog.runSuccessfully(
                        "member",
                        "rotate",
                        genesisOption,
                        "--directory",
                        getMember(1).path())
                .strip();
        String hash = Auditlog.runSuccessfully(
                        "configuration", "propose", genesisOption, "--output", proposal, "--member=1=" + descriptor)
                .replaceFirst("(?s).*([0-9a-f]{64}).*", "$1");
        List<Object> submission =
                new ArrayList<>(List.of(genesisOption, "--client", getMember(0).getClientFile()));
        List<Path> signers =
                Stream.of(0, 1, 2).map(member -> getMember(member).path()).toList();
        submission.addAll(
                ProposalSigning.signProposal(cluster.getDirectory().getGenesisFile(), proposal, hash, signers));
        runCommand("configuration submit", submission.toArray()).expectExitCode(0);
    }

    private MemberDirectory getMember(int member) {
        return cluster.getDirectory().getMember(member);
    }

    private static Auditlog.Result runCommand(String words, Object... arguments) throws Exception {
        return Auditlog.run(Stream.concat(Stream.of(words.split(" ", -1)), Stream.of(arguments))
                .toArray());
    }

    private static List<String> decodeEntries(Auditlog.Result result, String... omissions) {
        return LookupOutput.parse(result).expectOmissions(omissions).listEntries();
    }
}
