package org.balvane.auditlog.gateway.http;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.client.event.AuditEvent;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.EventTree;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.client.lookup.EventCriterion;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.UnkeyedNotice;
import org.jspecify.annotations.Nullable;

/** Derives the terms under which the {@link AgentIndex} lists an entry. A change of these rules needs a new {@link #VERSION}. */
final class AgentPostings {
    static final int VERSION = 2;
    /** The term of the entries that every search must read, because they may qualify its verdict. No agent has it. */
    static final String UNCLASSIFIED_TERM = "/";

    private static final List<Posting> UNCLASSIFIED = List.of(new Posting(UNCLASSIFIED_TERM, null));

    /** {@code time} is null if the entry may concern any period. */
    record Posting(String term, @Nullable TimeSpan time) {}

    private AgentPostings() {}

    static List<Posting> listPostings(EntryView view) {
        if (!view.isReadable() || view.key().equals(GapNotice.KEY) || UnkeyedNotice.isNoticeKey(view.key())) {
            return UNCLASSIFIED;
        }
        Extraction extraction = EventExtractor.extractEvents(view.data());
        if (!extraction.isComplete() || !extraction.isSplittable()) {
            return UNCLASSIFIED;
        }
        List<Posting> postings = new ArrayList<>();
        for (AuditEvent event : extraction.events()) {
            EventTree tree = EventTree.parse(event);
            if (tree == null) {
                return UNCLASSIFIED;
            }
            // The postings of one entry and term share a row, so those of several events state no time.
            TimeSpan time = extraction.events().size() == 1 ? event.time() : null;
            tree.listTokens(tree.resource(), EventCriterion.Parameter.AGENT.getPaths())
                    .forEach(token -> postings.add(new Posting(computeTerm(token.value()), time)));
        }
        return postings;
    }

    /** Returns the end of an id, without its system, server or type, which is equal for a token and every value that matches it. */
    static String computeTerm(String id) {
        return id.substring(Math.max(id.lastIndexOf('/'), id.lastIndexOf('|')) + 1);
    }
}
