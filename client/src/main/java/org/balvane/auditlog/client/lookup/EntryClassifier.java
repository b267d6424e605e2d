package org.balvane.auditlog.client.lookup;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.client.lookup.Finding.Candidate;
import org.balvane.auditlog.client.lookup.Finding.Caveat;
import org.balvane.auditlog.client.lookup.Omission.Kind;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.client.seal.KeyTagger;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.index.EntryGroup;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.UnkeyedNotice;

/** Opens a stored entry, and tells sealed entries and gateways' notices from the records that a {@link KeyMatcher} compares. Thread-safe. */
final class EntryClassifier {
    private static final int MAX_DECLARED_SOURCE_COUNT = 10_000;

    record Classification(EntryView view, List<Finding> findings) {}

    private final KeyMatcher matcher;
    private final List<Bytes> routingKeys;
    private final Opener opener;

    /** The routing keys, and their tags under each of the reader's tag secrets. */
    private final Set<Bytes> storedKeys;

    /** The keys that their writers declared to be the names of sources. Any other may be a patient's record number. */
    private final Set<String> declaredSources = ConcurrentHashMap.newKeySet();

    /** Whether the query has only keys of neither a patient's nor a notice's form, for which {@link KeyMatcher} names no source. */
    private final boolean mayLackKeys;

    private volatile boolean isSourceQueried;

    EntryClassifier(KeyMatcher matcher, KeyRing keys, int shardCount) throws IOException {
        this.matcher = matcher;
        routingKeys = matcher.listRoutingKeys();
        mayLackKeys = !routingKeys.isEmpty()
                && !matcher.getQuery().hasPatientKey()
                && routingKeys.stream().noneMatch(EntryClass::isReservedKey);
        opener = keys.createOpener();
        storedKeys = new LinkedHashSet<>(routingKeys);
        for (KeyTagger tagger : keys.createTaggers(shardCount)) {
            routingKeys.forEach(key -> storedKeys.add(tagger.computeTag(key)));
        }
    }

    Set<Bytes> getStoredKeys() {
        return storedKeys;
    }

    Set<String> getDeclaredSources() {
        return Set.copyOf(declaredSources);
    }

    void addDeclaredSource(String name) {
        if (declaredSources.size() < MAX_DECLARED_SOURCE_COUNT) {
            declaredSources.add(name);
        }
    }

    Opener getOpener() {
        return opener;
    }

    /** Returns the routing keys, and the value of each identifier, under which lie the events that state no system for it. */
    List<Bytes> listIndexKeys() {
        Set<Bytes> keys = new LinkedHashSet<>(routingKeys);
        for (Bytes key : routingKeys) {
            for (int offset = 0; offset < key.length(); offset++) {
                if (key.array()[key.offset() + offset] == '|') {
                    keys.add(key.slice(offset + 1, key.length() - offset - 1));
                }
            }
        }
        return List.copyOf(keys);
    }

    Classification classifyEntry(Bytes storedKey, Bytes data, Author author, String memberName) {
        EntryView view = opener.open(storedKey, data, author);
        if (!matcher.getQuery().isEarlierName(memberName)) {
            return classifyView(view, storedKey, data, memberName);
        }
        return view.isReadable()
                ? classifyUnderEarlierName(ownName -> classifyView(view, storedKey, data, ownName))
                : new Classification(view, List.of());
    }

    /** Only a seal that the reader opens shows that an entry under an earlier name is its own organization's. */
    private Classification classifyUnderEarlierName(Function<String, Classification> classifier) {
        Classification own = classifier.apply(matcher.getQuery().members().getFirst());
        return own.view().seal() != EntryView.Seal.NONE
                ? own
                : new Classification(
                        own.view(),
                        own.findings().stream()
                                .map(finding -> finding instanceof Candidate candidate
                                        ? new Caveat(
                                                Kind.AMBIGUOUS,
                                                null,
                                                "unsealed, under an earlier name",
                                                candidate.time(),
                                                null)
                                        : finding)
                                .toList());
    }

