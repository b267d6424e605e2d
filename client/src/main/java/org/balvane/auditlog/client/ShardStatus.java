package org.balvane.auditlog.client;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.ReleaseStatus;
import org.jspecify.annotations.Nullable;

/**
 * One shard as its nodes describe it. The size, epoch, eligibility and bans come from a verified header; every other
 * value is the one that most answering nodes report.
 *
 * @param timeMillis the log time of the newest verified header, or 0
 * @param leader null while no running node leads
 * @param available whether there is a leader, and a quorum of nodes takes appends and has a recent checkpoint
 * @param toleratedFailures how many more nodes can fail before the shard stops or risks saved entries; negative if a quorum lacks that many
 * @param endedTerms recent terms, oldest first
 * @param codedSize the entries under a custody certificate: the most that more than {@code f} nodes report
 * @param expiredSize the first of those, which the retention policy has deleted
 * @param fragmentHolders the members whose recovered nodes report that they lack no fragment of the coded history, unless more than
 *     {@code f} nodes report a failed challenge
 * @param missingSpans the coded history of which more than {@code f} nodes have lost their fragments and not rebuilt them. If that lasts,
 *     too few fragments remain
 * @param slowMembers the running members that delay appends while they lead, or while the quorum needs them
 */
public record ShardStatus(
        int shard,
        int epoch,
        long term,
        @Nullable Integer leader,
        long size,
        long timeMillis,
        boolean available,
        int quorum,
        int toleratedFailures,
        List<Node> nodes,
        List<NodeStatus.TermEnd> endedTerms,
        long codedSize,
        long expiredSize,
        List<Integer> fragmentHolders,
        List<LogSpan> missingSpans,
        List<SlowMember> slowMembers) {
    /** Describes a shard without coded history or slow members. */
    public ShardStatus(
            int shard,
            int epoch,
            long term,
            @Nullable Integer leader,
            long size,
            long timeMillis,
            boolean available,
            int quorum,
            int toleratedFailures,
            List<Node> nodes,
            List<NodeStatus.TermEnd> endedTerms) {
        this(
                shard,
                epoch,
                term,
                leader,
                size,
                timeMillis,
                available,
                quorum,
                toleratedFailures,
                nodes,
                endedTerms,
                0,
                0,
                nodes.stream().map(Node::member).toList(),
                List.of(),
                List.of());
    }

    /** Returns one sentence for each of {@link #slowMembers}. */
    public List<String> describeSlowMembers() {
        return slowMembers.stream()
                .map(slow -> (Objects.equals(leader, slow.member()) ? "the leader, member " : "member ")
                        + slow.member() + " (" + getName(slow.member()) + ")"
                        + (Objects.equals(leader, slow.member()) ? ", slows the shard" : " is slow")
                        + ": its votes take " + slow.voteDelayMillis() + " ms, and most members' "
                        + slow.usualDelayMillis() + " ms")
                .toList();
    }

    /** Returns the highest ledger version that over {@code faultLimit} nodes report as active, or null if fewer report any. */
    public @Nullable Integer findLedgerVersion(int faultLimit) {
        return nodes.stream()
                .map(Node::releaseStatus)
                .filter(Objects::nonNull)
                .map(ReleaseStatus::activeVersion)
                .sorted(Comparator.reverseOrder())
                .skip(faultLimit)
                .findFirst()
                .orElse(null);
    }

    /** Returns the name of {@code member}, or its number if it has no node. */
    public String getName(int member) {
        return nodes.stream()
                .filter(node -> node.member() == member)
                .map(Node::name)
                .findFirst()
                .orElse(Integer.toString(member));
    }

    /** Returns the number of voters in the shard's epoch. */
    public int getMemberCount() {
        return (int)
                nodes.stream().filter(node -> node.state() != State.JOINING).count();
    }

    /** Returns how many terms from {@code startTerm} on have ended, except those whose leader also leads the next term. */
    public long countLeaderChangesSince(long startTerm) {
        Map<Long, Integer> leadersByTerm = new HashMap<>();
        endedTerms.forEach(end -> leadersByTerm.put(end.term(), end.leader()));
        leadersByTerm.put(term, leader == null ? -1 : leader);
        long renewalCount = endedTerms.stream()
                .filter(end -> end.term() >= startTerm && end.term() < term && end.leader() >= 0)
                .filter(end -> end.leader() == leadersByTerm.getOrDefault(end.term() + 1, -1))
                .count();
        return Math.max(0, term - startTerm - renewalCount);
    }

    public enum State {
        LEADER,
        FOLLOWER,
        /** Catching up after a start. */
        RECOVERING,
        /** Running, but it does not take appends: it lacks its signing key, a quorum or recent checkpoints. */
        UNAVAILABLE,
        /** Its member votes from the next epoch on, whether or not the node answered. */
        JOINING,
        /** It gave no valid answer. */
        DOWN;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * One member's node.
     *
     * @param reason why the member is or is not eligible to lead
     * @param lagBlocks how far the node's checkpoint is below the newest; null if it has none or is down
     * @param fetchingHistory whether the node lacks history that another node holds, or may hold
     * @param error why the node is {@link State#DOWN}, cannot vote or lacks history, or null
     * @param releaseStatus null if the node did not report it
     */
    public record Node(
            int member,
            String name,
            State state,
            int score,
            boolean eligible,
            boolean banned,
            int strikes,
            String reason,
            @Nullable Long lagBlocks,
            @Nullable Long lagEntries,
            boolean fetchingHistory,
            @Nullable String error,
            @JsonIgnore @Nullable ReleaseStatus releaseStatus) {
        /** Returns the name of the node's release, or null. */
        public @Nullable String getRelease() {
            return releaseStatus == null ? null : releaseStatus.release();
        }
    }
}
