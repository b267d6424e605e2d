package org.balvane.auditlog.client.lookup;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.client.lookup.EntryClassifier.Classification;
import org.balvane.auditlog.client.lookup.Finding.Candidate;
import org.balvane.auditlog.client.lookup.Finding.Caveat;
import org.balvane.auditlog.client.lookup.Finding.Mismatch;
import org.balvane.auditlog.client.lookup.Finding.Origin;
import org.balvane.auditlog.client.lookup.Omission.Kind;
import org.balvane.auditlog.client.lookup.PartJoiner.Part;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GapNotice;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Lookup} in one shard. It applies the query's members and periods to the entries that a {@link SearchableLog} passes. */
public final class ShardSearch {
    /** An entry can be a thousand times longer once it is opened, so only this many are open at a time. */
    private static final int CHUNK_ENTRY_COUNT = 128;

    /** The source whose exclusion takes the possible losses of disaster recoveries out of the scope. The wildcard does not match it. */
    private static final String RECOVERY_SOURCE = "disaster-recovery";

    /** Finds the start of the entries that may have been saved at or after a time. */
    public interface StartFinder {
        RangeStart findRangeStart(long sinceMillis) throws IOException, VerificationException, InterruptedException;
    }

    private final int shard;
    private final int shardCount;
    private final boolean isKeyShard;
    private final LookupQuery query;
    private final EntryClassifier classifier;
    private final MatchCollector collector;
    private final OmissionCounter omissions;
    private final ReferencedEvents references;
    private final Supplier<ConfigurationChain> configurations;
    private final PartJoiner joiner = new PartJoiner();
    private RangeStart start = RangeStart.LOG_START;
    private long endIndex;
    private @Nullable Instant archiveEnd;

    /** An entry before this index that states no time happened before the event period. */
    private long firstUntimedIndex;

    private long indexedCount;
    private @Nullable IndexPlanner planner;

    /** Whether only the gap entries of the range count. */
    private boolean isGapSearch;

    ShardSearch(
            int shard,
            int shardCount,
            LookupQuery query,
            EntryClassifier classifier,
            MatchCollector collector,
            OmissionCounter omissions,
            ReferencedEvents references,
            Supplier<ConfigurationChain> configurations) {
        this.configurations = configurations;
        this.references = references;
        this.shard = shard;
        this.shardCount = shardCount;
        this.query = query;
        this.classifier = classifier;
        this.collector = collector;
        this.omissions = omissions;
        isKeyShard = !query.keys().isEmpty()
                && shard == Entry.computeShard(query.keys().getFirst(), shardCount);
    }

    /** Returns the search of this shard for the result of {@link LookupQuery#createLaterGapQuery}. */
    ShardSearch createGapSearch(LookupQuery gapQuery) {
        ShardSearch search = new ShardSearch(
                shard, shardCount, gapQuery, classifier, collector, omissions, references, configurations);
        search.isGapSearch = true;
        return search;
    }

    boolean isGapSearch() {
        return isGapSearch;
    }

    public int getShard() {
        return shard;
    }

    public LookupQuery getQuery() {
        return query;
    }

    /** Returns whether this is the shard of the query's first key. A lookup fails if it cannot read that one at all. */
    public boolean isKeyShard() {
        return isKeyShard;
    }

    /** Returns the routing keys and tags to search in this shard's index. */
    public List<Bytes> listStoredKeys() {
        return classifier.getStoredKeys().stream()
                .filter(key -> Entry.computeShard(key, shardCount) == shard)
                .toList();
    }

    /**
     * Sets the range to search, and returns its start. It ends at {@code treeSize}, or at the log time that ends the save period.
     *
     * @param archiveEnd the log time at which the shard ends, if it is that of an archive
     */
    public RangeStart startRange(long treeSize, @Nullable Instant archiveEnd, StartFinder finder)
            throws IOException, VerificationException, InterruptedException {
        this.archiveEnd = archiveEnd;
        start = finder.findRangeStart(query.savePeriod().getSinceMillis());
        RangeStart eventStart = finder.findRangeStart(query.eventPeriod().getSinceMillis());
        firstUntimedIndex = eventStart.index();
        endIndex = treeSize;
        reportRecoveries(Math.max(start.epoch(), eventStart.epoch()), finder);
        return start;
    }

