package org.balvane.auditlog.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.balvane.auditlog.cli.membership.RivalProposalsTest.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.transport.tls.AdminKeyExtension;
import org.balvane.auditlog.transport.tls.Credentials;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The offline commands on the directory of member 0. */
class MemberCommandsTest {
    private static final int SERVICE_ID = 4321;

    @TempDir
    private Path directory;

    private Path genesis;
    private Path home;

    @BeforeEach
    void createGenesis() {
        genesis = directory.resolve("genesis.json");
        home = directory.resolve("m0");
        runCommand(
                0,
                "genesis",
                "--output",
                genesis,
                IntStream.range(0, 4).mapToObj(this::createMember).toList());
    }

    @Test
    void proposeRefusesToReplaceMoreMembersThanAQuorumCanSpare() {
        List<Object> arguments = List.of(
                "configuration",
                "propose",
                "--genesis",
                genesis,
                "--output",
                directory.resolve("p.json"),
                "--member",
                "3=" + createMember(4));
        runCommand(0, arguments);

        assertThat(runCommand(2, arguments, "--member", "2=" + createMember(5))).contains("replaces 2 members");
    }

    @Test
    void proposeTakesAMembersNameForItsNumber() {
        Path newcomer = createMember(4);
        Function<String, List<Object>> createArguments = prefix -> List.of(
                "configuration",
                "propose",
                "--genesis=" + genesis,
                "--output=" + directory.resolve("p.json"),
                "--add-member=" + newcomer,
                "--remove-member=" + prefix + "3",
                "--move=" + prefix + "1:0=127.0.0.1:9000",
                "--revoke=" + prefix + "2:7",
                "--member=" + prefix + "0=" + home.resolve("descriptor.json"));
        runMemberCommand(0, "rotate");

        assertThat(runCommand(0, createArguments.apply("m"))).isEqualTo(runCommand(0, createArguments.apply("")));
        assertThat(runCommand(2, createArguments.apply("x")))
                .contains("expected a member's number or one of m0, m1, m2, m3");
    }

    @Test
    void checkSeparatesItsLongestLabelFromTheFinding() {
        Path store = directory.resolve("absent");
        runMemberCommand(0, "join", "--new-cluster", "--set", "fragment_store='" + store + "'");

        assertThat(runCommand(2, "check", "--node", home.resolve("shards/0/node.toml")))
                .contains("FAILED  fragment store the fragment store " + store, "ok      settings       member 0");
    }

    @Test
    void rotationFromAStaleChainKeepsAMovedAddress() throws Exception {
        Member first = GenesisFile.read(genesis).getNewest().members().getFirst();
        Path current = writeChain(new Member(
                first.name(), first.adminKey(), first.signingKey(), first.tlsAuthority(), List.of("127.0.0.1:9000")));

        runMemberCommand(0, "rotate");

        assertThat(proposeDescriptor(0, current)).contains("new signing key").doesNotContain("moves to");
    }

