package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.cli.membership.ProposalFile;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.launcher.ClusterMembers;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.transport.HostAddresses;

/** The configurations that a plan submits. They are signed beforehand, so that no host needs another's files. */
record PlannedEpochs(RunDirectory run, List<Step> steps) {
    static PlannedEpochs of(RunDirectory run, List<Step> plan) {
        return new PlannedEpochs(run, plan.stream().filter(Step::startsEpoch).toList());
    }

    int getLastEpoch() {
        return steps.size();
    }

    MemberSet getNewcomers() {
        return steps.stream().map(Step::parseNewcomers).reduce(MemberSet.EMPTY, MemberSet::union);
    }

    MemberSet getLeavers() {
        return steps.stream().map(Step::parseLeavers).reduce(MemberSet.EMPTY, MemberSet::union);
    }

    boolean codesHistory() {
        return steps.stream().anyMatch(step -> step.action() == Step.Action.CODE_HISTORY);
    }

    Path getSignedFile(int epoch) {
        return run.path().resolve("successors/" + epoch + ".json");
    }

    /** Signs every configuration, and creates the newcomers' directories. */
    void signAll(List<String> hosts) throws IOException, VerificationException {
        ClusterDirectory directory = new ClusterDirectory(run.path());
        ConfigurationChain chain = GenesisFile.read(run.getGenesisFile());
        Files.createDirectory(run.path().resolve("successors"));
        for (Step step : steps) {
            Configuration successor = createSuccessor(chain, step, hosts);
            Map<Integer, Signature> signatures = new HashMap<>();
            for (int member : chain.getNewest().getVoters()) {
                signatures.put(
                        member, directory.getMember(member).readAdminKey().sign(successor.getSignedMessage()));
            }
            SignedConfiguration signed = new SignedConfiguration(successor, MemberSignatures.of(signatures));
            chain = chain.extend(signed);
            ProposalFile.write(getSignedFile(successor.epoch()), signed);
            for (int member : step.parseNewcomers()) {
                ClusterMembers.addMember(directory, chain, member, getNewcomerKeys(member));
                for (int shard = 0; shard < successor.shardCount(); shard++) {
                    Files.createDirectories(directory.getMember(member).getDataDirectory(shard));
                }
            }
        }
    }

    /** Gives this host the configurations up to {@code epoch}, as a newcomer's operator would. */
    void installConfigurations(int epoch) throws IOException {
        ConfigurationChain chain = GenesisFile.read(run.getGenesisFile());
        try {
            while (chain.getEpoch() < epoch) {
                chain = chain.extend(ProposalFile.read(getSignedFile(chain.getEpoch() + 1)));
            }
        } catch (VerificationException e) {
            throw new IOException(e);
        }
        GenesisFile.writeSuccessors(run.getGenesisFile(), chain);
    }

    private Configuration createSuccessor(ConfigurationChain chain, Step step, List<String> hosts) throws IOException {
        Configuration current = chain.getNewest();
        List<Member> members = new ArrayList<>(current.members());
        for (int member : step.parseNewcomers()) {
            if (member != members.size()) {
                throw new IllegalArgumentException(
                        "'" + step.formatLine() + "' adds " + member + "; expected " + members.size());
            }
            members.add(getNewcomerKeys(member)
                    .createKeys(
                            "member-" + member,
                            members.getFirst().addresses().stream()
                                    .map(address -> hosts.get(member) + ":" + HostAddresses.getPort(address))
                                    .toList()));
        }
        if (step.action() == Step.Action.ROTATE_KEYS) {
            for (int member : Step.parseMembers(step.argument())) {
                Ed25519 key = Ed25519.generate();
                new MemberDirectory(run.getMemberDirectory(member)).addSigningKey(key);
                Member old = members.get(member);
                members.set(
                        member,
                        new Member(
                                old.name(), old.adminKey(), key.getPublicKey(), old.tlsAuthority(), old.addresses()));
            }
        }
        ConfigurationExtension extension = step.action() == Step.Action.CODE_HISTORY
                ? ConfigurationExtension.ofSettings(
                        new HistoryPolicy(1000L * Integer.parseInt(step.argument()), HistoryPolicy.DEFAULT_RANGE_BYTES)
                                .toSettings())
                : current.extension();
        return new Configuration(
                current.epoch() + 1,
                chain.getNewestHash(),
                current.shardCount(),
                members,
                current.auditors(),
                current.revokedClients(),
                extension.withRetired(current.extension().retired().union(step.parseLeavers())));
    }

    private MemberDirectory getNewcomerKeys(int member) {
        return new MemberDirectory(run.path().resolve("newcomers/" + member));
    }
}
