package org.balvane.auditlog.client.event;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.client.event.FhirUrls.Address;
import org.balvane.auditlog.client.event.Region.BundleEntry;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.StringNode;

/**
 * Makes each AuditEvent of a Bundle a record of its own. An event that depends on the Bundle, for its server or for the resources
 * that it refers to, becomes a Bundle of that one event and those resources. The bytes of every resource are kept.
 */
final class BundleSplitter {
    private static final Bytes COMMA = Bytes.fromUtf8(",");
    private static final Bytes ENTRY_END = Bytes.fromUtf8("}");
    private static final Bytes BUNDLE_END = Bytes.fromUtf8("]}");

    private final @Nullable String bundleServer;
    private final ExtractionBudget budget;
    private final Map<Address, BundleEntry> entriesByAddress = new HashMap<>();
    private final Map<String, List<BundleEntry>> entriesByRelativeUrl = new HashMap<>();
    private final IdentityHashMap<BundleEntry, PatientSet> patientsByEntry = new IdentityHashMap<>();

    /** {@code bundleServer} is the server of the entries whose {@code fullUrl} names none. */
    BundleSplitter(List<BundleEntry> entries, @Nullable String bundleServer, ExtractionBudget budget) {
        this.bundleServer = bundleServer;
        this.budget = budget;
        for (BundleEntry entry : entries) {
            if (entry.resource() != null && !entry.isRegion()) {
                if (entry.fullUrl() != null) {
                    entriesByAddress.putIfAbsent(FhirUrls.parseAddress(entry.fullUrl(), null), entry);
                }
                entriesByAddress.putIfAbsent(new Address(findServer(entry.fullUrl()), entry.relativeUrl()), entry);
                entriesByRelativeUrl
                        .computeIfAbsent(entry.relativeUrl(), _ -> new ArrayList<>(1))
                        .add(entry);
            }
        }
    }

    static BundleSplitter create(Region.Bundle bundle, @Nullable String defaultServer, ExtractionBudget budget) {
        String server = bundle.selfUrl() == null ? null : FhirUrls.findSearchServer(bundle.selfUrl());
        return new BundleSplitter(bundle.entries(), server == null ? defaultServer : server, budget);
    }

    AuditEvent readEvent(Bytes data, @Nullable String fullUrl) {
        return readEvent(data, fullUrl, true);
    }

    /** Unless {@code statesEveryServer}, the data states the server only if a patient's reference depends on it. */
    AuditEvent readEvent(Bytes data, @Nullable String fullUrl, boolean statesEveryServer) {
        String server = findServer(fullUrl);
        PatientSet patients = new PatientSet(budget, server);
        FhirResource event = FhirResource.read(data, patients);
        List<Bytes> targetSlices = new ArrayList<>();
        Set<BundleEntry> targets = Collections.newSetFromMap(new IdentityHashMap<>());
        for (String reference : event.getReferences()) {
            BundleEntry target = resolveReference(reference, server);
            if (target != null && targets.add(target) && budget.tryAddItem()) {
                patientsByEntry
                        .computeIfAbsent(target, this::readPatients)
                        .toList()
                        .forEach(patients::addPatient);
                targetSlices.add(target.data());
            }
        }
        boolean needsServer = server != null
                && (patients.hasUsedDefaultServer()
                        || (statesEveryServer
                                && event.getReferences().stream().anyMatch(FhirUrls::isRelativeReference)));
        List<Bytes> bundleSlices = new ArrayList<>();
        if (needsServer || !targets.isEmpty()) {
            bundleSlices.addAll(List.of(createBundleStart(fullUrl), data, ENTRY_END));
            targetSlices.forEach(target -> bundleSlices.addAll(List.of(COMMA, target)));
            bundleSlices.add(BUNDLE_END);
        }
        return new AuditEvent(
                bundleSlices.isEmpty() ? List.of(data) : bundleSlices,
                data,
                bundleSlices,
                event.findId(),
                event.findTime(),
                event.findRecordedTime(),
                patients.toList(),
                event.getDecodedText(),
                new EventContext(server, targetSlices));
    }

    /** Returns whether an event that {@link #readEvent} has returned includes {@code entry}. */
    boolean isReferenced(BundleEntry entry) {
        return patientsByEntry.containsKey(entry);
    }

    AuditEvent readRemainder(BundleEntry entry) {
        return new AuditEvent(
                List.of(entry.data()), entry.data(), readPatients(entry).toList());
    }

    private PatientSet readPatients(BundleEntry entry) {
        PatientSet patients = new PatientSet(budget, findServer(entry.fullUrl()));
        if (entry.fullUrl() != null && entry.relativeUrl().startsWith("Patient/")) {
            FhirResource.addUrl(entry.fullUrl(), patients);
        }
        if (entry.resource() != null) {
            FhirResource.read(entry.resource(), patients);
        }
        return patients;
    }

    private @Nullable BundleEntry resolveReference(String reference, @Nullable String server) {
        if (entriesByAddress.isEmpty()) {
            return null;
        }
        Address address = FhirUrls.parseAddress(reference, server);
        List<BundleEntry> candidates = entriesByRelativeUrl.getOrDefault(address.url(), List.of());
        return address.server() == null && candidates.size() == 1
                ? candidates.getFirst()
                : entriesByAddress.get(address);
    }

    private @Nullable String findServer(@Nullable String fullUrl) {
        String server =
                fullUrl == null ? null : FhirUrls.parseAddress(fullUrl, null).server();
        return server == null ? bundleServer : server;
    }

    /** Keeps only the URLs that state a server, so that a resent event has the same bytes in a Bundle with other metadata. */
    private Bytes createBundleStart(@Nullable String fullUrl) {
        StringBuilder start = new StringBuilder("{\"resourceType\":\"Bundle\",\"type\":\"collection\",");
        if (bundleServer != null) {
            start.append("\"link\":[{\"relation\":\"self\",\"url\":")
                    .append(new StringNode(bundleServer + "/AuditEvent"))
                    .append("}],");
        }
        start.append("\"entry\":[{");
        if (fullUrl != null && FhirUrls.parseAddress(fullUrl, null).server() != null) {
            start.append("\"fullUrl\":").append(new StringNode(fullUrl)).append(',');
        }
        budget.tryAddBytes(start.length());
        return Bytes.fromUtf8(start.append("\"resource\":").toString());
    }
}
