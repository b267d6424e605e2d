package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.cli.PolicyOptions;
import org.balvane.auditlog.format.Auditor;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.PublicKey;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code configuration propose}, and the successor that they describe. */
final class ProposedChanges {
    @Option(
            names = "--member",
            paramLabel = "M=DESCRIPTOR",
            description = "Rotate member M's keys, which keeps its addresses, or, under another name, replace it.")
    private Map<Integer, Path> memberDescriptors = Map.of();

    @Option(names = "--move", paramLabel = "M:S=HOST:PORT", description = "Move member M's node of shard S.")
    private Map<String, String> addressesByNode = Map.of();

    @Option(names = "--revoke", paramLabel = "M:N", description = "Revoke client N of member M.")
    private List<String> revokedClients = List.of();

    @Option(names = "--add-auditor", paramLabel = "DESCRIPTOR")
    private List<Path> auditorDescriptors = List.of();

    @Option(names = "--remove-auditor", paramLabel = "NAME")
    private List<String> removedAuditors = List.of();

    @Mixin
    private PolicyOptions policy = new PolicyOptions();

    private static final Pattern NUMBER_PAIR = Pattern.compile("([0-9]{1,3}):([0-9]{1,10})");

    private record MemberItem(int member, int number) {}

    Configuration createSuccessor(ConfigurationChain chain) throws IOException {
        Configuration current = chain.getNewest();
        Set<ClientId> revoked = new TreeSet<>(current.revokedClients());
        for (String client : revokedClients) {
            MemberItem item = parseItem("--revoke", client, current, Integer.MAX_VALUE);
            revoked.add(new ClientId(item.member(), item.number()));
        }
        return Descriptors.checkDeployable(new Configuration(
                current.epoch() + 1,
                chain.getNewestHash(),
                current.shardCount(),
                updateMembers(chain),
                updateAuditors(current),
                List.copyOf(revoked),
                policy.applyTo(current.extension())));
    }

    private List<Member> updateMembers(ConfigurationChain chain) throws IOException {
        Configuration current = chain.getNewest();
        List<Member> members = new ArrayList<>(current.members());
        for (Map.Entry<Integer, Path> entry : memberDescriptors.entrySet()) {
            int number = FormatException.checkRange("--member number", entry.getKey(), 0, members.size() - 1);
            members.set(number, applyDescriptor(chain, number, entry.getValue()));
        }
        addressesByNode.forEach((node, address) -> {
            MemberItem item = parseItem("--move", node, current, current.shardCount() - 1);
            Member member = members.get(item.member());
            List<String> addresses = new ArrayList<>(member.addresses());
            addresses.set(FormatException.checkRange("--move shard", item.number(), 0, addresses.size() - 1), address);
            members.set(
                    item.member(),
                    new Member(
                            member.name(), member.adminKey(), member.signingKey(), member.tlsAuthority(), addresses));
        });
        return members;
    }

    /** A rotation's descriptor may come from an older chain, so it must undo neither a move nor another rotation. */
    private static Member applyDescriptor(ConfigurationChain chain, int number, Path file) throws IOException {
        Member described = Descriptors.readMember(file);
        Member current = chain.getNewest().members().get(number);
        boolean isReplacement = described.isReplacementOf(current);
        String remedy = isReplacement
                ? "a newcomer needs new keys from 'member create'"
                : "its member must run 'configuration fetch' and then 'member rotate' again";
        for (Map.Entry<String, PublicKey> key : List.of(
                Map.entry("a signing key", described.signingKey()), Map.entry("an admin key", described.adminKey()))) {
            int lastEpoch = Replacements.findLastEpoch(
                    chain,
                    member -> List.of(member.signingKey(), member.adminKey()).contains(key.getValue()));
            if (lastEpoch >= 0 && lastEpoch < chain.getEpoch()) {
                throw new FormatException(file + " names " + key.getKey() + " that was retired in epoch "
                        + (lastEpoch + 1) + "; " + remedy);
            }
        }
        if (isReplacement) {
            return described;
        }
        return new Member(
                current.name(),
                described.adminKey(),
                described.signingKey(),
                current.tlsAuthority(),
                current.addresses());
    }

    private List<Auditor> updateAuditors(Configuration current) throws IOException {
        List<Auditor> auditors = new ArrayList<>(current.auditors());
        for (String name : removedAuditors) {
            if (!auditors.removeIf(auditor -> auditor.name().equals(name))) {
                throw new FormatException("epoch " + current.epoch() + " has no auditor named '" + name + "'");
            }
        }
        for (Path descriptor : auditorDescriptors) {
            auditors.add(Descriptors.readAuditor(descriptor));
        }
        return auditors;
    }

    private static MemberItem parseItem(String option, String text, Configuration current, int maxNumber) {
        Matcher matcher = NUMBER_PAIR.matcher(text);
        if (!matcher.matches()) {
            throw new FormatException(option + " names '" + text + "'; expected two numbers with a colon between them");
        }
        return new MemberItem(
                FormatException.checkRange(
                        option + " member", Long.parseLong(matcher.group(1)), 0, current.getSlotCount() - 1),
                FormatException.checkRange(option + " second number", Long.parseLong(matcher.group(2)), 0, maxNumber));
    }
}