    @Test
    void rotationFromAStaleChainRestoresNoRetiredAdminKey() throws Exception {
        runMemberCommand(0, "rotate", "--admin-key");
        Path current = writeChain(Descriptors.readMember(home.resolve("descriptor.json")));

        runMemberCommand(0, "rotate");

        assertThat(proposeDescriptor(2, current)).contains("retired in epoch 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldDescriptorRestoresNoRetiredSigningKey(boolean isMemberReplaced) throws Exception {
        Member first = Descriptors.readMember(home.resolve("descriptor.json"));
        Member other = Descriptors.readMember(createMember(4));
        Path current = writeChain(
                isMemberReplaced
                        ? other
                        : new Member(
                                first.name(),
                                first.adminKey(),
                                other.signingKey(),
                                first.tlsAuthority(),
                                first.addresses()));

        assertThat(proposeDescriptor(2, current)).contains("signing key that was retired in epoch 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newcomerNeedsANewTlsAuthority(boolean isAuthorityRetired) throws Exception {
        Member first = Descriptors.readMember(home.resolve("descriptor.json"));
        Path current = isAuthorityRetired ? writeChain(Descriptors.readMember(createMember(5))) : genesis;
        Member newcomer = Descriptors.readMember(createMember(4));
        Descriptors.writeMember(
                home,
                new Member(
                        newcomer.name(),
                        newcomer.adminKey(),
                        newcomer.signingKey(),
                        first.tlsAuthority(),
                        newcomer.addresses()));

        assertThat(proposeDescriptor(2, current)).contains("TLS authority that a member had in epoch 0");

        Descriptors.writeMember(home, newcomer);
        proposeDescriptor(0, current);
    }

    @Test
    void newClusterInitializesTheConfiguredDataDirectory() {
        runMemberCommand(0, "join", "--new-cluster", "--set", "data_directory='nvme/data'");

        assertThat(home.resolve("shards/0/nvme/data/votes")).exists();
    }

    @Test
    void pendingAdminKeyIssuesNothing() throws Exception {
        runMemberCommand(0, "rotate", "--admin-key");
        runMemberCommand(0, "rotate");
        issueClient(0, "ward");

        assertThat(ClientConfig.read(directory.resolve("ward/client.toml"))
                        .getConfigurations()
                        .getNewest()
                        .members()
                        .getFirst()
                        .adminKey())
                .isEqualTo(AdminKeyExtension.findKey(
                        Credentials.read(directory.resolve("ward/client.pem")).certificate()))
                .isEqualTo(
                        Descriptors.readMember(home.resolve("descriptor.json")).adminKey());
    }

    @Test
    void pendingAdminKeyFreesNoClientNumber() {
        assertThat(issueClient(0, "ward")).doesNotContain("auditlog:");
        runMemberCommand(0, "rotate", "--admin-key");

        assertThat(issueClient(2, "other")).contains("already issued");
    }

    @Test
    void directoryWithoutCompleteRecordsSaysSo() throws Exception {
        Files.deleteIfExists(home.resolve("issued-clients/complete"));

        assertThat(issueClient(0, "ward")).contains("recorded no client numbers");
    }

    @Test
    void rotationFreesNoNumberOfAnEarlierReleasesDirectory() throws Exception {
        Files.delete(home.resolve("issued-clients/complete"));
        String records = GenesisFile.read(genesis).getGenesisHash().toString().substring(0, 16) + "-retired";
        Files.writeString(
                Files.createDirectory(home.resolve("issued-clients", records)).resolve("5"), "old.toml");

        assertThat(issueClient(2, "ward")).contains("already issued, as old.toml");
    }

    @Test
    void renewKeepsThePermissions() throws Exception {
        runMemberCommand(0, "join");
        Path file = Files.setPosixFilePermissions(
                home.resolve("shards/0/node.pem"), PosixFilePermissions.fromString("rw-r-----"));

        runCommand(0, "renew", "--authority", home.resolve("authority.pem"), file);

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-r-----");
    }

    @Test
    void checkFailsIfTheServiceCannotWriteBesideGenesis() throws Exception {
        ExternalPrograms.requireRoot();
        runMemberCommand(0, "join", "--new-cluster");
        try (Stream<Path> paths = Files.walk(home)) {
            for (Path path : paths.toList()) {
                Files.setAttribute(path, "unix:uid", SERVICE_ID);
            }
        }
        Files.setAttribute(home, "unix:uid", 0);

        assertThat(runCommand(2, "check", "--node", home.resolve("shards/0/node.toml")))
                .contains("only root can write " + home);
    }

    @Test
    void checkNamesEachFileThatTheServiceCannotRead() throws Exception {
        ExternalPrograms.requireRoot();
        runMemberCommand(0, "join", "--new-cluster");
        GenesisFile.writeSuccessors(home.resolve("genesis.json"), GenesisFile.read(genesis));
        try (Stream<Path> paths = Files.walk(home)) {
            for (Path path : paths.toList()) {
                Files.setAttribute(path, "unix:uid", SERVICE_ID);
            }
        }

        for (String name : List.of("configurations.json", "shards/0/node.toml", "shards/0/data/votes")) {
            Path file = Files.setPosixFilePermissions(home.resolve(name), PosixFilePermissions.fromString("rw-------"));
            Files.setAttribute(file, "unix:uid", 0);
            assertThat(runCommand(2, "check", "--node", home.resolve("shards/0/node.toml")))
                    .containsPattern("only root can read .*" + file.getFileName());
            Files.setAttribute(file, "unix:uid", SERVICE_ID);
        }
    }

    @Test
    void rotatedKeyHasTheOwnerOfTheEarlierOne() throws Exception {
        ExternalPrograms.requireRoot();
        try (Stream<Path> keys = Files.list(home.resolve("signing-keys"))) {
            Files.setAttribute(keys.findFirst().orElseThrow(), "unix:uid", SERVICE_ID);
        }

        runMemberCommand(0, "rotate");

        try (Stream<Path> keys = Files.list(home.resolve("signing-keys"))) {
            assertThat(keys)
                    .hasSize(2)
                    .allSatisfy(key ->
                            assertThat(Files.getAttribute(key, "unix:uid")).isEqualTo(SERVICE_ID));
        }
    }

    @Test
    void submitRefusesTheCredentialThatTheChangeRevokes() throws Exception {
        issueClient(0, "ward");
        Path proposal = directory.resolve("proposal.json");
        String output =
                runCommand(0, "configuration", "propose", "--genesis", genesis, "--revoke=0:5", "--output", proposal);
        List<Path> files = List.of(proposal);
        for (String step : List.of("endorse", "confirm", "sign")) {
            List<Path> inputs = files;
            files = IntStream.range(0, 3)
                    .mapToObj(member -> directory.resolve(step + member))
                    .toList();
            for (int member = 0; member < 3; member++) {
                runCommand(
                        0,
                        List.of(
                                "configuration",
                                step,
                                "--genesis",
                                genesis,
                                "--directory",
                                directory.resolve("m" + member)),
                        List.of(
                                "--hash",
                                output.substring(output.lastIndexOf(' ')).strip(),
                                "--output",
                                files.get(member)),
                        inputs);
            }
        }

        assertThat(runCommand(
                        2,
                        "configuration",
                        "submit",
                        "--genesis",
                        genesis,
                        "--timeout=1",
                        "--client",
                        directory.resolve("ward/client.toml"),
                        files))
                .contains("expected another credential");
    }

    @Test
    void checkNeedsTheOldSigningKeyUntilTheNodeHasActivatedTheRotation() throws Exception {
        runMemberCommand(0, "join", "--new-cluster");
        Path oldKey;
        try (Stream<Path> keys = Files.list(home.resolve("signing-keys"))) {
            oldKey = keys.findFirst().orElseThrow();
        }
        runMemberCommand(0, "rotate");
        Path current = writeChain(Descriptors.readMember(home.resolve("descriptor.json")));
        GenesisFile.writeSuccessors(home.resolve("genesis.json"), GenesisFile.read(current));

        Files.delete(oldKey);

        assertThat(runCommand(2, "check", "--node", home.resolve("shards/0/node.toml")))
                .contains("needs it until its shard has activated epoch 1");
    }

    @Test
    void checkFailsForACertificateThatAStoredRevocationEnds() throws Exception {
        runMemberCommand(0, "join", "--new-cluster");
        Path certificate = home.resolve("shards/0/node.pem");
        byte[] backup = Files.readAllBytes(certificate);
        Path signed = directory.resolve("r.json");
        runCommand(0, "revocation", "sign", "--genesis", genesis, "--directory", home, "--node=0", "--output", signed);
        Files.writeString(
                Files.createDirectory(home.resolve("revocations")).resolve("0.revocation"),
                ControlRecord.CODEC.encode(RevocationFile.read(signed)).toBase64());

        Files.write(certificate, backup);

        assertThat(runCommand(2, "check", "--node", home.resolve("shards/0/node.toml")))
                .contains("the certificate is revoked");
    }

    @Test
    void unreadableRecordOfASignatureBlocksAnother() throws Exception {
        Path record = Files.createDirectory(home.resolve(SuccessorSigner.RECORD_DIRECTORY_NAME))
                .resolve(GenesisFile.read(genesis).getNewestHash().toString());
        Files.createSymbolicLink(record, record);
        Path proposal = directory.resolve("p.json");
        String output =
                runCommand(0, "configuration", "propose", "--genesis", genesis, "--revoke=0:5", "--output", proposal);
        Path endorsed = directory.resolve("endorsed.json");

        runCommand(
                2,
                List.of("configuration", "endorse", "--genesis", genesis, "--directory", home, "--output", endorsed),
                List.of("--hash", output.substring(output.lastIndexOf(' ')).strip(), proposal));

        assertThat(endorsed).doesNotExist();
    }

    @Test
    void leavingMemberKeepsItsCredentialsAndCanRevokeThem() throws Exception {
        runMemberCommand(0, "join");
        issueClient(0, "ward");
        ConfigurationChain chain = GenesisFile.read(genesis);
        GenesisFile.writeSuccessors(
                genesis,
                extendChain(
                        chain,
                        ProposedChanges.ofMembers(List.of(createMember(4)), List.of(0))
                                .createSuccessor(chain)));

        assertThat(ClientConfig.read(directory.resolve("ward/client.toml")).getHomeMember())
                .isZero();
        runCommand(
                0,
                "revocation",
                "sign",
                "--genesis",
                genesis,
                "--directory",
                home,
                "--number=5",
                "--output",
                directory.resolve("r.json"));
    }

    @Test
    void recoveryFromBeforeARotationNamesTheRetiredKeysThatItNeeds() throws Exception {
        ConfigurationChain chain = GenesisFile.read(genesis);
        Configuration recovery = chain.getNewest()
                .withExtension(ConfigurationExtension.EMPTY.withRecoveryPoints(List.of(
                        new RecoveryPoint(0, new BlockId(0, 1, 1, Hash.ZERO), 0, List.of(Hash.ZERO), List.of()))));
        for (int member = 0; member < 2; member++) {
            assertThat(SuccessorCheck.findRetiredKeyProblem(chain, recovery)).isNull();
            List<Member> members = new ArrayList<>(chain.getNewest().members());
            Member old = members.get(member);
            members.set(
                    member,
                    new Member(
                            old.name(),
                            old.adminKey(),
                            Ed25519.generate().getPublicKey(),
                            old.tlsAuthority(),
                            old.addresses()));
            chain = extendChain(
                    chain, new Configuration(member + 1, chain.getNewestHash(), 1, members, List.of(), List.of()));
        }

        assertThat(SuccessorCheck.findRetiredKeyProblem(chain, recovery))
                .contains("at least 1 of members [0, 1]", "keys of epoch 0");
    }

    @Test
    @ExpectedFailure(message = "a replacement at other addresses")
    void proposeRefusesAnImmediateReplacementThatAnAdditionAndARemovalCanMake() throws Exception {
        ConfigurationChain chain = GenesisFile.read(genesis);
        List<Member> members = new ArrayList<>(chain.getNewest().members());
        members.set(3, Descriptors.readMember(createMember(4)));
        Configuration successor = new Configuration(1, chain.getNewestHash(), 1, members, List.of(), List.of());

        assertThatThrownBy(() -> SuccessorCheck.checkSuccessor(chain, successor), "a replacement at other addresses")
                .isInstanceOf(FormatException.class);
    }

    @Test
    @ExpectedFailure(message = "rotates the signing keys")
    void lostRangeCanBeRecordedWithoutNewKeys() throws Exception {
        ConfigurationChain chain = GenesisFile.read(genesis);
        RecoveryPoint point = new RecoveryPoint(
                0, new BlockId(0, 1, 1, Hash.ZERO), 1, List.of(Hash.ZERO), List.of(new LogSpan(1, 1, 0, 1)));

        SuccessorCheck.checkSuccessor(
                chain,
                new Configuration(1, chain.getNewestHash(), 1, chain.getNewest().members(), List.of(), List.of())
                        .withExtension(ConfigurationExtension.EMPTY.withRecoveryPoints(List.of(point))));
    }

    /** Returns a second genesis file, whose epoch 1 has {@code changed} as member 0. */
    private Path writeChain(Member changed) throws Exception {
        ConfigurationChain chain = GenesisFile.read(genesis);
        List<Member> members = new ArrayList<>(chain.getNewest().members());
        members.set(0, changed);
        Configuration successor = new Configuration(1, chain.getNewestHash(), 1, members, List.of(), List.of());
        Path file = Files.copy(
                genesis, Files.createDirectory(directory.resolve("current")).resolve("genesis.json"));
        GenesisFile.writeSuccessors(file, extendChain(chain, successor));
        return file;
    }

    private ConfigurationChain extendChain(ConfigurationChain chain, Configuration successor) throws Exception {
        Map<Integer, Signature> signatures = new HashMap<>();
        for (int member = 1; member < 4; member++) {
            signatures.put(
                    member,
                    new MemberDirectory(directory.resolve("m" + member))
                            .readAdminKey()
                            .sign(successor.getSignedMessage()));
        }
        return chain.extend(new SignedConfiguration(successor, MemberSignatures.of(signatures)));
    }

    private String proposeDescriptor(int expectedExitCode, Path genesisFile) {
        return runCommand(
                expectedExitCode,
                "configuration",
                "propose",
                "--genesis",
                genesisFile,
                "--output",
                directory.resolve("p.json"),
                "--member=0=" + home.resolve("descriptor.json"));
    }

    private String issueClient(int expectedExitCode, String name) {
        return runMemberCommand(
                expectedExitCode, "client", "--number", 5, "--output", directory.resolve(name + "/client.toml"));
    }

    private String runMemberCommand(int expectedExitCode, String command, Object... arguments) {
        return runCommand(
                expectedExitCode, "member", command, "--directory", home, "--genesis", genesis, List.of(arguments));
    }

    /** Returns the descriptor's file. */
    private Path createMember(int number) {
        Path memberDirectory = directory.resolve("m" + number);
        runCommand(
                0,
                "member",
                "create",
                "--directory",
                memberDirectory,
                "--name",
                "m" + number,
                "--address",
                "127.0.0.1:" + (7000 + 2 * number));
        return memberDirectory.resolve("descriptor.json");
    }
}
