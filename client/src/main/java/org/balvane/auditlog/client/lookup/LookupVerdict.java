package org.balvane.auditlog.client.lookup;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.balvane.auditlog.client.seal.EntryFormat;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/**
 * What one lookup searched and found, and every reason why a match may be missing.
 *
 * @param earlyMatchCount the matches whose log time is before the start of a period; see {@link RangeStart}
 * @param declaredSources the sources of {@code omissions} that a gateway declared as such. Any other may be a patient's record number
 */
public record LookupVerdict(
        LookupQuery query,
        long matchCount,
        long earlyMatchCount,
        List<ShardRange> shards,
        List<Omission> omissions,
        Set<String> declaredSources) {
    /**
     * The indexes from {@code firstIndex} to before {@code size} of one shard.
     *
     * @param indexedCount how many of them were searched through a verified index, by their keys and classes, and not by their text
     * @param archiveEnd the log time at which an archive's shard ends; null for a cluster
     */
    public record ShardRange(
            int shard,
            long firstIndex,
            long size,
            long indexedCount,
            @Nullable Instant archiveEnd) {}

    private record Scope(
            List<String> keys,
            boolean patientKey,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<EventCriterion> criteria,
            Period happened,
            Period saved,
            List<String> members,
            List<String> excludedSources,
            List<ShardRange> shards) {}

    /** Returns whether the log has no other match within the scope of {@link #query} and {@link #shards}. */
    public boolean isComplete() {
        return omissions.isEmpty();
    }

    /** Returns this verdict without the keys that may be other patients', for a report that a patient receives. */
    public LookupVerdict withoutUndeclaredSources() {
        Map<Omission, Omission> merged = new LinkedHashMap<>();
        for (Omission omission : omissions) {
            String source = omission.source();
            if (!omission.kind().isOfSource()
                    || omission.kind() == Omission.Kind.GAP
                    || (source != null && declaredSources.contains(source))) {
                merged.put(omission, omission);
            } else {
                merged.merge(
                        new Omission(omission.kind(), omission.member(), null, 0, null, null, omission.detail()),
                        omission.withoutSource(omission.count()),
                        (first, second) -> first.withoutSource(first.count() + second.count()));
            }
        }
        return new LookupVerdict(
                query, matchCount, earlyMatchCount, shards, List.copyOf(merged.values()), declaredSources);
    }

    /** Returns the fields of the last line of a lookup's JSON Lines, in a map to which the caller may add. */
    public Map<String, @Nullable Object> toJsonFields() {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("verdict", formatLine());
        fields.put("complete", isComplete());
        fields.put("match_count", matchCount);
        fields.put(
                "scope",
                new Scope(
                        query.keys().stream().map(Bytes::toUtf8).toList(),
                        query.hasPatientKey(),
                        query.criteria(),
                        query.eventPeriod(),
                        query.savePeriod(),
                        query.members(),
                        query.excludedSources(),
                        shards));
        fields.put("omissions", omissions);
        return fields;
    }

    public String formatLine() {
        return matchCount + " entries" + formatScope()
                + (earlyMatchCount == 0
                        ? ""
                        : " (" + earlyMatchCount
                                + " with a log time before the range, which may have been saved in it)")
                + ": " + (isComplete() ? "provably complete" : "incomplete: " + formatOmissions());
    }

    private String formatScope() {
        return " in "
                + (shards.size() == 1
                        ? "shard " + shards.getFirst().shard() + " up to size "
                        : shards.size() + " shards up to total size ")
                + shards.stream().mapToLong(ShardRange::size).sum()
                + shards.stream()
                        .map(ShardRange::archiveEnd)
                        .filter(Objects::nonNull)
                        .min(Comparator.naturalOrder())
                        .map(end ->
                                ", the end of the archive at log time " + EntryFormat.formatTime(end.toEpochMilli()))
                        .orElse("")
                + formatMethod()
                + formatNames(
                        ", with ",
                        query.criteria().stream().map(EventCriterion::toString).toList())
                + formatNames(", only of the members ", query.members())
                + (query.renamedMember() == null ? "" : " and what its identities open under earlier names")
                + query.eventPeriod()
                        .formatBounds(
                                query.matchesRecordedTime() ? ", that happened or were recorded" : ", that happened")
                + query.savePeriod().formatBounds(", saved")
                + formatNames(
                        ", without regard to the gaps and unkeyed records of the sources ", query.excludedSources());
    }

    private String formatMethod() {
        long indexedCount = shards.stream().mapToLong(ShardRange::indexedCount).sum();
        if (query.keys().isEmpty()) {
            return (indexedCount == 0 ? "" : ", " + indexedCount + " searched by their agents and not their text")
                    + ", among the audit events";
        }
        String scope = indexedCount == 0 ? "have or contain the key" : "have the key";
        return (indexedCount == 0 ? "" : ", " + indexedCount + " searched by their keys and not their text")
                + (query.hasPatientKey() ? "" : ", among the records that " + scope);
    }

    private String formatOmissions() {
        return omissions.stream()
                .collect(Collectors.groupingBy(
                        Omission::kind,
                        TreeMap::new,
                        Collectors.mapping(LookupVerdict::formatOmission, Collectors.joining("; "))))
                .entrySet()
                .stream()
                .map(kind -> kind.getKey().getDescription()
                        + (kind.getValue().isEmpty() ? "" : " (" + kind.getValue() + ")"))
                .collect(Collectors.joining("; "));
    }

    private static String formatOmission(Omission omission) {
        List<String> parts = new ArrayList<>();
        if (omission.member() != null) {
            parts.add(omission.count() + " of " + omission.member());
        } else if (omission.count() > 0) {
            parts.add(omission.count() + " entries");
        }
        if (omission.source() != null) {
            parts.add("source " + quoteText(omission.source()));
        }
        if (omission.shard() != null) {
            parts.add(
                    omission.index() == null
                            ? "shard " + omission.shard()
                            : "from shard " + omission.shard() + " index " + omission.index());
        }
        if (!omission.detail().isEmpty()) {
            parts.add(omission.detail());
        }
        return String.join(", ", parts);
    }

    private static String formatNames(String prefix, List<String> names) {
        return names.isEmpty()
                ? ""
                : names.stream().map(LookupVerdict::quoteText).collect(Collectors.joining(", ", prefix, ""));
    }

    private static String quoteText(String text) {
        return Bytes.wrap(Json.formatLine(text)).toUtf8();
    }
}
