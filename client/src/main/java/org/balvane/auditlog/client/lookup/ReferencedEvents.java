package org.balvane.auditlog.client.lookup;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.event.EventReference;
import org.balvane.auditlog.client.lookup.Finding.Caveat;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.index.EntryClass;

/**
 * The events with many patients that one lookup has met as an {@link EventReference}. Each lies under its first patient's key, where a
 * search through the index skips it, so it must be fetched afterwards. Thread-safe.
 */
public final class ReferencedEvents {
    /** More of their events would not fit in the memory of a lookup either. */
    private static final int MAX_REFERENCE_COUNT = 100_000;

    private final Set<Bytes> queriedKeys;
    private final Map<EventReference, Target> targets = new HashMap<>();

    /** The indexes of the entries that were read, in the shard of their key. */
    private final Map<EventReference, Set<Long>> foundIndexes = new HashMap<>();

    /** Equal events are separate records, so the key with the most references gives their number. */
    private record Target(EntryMetadata firstEntry, Map<Bytes, Integer> countsByKey) {}

    /** An event that has not been read yet, and the log time of a reference to it. */
    public record MissingEvent(EventReference reference, long timeMillis) {}

    ReferencedEvents(Collection<Bytes> queriedKeys) {
        this.queriedKeys = Set.copyOf(queriedKeys);
    }

    /** Notes an entry that is a reference under a queried key. Returns false if there are too many. */
    boolean addReference(EntryMetadata entry, EntryView view) {
        EventReference reference =
                view.isReadable() && queriedKeys.contains(view.key()) ? EventReference.parse(view.data()) : null;
        if (reference == null) {
            return true;
        }
        synchronized (this) {
            if (targets.size() >= MAX_REFERENCE_COUNT && !targets.containsKey(reference)) {
                return false;
            }
            targets.computeIfAbsent(reference, _ -> new Target(entry, new HashMap<>()))
                    .countsByKey()
                    .merge(view.key().copy(), 1, Integer::sum);
            return true;
        }
    }

    /** Notes an entry that concerns the query, which a reference in any shard may name. */
    void addMatch(EntryMetadata entry, EntryView view) {
        if (view.isReadable() && !queriedKeys.isEmpty() && EntryClass.mayHoldEvent(view.data())) {
            addIndex(new EventReference(view.key().copy(), Hash.compute(view.data())), entry.index(), false);
        }
    }

    /** Returns whether a reference names the entry, and it has not been read before. */
    boolean addFetched(EntryMetadata entry, EntryView view) {
        return view.isReadable()
                && addIndex(new EventReference(view.key().copy(), Hash.compute(view.data())), entry.index(), true);
    }

    synchronized List<MissingEvent> listMissing(Predicate<Bytes> isSelectedKey) {
        return targets.entrySet().stream()
                .filter(target -> isSelectedKey.test(target.getKey().key()) && isMissing(target))
                .map(target -> new MissingEvent(
                        target.getKey(), target.getValue().firstEntry().timeMillis()))
                .toList();
    }

    /** An event and its references can be saved far apart, so the searched range may have only a reference. */
    synchronized void reportMissing(OmissionCounter omissions) {
        Caveat caveat = new Caveat(
                Omission.Kind.UNSEARCHED, null, "a reference to an event outside the searched range", null, null);
        targets.entrySet().stream()
                .filter(this::isMissing)
                .forEach(target -> omissions.addCaveat(target.getValue().firstEntry(), caveat));
    }

    private boolean isMissing(Map.Entry<EventReference, Target> target) {
        return foundIndexes.getOrDefault(target.getKey(), Set.of()).size()
                < Collections.max(target.getValue().countsByKey().values());
    }

    private synchronized boolean addIndex(EventReference event, long index, boolean needsReference) {
        return (targets.containsKey(event) || (!needsReference && foundIndexes.size() < MAX_REFERENCE_COUNT))
                && foundIndexes.computeIfAbsent(event, _ -> new HashSet<>()).add(index);
    }
}
