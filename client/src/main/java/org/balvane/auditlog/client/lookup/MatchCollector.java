package org.balvane.auditlog.client.lookup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.lookup.Finding.Candidate;
import org.balvane.auditlog.client.lookup.Finding.Caveat;
import org.balvane.auditlog.client.lookup.Finding.Origin;
import org.balvane.auditlog.client.lookup.Omission.Kind;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.jspecify.annotations.Nullable;

/**
 * Decides which candidates of one lookup are matches. A record with several keys is stored once under each, and is one match. An
 * id without a server is one person only if it has one origin. Neither is known before every shard is searched, so such
 * candidates wait in memory: reading them again would show the nodes which entries belong together. Thread-safe.
 */
final class MatchCollector {
    private static final long MAX_DEFERRED_BYTES = 96 << 20;

    /** The size of a deferred finding without its data. */
    private static final int DEFERRED_OVERHEAD_BYTES = 512;

    private static final int MAX_ORIGIN_COUNT = 1000;

    private static final Comparator<Deferred> LOG_ORDER = Comparator.comparing(
            deferred -> deferred.match().metadata(),
            Comparator.comparingLong(EntryMetadata::timeMillis)
                    .thenComparingInt(EntryMetadata::shard)
                    .thenComparingLong(EntryMetadata::index)
                    .thenComparing(EntryMetadata::eventIndex, Comparator.nullsFirst(Comparator.naturalOrder())));

    /**
     * Equal for the copies of one record, and for equal records of one producer.
     *
     * @param onlyKey the routing key of a record that has no copy under another, or else null
     */
    private record RecordId(
            ProducerId producer, Hash contentHash, @Nullable Bytes onlyKey) {}

    private record Copy(RecordId id, Bytes key) {}

    private record Deferred(Match match, Copy copy, boolean isEarly, List<Origin> origins) {}

    private record DeferredCaveat(EntryMetadata entry, RecordId id, Caveat caveat) {}

    private final KeyMatcher matcher;
    private final List<Bytes> routingKeys;
    private final OmissionCounter omissions;
    private final Match.Sink sink;
    private final List<Deferred> deferredMatches = new ArrayList<>();
    private final List<DeferredCaveat> deferredCaveats = new ArrayList<>();
    private final Map<Hash, Bytes> deferredData = new HashMap<>();
    private final Map<RecordId, Integer> matchCounts = new HashMap<>();
    private final Set<RecordId> searchedParts = new HashSet<>();
    private final Map<String, Set<Origin>> originsByQueryPart = new HashMap<>();

    /** The key whose matches go to the sink at once, in index order, until one of them has to wait. */
    private @Nullable Bytes streamedKey;

    private long deferredBytes;
    private long matchCount;
    private long earlyMatchCount;

    MatchCollector(KeyMatcher matcher, OmissionCounter omissions, Match.Sink sink) {
        this.matcher = matcher;
        this.omissions = omissions;
        this.sink = sink;
        routingKeys = matcher.listRoutingKeys();
        streamedKey = routingKeys.size() == 1 ? routingKeys.getFirst() : null;
    }

    /** Notes the origin of a queried id, also outside the period. */
    synchronized void addOrigin(Origin origin, String memberName) {
        if (origin.isOfPatient()) {
            addOrigin(Origin.createForRecord(memberName), memberName);
        }
        Set<Origin> origins = originsByQueryPart.computeIfAbsent(origin.queryPart(), _ -> new HashSet<>());
        if (origins.size() < MAX_ORIGIN_COUNT || !origin.isServer()) {
            origins.add(origin);
        }
    }

    /**
     * Takes the candidates of each shard in index order.
     *
     * @param isInKeyShard whether the entry is in the shard of the first routing key
     * @param isEarly whether it was selected by a log time before the period
     */
    synchronized void addCandidate(
            EntryMetadata entry, EntryView view, Candidate candidate, boolean isInKeyShard, boolean isEarly)
            throws IOException, InterruptedException {
        EntryMetadata metadata = entry.withEventIndex(candidate.eventIndex());
        boolean isOpen = view.isReadable();
        if (streamedKey != null && isInKeyShard && (!isOpen || view.key().equals(streamedKey))) {
            if (candidate.origins().isEmpty()) {
                if (isOpen && matcher.mayRecognizeCopy(candidate.data()) && reserveMemory(0)) {
                    matchCounts.merge(computeId(entry, view.key(), candidate.data()), 1, Integer::sum);
                }
                passMatch(new Match(metadata, new EntryView(view.seal(), view.key(), candidate.data())), isEarly);
                return;
            }
            streamedKey = null;
        }
        RecordId id = computeId(entry, view.key(), candidate.data());
        if (!reserveMemory(
                deferredData.containsKey(id.contentHash())
                        ? 0
                        : candidate.data().length())) {
            omissions.addCaveat(entry, Caveat.create(Kind.OVER_LIMIT, null, null));
            return;
        }
        Bytes data = deferredData.computeIfAbsent(
                id.contentHash(), _ -> candidate.data().copy());
        Bytes key = view.key().copy();
        // The key of an entry with several events may be another patient's.
        Bytes shownKey = candidate.eventIndex() == null || routingKeys.contains(key)
                ? key
                : routingKeys.stream().findFirst().orElse(Bytes.EMPTY);
        deferredMatches.add(new Deferred(
                new Match(metadata, new EntryView(view.seal(), shownKey, data)),
                new Copy(id, key),
                isEarly,
                candidate.origins()));
    }

