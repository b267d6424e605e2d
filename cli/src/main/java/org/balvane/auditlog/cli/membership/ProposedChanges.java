package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.cli.PolicyOptions;
import org.balvane.auditlog.custody.FragmentInventory;
import org.balvane.auditlog.format.Auditor;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.RecoveryPoint;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of {@code configuration propose}, and the successor that they describe. */
final class ProposedChanges {
    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Option(
            names = "--member",
            paramLabel = "M=DESCRIPTOR",
            description =
                    "Rotate member M's keys, which keeps its addresses. Under another name, the newcomer takes M's number at once, with an empty disk.")
    private Map<String, Path> memberDescriptors = Map.of();

    @Option(
            names = "--add-member",
            paramLabel = "DESCRIPTOR",
            description = "Add a member, which votes once it has caught up.")
    private List<Path> addedDescriptors = List.of();

    @Option(
            names = "--remove-member",
            paramLabel = "M",
            description =
                    "Retire member M, which is a number or a name in every option. With --add-member, this replaces it.")
    private List<String> removedMembers = List.of();

    @Option(
            names = "--recover",
            arity = "1..*",
            paramLabel = "REPORT",
            description =
                    "Restart the shards of these outputs of 'recovery report', from the highest point that they prove.")
    private List<Path> reportFiles = List.of();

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

    private static final String NEWCOMER_REMEDY = "a newcomer needs new keys from 'member create'";
    private static final Pattern MEMBER_ITEM = Pattern.compile("([^:]+):([0-9]{1,10})");

    private record MemberItem(int member, int number) {}

    static ProposedChanges ofMembers(List<Path> addedDescriptors, List<Integer> removedMembers) {
        ProposedChanges changes = new ProposedChanges();
        changes.addedDescriptors = addedDescriptors;
        changes.removedMembers = removedMembers.stream().map(String::valueOf).toList();
        return changes;
    }

    Configuration createSuccessor(ConfigurationChain chain) throws IOException {
        Configuration current = chain.getNewest();
        Set<ClientId> revoked = new TreeSet<>(current.revokedClients());
        for (String client : revokedClients) {
            MemberItem item = parseItem("--revoke", client, current, Integer.MAX_VALUE);
            revoked.add(new ClientId(item.member(), item.number()));
        }
        List<Member> members = updateMembers(chain);
        MemberSet retired = addMembers(chain, members);
        for (String member : removedMembers) {
            retired = retired.with(parseVoter("--remove-member", member, current));
        }
        return Descriptors.checkDeployable(new Configuration(
                current.epoch() + 1,
                chain.getNewestHash(),
                current.shardCount(),
                members,
                updateAuditors(current),
                List.copyOf(revoked),
                policy.applyTo(current.extension())
                        .withRetired(retired)
                        .withRecoveryPoints(selectRecoveryPoints(chain))));
    }

