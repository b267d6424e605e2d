package org.balvane.auditlog.client.lookup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.lookup.Finding.Caveat;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.client.seal.KeyTagger;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.index.EntryGroup;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunHeader.Row;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries of a verified index run a {@link ShardSearch} must read, and reports the others that a scan would have counted
 * as omissions. It trusts only what the reader's own member has declared about its sealed entries. Not thread-safe.
 */
public final class IndexPlanner {
    /** Each name costs the read of an entry. */
    private static final int MAX_NAMED_SOURCE_COUNT = 10;

    /** The reader's member, and the taggers whose tags its node may learn. */
    public record Owner(int member, List<KeyTagger> taggers) {}

    /**
     * The entries to read in a run: those under a stored key with one of {@code keyPrefixes}, and all of {@code kinds}.
     *
     * @param entryCount the number of entries of {@code kinds}
     * @param unreadRows the rows whose entries are omissions
     */
    public record RunPlan(Set<Long> keyPrefixes, Set<EntryGroup.Kind> kinds, long entryCount, List<Row> unreadRows) {
        public boolean selectsEntry(LogEntry entry) {
            Bytes key = entry.getLeaf().key();
            return keyPrefixes.contains(Postings.computePrefix(key))
                    || kinds.contains(EntryGroup.classifyEntry(
                                    entry.getLeaf().producer().member(), new Entry(key, entry.getData()))
                            .kind());
        }
    }

    public interface EntryReader {
        /** Returns null if no node holds the entry. */
        @Nullable
        LogEntry readEntry(long index) throws IOException, VerificationException, InterruptedException;
    }

    private record CompletedRun(long endIndex, RunPlan plan) {}

    private enum Action {
        SKIP,
        READ,
        REPORT_UNOPENED,
        REPORT_UNKEYED
    }

    private final ShardSearch search;
    private final LookupQuery query;
    private final EntryClassifier classifier;
    private final Opener opener;
    private final OmissionCounter omissions;
    private final MemberNames names;
    private final Owner owner;
    private final Set<Integer> tagSecretIds;
    private final Set<Long> plainPrefixes;
    private final Set<Long> tagPrefixes;

    /** Of the keys whose records are no omissions: the query's, which are read, and the excluded sources'. */
    private final Set<Long> exemptPrefixes = new HashSet<>();

    /** The parts of runs that were not scanned, by their first index. */
    private final NavigableMap<Long, CompletedRun> completedRuns = new TreeMap<>();

    private final Map<EntryGroup, Row> unreadRows = new LinkedHashMap<>();

    IndexPlanner(
            ShardSearch search,
            EntryClassifier classifier,
            OmissionCounter omissions,
            ConfigurationChain configurations,
            Owner owner) {
        this.search = search;
        this.classifier = classifier;
        this.omissions = omissions;
        this.owner = owner;
        query = search.getQuery();
        opener = classifier.getOpener();
        names = new MemberNames(configurations);
        tagSecretIds = owner.taggers().stream().map(KeyTagger::getSecretId).collect(Collectors.toSet());
        List<Bytes> keys = classifier.listIndexKeys().stream()
                .filter(key ->
                        Entry.computeShard(key, configurations.getNewest().shardCount()) == search.getShard())
                .toList();
        plainPrefixes = computePrefixes(keys.stream());
        tagPrefixes = computePrefixes(computeTags(keys));
        List<Bytes> sources =
                query.excludedSources().stream().map(Bytes::fromUtf8).toList();
        Stream.of(plainPrefixes, tagPrefixes, computePrefixes(Stream.concat(sources.stream(), computeTags(sources))))
                .forEach(exemptPrefixes::addAll);
    }

    /** Plans the indexes of {@code run} from {@code firstIndex} to before {@code endIndex}. */
    public RunPlan planRun(RunHeader run, long firstIndex, long endIndex) {
        List<Row> rows = run.rows().stream()
                .filter(row -> row.lastIndex() >= firstIndex && row.firstIndex() < endIndex)
                .filter(row -> isInScope(row.group().kind().member()))
                .toList();
        Set<Long> keyPrefixes = new LinkedHashSet<>();
        Set<EntryGroup.Kind> kinds = new LinkedHashSet<>();
        for (Row row : rows) {
            keyPrefixes.addAll(row.group().kind().isSealed() ? tagPrefixes : plainPrefixes);
            if (selectAction(row) == Action.READ) {
                kinds.add(row.group().kind());
            }
        }
        Map<Boolean, List<Row>> rowsByRead = rows.stream()
                .collect(Collectors.partitioningBy(
                        row -> kinds.contains(row.group().kind())));
        return new RunPlan(
                keyPrefixes,
                kinds,
                rowsByRead.getOrDefault(true, List.of()).stream()
                        .mapToLong(Row::entryCount)
                        .sum(),
                rowsByRead.getOrDefault(false, List.of()).stream()
                        .filter(row -> selectAction(row) != Action.SKIP)
                        .toList());
    }

    /** Returns the prefixes of the stored keys under which the reader's member seals {@code key}. */
    public Set<Long> computeTagPrefixes(Bytes key) {
        return computePrefixes(computeTags(List.of(key)));
    }

    /** Returns the first index of a completed run. There must be one. */
    public long getFirstPlannedIndex() {
        return completedRuns.firstKey();
    }

