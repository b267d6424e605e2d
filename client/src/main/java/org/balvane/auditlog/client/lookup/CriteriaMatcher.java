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
import org.balvane.auditlog.client.lookup.EventCriterion.Comparison;
import org.balvane.auditlog.client.lookup.EventCriterion.Parameter;
import org.balvane.auditlog.client.lookup.Finding.Candidate;
import org.balvane.auditlog.client.lookup.Finding.Caveat;
import org.balvane.auditlog.client.lookup.Finding.Mismatch;
import org.balvane.auditlog.client.lookup.Finding.Origin;
import org.balvane.auditlog.client.lookup.Omission.Kind;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Compares a readable record with the criteria of a query, all of which an event must meet. The subject of a query is its keys, or else
 * its first agent. Every event of the subject shows the origin of that id, whatever the other criteria and the period. Thread-safe.
 */
final class CriteriaMatcher {
    /** An event without these has no reference that {@link EventTree#hasUnresolvedReference} reports. */
    private static final List<String> UNRESOLVED_MARKERS = List.of("urn:uuid:", "#", "?");

    private final LookupQuery query;
    private final List<EventCriterion> criteria;
    private final @Nullable EventCriterion subject;

    /** For each criterion that rules out an event by its text, the values in the form that {@link EventExtractor#isEventWithout} takes. */
    private final List<List<PatientId>> literals;

    private final List<KeyText> agentTexts;

    CriteriaMatcher(LookupQuery query) {
        this.query = query;
        criteria = query.criteria();
        subject = query.findSubjectAgent();
        literals = (subject == null ? criteria : List.of(subject))
                .stream()
                        .filter(criterion -> criterion.parameter() != Parameter.ADDRESS)
                        .map(criterion -> criterion.values().stream()
                                .map(value -> new PatientId(
                                        Token.parseReference(value, null).value(), null))
                                .toList())
                        .toList();
        agentTexts = criteria.stream()
                .filter(criterion -> criterion.parameter().isAgent())
                .flatMap(criterion -> criterion.values().stream())
                .map(KeyText::new)
                .toList();
    }

    /** Classifies a record for a query without keys. {@code source} is its {@code key}, unless that is a patient's. */
    List<Finding> classifyRecord(Bytes key, Bytes data, @Nullable String source, String memberName) {
        if (literals.stream().anyMatch(values -> EventExtractor.isEventWithout(data, values))
                && UNRESOLVED_MARKERS.stream().noneMatch(KeyText.decodeText(data)::contains)) {
            return List.of();
        }
        Extraction extraction = EventExtractor.extractStoredEvents(key, data);
        List<Finding> findings = new ArrayList<>();
        if (!extraction.isComplete()
                || extraction.mentions().stream().anyMatch(mention -> mayMatch(EventTree.parse(mention)))) {
            findings.add(new Caveat(Kind.NO_EVENT, source, "malformed or quoted", KeyMatcher.ANY_TIME, null));
        } else if (extraction.events().isEmpty()) {
            String text = KeyText.decodeText(data);
            boolean isNotice = source != null && source.startsWith(KeyMatcher.RESERVED_KEY_PREFIX);
            return !isNotice && agentTexts.stream().anyMatch(agent -> agent.occursAsWord(text))
                    ? List.of(Caveat.create(Kind.NO_EVENT, source, null))
                    : List.of();
        }
        boolean isWhole = extraction.events().size() + extraction.remainders().size() == 1;
        for (int index = 0; index < extraction.events().size(); index++) {
            AuditEvent event = extraction.events().get(index);
            EventTree tree = EventTree.parse(event);
            if (tree == null && !extraction.isComplete()) {
                continue;
            }
            Candidate candidate = new Candidate(
                    isWhole ? data : event.data(), isWhole ? null : index, query.selectTime(event), List.of());
            compareEvent(tree, candidate, memberName).forEach(findings::add);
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

    private boolean mayMatch(@Nullable EventTree event) {
        return event == null
                || criteria.stream().noneMatch(criterion -> criterion.compareEvent(event) == Comparison.MISMATCH);
    }

    /** A match gets the origins of the ids by which it matched. */
    private Stream<Finding> compareEvent(@Nullable EventTree event, Candidate candidate, String memberName) {
        if (event == null) {
            return Stream.of(new Mismatch(candidate.origins()), Caveat.create(Kind.NO_EVENT, null, candidate.time()));
        }
        List<Comparison> comparisons = criteria.stream()
                .map(criterion -> criterion.compareEvent(event))
                .toList();
        List<Origin> origins = new ArrayList<>(candidate.origins());
        if (comparisons.stream().allMatch(Comparison.MATCH::equals)) {
            criteria.forEach(criterion -> origins.addAll(criterion.listOrigins(event, memberName)));
            return Stream.of(new Candidate(candidate.data(), candidate.eventIndex(), candidate.time(), origins));
        }
        if (subject != null) {
            origins.addAll(subject.listOrigins(event, memberName));
        }
        if (comparisons.contains(Comparison.MISMATCH)) {
            return Stream.of(new Mismatch(origins));
        }
        boolean isUnresolved = comparisons.contains(Comparison.UNRESOLVED);
        Parameter parameter = criteria.get(
                        comparisons.indexOf(isUnresolved ? Comparison.UNRESOLVED : Comparison.UNKNOWN_SYSTEM))
                .parameter();
        String detail =
                (isUnresolved ? "unresolved reference for " : "no server or system stated for ") + parameter.getLabel();
        return Stream.of(new Mismatch(origins), new Caveat(Kind.AMBIGUOUS, null, detail, candidate.time(), null));
    }
}