    private List<Member> updateMembers(ConfigurationChain chain) throws IOException {
        Configuration current = chain.getNewest();
        List<Member> members = new ArrayList<>(current.members());
        for (Map.Entry<String, Path> entry : memberDescriptors.entrySet()) {
            int number = parseVoter("--member", entry.getKey(), current);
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

    /** Adds the newcomers to {@code members}, and returns the numbers that stay retired. */
    private MemberSet addMembers(ConfigurationChain chain, List<Member> members) throws IOException {
        MemberSet retired = chain.getNewest().extension().retired();
        for (Path file : addedDescriptors) {
            Member newcomer = Descriptors.readMember(file);
            checkNoRetiredKey(chain, newcomer, file, NEWCOMER_REMEDY);
            // A name that returns keeps its number, and so its ban.
            MemberSet reusable =
                    retired.filter(number -> members.get(number).name().equals(newcomer.name()));
            if (reusable.isEmpty() && members.size() == Limits.MAX_MEMBER_COUNT) {
                reusable = retired;
            }
            if (reusable.isEmpty()) {
                members.add(newcomer);
            } else {
                int number = reusable.toArray()[0];
                members.set(number, newcomer);
                retired = retired.without(number);
            }
        }
        return retired;
    }

    /** Digits are always a number, even if a member has them as its name. */
    private static int parseMember(String option, String text, Configuration current) {
        if (text.matches("-?[0-9]{1,18}")) {
            return FormatException.checkRange(option, Long.parseLong(text), 0, current.getSlotCount() - 1);
        }
        List<String> names = current.members().stream().map(Member::name).toList();
        if (!names.contains(text)) {
            throw new FormatException(
                    option + " is '" + text + "'; expected a member's number or one of " + String.join(", ", names));
        }
        return names.indexOf(text);
    }

    private static int parseVoter(String option, String text, Configuration current) {
        int member = parseMember(option, text, current);
        if (!current.isVoter(member)) {
            throw new FormatException(option + " is " + text + ", which is retired in epoch " + current.epoch());
        }
        return member;
    }

    /** A rotation's descriptor may come from an older chain, so it must undo neither a move nor another rotation. */
    private static Member applyDescriptor(ConfigurationChain chain, int number, Path file) throws IOException {
        Member described = Descriptors.readMember(file);
        Member current = chain.getNewest().members().get(number);
        boolean isReplacement = described.isReplacementOf(current);
        String remedy = isReplacement
                ? NEWCOMER_REMEDY
                : "its member must run 'configuration fetch' and then 'member rotate' again";
        checkNoRetiredKey(chain, described, file, remedy);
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

    private static void checkNoRetiredKey(ConfigurationChain chain, Member described, Path file, String remedy) {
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
    }

    private List<RecoveryPoint> selectRecoveryPoints(ConfigurationChain chain) throws IOException {
        Map<Integer, List<SurvivorReport>> reportsByShard = new TreeMap<>();
        Map<Path, SurvivorReport> reportsByFile = new TreeMap<>();
        for (Path file : reportFiles) {
            SurvivorReport report = SurvivorReport.read(file, chain);
            reportsByFile.put(file, report);
            reportsByFile.forEach((otherFile, other) -> {
                if (other.shard() == report.shard() && report.fragments().contradicts(other.fragments())) {
                    throw new FormatException(otherFile + " and " + file
                            + " contradict each other on the indexes of a coded range; leave out the false report");
                }
            });
            reportsByShard
                    .computeIfAbsent(report.shard(), _ -> new ArrayList<>())
                    .add(report);
        }
        return reportsByShard.values().stream()
                .map(reports -> selectPoint(reports, chain))
                .toList();
    }

    /** This is no error, because a report's fragments are unverified, and a rebuilt log ends at its last stored checkpoint. */
    private RecoveryPoint selectPoint(List<SurvivorReport> reports, ConfigurationChain chain) {
        RecoveryPoint point = SurvivorReport.selectPoint(reports, chain);
        long codedHeight = FragmentInventory.findLastRebuildableHeight(
                reports.stream().map(SurvivorReport::fragments).toList());
        if (codedHeight > point.block().height()) {
            command.commandLine()
                    .getErr()
                    .println("auditlog: the reported fragments of shard " + point.shard() + " reach height "
                            + codedHeight
                            + ", but this proposal loses everything after height "
                            + point.block().height()
                            + ". Unless you have done so, rebuild an archive from the stores with 'audit --rebuild-directory',"
                            + " import it, and propose again with that node's report");
        }
        return point;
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
        Matcher matcher = MEMBER_ITEM.matcher(text);
        if (!matcher.matches()) {
            throw new FormatException(
                    option + " names '" + text + "'; expected a member and a number with a colon between them");
        }
        return new MemberItem(
                parseMember(option + " member", matcher.group(1), current),
                FormatException.checkRange(option + " number", Long.parseLong(matcher.group(2)), 0, maxNumber));
    }
}