    /** The log cannot show what a recovery has lost, so each one after {@code startEpoch} and before the range's end is an omission. */
    private void reportRecoveries(int startEpoch, StartFinder finder)
            throws IOException, VerificationException, InterruptedException {
        if (isGapSearch || query.excludedSources().contains(RECOVERY_SOURCE)) {
            return;
        }
        ConfigurationChain chain = configurations.get();
        for (int epoch = startEpoch + 1; epoch <= chain.findRecoveryEpoch(shard); epoch++) {
            RecoveryPoint point = chain.getConfiguration(epoch).extension().findRecoveryPoint(shard);
            if (point != null
                    && endIndex >= point.certifiedSize()
                    && (query.savePeriod().until() == null
                            || finder.findRangeStart(query.savePeriod().getUntilMillis())
                                            .laterIndex()
                                    >= point.certifiedSize())) {
                omissions.addOmission(new Omission(
                        Kind.LOST, null, RECOVERY_SOURCE, 0, shard, point.certifiedSize(), "epoch " + epoch));
            }
        }
    }

    /** Returns the planner for a search of this shard through a verified index. */
    public IndexPlanner createPlanner(ConfigurationChain configurations, IndexPlanner.Owner owner) {
        planner = new IndexPlanner(this, classifier, omissions, configurations, owner);
        return planner;
    }

    /** Returns the planner if the search went through a verified index, and else null. */
    public @Nullable IndexPlanner getPlanner() {
        return planner;
    }

    /** Lists the referenced events of this shard that the index may have skipped. It is complete once every shard has been searched. */
    public List<ReferencedEvents.MissingEvent> listMissingEvents() {
        return planner == null || indexedCount == 0 || !query.hasOnlyPatientKeys()
                ? List.of()
                : references.listMissing(key -> Entry.computeShard(key, shardCount) == shard);
    }

    /** Searches those of {@code entries} that are missing events, in any order. */
    public void addReferencedEntries(List<LogEntry> entries) throws IOException, InterruptedException {
        for (LogEntry entry : entries) {
            EntryView view = classifier.getOpener().open(entry);
            if (references.addFetched(entry.getMetadata(), view) && planner != null && planner.hasSkipped(entry)) {
                addPage(List.of(entry));
                finishRange();
            }
        }
    }

    /** Reports that {@code entryCount} entries from {@code firstIndex} on were not searched. */
    public void addUnsearched(long firstIndex, long entryCount, String reason) {
        omissions.addOmission(new Omission(Kind.UNSEARCHED, null, null, entryCount, shard, firstIndex, reason));
    }

    /** Reports that a part of unknown size was not searched. */
    public void addUnsearched(String reason) {
        omissions.addOmission(Omission.create(Kind.UNSEARCHED, shard, reason));
    }

    public boolean isInRange(long index, long timeMillis) {
        return index >= start.index()
                && index < endIndex
                && timeMillis < query.savePeriod().getUntilMillis();
    }

    /** Searches a page of verified entries. Pages must come in index order. */
    public void addPage(List<LogEntry> page) throws IOException, InterruptedException {
        addCandidates(page.parallelStream()
                .filter(entry -> inspectEntry(
                        entry.getMetadata(), entry.getAuthor(), entry.getLeaf().key(), entry.getData()))
                .toList());
    }

    /**
     * Returns whether an entry may be a match, and must then go to {@link #addCandidates}. Otherwise it has been counted for the
     * verdict. Thread-safe, and independent of order.
     */
    public boolean inspectEntry(EntryMetadata entry, Author author, Bytes storedKey, Bytes data) {
        if (!isInScope(entry)) {
            return false;
        }
        if (isGapSearch) {
            if (storedKey.equals(GapNotice.KEY)
                    && entry.timeMillis() >= query.savePeriod().getSinceMillis()
                    && !classifier.getStoredKeys().contains(storedKey)) {
                noteFindings(entry, classifier.classifyEntry(storedKey, data, author, entry.memberName()));
            }
            return false;
        }
        if (classifier.getStoredKeys().contains(storedKey)) {
            return true;
        }
        Classification classification = classifier.classifyEntry(storedKey, data, author, entry.memberName());
        List<Finding> findings = classification.findings();
        if (findings.stream().anyMatch(Candidate.class::isInstance)) {
            return true;
        }
        noteFindings(entry, classification);
        return false;
    }