    public long getPlannedEndIndex() {
        return completedRuns.lastEntry().getValue().endIndex();
    }

    boolean hasSkipped(LogEntry entry) {
        Map.Entry<Long, CompletedRun> run = completedRuns.floorEntry(entry.getIndex());
        return run != null
                && entry.getIndex() < run.getValue().endIndex()
                && !run.getValue().plan().selectsEntry(entry);
    }

    /** Notes that the entries from {@code firstIndex} to before {@code endIndex} were searched by {@code plan}, and not scanned. */
    public void completeRun(RunPlan plan, long firstIndex, long endIndex) {
        completedRuns.put(firstIndex, new CompletedRun(endIndex, plan));
        search.addIndexedCount(endIndex - firstIndex);
        plan.unreadRows().forEach(row -> unreadRows.merge(row.group(), row, Row::add));
    }

    /** Reports the omissions of all completed runs. A run that the range only overlaps counts with all its entries. */
    public void reportOmissions(EntryReader reader) throws IOException, VerificationException, InterruptedException {
        List<Row> rows = new ArrayList<>(unreadRows.values());
        rows.sort(Comparator.comparingLong(Row::entryCount).reversed());
        int namedCount = 0;
        for (Row row : rows) {
            boolean isUnkeyed = selectAction(row) == Action.REPORT_UNKEYED;
            boolean isNamed =
                    isUnkeyed && row.group().keyPrefix() != EntryGroup.ANY_KEY && namedCount++ < MAX_NAMED_SOURCE_COUNT;
            String memberName = findNameInScope(row, reader);
            if (memberName != null && (isUnkeyed || !query.isEarlierName(memberName))) {
                omissions.addCaveats(
                        memberName,
                        search.getShard(),
                        row.firstIndex(),
                        row.entryCount(),
                        Caveat.create(
                                isUnkeyed ? Omission.Kind.UNKEYED : Omission.Kind.UNOPENED,
                                isNamed ? readSourceName(row, reader) : null,
                                null));
            }
        }
    }

    private Action selectAction(Row row) {
        EntryGroup group = row.group();
        if (search.isGapSearch()) {
            return !group.kind().isSealed() && group.kind().entryClass() == EntryClass.UNDECLARED
                    ? Action.READ
                    : Action.SKIP;
        }
        if (group.kind().isSealed()) {
            if (group.recipientIds().length() > 0 && !opener.isRecipient(group.recipientIds())) {
                return Action.REPORT_UNOPENED;
            }
            if (group.kind().member() != owner.member() || !tagSecretIds.contains(group.tagSecretId())) {
                return Action.READ;
            }
        }
        return switch (group.kind().entryClass()) {
            case UNDECLARED -> Action.READ;
            // An event can hold another kind of key in any field, or as an identifier of any system.
            case EVENT -> query.hasOnlyPatientKeys() ? Action.SKIP : Action.READ;
            case PATIENT_RECORD -> Action.SKIP;
            case KEYED_RECORD -> query.hasPatientKey() ? selectUnkeyedAction(row) : Action.SKIP;
            case SOURCE_RECORD -> query.hasPatientKey() ? selectUnkeyedAction(row) : Action.READ;
        };
    }

    private Action selectUnkeyedAction(Row row) {
        return query.excludedSources().contains(LookupQuery.ALL_SOURCES)
                        || exemptPrefixes.contains(row.group().keyPrefix())
                        || row.lastIndex() < search.getFirstUntimedIndex()
                ? Action.SKIP
                : Action.REPORT_UNKEYED;
    }

    private boolean isInScope(int member) {
        return query.members().isEmpty()
                || names.listNames(member).stream().anyMatch(name -> query.includesMember(member, name));
    }

    /** Returns the name of an organization in the query's scope that may have appended an entry of {@code row}, or null. */
    private @Nullable String findNameInScope(Row row, EntryReader reader)
            throws IOException, VerificationException, InterruptedException {
        int member = row.group().kind().member();
        List<String> candidates = names.listNames(member);
        if (candidates.size() > 1) {
            LogEntry first = reader.readEntry(row.firstIndex());
            LogEntry last = reader.readEntry(row.lastIndex());
            if (first != null && last != null) {
                candidates = candidates.subList(
                        Math.max(0, candidates.indexOf(first.getMetadata().memberName())),
                        candidates.lastIndexOf(last.getMetadata().memberName()) + 1);
            }
        }
        return candidates.stream()
                .filter(name -> query.includesMember(member, name))
                .min(Comparator.comparing(query::isEarlierName))
                .orElse(null);
    }

    private @Nullable String readSourceName(Row row, EntryReader reader)
            throws IOException, VerificationException, InterruptedException {
        LogEntry entry = reader.readEntry(row.firstIndex());
        EntryView view = entry == null ? null : opener.open(entry);
        if (view == null || !view.isReadable()) {
            return null;
        }
        if (row.group().kind().entryClass() == EntryClass.SOURCE_RECORD) {
            classifier.addDeclaredSource(view.key().toUtf8());
        }
        return view.key().toUtf8();
    }

    private Stream<Bytes> computeTags(Collection<Bytes> keys) {
        return owner.taggers().stream().flatMap(tagger -> keys.stream().map(tagger::computeTag));
    }

    private static Set<Long> computePrefixes(Stream<Bytes> storedKeys) {
        return storedKeys.map(Postings::computePrefix).collect(Collectors.toSet());
    }
}
