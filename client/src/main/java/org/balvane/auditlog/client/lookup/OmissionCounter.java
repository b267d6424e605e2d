package org.balvane.auditlog.client.lookup;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.client.lookup.Finding.Caveat;
import org.balvane.auditlog.client.lookup.Omission.Kind;
import org.jspecify.annotations.Nullable;

/** Sums the caveats of one lookup into a bounded list of omissions. Thread-safe. */
final class OmissionCounter {
    /** The detail of the caveats that count only if {@link #resolveProvisional} says so. */
    static final String PROVISIONAL = "provisional";

    /** Further sources are counted without their names. */
    private static final int MAX_GROUP_COUNT = 10_000;

    /** Of each kind and member, only the sources with the most entries are named. */
    private static final int MAX_NAMED_GROUP_COUNT = 10;

    private static final Comparator<Omission> ORDER = Comparator.comparing(Omission::kind)
            .thenComparing(Omission::member, Comparator.nullsFirst(Comparator.naturalOrder()))
            .thenComparing(Omission::shard, Comparator.nullsFirst(Comparator.naturalOrder()))
            .thenComparing(Omission::index, Comparator.nullsFirst(Comparator.naturalOrder()))
            .thenComparing(Omission::detail);

    private record Group(Kind kind, String member, @Nullable String source, String detail) {
        Group withoutSource() {
            return new Group(kind, member, null, "");
        }
    }

    /** The number of entries in a group, the position of the first, and the span of a gap's periods. */
    private record Total(long count, int shard, long index, Instant start, Instant end) {
        Total add(Total other) {
            Total first = shard < other.shard || (shard == other.shard && index < other.index) ? this : other;
            return new Total(
                    count + other.count,
                    first.shard,
                    first.index,
                    start.isBefore(other.start) ? start : other.start,
                    end.isAfter(other.end) ? end : other.end);
        }
    }

    private final List<String> excludedSources;
    private final Map<Group, Total> totals = new ConcurrentHashMap<>();
    private final Queue<Omission> fixedOmissions = new ConcurrentLinkedQueue<>();

    OmissionCounter(List<String> excludedSources) {
        this.excludedSources = excludedSources;
    }

    void addOmission(Omission omission) {
        fixedOmissions.add(omission);
    }

    boolean isExcluded(Caveat caveat) {
        return caveat.kind().isOfSource()
                && (excludedSources.contains(LookupQuery.ALL_SOURCES)
                        || (caveat.source() != null && excludedSources.contains(caveat.source())));
    }

    void addCaveat(EntryMetadata entry, Caveat caveat) {
        addCaveats(entry.memberName(), entry.shard(), entry.index(), 1, caveat);
    }

    void addCaveats(String memberName, int shard, long firstIndex, long entryCount, Caveat caveat) {
        if (isExcluded(caveat)) {
            return;
        }
        Group group = new Group(caveat.kind(), memberName, caveat.source(), caveat.detail());
        TimeSpan time = caveat.time() == null ? KeyMatcher.ANY_TIME : caveat.time();
        totals.merge(
                totals.size() < MAX_GROUP_COUNT || totals.containsKey(group) ? group : group.withoutSource(),
                new Total(entryCount, shard, firstIndex, time.start(), time.end()),
                Total::add);
    }

    /** Must follow the last caveat. */
    void resolveProvisional(boolean areOmissions) {
        for (Group group : List.copyOf(totals.keySet())) {
            Total total = group.detail().equals(PROVISIONAL) ? totals.remove(group) : null;
            if (total != null && areOmissions) {
                totals.merge(new Group(group.kind(), group.member(), group.source(), ""), total, Total::add);
            }
        }
    }

    List<Omission> listOmissions() {
        Map<Group, Total> reported = new HashMap<>();
        Map<Group, Integer> groupCounts = new HashMap<>();
        totals.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(Total::count)
                        .reversed()
                        .thenComparingInt(Total::shard)
                        .thenComparingLong(Total::index)))
                .forEach(total -> {
                    Group unnamed = total.getKey().withoutSource();
                    boolean isNamed = groupCounts.merge(unnamed, 1, Integer::sum) <= MAX_NAMED_GROUP_COUNT;
                    reported.merge(isNamed ? total.getKey() : unnamed, total.getValue(), Total::add);
                });
        List<Omission> omissions = new ArrayList<>(new LinkedHashSet<>(fixedOmissions));
        reported.forEach((group, total) -> omissions.add(new Omission(
                group.kind(),
                group.member(),
                group.source(),
                total.count(),
                total.shard(),
                total.index(),
                group.kind() == Kind.GAP && !total.start().equals(Instant.MIN)
                        ? (group.detail() + " from " + total.start() + " to " + total.end()).strip()
                        : group.detail())));
        omissions.sort(ORDER);
        return List.copyOf(omissions);
    }
}
