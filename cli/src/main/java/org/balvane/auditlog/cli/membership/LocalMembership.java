package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.SuccessorVotes;
import org.balvane.auditlog.format.SuccessorVotes.Phase;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.ClusterMembers;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;

/** Takes a test cluster, whose directory has every admin key, through the ceremony and activation of a change of its members. */
public final class LocalMembership {
    private final ClusterDirectory directory;
    private final Duration timeout;
    private final Consumer<String> printLine;

    /** Exists from before the first signature until the change is complete, because no other successor can then be signed. */
    private final Path proposalFile;

    private interface Ballot {
        MemberSignatures sign(SuccessorSigner signer) throws IOException, VerificationException;
    }

    public LocalMembership(Path path, Duration timeout, Consumer<String> printLine) {
        this.directory = new ClusterDirectory(path);
        this.timeout = timeout;
        this.printLine = printLine;
        this.proposalFile = directory.path().resolve("member-change.json");
    }

    /** Adds {@code addedCount} members and retires {@code removed}, or completes an interrupted change of that kind. */
    public void changeMembers(int addedCount, List<Integer> removed)
            throws IOException, VerificationException, InterruptedException, TimeoutException {
        ClusterMembers.checkLocal(directory);
        if (Files.exists(proposalFile)) {
            VoterChange interrupted =
                    completeChange(ProposalFile.read(proposalFile).configuration());
            if (interrupted.getJoining().size() == addedCount
                    && interrupted
                            .getLeaving()
                            .equals(MemberSet.of(
                                    removed.stream().mapToInt(Integer::intValue).toArray()))) {
                return;
            }
        }
        ConfigurationChain chain = GenesisFile.read(directory.getGenesisFile());
        List<Path> descriptors = new ArrayList<>();
        for (List<String> addresses : ClusterMembers.selectAddresses(chain, addedCount)) {
            MemberDirectory member = getNewcomerDirectory(descriptors.size());
            ClusterGenerator.deleteTree(member.path());
            String name = "member-" + (chain.getNewest().getSlotCount() + descriptors.size());
            Descriptors.writeMember(
                    member.path(),
                    member.createKeys(
                            chain.getNewest().getSlotCount() + descriptors.size() < Limits.MAX_MEMBER_COUNT
                                    ? name
                                    : name + "-" + chain.getEpoch(),
                            addresses));
            descriptors.add(Descriptors.getFile(member.path()));
        }
        Configuration successor =
                ProposedChanges.ofMembers(descriptors, removed).createSuccessor(chain);
        SuccessorCheck.checkSuccessor(chain, successor);
        SignedConfiguration proposal = new SignedConfiguration(successor, MemberSignatures.EMPTY);
        try (AuditLogClient client = openClient(new VoterChange(chain.getNewest(), successor))) {
            new Activation(chain.getNewest(), proposal, printLine).waitUntilSafe(client, timeout);
        }
        ProposalFile.write(proposalFile, proposal);
        completeChange(successor);
    }

    private VoterChange completeChange(Configuration successor)
            throws IOException, VerificationException, InterruptedException, TimeoutException {
        ConfigurationChain chain = GenesisFile.read(directory.getGenesisFile());
        if (chain.getEpoch() < successor.epoch()) {
            chain = chain.extend(runCeremony(chain, successor));
        }
        VoterChange change = new VoterChange(chain.getConfiguration(successor.epoch() - 1), successor);
        Activation activation =
                new Activation(change.previous(), chain.getSuccessors().get(successor.epoch() - 1), printLine);
        try (AuditLogClient client = openClient(change)) {
            if (activation.hasNewcomers()) {
                activation.announce(client, timeout);
                GenesisFile.writeSuccessors(directory.getGenesisFile(), chain);
                for (int member : change.getJoining()) {
                    ClusterMembers.addMember(
                            directory,
                            chain,
                            member,
                            getNewcomerDirectory(change.getJoining().getRank(member)));
                }
            }
            LocalCluster cluster = LocalCluster.open(directory.path(), LaunchHooks.NONE);
            List<NodeId> newNodes =
                    cluster.selectNodes(node -> change.getJoining().contains(node.member()));
            cluster.start(newNodes);
            activation.activate(client, timeout);
            GenesisFile.writeSuccessors(directory.getGenesisFile(), chain);
            cluster.waitUntilReady(newNodes, timeout);
            cluster.stop(cluster.selectNodes(node -> change.getLeaving().contains(node.member())));
        }
        ClusterMembers.removeMembers(directory, change.getLeaving());
        Files.delete(proposalFile);
        change.getJoining().forEach(member -> printLine.accept("member " + member + " has joined"));
        change.getLeaving().forEach(member -> printLine.accept("member " + member + " has left"));
        return change;
    }

    private SignedConfiguration runCeremony(ConfigurationChain chain, Configuration successor)
            throws IOException, VerificationException {
        SuccessorVotes endorsements = new SuccessorVotes(
                Phase.ENDORSEMENT,
                1,
                successor,
                collectVotes(
                        chain,
                        signer -> signer.endorseSuccessor(successor, 1, null).signatures()));
        SuccessorVotes confirmations = new SuccessorVotes(
                Phase.CONFIRMATION,
                1,
                successor,
                collectVotes(
                        chain, signer -> signer.confirmSuccessor(endorsements).signatures()));
        return new SignedConfiguration(
                successor,
                collectVotes(
                        chain, signer -> signer.signSuccessor(confirmations).signatures()));
    }

    private MemberSignatures collectVotes(ConfigurationChain chain, Ballot ballot)
            throws IOException, VerificationException {
        Map<Integer, Signature> signatures = new HashMap<>();
        for (int member : chain.getNewest().getVoters()) {
            if (signatures.size() < chain.getNewest().getQuorum()) {
                signatures.putAll(ballot.sign(new SuccessorSigner(chain, MemberOption.of(directory.getMember(member))))
                        .toMap());
            }
        }
        return MemberSignatures.of(signatures);
    }

    private AuditLogClient openClient(VoterChange change) throws IOException {
        int member = change.previous().getVoters().subtract(change.getLeaving()).toArray()[0];
        return AuditLogClient.open(
                ClientConfig.read(directory.getMember(member).getOperatorFile()),
                ClientOptions.DEFAULT.withTimeout(timeout));
    }

    /** Returns where the keys of a newcomer are until it has its number. */
    private MemberDirectory getNewcomerDirectory(int index) {
        return new MemberDirectory(directory.path().resolve("newcomers").resolve(Integer.toString(index)));
    }
}
