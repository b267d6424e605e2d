package org.balvane.auditlog.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.cli.Main;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The offline commands of four members, with two proposals for one epoch. */
class RivalProposalsTest {
    private record Proposal(Path file, String hash) {}

    @TempDir
    private Path directory;

    private Path genesis;
    private Proposal first;
    private Proposal second;
    private int outputCount;

    @BeforeEach
    void createProposals() {
        genesis = directory.resolve("genesis.json");
        List<Object> descriptors = new ArrayList<>();
        for (int member = 0; member < 4; member++) {
            runCommand(
                    0,
                    "member",
                    "create",
                    "--directory",
                    getHome(member),
                    "--name",
                    "m" + member,
                    "--address",
                    "127.0.0.1:" + (7000 + 2 * member));
            descriptors.add(getHome(member).resolve("descriptor.json"));
        }
        runCommand(0, "genesis", "--output", genesis, descriptors);
        first = createProposal("1:5");
        second = createProposal("1:6");
    }

    @Test
    void anEvenSplitIsResolvedInTheNextRound() throws Exception {
        List<Path> split = castVotes("endorse --round 1", first, List.of(first.file()), 0, 1);
        castVotes("endorse --round 1", second, List.of(second.file()), 2, 3);
        assertThat(runVote(1, "confirm", first, split, 0)).contains("found 2 distinct signers");
        assertThat(runVote(2, "endorse --round 1", second, List.of(second.file()), 0))
                .contains("expected a --round above 1");

        assertIsSigned(second, castVotes("endorse --round 2", second, List.of(second.file()), 0, 2, 3), 0, 2, 3);
    }

    /** Member 3 endorses both proposals and then stops, so the last round needs every other member. */
    @Test
    void membersThatConfirmedRivalsFinishWithTheNewerOne() throws Exception {
        List<Path> round1 = castVotes("endorse --round 1", first, List.of(first.file()), 0, 1, 3);
        castVotes("confirm", first, round1, 0);
        List<Path> round2 = castVotes("endorse --round 2", second, List.of(second.file()), 1, 2, 3);
        castVotes("confirm", second, round2, 1);
        assertThat(runVote(2, "confirm", first, round1, 2)).contains("cannot confirm endorsements of round 1");
        assertThat(runVote(2, "endorse --round 3", second, List.of(second.file()), 0))
                .contains("confirmed configuration " + first.hash() + " in round 1");
        assertThat(runVote(2, "endorse --round 3", first, List.of(first.file(), "--endorsements", round1), 1))
                .contains("confirmed configuration " + second.hash() + " in round 2");
        assertThat(runVote(2, "endorse --round 3", first, List.of(first.file(), "--endorsements", round2), 1))
                .contains("--endorsements are for configuration " + second.hash());
        assertThat(runVote(
                        1, "endorse --round 3", second, List.of(second.file(), "--endorsements", round2.getFirst()), 0))
                .contains("found 1 distinct signers");

        Path kept = getRecordFile(1, ".round-2.json");
        List<Path> round3 = castVotes("endorse --round 3", second, List.of(kept, "--endorsements", kept), 0, 1, 2);

        assertIsSigned(second, round3, 0, 1, 2);
    }

    @Test
    void signNeedsAQuorumOfConfirmationsOfOneRound() throws IOException {
        List<Path> endorsements = castVotes("endorse --round 1", first, List.of(first.file()), 0, 1, 2);
        List<Path> confirmations = castVotes("confirm", first, endorsements, 0, 1);
        List<Path> laterConfirmation =
                castVotes("confirm", first, castVotes("endorse --round 2", first, List.of(first.file()), 0, 1, 2), 2);
        Path relabelled = Files.writeString(
                directory.resolve("relabelled.json"),
                Files.readString(endorsements.getLast()).replace("endorsement", "confirmation"));

        assertThat(runVote(2, "sign", first, List.of(first.file()), 0))
                .contains("expected an output of 'configuration confirm'");
        assertThat(runVote(2, "sign", first, endorsements, 0)).contains("has the phase endorsement");
        assertThat(runVote(1, "sign", first, confirmations, 0)).contains("found 2 distinct signers");
        assertThat(runVote(2, "sign", first, List.of(confirmations, laterConfirmation), 0))
                .contains("another round");
        assertThat(runVote(1, "sign", first, List.of(confirmations, relabelled), 0))
                .contains("the signature of member 2 is invalid");
        assertThat(runVote(2, "sign", second, confirmations, 0)).contains("differs from --hash");
        assertThat(getRecordFile(0, "")).doesNotExist();
    }

    @Test
    void aSignatureOfAnEarlierReleaseStillBindsItsMember() throws IOException {
        Files.createDirectories(getRecordFile(0, "").getParent());
        Files.writeString(getRecordFile(0, ""), first.hash());

        assertThat(runVote(2, "endorse --round 1", second, List.of(second.file()), 0))
                .contains("already signed configuration " + first.hash());
        castVotes("endorse --round 1", first, List.of(first.file()), 0);
    }

    private void assertIsSigned(Proposal proposal, List<Path> endorsements, int... members)
            throws IOException, VerificationException {
        List<Path> signed = castVotes("sign", proposal, castVotes("confirm", proposal, endorsements, members), members);
        ConfigurationChain chain = GenesisFile.read(genesis).extend(ProposalFile.merge(signed));
        assertThat(chain.getNewestHash()).hasToString(proposal.hash());
    }

    private Proposal createProposal(String revokedClient) {
        Path file = directory.resolve("output-" + ++outputCount);
        String output = runCommand(
                0, "configuration", "propose", "--genesis", genesis, "--revoke", revokedClient, "--output", file);
        return new Proposal(file, output.substring(output.lastIndexOf(' ')).strip());
    }

    /** Returns the output file of each member. */
    private List<Path> castVotes(String command, Proposal proposal, List<?> inputs, int... members) {
        List<Path> outputs = new ArrayList<>();
        for (int member : members) {
            runVote(0, command, proposal, inputs, member);
            outputs.add(directory.resolve("output-" + outputCount));
        }
        return outputs;
    }

    private String runVote(int expectedExitCode, String command, Proposal proposal, List<?> inputs, int member) {
        Path output = directory.resolve("output-" + ++outputCount);
        String text = runCommand(
                expectedExitCode,
                "configuration",
                List.of(command.split(" ")),
                "--genesis",
                genesis,
                "--directory",
                getHome(member),
                "--hash",
                proposal.hash(),
                "--output",
                output,
                inputs);
        assertThat(Files.exists(output)).isEqualTo(expectedExitCode == 0);
        return text;
    }

    /** Returns standard output and standard error. A list among {@code arguments} stands for its elements. */
    private static String runCommand(int expectedExitCode, Object... arguments) {
        StringWriter text = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(text, true))
                .setErr(new PrintWriter(text, true))
                .execute(flattenArgument(Arrays.asList(arguments)).toArray(String[]::new));
        assertThat(exitCode).as("%s", text).isEqualTo(expectedExitCode);
        return text.toString();
    }

    private static Stream<String> flattenArgument(Object argument) {
        return argument instanceof List<?> list
                ? list.stream().flatMap(RivalProposalsTest::flattenArgument)
                : Stream.of(argument.toString());
    }

    private Path getRecordFile(int member, String suffix) throws IOException {
        return getHome(member)
                .resolve("signed-successors/" + GenesisFile.read(genesis).getNewestHash() + suffix);
    }

    private Path getHome(int member) {
        return directory.resolve("member-" + member);
    }
}
