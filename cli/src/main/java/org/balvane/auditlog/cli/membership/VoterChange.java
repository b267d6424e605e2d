package org.balvane.auditlog.cli.membership;

import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** The members that join and leave between {@code previous} and {@code successor}. */
record VoterChange(Configuration previous, Configuration successor) {
    MemberSet getJoining() {
        return successor.getVoters().subtract(previous.getVoters());
    }

    MemberSet getLeaving() {
        return previous.getVoters().subtract(successor.getVoters());
    }

    boolean isEmpty() {
        return successor.getVoters().equals(previous.getVoters());
    }

    /** Throws if a newcomer has the address of a leaving node, which must run until the newcomer has caught up. */
    void checkAddresses() {
        List<String> leavingAddresses = listAddresses(previous, getLeaving());
        for (String address : listAddresses(successor, getJoining())) {
            if (leavingAddresses.contains(address)) {
                throw new FormatException("a newcomer has the address " + address
                        + " of a leaving member; expected another, because both run until the activation");
            }
        }
    }

    /** Returns why the successor's members could not run the shard of {@code status}, or would lack its history, or null. */
    @Nullable
    String findProblem(ShardStatus status) {
        if (isEmpty()) {
            return null;
        }
        List<ShardStatus.Node> remaining = status.nodes().stream()
                .filter(node -> node.state() == ShardStatus.State.LEADER || node.state() == ShardStatus.State.FOLLOWER)
                .filter(node -> previous.isVoter(node.member()) && successor.isVoter(node.member()))
                .toList();
        int requiredCount = successor.getQuorum() - getJoining().size();
        return remaining.size() >= requiredCount
                ? findHistoryProblem(status)
                : "of the members that remain, only "
                        + remaining.stream().map(ShardStatus.Node::member).toList() + " vote in shard " + status.shard()
                        + "; expected " + requiredCount;
    }

    /** Returns why the leaving members may have the only honest copy of a block, or null. */
    @Nullable
    String findHistoryProblem(ShardStatus status) {
        List<Integer> holders = status.nodes().stream()
                .filter(node -> successor.isVoter(node.member()) && node.lagBlocks() != null && !node.fetchingHistory())
                .map(ShardStatus.Node::member)
                .toList();
        return getLeaving().isEmpty() || holders.size() > successor.getFaultLimit()
                ? null
                : "of the members that remain, only " + holders + " have their history of shard " + status.shard()
                        + "; expected " + (successor.getFaultLimit() + 1) + ", so that an honest one is among them";
    }

    private static List<String> listAddresses(Configuration configuration, MemberSet members) {
        return IntStream.of(members.toArray())
                .boxed()
                .flatMap(member -> configuration.members().get(member).addresses().stream())
                .toList();
    }
}