    /** Notes a part of a record that was searched whole, so that its copies under other keys are no omissions. */
    synchronized void addSearchedPart(EntryMetadata entry, Bytes data) {
        searchedParts.add(new RecordId(entry.producer(), Hash.compute(data), null));
    }

    void addCaveat(EntryMetadata entry, Bytes key, Caveat caveat) {
        Bytes data = caveat.data();
        if (data == null || omissions.isExcluded(caveat) || !deferCaveat(entry, computeId(entry, key, data), caveat)) {
            omissions.addCaveat(entry, caveat);
        }
    }

    /** Passes the deferred matches to the sink by log time, and counts the deferred caveats that are no copies of matches. */
    synchronized void flushDeferred() throws IOException, InterruptedException {
        deferredMatches.sort(Comparator.comparing((Deferred deferred) ->
                        !routingKeys.contains(deferred.copy().key()))
                .thenComparing(LOG_ORDER));
        Map<Copy, Integer> copyCounts = new HashMap<>();
        List<Deferred> matches = new ArrayList<>();
        for (Deferred deferred : deferredMatches) {
            // Equal records under one key are separate records, so the key with the most copies gives their number.
            RecordId id = deferred.copy().id();
            if (copyCounts.merge(deferred.copy(), 1, Integer::sum) <= matchCounts.getOrDefault(id, 0)) {
                continue;
            }
            matchCounts.merge(id, 1, Integer::sum);
            deferred.origins().stream()
                    .filter(this::isAmbiguous)
                    .findFirst()
                    .ifPresentOrElse(
                            origin -> omissions.addCaveat(
                                    deferred.match().metadata(),
                                    new Caveat(Kind.AMBIGUOUS, null, origin.describe(), null, null)),
                            () -> matches.add(deferred));
        }
        for (DeferredCaveat deferred : deferredCaveats) {
            RecordId id = deferred.id();
            if (!matchCounts.containsKey(id)
                    && !searchedParts.contains(new RecordId(id.producer(), id.contentHash(), null))) {
                omissions.addCaveat(deferred.entry(), deferred.caveat());
            }
        }
        matches.sort(LOG_ORDER);
        for (Deferred deferred : matches) {
            passMatch(deferred.match(), deferred.isEarly());
        }
    }

    synchronized long getMatchCount() {
        return matchCount;
    }

    synchronized long getEarlyMatchCount() {
        return earlyMatchCount;
    }

    private boolean isAmbiguous(Origin origin) {
        return originsByQueryPart.getOrDefault(origin.queryPart(), Set.of()).stream()
                .anyMatch(origin::isAmbiguousBeside);
    }

    private synchronized boolean deferCaveat(EntryMetadata entry, RecordId id, Caveat caveat) {
        // Caveats may take only half of the memory, so that they displace no ordinary result.
        return deferredBytes < MAX_DEFERRED_BYTES / 2
                && reserveMemory(0)
                && deferredCaveats.add(new DeferredCaveat(
                        entry, id, new Caveat(caveat.kind(), caveat.source(), caveat.detail(), null, null)));
    }

    private boolean reserveMemory(int dataBytes) {
        if (deferredBytes + DEFERRED_OVERHEAD_BYTES + dataBytes > MAX_DEFERRED_BYTES) {
            return false;
        }
        deferredBytes += DEFERRED_OVERHEAD_BYTES + dataBytes;
        return true;
    }

    private void passMatch(Match match, boolean isEarly) throws IOException, InterruptedException {
        matchCount++;
        earlyMatchCount += isEarly ? 1 : 0;
        sink.accept(match);
    }

    private static RecordId computeId(EntryMetadata entry, Bytes key, Bytes data) {
        return new RecordId(entry.producer(), Hash.compute(data), KeyMatcher.mayBeCopy(key, data) ? null : key.copy());
    }
}
