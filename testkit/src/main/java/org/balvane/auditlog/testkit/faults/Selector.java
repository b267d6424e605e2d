package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.ledger.LeaderRing;

/**
 * An expression for a set of members, such as {@code leader,candidates:f} or {@code all,!victims}. It is evaluated when
 * its step runs. The leader and the candidates are those of shard 0; followers lead no shard.
 */
final class Selector {
    private interface Source {
        IntStream list(Testbed testbed) throws IOException;
    }

    private record Term(boolean isExcluded, Source source, int maxCount) {}

    private final List<Term> terms = new ArrayList<>();

    Selector(String text, int memberCount, Set<String> names) {
        for (String term : text.split(",", -1)) {
            String[] parts = term.replaceFirst("^!", "").split(":", 2);
            terms.add(new Term(
                    term.startsWith("!"),
                    parseSource(parts[0], memberCount, names),
                    parts.length == 1 ? Limits.MAX_MEMBER_COUNT : parseCount(parts[1], memberCount)));
        }
    }

    /** Applies the terms from left to right. A count limits the members that its term adds or removes. */
    MemberSet evaluate(Testbed testbed) throws IOException {
        MemberSet members = MemberSet.EMPTY;
        for (Term term : terms) {
            MemberSet current = members;
            MemberSet changed = MemberSet.of(term.source()
                    .list(testbed)
                    .distinct()
                    .filter(member -> current.contains(member) == term.isExcluded())
                    .limit(term.maxCount())
                    .toArray());
            members = term.isExcluded() ? members.subtract(changed) : members.union(changed);
        }
        return members;
    }

    private static Source parseSource(String name, int memberCount, Set<String> names) {
        return switch (name) {
            case "all" -> _ -> IntStream.range(0, memberCount);
            case "leader" -> testbed -> IntStream.of(testbed.fetchHeader(0).leader());
            case "followers" -> Selector::listFollowers;
            case "candidates" -> testbed -> listCandidates(testbed.fetchHeader(0), memberCount);
            default -> {
                if (names.contains(name)) {
                    yield testbed -> IntStream.of(testbed.getNamedMembers(name).toArray());
                }
                MemberSet members = MemberSet.parse(name, memberCount);
                yield _ -> IntStream.of(members.toArray());
            }
        };
    }

    private static IntStream listFollowers(Testbed testbed) throws IOException {
        MemberSet followers = testbed.state.getResponsive();
        for (int shard = 0; shard < testbed.schedule.shardCount; shard++) {
            followers = followers.without(testbed.fetchHeader(shard).leader());
        }
        return IntStream.of(followers.toArray());
    }

    private static IntStream listCandidates(BlockHeader header, int memberCount) {
        LeaderRing ring = new LeaderRing(header.origin(), MemberSet.ofAll(memberCount));
        return LongStream.rangeClosed(1, memberCount)
                .mapToInt(offset -> ring.getCandidate(header, header.term() + offset))
                .filter(member -> member != header.leader());
    }

    private static int parseCount(String text, int memberCount) {
        int faultLimit = (memberCount - 1) / 3;
        return switch (text) {
            case "f-1" -> faultLimit - 1;
            case "f" -> faultLimit;
            case "f+1" -> faultLimit + 1;
            case "half" -> memberCount / 2;
            default -> {
                if (!text.matches("[0-9]{1,3}")) {
                    throw new FormatException("count is '" + text + "'; expected a number, f-1, f, f+1 or half");
                }
                yield Integer.parseInt(text);
            }
        };
    }
}
