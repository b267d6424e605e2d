package org.balvane.auditlog.gateway.http;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.client.lookup.EventCriterion;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.gateway.http.SearchResult.Event;

/**
 * What an accounting states besides its rows and the search's verdict.
 *
 * @param unmatchedIds the queried ids that no event has. The search for a mistyped id is complete too
 * @param sharedCount the events whose proof may hold another patient's data
 */
record AccountingSummary(List<String> unmatchedIds, int sharedCount) {
    static AccountingSummary compute(SearchResult result) {
        LookupQuery query = result.verdict().query();
        List<String> patients =
                new ArrayList<>(query.keys().stream().map(Bytes::toUtf8).toList());
        List<PatientId> subjects = patients.stream().map(PatientId::parse).toList();
        // The form's only criterion has the whole text of its field, and then each part between commas.
        List<String> agents = query.criteria().isEmpty()
                ? List.of()
                : query.criteria().getFirst().values();
        List<String> unmatchedAgents = new ArrayList<>(agents);
        int sharedCount = 0;
        for (Event event : result.events()) {
            EventPatients eventPatients = new EventPatients(event, subjects);
            sharedCount += eventPatients.isSharedEntry() ? 1 : 0;
            patients.removeIf(patient -> eventPatients.hasId(PatientId.parse(patient)));
            unmatchedAgents.removeIf(agent -> new EventCriterion(EventCriterion.Parameter.AGENT, List.of(agent))
                    .matchesEvent(eventPatients.getTree()));
        }
        if (!agents.isEmpty() && unmatchedAgents.contains(agents.getFirst())) {
            patients.addAll(
                    unmatchedAgents.size() == agents.size()
                            ? agents.subList(0, 1)
                            : unmatchedAgents.subList(1, unmatchedAgents.size()));
        }
        return new AccountingSummary(patients, sharedCount);
    }

    /** Returns whole sentences, or an empty string if every id has an event. */
    String formatWarning() {
        return unmatchedIds.isEmpty()
                ? ""
                : "No event in this search has the id " + String.join(", and none has ", unmatchedIds)
                        + ". Ids are compared exactly, and names are not searched. Check the spelling and the days.";
    }
}
