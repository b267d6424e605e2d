package org.balvane.auditlog.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.junit.jupiter.api.Assertions;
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
                .contains(second.hash() + " differs from --hash " + first.hash());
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

    @Test
    void filesOfAFaultyMemberAreNamedAndIgnored() throws Exception {
        List<Path> endorsements = castVotes("endorse --round 1", first, List.of(first.file()), 0, 1, 2);
        Path own =
                castVotes("endorse --round 1", first, List.of(first.file()), 3).getFirst();
        List<Path> faulty = new ArrayList<>(createInvalidCopies(own));
        faulty.addAll(castVotes("endorse --round 2", first, List.of(first.file()), 3));
        faulty.addAll(castVotes("endorse --round 3", second, List.of(second.file()), 3));

        String output = runVote(0, "confirm", first, List.of(endorsements, faulty), 0);
        assertThat(output).contains(faulty.stream().map(Path::toString).toList());
        assertThat(runVote(2, "confirm", first, List.of(endorsements.subList(0, 2), faulty), 1))
                .contains("found 2 distinct signers");

        List<Path> confirmations = castVotes("confirm", first, List.of(faulty, endorsements), 0, 1, 2);
        List<Path> signed = castVotes("sign", first, List.of(faulty, confirmations), 0, 1, 2);
        List<Path> submitted = Stream.of(signed, createInvalidCopies(signed.getLast()), confirmations)
                .flatMap(List::stream)
                .toList();
        List<String> warnings = new ArrayList<>();
        ConfigurationChain known = GenesisFile.read(genesis);
        assertThat(known.extend(new VoteCollector(known, warnings::add).collectSignatures(submitted))
                        .getNewestHash())
                .hasToString(first.hash());
        assertThat(warnings).hasSize(submitted.size() - signed.size());
    }

    @Test
    void theHighestRoundWithAQuorumCounts() {
        List<Path> round1 = castVotes("endorse --round 1", first, List.of(first.file()), 0, 1, 2, 3);
        List<Path> round2 = castVotes("endorse --round 2", first, List.of(first.file()), 0, 1, 2);

        assertThat(runVote(0, "confirm", first, List.of(round1, round2), 0)).contains("confirmed in round 2");
    }

    @Test
    void endorsementsMayPrecedeOrReplaceTheProposal() throws Exception {
        List<Path> round1 = castVotes("endorse --round 1", first, List.of(first.file()), 0, 1, 2);

        castVotes("endorse --round 2", first, List.of("--endorsements", round1, first.file()), 3);
        assertIsSigned(
                first, castVotes("endorse --round 2", first, List.of("--endorsements", round1), 0, 1, 2), 0, 1, 2);
        assertThat(runVote(2, "endorse", first, List.of(), 3)).contains("expected PROPOSAL or --endorsements");
    }

    @Test
    void outputReplacesNoKeyOrRecord() throws IOException {
        castVotes("confirm", first, castVotes("endorse", first, List.of(first.file()), 0, 1, 2), 0);

        for (Path file : List.of(
                getHome(0).resolve("admin.key"),
                genesis,
                getRecordFile(0, ".state.json"),
                getRecordFile(0, ".round-1.json"))) {
            String content = Files.readString(file);
            assertThat(endorseFirstProposal(2, file, 3)).contains("--output " + file);
            runCommand(2, "configuration", "propose", "--genesis", genesis, "--revoke", "1:7", "--output", file);
            assertThat(file).hasContent(content);
        }
        assertThat(getRecordFile(3, ".state.json")).doesNotExist();
    }

    @Test
    void outputDirectoryIsCreatedAndARepeatedVoteReplacesItsOutput() throws IOException {
        Path output = directory.resolve("endorsed/m0.json");

        endorseFirstProposal(0, output, 0);
        String content = Files.readString(output);
        endorseFirstProposal(0, output, 0);

        assertThat(output).hasContent(content);
    }

    @Test
    void submitFailsIfOnlyAnEarlierChangeHasAQuorum() throws Exception {
        List<Path> earlier = signProposal(first);
        ConfigurationChain known = GenesisFile.read(genesis);
        ConfigurationChain extended =
                known.extend(new VoteCollector(known, Assertions::fail).collectSignatures(earlier));
        GenesisFile.writeSuccessors(genesis, extended);
        List<Path> files = Stream.concat(
                        earlier.stream(),
                        signProposal(createProposal("1:7")).stream().limit(1))
                .toList();

        for (ConfigurationChain chain : List.of(known, extended)) {
            assertThatThrownBy(() -> new VoteCollector(chain, _ -> {}).collectSignatures(files))
                    .hasMessageContaining(files.getLast() + "] hold a later epoch");
        }
    }

    private List<Path> signProposal(Proposal proposal) {
        List<Path> files = List.of(proposal.file());
        for (String step : List.of("endorse", "confirm", "sign")) {
            files = castVotes(step, proposal, files, 0, 1, 2);
        }
        return files;
    }

    private String endorseFirstProposal(int expectedExitCode, Path output, int member) {
        return runCommand(
                expectedExitCode,
                List.of("configuration", "endorse", "--genesis", genesis, "--directory", getHome(member)),
                List.of("--hash", first.hash(), "--output", output, first.file()));
    }

    /** Returns copies of a file with one signature: truncated, of an unknown version, and under other member numbers. */
    private List<Path> createInvalidCopies(Path file) throws IOException {
        String content = Files.readString(file);
        String signerPattern = "\"member\" : \\d+(,\\s+\"signature\")";
        List<Path> copies = new ArrayList<>();
        for (String changed : List.of(
                content.substring(0, content.length() / 2),
                content.replaceFirst("\"version\" : 1", "\"version\" : 9"),
                content.replaceFirst(signerPattern, "\"member\" : 0$1"),
                content.replaceFirst(signerPattern, "\"member\" : 50$1"),
                content.replaceFirst(signerPattern, "\"member\" : -1$1"))) {
            assertThat(changed).isNotEqualTo(content);
            copies.add(Files.writeString(directory.resolve("output-" + ++outputCount), changed));
        }
        return copies;
    }

    private void assertIsSigned(Proposal proposal, List<Path> endorsements, int... members)
            throws IOException, VerificationException {
        List<Path> signed = castVotes("sign", proposal, castVotes("confirm", proposal, endorsements, members), members);
        ConfigurationChain known = GenesisFile.read(genesis);
        ConfigurationChain chain = known.extend(new VoteCollector(known, Assertions::fail).collectSignatures(signed));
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
    static String runCommand(int expectedExitCode, Object... arguments) {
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
