package org.balvane.auditlog.ledger;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Origin;

/** The order in which the members of one shard become candidates. It is fixed at genesis for every member number, so neither a leader nor a change of the voters can bias it. */
public final class LeaderRing {
    private final List<Integer> members;
    private final MemberSet voters;

    /** Orders the members by the SHA-256 of the origin and the member number. */
    public LeaderRing(Origin origin, MemberSet voters) {
        this.voters = voters;
        List<String> sortKeys = IntStream.range(0, Limits.MAX_MEMBER_COUNT)
                .mapToObj(member -> Hash.compute(
                                new Encoder().write(origin).writeU16(member).toBytes())
                        .toString())
                .toList();
        members = IntStream.range(0, Limits.MAX_MEMBER_COUNT)
                .boxed()
                .sorted(Comparator.comparing(sortKeys::get))
                .toList();
    }

    public MemberSet getVoters() {
        return voters;
    }

    /**
     * Returns the candidate for {@code term}. The terms after {@code newestCheckpointed} go first to each eligible
     * member once, starting after its leader, and then cycle over all unbanned voters. After {@link Handover#ROLLBACK}
     * they start at its leader, so that an unverifiable claim cannot move the leadership.
     */
    public int getCandidate(BlockHeader newestCheckpointed, long term) {
        if (term <= newestCheckpointed.term()) {
            throw new IllegalArgumentException("term is " + term + "; expected more than " + newestCheckpointed.term());
        }
        long attemptIndex = term - newestCheckpointed.term() - 1;
        MemberSet candidates = newestCheckpointed.summary().eligible();
        if (attemptIndex >= candidates.size()) {
            attemptIndex -= candidates.size();
            MemberSet unbanned = voters.subtract(newestCheckpointed.summary().banned());
            candidates = unbanned.isEmpty() ? voters : unbanned;
        }
        int leaderOffset = newestCheckpointed.handover() == Handover.ROLLBACK ? 0 : 1;
        int startIndex =
                newestCheckpointed.height() == 0 ? 0 : members.indexOf(newestCheckpointed.leader()) + leaderOffset;
        return IntStream.range(startIndex, startIndex + members.size())
                .map(index -> members.get(index % members.size()))
                .filter(candidates::contains)
                .skip(attemptIndex % candidates.size())
                .findFirst()
                .orElseThrow();
    }

    /** Returns the first of {@code candidates} after {@code leader}, or -1 if there is none. */
    int findFirstAfter(int leader, MemberSet candidates) {
        return streamMembersAfter(leader)
                .filter(candidates::contains)
                .findFirst()
                .orElse(-1);
    }

    /** Returns the members after {@code leader} and before {@code successor}. */
    MemberSet selectBetween(int leader, int successor) {
        return MemberSet.of(streamMembersAfter(leader)
                .takeWhile(member -> member != successor)
                .toArray());
    }

    private IntStream streamMembersAfter(int leader) {
        int leaderIndex = members.indexOf(leader);
        return IntStream.range(1, members.size()).map(offset -> members.get((leaderIndex + offset) % members.size()));
    }
}
