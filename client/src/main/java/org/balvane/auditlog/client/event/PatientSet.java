package org.balvane.auditlog.client.event;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects the patients of one event, up to the limit of its record. */
final class PatientSet {
    private final Set<PatientId> patients = new LinkedHashSet<>();
    private final ExtractionBudget budget;
    private final @Nullable String defaultServer;
    private boolean hasUsedDefaultServer;

    /** {@code defaultServer} is the server of relative references, or null if the record does not state it. */
    PatientSet(ExtractionBudget budget, @Nullable String defaultServer) {
        this.budget = budget;
        this.defaultServer = defaultServer;
    }

    /** Adds {@code Patient/ID}. A null {@code server} marks a relative reference. */
    void addResource(String id, @Nullable String server) {
        hasUsedDefaultServer |= server == null && defaultServer != null;
        addPatient(new PatientId("Patient/" + id, server == null ? defaultServer : server));
    }

    void addIdentifier(String key) {
        addPatient(new PatientId(key, null));
    }

    void addPatient(PatientId patient) {
        if (!patients.contains(patient) && budget.tryAddPatient(patient)) {
            patients.add(patient);
        }
    }

    /** Records that the event may name further patients. */
    void markIncomplete() {
        budget.markIncomplete();
    }

    boolean isFull() {
        return budget.isExhausted();
    }

    boolean hasUsedDefaultServer() {
        return hasUsedDefaultServer;
    }

    /** An event that names one id both with and without a server has stated the server. */
    List<PatientId> toList() {
        Set<String> qualifiedKeys = patients.stream()
                .filter(patient -> patient.server() != null)
                .map(PatientId::key)
                .collect(Collectors.toSet());
        return patients.stream()
                .filter(patient -> patient.server() != null || !qualifiedKeys.contains(patient.key()))
                .toList();
    }
}
