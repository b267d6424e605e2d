package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.audit.ConfigurationChanges;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.client.ClientMixin;
import org.balvane.auditlog.cli.client.StatusCommand;
import org.balvane.auditlog.cli.verify.GenesisOption;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.client.UnavailableException;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.SuccessorVotes;
import org.balvane.auditlog.format.SuccessorVotes.Phase;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.ledger.LedgerRule;
import org.balvane.auditlog.transport.api.CeremonyFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "configuration",
        description = "Changes keys, members, addresses, auditors and revocations by a quorum of members.")
public final class ConfigurationCommand {

    @Spec
    CommandSpec spec;

    /** The options of the three commands that use the admin key. */
    static final class VoteOptions {
        @Mixin
        GenesisOption genesis;

        @Mixin
        MemberOption member;

        @Option(
                names = "--hash",
                required = true,
                paramLabel = "HEX",
                description = "The proposal's hash, as the members agreed on it.")
        String hash;

        @Option(names = "--output", required = true, paramLabel = "FILE")
        Path output;
    }

    @Command(name = "fetch", description = "Updates configurations.json beside genesis from the cluster.")
    void fetchConfigurations(@Mixin GenesisOption genesis, @Mixin ClientMixin clientOptions)
            throws IOException, VerificationException, InterruptedException {
        ConfigurationChain chain = genesis.readChain();
        List<Integer> unconfirmedShards = new ArrayList<>();
        try (AuditLogClient client = clientOptions.openClient()) {
            checkSameCluster(chain, client);
            for (int shard = 0; shard < client.getShardCount(); shard++) {
                try {
                    var _ = client.fetchConfigurations(shard);
                } catch (UnavailableException e) {
                    printWarning(String.valueOf(e.getMessage()));
                    unconfirmedShards.add(shard);
                }
            }
            chain = chain.extendAll(client.getConfigurations().getSuccessors());
        }
        GenesisFile.writeSuccessors(genesis.getFile(), chain);
        if (!unconfirmedShards.isEmpty()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "saved epoch " + chain.getEpoch() + ", but shards " + unconfirmedShards
                            + " have not confirmed it as the newest");
        }
        printLine("epoch " + chain.getEpoch() + ", hash " + chain.getNewestHash());
    }

    @Command(
            name = "propose",
            description = "Writes an unsigned successor of the newest configuration. Every option is repeatable.")
    void proposeSuccessor(
            @Mixin GenesisOption genesis,
            @Mixin ProposedChanges changes,
            @Option(
                            names = "--has-retired-keys",
                            description =
                                    "With --recover: the members still have the retired signing keys that the restart needs.")
                    boolean hasRetiredKeys,
            @Option(names = "--output", required = true, paramLabel = "FILE") Path output)
            throws IOException {
        ConfigurationChain chain = genesis.readChain();
        Configuration successor = changes.createSuccessor(chain);
        String problem = SuccessorCheck.findRetiredKeyProblem(chain, successor);
        if (problem != null && !hasRetiredKeys) {
            throw new FormatException(
                    problem
                            + ". Add a report or archive of a later epoch, or have those members find their keys and give --has-retired-keys");
        }
        printChanges(chain, successor);
        ProposalFile.prepareOutput(output);
        ProposalFile.write(output, new SignedConfiguration(successor, MemberSignatures.EMPTY));
    }

    @Command(
            name = "publish",
            description =
                    "Stores a proposal, or a vote on one, on this member's nodes. It needs the member's operator.toml.")
    void publishFile(@Mixin ClientMixin clientOptions, @Parameters(paramLabel = "FILE") Path file)
            throws IOException, VerificationException, InterruptedException {
        int member = clientOptions.readOperatorMember();
        CeremonyFile content = CeremonyExchange.readFile(file);
        try (AuditLogClient client = clientOptions.openClient()) {
            List<String> problems = new CeremonyExchange(client, client.getConfigurations()).publishFile(content);
            if (!problems.isEmpty()) {
                throw new CommandException(
                        ExitCode.UNAVAILABLE,
                        (client.getShardCount() - problems.size()) + " of " + client.getShardCount()
                                + " nodes stored the file; repeat it for the others: " + problems.getFirst());
            }
        }
        printLine("published the " + content.step() + " file of member " + member);
    }

    @Command(
            name = "collect",
            description =
                    "Fetches what the members have published about the next epoch, into one subdirectory per step.")
    void collectFiles(
            @Mixin GenesisOption genesis,
            @Mixin ClientMixin clientOptions,
            @Option(names = "--output-directory", required = true, paramLabel = "D") Path directory)
            throws IOException, VerificationException {
        ConfigurationChain chain = genesis.readChain();
        int fileCount = 0;
        try (AuditLogClient client = clientOptions.openClient(StatusCommand.CLIENT_OPTIONS)) {
            checkSameCluster(chain, client);
            chain = saveLaterEpochs(genesis, chain, client);
            for (CeremonyFile.Step step : CeremonyFile.Step.values()) {
                Map<String, Hash> hashesByName =
                        new CeremonyExchange(client, chain).collectFiles(step, directory.resolve(step.toString()));
                hashesByName.values().stream()
                        .distinct()
                        .forEach(hash -> printLine(step + " by "
                                + hashesByName.keySet().stream()
                                        .filter(name -> hash.equals(hashesByName.get(name)))
                                        .toList()
                                + ": hash " + hash));
                fileCount += hashesByName.size();
            }
        }
        if (fileCount == 0) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE, "no node that answered has a file about epoch " + (chain.getEpoch() + 1));
        }
        printLine("a quorum is " + chain.getNewest().getQuorum() + " members");
    }

    /** The nodes still hold the files of the last ceremony, which an outdated chain would take for the next. */
    private ConfigurationChain saveLaterEpochs(GenesisOption genesis, ConfigurationChain known, AuditLogClient client)
            throws IOException, VerificationException {
        // A status makes the client learn the nodes' epochs, also in a stopped shard.
        var _ = StatusCommand.fetchShards(client);
        ConfigurationChain chain = known.extendAll(client.getConfigurations().getSuccessors());
        if (chain.getEpoch() > known.getEpoch()) {
            GenesisFile.writeSuccessors(genesis.getFile(), chain);
            printWarning("saved epoch " + chain.getEpoch() + " in configurations.json beside " + genesis.getFile()
                    + "; take that file to the machine that signs");
        }
        return chain;
    }

    @Command(name = "show", description = "Prints the changes and the hash of a proposal.")
    void showProposal(@Mixin GenesisOption genesis, @Parameters(paramLabel = "PROPOSAL") Path file) throws IOException {
        printChanges(genesis.readChain(), ProposalFile.read(file).configuration());
    }

    @Command(name = "endorse", description = "Endorses a proposal. A member can endorse one proposal in each round.")
    void endorseProposal(
            @Mixin VoteOptions options,
            @Option(
                            names = "--round",
                            paramLabel = "N",
                            defaultValue = "1",
                            description = "Default: 1. If a round ends without a quorum, all members use the next.")
                    int round,
            @Option(
                            names = "--endorsements",
                            arity = "1..*",
                            paramLabel = "FILE",
                            description = "A quorum's endorsements of this proposal in an earlier round. They release a"
                                    + " member that confirmed another proposal before that round.")
                    @Nullable
                    List<Path> endorsementFiles,
            @Parameters(arity = "0..1", paramLabel = "PROPOSAL", description = "Optional with --endorsements.")
                    @Nullable
                    Path file)
            throws IOException, VerificationException {
        SuccessorVotes endorsements =
                endorsementFiles == null ? null : collectVotes(options, Phase.ENDORSEMENT, endorsementFiles);
        Configuration successor;
        if (file != null) {
            successor = ProposalFile.read(file).configuration();
            ProposalFile.checkHash(file, successor, options.hash);
        } else if (endorsements != null) {
            successor = endorsements.successor();
        } else {
            throw new FormatException("expected PROPOSAL or --endorsements");
        }
        SuccessorSigner signer = createSigner(options, successor);
        VoteFile.write(options.output, signer.endorseSuccessor(successor, round, endorsements));
        printLine("endorsed in round " + round + " as member " + signer.getMemberNumber());
    }

    @Command(name = "confirm", description = "Confirms a proposal that a quorum has endorsed in one round.")
    void confirmProposal(
            @Mixin VoteOptions options,
            @Parameters(arity = "1..*", paramLabel = "ENDORSED", description = "The outputs of endorse.")
                    List<Path> files)
            throws IOException, VerificationException {
        SuccessorVotes endorsements = collectVotes(options, Phase.ENDORSEMENT, files);
        SuccessorSigner signer = createSigner(options, endorsements.successor());
        VoteFile.write(options.output, signer.confirmSuccessor(endorsements));
        printLine("confirmed in round " + endorsements.round() + " as member " + signer.getMemberNumber());
    }

    @Command(name = "sign", description = "Signs a proposal that a quorum has confirmed in one round. This is final.")
    void signProposal(
            @Mixin VoteOptions options,
            @Parameters(arity = "1..*", paramLabel = "CONFIRMED", description = "The outputs of confirm.")
                    List<Path> files)
            throws IOException, VerificationException {
        SuccessorVotes confirmations = collectVotes(options, Phase.CONFIRMATION, files);
        SuccessorSigner signer = createSigner(options, confirmations.successor());
        ProposalFile.write(options.output, signer.signSuccessor(confirmations));
        printLine("signed as member " + signer.getMemberNumber());
    }

    @Command(
            name = "submit",
            description =
                    "Joins a quorum's signatures, and waits until every shard has activated the successor or, if it adds members, has logged it.")
    void submitProposal(
            @Mixin GenesisOption genesis,
            @Mixin ClientMixin clientOptions,
            @Option(names = "--wait", description = "Also wait until the added members have caught up and vote.")
                    boolean waitsForNewcomers,
            @Option(
                            names = "--save-only",
                            description =
                                    "Only write the successor to configurations.json, so that a disaster recovery can follow it.")
                    boolean savesOnly,
            @Parameters(arity = "1..*", paramLabel = "SIGNED", description = "The outputs of sign.") List<Path> files)
            throws IOException, VerificationException, InterruptedException, TimeoutException {
        ConfigurationChain known = genesis.readChain();
        SignedConfiguration successor = new VoteCollector(known, this::printWarning).collectSignatures(files);
        ConfigurationChain chain = known.extendAll(List.of(successor));
        int epoch = successor.configuration().epoch();
        if (savesOnly) {
            GenesisFile.writeSuccessors(genesis.getFile(), chain);
            printLine("saved epoch " + epoch + "; a node that starts with this configurations.json submits it");
            return;
        }
        Activation activation = new Activation(chain.getConfiguration(epoch - 1), successor, this::printLine);
        try (AuditLogClient client = clientOptions.openClient()) {
            checkSameCluster(chain, client);
            if (activation.endsCredential(client.getConfig().getIdentity())
                    && client.getConfigurations().getEpoch() < epoch) {
                throw new FormatException(
                        "the change ends the credential of --client, which then cannot confirm the activation; expected another credential");
            }
            Duration timeout = clientOptions.getTimeout(ClientOptions.DEFAULT.timeout());
            try {
                if (activation.hasNewcomers()) {
                    activation.announce(client, timeout);
                    // The newcomers join with this file.
                    GenesisFile.writeSuccessors(
                            genesis.getFile(),
                            chain.extendAll(client.getConfigurations().getSuccessors()));
                }
                if (waitsForNewcomers || !activation.hasNewcomers()) {
                    activation.activate(client, timeout);
                }
            } catch (TimeoutException | UnavailableException e) {
                saveForRecovery(genesis, chain, activation, client);
                throw e;
            }
            chain = chain.extendAll(client.getConfigurations().getSuccessors());
        }
        GenesisFile.writeSuccessors(genesis.getFile(), chain);
        if (!waitsForNewcomers && activation.hasNewcomers()) {
            printWarning("keep every signing key of epoch " + (epoch - 1) + " until 'submit --wait' has succeeded");
        }
    }

    /**
     * A signature is final, so the recovery of a stopped shard must follow the successor. A node submits what it finds in configurations.json
     * without the checks of {@link Activation}, so a successor that needs them is saved only on request.
     */
    private void saveForRecovery(
            GenesisOption genesis, ConfigurationChain chain, Activation activation, AuditLogClient client)
            throws IOException {
        if (StatusCommand.fetchShards(client).stream().allMatch(ShardStatus::available)) {
            return;
        }
        if (activation.removesMembers()) {
            printWarning("a shard is stopped; before a disaster recovery of it, repeat this command with --save-only");
        } else {
            GenesisFile.writeSuccessors(genesis.getFile(), chain);
            printWarning("a shard is stopped; saved epoch " + chain.getEpoch()
                    + " in configurations.json, so that a disaster recovery can follow it. Keep the old signing keys");
        }
    }

    private SuccessorVotes collectVotes(VoteOptions options, Phase phase, List<Path> files)
            throws IOException, VerificationException {
        return new VoteCollector(options.genesis.readChain(), this::printWarning)
                .collectVotes(phase, options.hash, files);
    }

    /** Prints the changes of {@code successor}, and checks the output file before any vote is recorded. */
    private SuccessorSigner createSigner(VoteOptions options, Configuration successor) throws IOException {
        ConfigurationChain chain = options.genesis.readChain();
        printChanges(chain, successor);
        SuccessorSigner signer = new SuccessorSigner(chain, options.member);
        ProposalFile.prepareOutput(options.output);
        return signer;
    }

    private void printChanges(ConfigurationChain chain, Configuration successor) {
        SuccessorCheck.checkSuccessor(chain, successor);
        List<String> changes = ConfigurationChanges.describe(chain.getNewest(), successor);
        if (changes.isEmpty()) {
            throw new FormatException("the proposal changes nothing");
        }
        if (new VersionRequirement(chain.getNewest(), successor).needsNewRule()
                && !LedgerRule.CONFIGURATION_EXTENSION.isActiveIn(
                        LedgerVersion.readInitialVersion(chain.getConfiguration(0)))) {
            printWarning(
                    "settings and other members need ledger version 4 in every shard, and a signed successor blocks all other changes; check 'auditlog upgrade status' first");
        }
        MemberSet replaced =
                Replacements.checkSuccessor(chain.getNewest(), successor).members();
        if (!replaced.isEmpty()) {
            printWarning(
                    "members " + replaced
                            + " count as lost disks until their new nodes have caught up; with --add-member and --remove-member, a newcomer catches up first");
        }
        String keyProblem = SuccessorCheck.findRetiredKeyProblem(chain, successor);
        if (keyProblem != null) {
            printWarning(keyProblem);
        }
        for (RecoveryPoint point : successor.extension().recoveryPoints()) {
            MemberSet newcomers =
                    new VoterChange(chain.getConfiguration(point.block().epoch()), successor).getJoining();
            if (!newcomers.isEmpty()) {
                printWarning("members " + newcomers + " join after the recovery point of shard " + point.shard()
                        + ", which takes no append until their nodes have caught up. A quorum of the members of epoch "
                        + point.block().epoch() + " must also have intact disks, or run 'recovery start'");
            }
        }
        changes.forEach(this::printLine);
        printLine("epoch " + successor.epoch() + ", hash " + successor.computeHash());
    }

    private static void checkSameCluster(ConfigurationChain chain, AuditLogClient client) {
        if (!chain.getGenesisHash().equals(client.getConfigurations().getGenesisHash())) {
            throw new FormatException("--genesis and --client belong to different clusters");
        }
    }

    private void printWarning(String message) {
        spec.commandLine().getErr().println("auditlog: " + message);
    }

    private void printLine(String line) {
        spec.commandLine().getOut().println(line);
    }
}
