package org.balvane.auditlog.client.lookup;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.client.KeyQuery;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.MemberSet;

/** Selects the matches among the verified entries of one lookup, and counts them for its verdict. Not thread-safe. */
public final class LookupFilter {
    private final KeyQuery query;
    private final KeyMatcher matcher;
    private final RangeStart start;
    private final Checkpoint checkpoint;
    private final LookupVerdict.Method method;
    private final Map<Long, LookupCursor> cursorsByMatchIndex = new HashMap<>();
    private long matchCount;
    private long earlyMatchCount;
    private long unopenedCount;

    private MemberSet unopenedMembers = MemberSet.EMPTY;
    private MemberSet unkeyedMembers = MemberSet.EMPTY;

    public LookupFilter(
            KeyQuery query, KeyMatcher matcher, RangeStart start, Checkpoint checkpoint, LookupVerdict.Method method) {
        this.query = query;
        this.matcher = matcher;
        this.start = start;
        this.checkpoint = checkpoint;
        this.method = method;
    }

    /** Returns whether an honest index names {@code entry}. */
    public boolean isIndexMatch(LogEntry entry) {
        return isInRange(entry) && matcher.hasStoredKey(entry.getLeaf().key());
    }

    /** Returns the matches in {@code entries}, in order. A scan must pass every match of the range once, and pass or {@link #addUnopened} every entry that it cannot rule out. */
    public List<LogEntry> selectMatches(List<LogEntry> entries) {
        List<LogEntry> candidates = entries.stream()
                .filter(method == LookupVerdict.Method.SCAN ? this::isInRange : this::isIndexMatch)
                .toList();
        Iterator<KeyMatcher.Result> results = candidates.parallelStream()
                .map(entry -> matcher.classifyEntry(
                        entry.getLeaf().key(), entry.getData(), entry.getAuthor(), entry.getLeaf().producer().stream()))
                .toList()
                .iterator();
        cursorsByMatchIndex.clear();
        List<LogEntry> matches = new ArrayList<>();
        for (LogEntry entry : candidates) {
            int member = entry.getLeaf().producer().member();
            switch (results.next()) {
                case MATCH -> {
                    cursorsByMatchIndex.put(entry.getIndex(), getCursor(entry.getIndex()));
                    matches.add(entry);
                    matchCount++;
                    earlyMatchCount += entry.getTimeMillis() < query.sinceMillis() ? 1 : 0;
                }
                case UNKNOWN -> addUnopened(1, MemberSet.EMPTY.with(member));
                case UNKEYED_NOTICE -> unkeyedMembers = unkeyedMembers.with(member);
                case MISMATCH -> {}
            }
        }
        return matches;
    }

    /** Counts entries of {@code members} that are {@link KeyMatcher.Result#UNKNOWN}. */
    public void addUnopened(long entryCount, MemberSet members) {
        unopenedCount += entryCount;
        unopenedMembers = unopenedMembers.union(members);
    }

    /** {@code index} is that of a match in the last result of {@link #selectMatches}, or follows every entry passed so far. */
    public LookupCursor getCursor(long index) {
        return cursorsByMatchIndex.getOrDefault(
                index,
                new LookupCursor(index, matchCount, earlyMatchCount, unopenedCount, unopenedMembers, unkeyedMembers));
    }

    /** Starts from the counts of an earlier part of the same lookup. */
    public void restoreCounts(LookupCursor cursor) {
        matchCount = cursor.matchCount();
        earlyMatchCount = cursor.earlyMatchCount();

        unopenedCount = cursor.unopenedCount();
        unopenedMembers = cursor.unopenedMembers();
        unkeyedMembers = cursor.unkeyedMembers();
    }

    public LookupVerdict getVerdict() {
        return new LookupVerdict(
                checkpoint,
                method,
                matchCount,
                earlyMatchCount,
                matcher.getTagCount(),
                unopenedCount,
                unopenedMembers,
                unkeyedMembers);
    }

    private boolean isInRange(LogEntry entry) {
        return entry.getIndex() >= start.index()
                && entry.getIndex() < checkpoint.treeSize()
                && entry.getTimeMillis() < query.untilMillis();
    }
}