    /** Searches entries that {@link #inspectEntry} or an index selected, in index order. */
    public void addCandidates(List<LogEntry> entries) throws IOException, InterruptedException {
        for (List<LogEntry> chunk : entries.stream()
                .filter(entry -> isInScope(entry.getMetadata()))
                .gather(Gatherers.windowFixed(CHUNK_ENTRY_COUNT))
                .toList()) {
            List<Classification> classifications = chunk.parallelStream()
                    .map(entry -> classifier.classifyEntry(
                            entry.getLeaf().key(),
                            entry.getData(),
                            entry.getAuthor(),
                            entry.getMetadata().memberName()))
                    .toList();
            for (int index = 0; index < chunk.size(); index++) {
                addGroups(joiner.addPart(new Part(chunk.get(index).getMetadata(), classifications.get(index))));
            }
        }
    }

    /** Searches the parts of records whose ends the range does not have. */
    void finishRange() throws IOException, InterruptedException {
        addGroups(joiner.removeGroups());
    }

    long getFirstUntimedIndex() {
        return firstUntimedIndex;
    }

    public void addIndexedCount(long entryCount) {
        indexedCount += entryCount;
    }

    LookupVerdict.ShardRange getRange() {
        return new LookupVerdict.ShardRange(
                shard, Math.min(start.index(), endIndex), endIndex, indexedCount, archiveEnd);
    }

    private boolean isInScope(EntryMetadata entry) {
        return isInRange(entry.index(), entry.timeMillis())
                && query.includesMember(entry.producer().member(), entry.memberName());
    }

    private void addGroups(List<List<Part>> groups) throws IOException, InterruptedException {
        for (List<Part> parts : groups) {
            Part first = parts.getFirst();
            EntryView view = first.classification().view();
            Bytes record = parts.size() == 1 ? null : PartJoiner.joinParts(parts);
            if (record != null && KeyMatcher.isPatientOfRecord(view.key(), record)) {
                addFindings(
                        first.entry(),
                        classifier.classifyJoined(view, record, first.entry().memberName()));
                parts.forEach(part -> collector.addSearchedPart(part.entry(), part.getData()));
            } else {
                for (Part part : parts) {
                    addFindings(part.entry(), part.classification());
                }
            }
        }
    }

    private void addFindings(EntryMetadata entry, Classification classification)
            throws IOException, InterruptedException {
        noteFindings(entry, classification);
        for (Finding finding : classification.findings()) {
            if (finding instanceof Candidate candidate) {
                addCandidate(entry, classification, candidate);
            }
        }
    }

    /** Counts everything of an entry that is independent of order. */
    private void noteFindings(EntryMetadata entry, Classification classification) {
        EntryView view = classification.view();
        if (!references.addReference(entry, view)) {
            omissions.addCaveat(entry, Caveat.create(Kind.OVER_LIMIT, null, null));
        }
        if (!classification.findings().isEmpty()) {
            references.addMatch(entry, view);
        }
        for (Finding finding : classification.findings()) {
            switch (finding) {
                case Caveat caveat -> {
                    if (mayBeInEventPeriod(entry, caveat.time())) {
                        collector.addCaveat(entry, view.key(), caveat);
                    }
                }
                case Candidate candidate -> addOrigins(entry, candidate.origins());
                case Mismatch mismatch -> addOrigins(entry, mismatch.origins());
            }
        }
    }

    private void addOrigins(EntryMetadata entry, List<Origin> origins) {
        origins.forEach(origin -> collector.addOrigin(origin, entry.memberName()));
    }

    private void addCandidate(EntryMetadata entry, Classification classification, Candidate candidate)
            throws IOException, InterruptedException {
        if (!mayBeInEventPeriod(entry, candidate.time())) {
            return;
        }
        boolean isUntimed = candidate.time() == null;
        if (isUntimed && entry.timeMillis() >= query.eventPeriod().getUntilMillis()) {
            omissions.addCaveat(entry, Caveat.create(Kind.UNTIMED, null, null));
            return;
        }
        boolean isEarly = entry.timeMillis() < query.savePeriod().getSinceMillis()
                || (isUntimed && entry.timeMillis() < query.eventPeriod().getSinceMillis());
        collector.addCandidate(entry, classification.view(), candidate, isKeyShard, isEarly);
    }

    /** Of a record without a time it is known only that it happened before it was saved. */
    private boolean mayBeInEventPeriod(EntryMetadata entry, @Nullable TimeSpan time) {
        return time == null
                ? entry.index() >= firstUntimedIndex
                : query.eventPeriod().overlaps(time);
    }
}
