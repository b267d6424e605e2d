package org.balvane.auditlog.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.balvane.auditlog.format.MemberSet;

/** Which members may lead. Passing is binary: a higher score gives no earlier turn. */
record Gate(MemberSet eligible, MemberSet banned) {
    private static final Comparator<MemberReputation> WORST_FIRST = Comparator.<MemberReputation>comparingInt(member ->
                    member.score().passing() ? Score.MAX_VALUE : member.score().value())
            .thenComparingLong(member -> -member.getSuspensionEndWindow());

    /** Excludes the banned voters and up to {@code faultLimit} failing ones, but keeps {@code faultLimit + 1} unbanned members. */
    static Gate compute(
            List<MemberReputation> members,
            MemberSet voters,
            long window,
            int faultLimit,
            MemberSet exemptFromSuspension) {
        MemberSet eligible = MemberSet.EMPTY;
        MemberSet banned = MemberSet.EMPTY;
        List<Integer> failing = new ArrayList<>();
        for (int member : voters.toArray()) {
            if (members.get(member).banned()) {
                banned = banned.with(member);
                continue;
            }
            eligible = eligible.with(member);
            MemberReputation reputation = members.get(member);
            if (!(exemptFromSuspension.contains(member)
                    ? reputation.score().passing()
                    : reputation.isPassing(window))) {
                failing.add(member);
            }
        }
        failing.sort(Comparator.comparing(members::get, WORST_FIRST));
        int exclusionCount = Math.clamp(eligible.size() - faultLimit - 1L, 0, Math.min(faultLimit, failing.size()));
        for (int member : failing.subList(0, exclusionCount)) {
            eligible = eligible.without(member);
        }
        return new Gate(eligible, banned);
    }

    Standing getStanding(int member, MemberReputation reputation, long window, boolean isLeader) {
        return new Standing(
                reputation.score().value(),
                eligible.contains(member),
                reputation.banned(),
                reputation.getStrikeCount(window),
                formatReason(member, reputation, window, isLeader));
    }

    private String formatReason(int member, MemberReputation reputation, long window, boolean isLeader) {
        if (reputation.banned()) {
            return "banned: signed conflicting headers";
        }
        List<String> causes = new ArrayList<>();
        if (!reputation.score().passing()) {
            causes.add("lagging: score " + reputation.score().value() + ", passes again at " + Score.ENTRY_THRESHOLD);
        }
        long remainingWindowCount = reputation.getSuspensionEndWindow() - window;
        if (remainingWindowCount > 0) {
            causes.add("deposed as leader: suspended for about "
                    + remainingWindowCount * LedgerState.WINDOW_MILLIS / 1000 + " s more");
        }
        if (causes.isEmpty()) {
            return "passes the gate";
        }
        if (eligible.contains(member)) {
            causes.add("eligible because the exclusion limit "
                    + (isLeader && reputation.score().passing() ? "was reached at its election" : "is reached"));
        }
        return String.join("; ", causes);
    }
}
