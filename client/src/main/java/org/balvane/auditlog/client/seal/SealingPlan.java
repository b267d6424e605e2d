package org.balvane.auditlog.client.seal;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The sealing session of each record of a {@link ReplaySealer}. Immutable.
 *
 * @param sessions each seals the records from its ordinal up to that of the next
 * @param replaced null unless a node may still hold records that another plan sealed; that plan may have replaced others, at no later ordinal
 */
record SealingPlan(
        NavigableMap<Long, SealingSession> sessions,
        @Nullable Replaced replaced) {
    static final SealingPlan EMPTY = new SealingPlan(new TreeMap<>(), null);

    /** The two plans first differ at {@code ordinal}. Leaves are chained, so the one that is saved there excludes the other. */
    record Replaced(long ordinal, SealingPlan plan) {}

    /** {@code text} is a result of {@link #format}. */
    static SealingPlan parse(String text, Sealer sealer) {
        String[] parts = text.split(";", 3);
        NavigableMap<Long, SealingSession> sessions = new TreeMap<>();
        for (String session : parts[0].split(",", -1)) {
            int colonIndex = session.indexOf(':');
            sessions.put(
                    colonIndex < 0 ? 0 : Long.parseLong(session.substring(0, colonIndex)),
                    sealer.importSession(Bytes.fromBase64(session.substring(colonIndex + 1))));
        }
        return new SealingPlan(
                sessions, parts.length < 3 ? null : new Replaced(Long.parseLong(parts[1]), parse(parts[2], sealer)));
    }

    /**
     * Returns the secrets with which a later process seals the same entries again. Each is in base64, and follows its first ordinal
     * and a colon unless that is 0; commas separate them. The fields of {@link #replaced} follow a semicolon each.
     */
    String format() {
        return sessions.entrySet().stream()
                        .map(session -> (session.getKey() == 0 ? "" : session.getKey() + ":")
                                + session.getValue().exportSecret().toBase64())
                        .collect(Collectors.joining(","))
                + (replaced == null
                        ? ""
                        : ";" + replaced.ordinal() + ";" + replaced.plan().format());
    }

    /** The first session also seals the ordinals before its own. */
    SealingSession getSession(long ordinal) {
        return sessions.floorEntry(Math.max(ordinal, sessions.firstKey())).getValue();
    }

    /** Returns whether every record from {@code firstOrdinal} on has the recipients and the author of {@code session}. */
    boolean isSealedLike(long firstOrdinal, SealingSession session) {
        return getSession(firstOrdinal).isSealedLike(session)
                && sessions.tailMap(firstOrdinal).values().stream().allMatch(session::isSealedLike);
    }

    SealingPlan withSession(long firstOrdinal, SealingSession session) {
        NavigableMap<Long, SealingSession> updated = new TreeMap<>(sessions.headMap(firstOrdinal));
        updated.put(firstOrdinal, session);
        return new SealingPlan(updated, replaced);
    }

    /** Drops the sessions that seal only records before {@code ordinal}. */
    SealingPlan withoutSessionsBefore(long ordinal) {
        Long firstOrdinal = sessions.floorKey(ordinal);
        return firstOrdinal == null ? this : new SealingPlan(new TreeMap<>(sessions.tailMap(firstOrdinal)), replaced);
    }

    SealingPlan withReplaced(@Nullable Replaced other) {
        return new SealingPlan(sessions, other);
    }

    /** Returns the newest replaced plan that first differs from its successor at {@code ordinal}, or null if there is none. */
    @Nullable
    SealingPlan findReplaced(long ordinal) {
        if (replaced == null) {
            return null;
        }
        return replaced.ordinal() == ordinal ? replaced.plan() : replaced.plan().findReplaced(ordinal);
    }

    /** Drops the replaced plans that differ from this one in its first {@code savedCount} records. */
    SealingPlan withoutExcluded(long savedCount) {
        return withReplaced(
                replaced == null || replaced.ordinal() < savedCount
                        ? null
                        : new Replaced(replaced.ordinal(), replaced.plan().withoutExcluded(savedCount)));
    }
}
