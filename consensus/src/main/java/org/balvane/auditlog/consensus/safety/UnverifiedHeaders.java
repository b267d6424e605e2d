package org.balvane.auditlog.consensus.safety;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/**
 * The headers that arrived before the keys of their epoch, by sender. Any may be forged, so none excludes another from its
 * slot. When the capacity is exceeded, the sender with the most headers loses the one that is furthest ahead.
 */
final class UnverifiedHeaders {
    record Entry(HeldHeader held, int sender) {}

    private final IntSupplier capacity;
    private final Set<SignedHeader> headers = new HashSet<>();

    /** No group is empty. They are in the order of their turns. */
    private final SequencedMap<Integer, NavigableSet<HeldHeader>> groupsBySender = new LinkedHashMap<>();

    UnverifiedHeaders(IntSupplier capacity) {
        this.capacity = capacity;
    }

    void add(HeldHeader held, int sender) {
        if (!headers.add(held.signed)) {
            return;
        }
        groupsBySender
                .computeIfAbsent(sender, _ -> new TreeSet<>(HeldHeader.LOG_ORDER))
                .add(held);
        if (headers.size() > capacity.getAsInt()) {
            Map.Entry<Integer, NavigableSet<HeldHeader>> largest = groupsBySender.entrySet().stream()
                    .max(Comparator.comparingInt(group -> group.getValue().size()))
                    .orElseThrow();
            remove(new Entry(largest.getValue().last(), largest.getKey()));
        }
    }

    /** Removes and returns the lowest header up to {@code epoch}, of each sender in turn. */
    @Nullable
    Entry pollVerifiable(int epoch) {
        for (Map.Entry<Integer, NavigableSet<HeldHeader>> group : groupsBySender.entrySet()) {
            Entry first = new Entry(group.getValue().first(), group.getKey());
            if (first.held.getHeader().epoch() <= epoch) {
                remove(first);
                return first;
            }
        }
        return null;
    }

    Stream<HeldHeader> streamHeaders() {
        return groupsBySender.values().stream().flatMap(NavigableSet::stream);
    }

    /** Also ends the turn of the entry's sender. */
    private void remove(Entry entry) {
        headers.remove(entry.held.signed);
        NavigableSet<HeldHeader> group = Objects.requireNonNull(groupsBySender.remove(entry.sender));
        group.remove(entry.held);
        if (!group.isEmpty()) {
            groupsBySender.putLast(entry.sender, group);
        }
    }
}
