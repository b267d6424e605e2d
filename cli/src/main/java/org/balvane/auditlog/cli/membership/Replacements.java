package org.balvane.auditlog.cli.membership;

import java.util.List;
import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** The members that a successor replaces. Their nodes start on empty disks, and recover only from a quorum of intact ones. */
record Replacements(MemberSet members) {
    /** Throws if the members that remain are no quorum. */
    static Replacements checkSuccessor(Configuration current, Configuration successor) {
        MemberSet members = MemberSet.select(
                current.getMemberCount(),
                member -> successor
                        .members()
                        .get(member)
                        .isReplacementOf(current.members().get(member)));
        int maxCount = current.getMemberCount() - current.getQuorum();
        if (members.size() > maxCount) {
            throw new FormatException("the proposal replaces " + members.size() + " members; expected at most "
                    + maxCount + ", because new nodes recover from a quorum of intact disks");
        }
        return new Replacements(members);
    }

    /** Returns why the activation could stop the shard permanently, or null. */
    @Nullable
    String findProblem(ShardStatus status) {
        List<Integer> remaining = status.nodes().stream()
                .filter(node -> node.state() == ShardStatus.State.LEADER || node.state() == ShardStatus.State.FOLLOWER)
                .map(ShardStatus.Node::member)
                .filter(member -> !members.contains(member))
                .toList();
        return members.isEmpty() || remaining.size() >= status.quorum()
                ? null
                : "of the members that remain, only " + remaining + " vote in shard " + status.shard()
                        + "; the new nodes need " + status.quorum() + " with intact disks";
    }
}