    private Classification classifyView(EntryView view, Bytes storedKey, Bytes data, String memberName) {
        List<Finding> findings = new ArrayList<>();
        switch (view.seal()) {
            case CLOSED, INVALID -> {
                // Anybody can copy a tag from the log, and an event can name other patients than that of its tag.
                findings.add(Caveat.create(Kind.UNOPENED, null, KeyMatcher.ANY_TIME));
                if (storedKeys.contains(storedKey)) {
                    findings.add(new Candidate(data, null, null, List.of()));
                }
            }
            case NONE, OPENED, AUTHOR_UNVERIFIED -> {
                boolean mayBeNotice = view.seal() == EntryView.Seal.NONE && !routingKeys.contains(storedKey);
                if (mayBeNotice && storedKey.equals(GapNotice.KEY)) {
                    findings.addAll(classifyGap(data));
                } else if (mayBeNotice && UnkeyedNotice.isNoticeKey(storedKey)) {
                    findings.add(Caveat.create(Kind.UNKEYED, null, null));
                } else {
                    findings.addAll(matcher.classifyRecord(view.key(), view.data(), memberName));
                    if (mayLackKeys) {
                        classifySource(view, storedKey, data, findings);
                    }
                    if (!findings.isEmpty()
                            && findings.getFirst() instanceof Caveat caveat
                            && caveat.source() != null
                            && !declaredSources.contains(caveat.source())
                            && isSourceRecord(storedKey, data)) {
                        addDeclaredSource(caveat.source());
                    }
                }
            }
        }
        return new Classification(view, findings);
    }

    /** Classifies the joined parts of a record. Its matches are numbered as events, since none is the content of one entry. */
    Classification classifyJoined(EntryView firstPart, Bytes record, String memberName) {
        if (matcher.getQuery().isEarlierName(memberName)) {
            return classifyUnderEarlierName(ownName -> classifyJoined(firstPart, record, ownName));
        }
        return new Classification(
                firstPart,
                matcher.classifyRecord(firstPart.key(), record, memberName).stream()
                        .map(finding -> finding instanceof Candidate whole && whole.eventIndex() == null
                                ? new Candidate(whole.data(), 0, whole.time(), whole.origins())
                                : finding)
                        .toList());
    }

    /** A source's record has no key of its own, so it may concern the subject of any key, unless that is itself a source's name. */
    private void classifySource(EntryView view, Bytes storedKey, Bytes data, List<Finding> findings) {
        if (routingKeys.contains(view.key())) {
            if (!isSourceQueried
                    && (isSourceRecord(storedKey, data) || KeyMatcher.isEventOfOtherKeys(view.key(), view.data()))) {
                isSourceQueried = true;
            }
        } else if (findings.isEmpty() && isSourceRecord(storedKey, data)) {
            findings.add(new Caveat(Kind.UNKEYED, view.key().toUtf8(), OmissionCounter.PROVISIONAL, null, null));
        }
    }

    boolean isSourceQueried() {
        return isSourceQueried;
    }

    private static boolean isSourceRecord(Bytes storedKey, Bytes data) {
        return Entry.isSealed(data)
                && EntryGroup.classifyEntry(0, new Entry(storedKey, data))
                                .kind()
                                .entryClass()
                        == EntryClass.SOURCE_RECORD;
    }

    private static List<Finding> classifyGap(Bytes data) {
        try {
            GapNotice gap = Json.parse(data, GapNotice.class);
            // A gateway's clock can step back.
            TimeSpan period = new TimeSpan(
                    Instant.ofEpochMilli(Math.min(gap.fromMillis(), gap.toMillis())),
                    Instant.ofEpochMilli(Math.max(gap.fromMillis(), gap.toMillis())));
            return gap.cause().mayLoseRecords()
                    ? List.of(new Caveat(Kind.GAP, gap.source(), gap.cause().getLabel(), period, null))
                    : List.of();
        } catch (FormatException _) {
            // A later release may have written it.
            return List.of(new Caveat(Kind.GAP, null, "unreadable", KeyMatcher.ANY_TIME, null));
        }
    }
}
