package org.balvane.auditlog.client;

import java.util.stream.Collectors;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** Tracks which members lack the part of the log that one request needs, and decides when no other is worth asking. */
final class HistorySearch {
    private final ShardContext shard;
    private MemberSet lackingMembers = MemberSet.EMPTY;
    private MemberSet untriedMembers;
    private String firstRefusal = "";

    HistorySearch(ShardContext shard) {
        this.shard = shard;
        untriedMembers = shard.getVoters();
    }

    MemberSet getLackingMembers() {
        return lackingMembers;
    }

    /**
     * Throws once every member has been tried, and all but a tolerated number of faulty ones lack the part.
     *
     * @param member null if no remaining member accepted a connection
     */
    void recordFailure(@Nullable Integer member, Exception failure) throws PrunedException {
        untriedMembers = member == null ? MemberSet.EMPTY : untriedMembers.subtract(MemberSet.EMPTY.with(member));
        if (member != null && failure instanceof RefusedException refusal && refusal.isHistoryMissing()) {
            firstRefusal = firstRefusal.isEmpty() ? String.valueOf(refusal.getMessage()) : firstRefusal;
            lackingMembers = lackingMembers.with(member);
        }
        if (untriedMembers.size() > 0) {
            return;
        }
        untriedMembers = shard.getVoters().subtract(lackingMembers);
        if (untriedMembers.size() <= shard.getFaultLimit()) {
            throw new PrunedException(
                    "no node of shard " + shard.getShard() + " serves that part of the log"
                            + (untriedMembers.size() == 0
                                    ? ""
                                    : ", though members " + untriedMembers + " gave no valid answer")
                            + " (" + firstRefusal + ")"
                            + shard.getVerified().getConfigurations().listLostSpans(shard.getShard()).stream()
                                    .map(span -> "; a disaster recovery could not rebuild " + span)
                                    .collect(Collectors.joining()),
                    untriedMembers.size() == 0);
        }
    }
}
