package org.balvane.auditlog.cli.membership;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.jspecify.annotations.Nullable;

/**
 * The members that a successor replaces under their own numbers. Their nodes start on empty disks, and recover only from a quorum of intact ones.
 *
 * @param hasHistoryPolicy whether history may be coded before the successor activates
 */
record Replacements(MemberSet members, boolean hasHistoryPolicy) {
    /** Throws if the members that remain are no quorum. */
    static Replacements checkSuccessor(Configuration current, Configuration successor) {
        MemberSet members = current.getVoters()
                .intersect(successor.getVoters())
                .filter(member -> successor
                        .members()
                        .get(member)
                        .isReplacementOf(current.members().get(member)));
        int maxCount = current.getVoters().intersect(successor.getVoters()).size() - successor.getQuorum();
        if (members.size() > maxCount) {
            throw new FormatException("the proposal replaces " + members.size() + " members; expected at most "
                    + maxCount + ", because new nodes recover from a quorum of intact disks");
        }
        return new Replacements(members, HistoryPolicy.find(current) != null);
    }

    /** Throws if a newcomer has an earlier TLS authority, whose certificates and sealed entries would count as its own. */
    void checkNewAuthorities(ConfigurationChain chain, Configuration successor) {
        for (int number : members.union(new VoterChange(chain.getNewest(), successor).getJoining())) {
            Bytes authority = successor.members().get(number).tlsAuthority();
            int lastEpoch = findLastEpoch(chain, member -> member.tlsAuthority().equals(authority));
            if (lastEpoch >= 0) {
                throw new FormatException(
                        "the new member " + number + " has the TLS authority that a member had in epoch " + lastEpoch
                                + "; a newcomer needs new keys from 'member create'");
            }
        }
    }

    /** Returns the newest epoch in which any voter meets {@code condition}, or -1. */
    static int findLastEpoch(ConfigurationChain chain, Predicate<Member> condition) {
        int epoch = chain.getEpoch();
        while (epoch >= 0 && streamVoters(chain.getConfiguration(epoch)).noneMatch(condition)) {
            epoch--;
        }
        return epoch;
    }

    private static Stream<Member> streamVoters(Configuration configuration) {
        return IntStream.of(configuration.getVoters().toArray()).mapToObj(configuration.members()::get);
    }

    /** Returns why the activation could stop the shard permanently or lose its history, or null. */
    @Nullable
    String findProblem(ShardStatus status) {
        if (members.isEmpty()) {
            return null;
        }
        List<ShardStatus.Node> voters = status.nodes().stream()
                .filter(node -> node.state() == ShardStatus.State.LEADER || node.state() == ShardStatus.State.FOLLOWER)
                .filter(node -> !members.contains(node.member()))
                .toList();
        if (voters.size() < status.quorum()) {
            return "of the members that remain, only " + listMembers(voters) + " vote in shard " + status.shard()
                    + "; the new nodes need " + status.quorum() + " with intact disks";
        }
        List<ShardStatus.Node> holders =
                voters.stream().filter(node -> !node.fetchingHistory()).toList();
        int minHolderCount = status.getMemberCount() - status.quorum() + 1;
        return holders.size() >= minHolderCount
                ? findCustodyProblem(status)
                : "of the members that remain, only " + listMembers(holders) + " have their history of shard "
                        + status.shard() + "; expected " + minHolderCount + ", so that an honest one is among them";
    }

    /**
     * A quorum of holders has enough honest ones to rebuild each range. Replacing a holder must also leave the margin, or all other
     * members in a cluster too small for that. Replacing a member that holds nothing can only help.
     */
    private @Nullable String findCustodyProblem(ShardStatus status) {
        List<Integer> remaining = status.fragmentHolders().stream()
                .filter(member -> !members.contains(member))
                .toList();
        int requiredCount = remaining.size() == status.fragmentHolders().size()
                ? status.quorum()
                : Math.min(
                        CodeParameters.getRequiredHolderCount(status.getMemberCount(), status.quorum()),
                        status.getMemberCount() - 1);
        return remaining.size() >= requiredCount || (!hasHistoryPolicy && status.codedSize() == 0)
                ? null
                : "of the members that remain, only " + remaining
                        + " hold their fragments of the coded history of shard " + status.shard() + "; expected "
                        + requiredCount;
    }

    private static List<Integer> listMembers(List<ShardStatus.Node> nodes) {
        return nodes.stream().map(ShardStatus.Node::member).toList();
    }
}
