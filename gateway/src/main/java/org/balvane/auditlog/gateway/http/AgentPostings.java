package org.balvane.auditlog.gateway.http;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.AuditEvent;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.EventTree;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.client.lookup.EventCriterion;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.UnkeyedNotice;
import org.jspecify.annotations.Nullable;

/** Derives the terms under which the {@link AgentIndex} lists an entry. A change of these rules needs a new {@link #VERSION}. */
final class AgentPostings {
    static final int VERSION = 3;
    /** The term of the entries that every search must read, because they may qualify its verdict. No agent has it. */
    static final String UNCLASSIFIED_TERM = "/";

    private static final List<Posting> UNCLASSIFIED = List.of(new Posting(UNCLASSIFIED_TERM, null, 0));
    private static final List<String> PATHS = EventCriterion.Parameter.AGENT.getPaths();

    /**
     * One entry's row under {@code term}.
     *
     * @param time covers when its events happened and were recorded; null if the entry may concern any period
     * @param idHash equal for entries whose agents with this term have the same ids, servers and systems
     */
    record Posting(String term, @Nullable TimeSpan time, long idHash) {}

    private AgentPostings() {}

    static List<Posting> listPostings(EntryView view) {
        if (!view.isReadable() || view.key().equals(GapNotice.KEY) || UnkeyedNotice.isNoticeKey(view.key())) {
            return UNCLASSIFIED;
        }
        Extraction extraction = EventExtractor.extractStoredEvents(view.key(), view.data());
        if (!extraction.isComplete()) {
            return UNCLASSIFIED;
        }
        Map<String, StringBuilder> idsByTerm = new HashMap<>();
        for (AuditEvent event : Stream.concat(extraction.events().stream(), extraction.mentions().stream())
                .toList()) {
            EventTree tree = EventTree.parse(event);
            if (tree == null) {
                return UNCLASSIFIED;
            }
            if (tree.hasUnresolvedReference(PATHS)) {
                idsByTerm.put(UNCLASSIFIED_TERM, new StringBuilder());
            }
            for (List<EventTree.Token> tokens : tree.listTokensByElement(PATHS)) {
                Hash ids = Hash.compute(Bytes.fromUtf8(tokens.toString()));
                tokens.forEach(token -> idsByTerm
                        .computeIfAbsent(computeTerm(token.value()), _ -> new StringBuilder())
                        .append(ids));
            }
        }
        TimeSpan time = findTime(extraction);
        return idsByTerm.entrySet().stream()
                .map(ids -> new Posting(
                        ids.getKey(),
                        time,
                        Hash.compute(Bytes.fromUtf8(ids.getValue().toString()))
                                .toBytes()
                                .asByteBuffer()
                                .getLong()))
                .toList();
    }

    /** The postings of one entry and term share a row, so those of several events state no time. */
    private static @Nullable TimeSpan findTime(Extraction extraction) {
        if (extraction.events().size() != 1 || !extraction.mentions().isEmpty()) {
            return null;
        }
        AuditEvent event = extraction.events().getFirst();
        return TimeSpan.computeHull(event.time(), event.recordedTime());
    }

    /** Returns the end of an id, without its system, server or type, which is equal for a token and every value that matches it. */
    static String computeTerm(String id) {
        return id.substring(Math.max(id.lastIndexOf('/'), id.lastIndexOf('|')) + 1);
    }
}
