package org.balvane.auditlog.client.lookup;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.AuditEvent;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.EventTree;
import org.balvane.auditlog.client.event.EventTree.Token;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.client.lookup.Finding.Candidate;
import org.balvane.auditlog.client.lookup.Finding.Caveat;
import org.balvane.auditlog.client.lookup.Finding.Origin;
import org.balvane.auditlog.client.lookup.Omission.Kind;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/** Compares a readable record with the criteria of a query, all of which an event must meet. Thread-safe. */
final class CriteriaMatcher {
    private final List<EventCriterion> criteria;
    /** For each criterion, its values in the form that {@link EventExtractor#isEventWithout} takes. */
    private final List<List<PatientId>> literals;

    private final List<KeyText> agentTexts;

    CriteriaMatcher(List<EventCriterion> criteria) {
        this.criteria = criteria;
        literals = criteria.stream()
                .map(criterion -> criterion.values().stream()
                        .map(value ->
                                new PatientId(Token.parseReference(value, null).value(), null))
                        .toList())
                .toList();
        agentTexts = criteria.stream()
                .filter(criterion -> criterion.parameter().isAgent())
                .flatMap(criterion -> criterion.values().stream())
                .map(KeyText::new)
                .toList();
    }

    /** Classifies a record for a query without keys. {@code source} is its key, unless that is a patient's. */
    List<Finding> classifyRecord(Bytes data, @Nullable String source, String memberName) {
        if (literals.stream().anyMatch(values -> EventExtractor.isEventWithout(data, values))) {
            return List.of();
        }
        Extraction extraction = EventExtractor.extractEvents(data);
        if (!extraction.isComplete() || !extraction.isSplittable()) {
            return List.of(new Caveat(Kind.NO_EVENT, source, "malformed or quoted", KeyMatcher.ANY_TIME, null));
        }
        if (extraction.events().isEmpty()) {
            String text = KeyText.decodeText(data);
            boolean isNotice = source != null && source.startsWith(KeyMatcher.RESERVED_KEY_PREFIX);
            return !isNotice && agentTexts.stream().anyMatch(agent -> agent.occursAsWord(text))
                    ? List.of(Caveat.create(Kind.NO_EVENT, source, null))
                    : List.of();
        }
        boolean isWhole = extraction.events().size() + extraction.remainders().size() == 1;
        List<Finding> findings = new ArrayList<>();
        for (int index = 0; index < extraction.events().size(); index++) {
            AuditEvent event = extraction.events().get(index);
            Candidate candidate =
                    new Candidate(isWhole ? data : event.data(), isWhole ? null : index, event.time(), List.of());
            compareEvent(EventTree.parse(event), candidate, memberName).forEach(findings::add);
        }
        return findings;
    }

    /** Narrows the {@code findings} of a query's keys. */
    List<Finding> filterFindings(List<Finding> findings, String memberName) {
        return criteria.isEmpty()
                ? findings
                : findings.stream()
                        .flatMap(finding -> finding instanceof Candidate candidate
                                ? compareEvent(EventTree.parseRecord(candidate.data()), candidate, memberName)
                                : Stream.of(finding))
                        .toList();
    }

    /** A match gets the origins of the ids by which it matched. */
    private Stream<Finding> compareEvent(@Nullable EventTree event, Candidate candidate, String memberName) {
        if (event == null) {
            return Stream.of(Caveat.create(Kind.NO_EVENT, null, candidate.time()));
        }
        if (criteria.stream()
                .anyMatch(criterion -> criterion.findTokens(event, false).isEmpty())) {
            return Stream.of();
        }
        List<Origin> origins = new ArrayList<>(candidate.origins());
        for (EventCriterion criterion : criteria) {
            List<Token> tokens = criterion.findTokens(event, true);
            if (tokens.isEmpty()) {
                String detail = "no server or system stated for "
                        + criterion.parameter().getLabel();
                return Stream.of(new Caveat(Kind.AMBIGUOUS, null, detail, candidate.time(), null));
            }
            criterion.findOrigin(tokens, memberName).ifPresent(origins::add);
        }
        return Stream.of(new Candidate(candidate.data(), candidate.eventIndex(), candidate.time(), origins));
    }
}
