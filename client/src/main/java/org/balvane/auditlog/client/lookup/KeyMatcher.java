package org.balvane.auditlog.client.lookup;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.AuditEvent;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.EventReference;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.client.event.TimeSpan;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.client.lookup.Finding.Candidate;
import org.balvane.auditlog.client.lookup.Finding.Caveat;
import org.balvane.auditlog.client.lookup.Finding.Mismatch;
import org.balvane.auditlog.client.lookup.Finding.Origin;
import org.balvane.auditlog.client.lookup.Omission.Kind;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.index.EntryClass;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.StringNode;

/**
 * Compares a readable record with the keys of a query, by its routing key and by the patients that its events name. The release
 * or program that stored it makes no difference. Thread-safe.
 */
final class KeyMatcher {
    /** The time of a record whose own time is unreadable. */
    static final TimeSpan ANY_TIME = new TimeSpan(Instant.MIN, Instant.MAX);

    private static final String PATIENT_PREFIX = "Patient/";
    static final String RESERVED_KEY_PREFIX = "auditlog:";
    private static final Pattern PATIENT_REFERENCE =
            Pattern.compile("\"reference\"\\s*+:\\s*+\"(?:[^\"]*/)?(Patient/[^\"/?#]++)");

    private final LookupQuery query;
    private final List<Bytes> keys;
    private final List<PatientId> subjects;
    private final List<KeyText> keyTexts;
    private final boolean seeksPatient;
    private final CriteriaMatcher criteria;

    KeyMatcher(LookupQuery query) {
        this.query = query;
        keys = query.keys();
        subjects = keys.stream().map(key -> PatientId.parse(key.toUtf8())).toList();
        keyTexts = subjects.stream()
                .flatMap(KeyMatcher::listSpellings)
                .map(KeyText::new)
                .toList();
        seeksPatient = query.hasPatientKey();
        criteria = new CriteriaMatcher(query);
    }

    LookupQuery getQuery() {
        return query;
    }

    /** Returns the keys under which a writer that knows the subject stores its records. */
    List<Bytes> listRoutingKeys() {
        return Stream.concat(keys.stream(), subjects.stream().map(subject -> Bytes.fromUtf8(subject.key())))
                .distinct()
                .toList();
    }

    /** Returns whether a copy of {@code data} under another key could be a finding. */
    boolean mayRecognizeCopy(Bytes data) {
        String text = KeyText.decodeText(data);
        return seeksPatient
                || keyTexts.stream().anyMatch(key -> key.occursAsWord(text))
                || !EventExtractor.extractEvents(data).events().isEmpty();
    }

    /**
     * Returns whether equal bytes under another key may be the same record. A writer copies a record only to keys that it reads from it,
     * and an event or another FHIR resource also to its sender's key.
     */
    static boolean mayBeCopy(Bytes key, Bytes data) {
        if (EntryClass.mayHoldEvent(data)) {
            return true;
        }
        String text = KeyText.decodeText(data);
        return text.contains("\"resourceType\"")
                || text.contains(KeyText.decodeText(key))
                || (text.contains("\\") && holdsJsonString(data, key.toUtf8().trim()));
    }

    private static boolean holdsJsonString(Bytes data, String value) {
        try {
            return JsonRecords.parse(data).toString().contains(new StringNode(value).toString());
        } catch (FormatException _) {
            return false;
        }
    }

    /** Returns whether {@code record} has events, which a gateway also stores under their source's name, and lacks {@code key}. */
    static boolean isEventOfOtherKeys(Bytes key, Bytes record) {
        return !KeyText.decodeText(record).contains(KeyText.decodeText(key))
                && !EventExtractor.extractEvents(record).events().isEmpty();
    }

    /** Returns whether {@code record} is well-formed, and {@code key} is that of a patient of its events. */
    static boolean isPatientOfRecord(Bytes key, Bytes record) {
        Extraction extraction = EventExtractor.extractStoredEvents(key, record);
        String patientKey = PatientId.parse(key.toUtf8()).key();
        return extraction.isComplete()
                && Stream.concat(extraction.events().stream(), extraction.remainders().stream())
                        .anyMatch(part -> namesKey(part.patients(), patientKey));
    }

    List<Finding> classifyRecord(Bytes key, Bytes data, String memberName) {
        if (EventReference.parse(data) != null) {
            // ReferencedEvents reports it unless the event itself is found.
            return List.of();
        }
        PatientId keyId = PatientId.parse(key.toUtf8());
        return keys.isEmpty()
                ? criteria.classifyRecord(key, data, findSource(key, keyId), memberName)
                : criteria.filterFindings(classifyByKeys(key, keyId, data, memberName), memberName);
    }

    private List<Finding> classifyByKeys(Bytes key, PatientId keyId, Bytes data, String memberName) {
        if (!namesKey(subjects, keyId.key()) && EventExtractor.isEventWithout(data, subjects)) {
            return List.of();
        }
        Extraction extraction = EventExtractor.extractStoredEvents(key, data);
        List<AuditEvent> parts = Stream.concat(extraction.events().stream(), extraction.remainders().stream())
                .toList();
        if (parts.isEmpty() || (!extraction.isComplete() && parts.size() == 1)) {
            return classifyUnparsed(key, keyId, data, extraction, memberName);
        }
        if (namesKey(subjects, keyId.key())
                && parts.stream().noneMatch(part -> namesKey(part.patients(), keyId.key()))) {
            return classifyUnderStatedKey(key, keyId, data, extraction, memberName);
        }
        List<Finding> findings = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            AuditEvent part = parts.get(index);
            Finding finding = parts.size() == 1
                    ? classifyEvent(part, data, null, keyId, memberName)
                    : classifyEvent(part, part.data(), index, keyId, memberName);
            if (finding != null) {
                findings.add(finding);
            }
        }
        if (!extraction.isComplete() || mentionsSubject(extraction)) {
            findings.add(new Caveat(Kind.UNKEYED, findSource(key, keyId), "", ANY_TIME, data));
        }
        return findings;
    }

    /** Classifies a record with events under a queried key that is none of their patients, such as a source's name. */
    private List<Finding> classifyUnderStatedKey(
            Bytes key, PatientId keyId, Bytes data, Extraction extraction, String memberName) {
        TimeSpan time = computeHull(extraction.events());
        return Stream.ofNullable(
                        extraction.events().size() + extraction.remainders().size() > 1 && hasPatientForm(keyId)
                                ? Caveat.create(Kind.SHARED, null, time)
                                : compareKey(key, keyId, data, time, memberName))
                .toList();
    }

    /** Classifies a record that is no audit event, or one whose patients cannot all be read. */
    private List<Finding> classifyUnparsed(
            Bytes key, PatientId keyId, Bytes data, Extraction extraction, String memberName) {
        boolean isWellFormed = extraction.isComplete();
        if (namesKey(subjects, keyId.key())) {
            // A malformed Bundle, or a part of one over the entry limit, cannot be split into its events. Release
            // 4850d3b2 stored a mention under the patients that it names.
            boolean isShared = hasPatientForm(keyId)
                    && (!extraction.mentions().isEmpty()
                            || refersToOtherPatient(data)
                            || (!isWellFormed && data.length() == Limits.MAX_ENTRY_BYTES));
            return Stream.ofNullable(
                            isShared
                                    ? Caveat.create(Kind.SHARED, null, ANY_TIME)
                                    : compareKey(key, keyId, data, null, memberName))
                    .toList();
        }
        String source = findSource(key, keyId);
        if (mentionsSubject(extraction)) {
            return List.of(new Caveat(Kind.UNKEYED, source, "", ANY_TIME, data));
        }
        TimeSpan time = isWellFormed ? null : ANY_TIME;
        String text = KeyText.decodeText(data);
        if (!keyId.key().startsWith(RESERVED_KEY_PREFIX)
                && keyTexts.stream().anyMatch(keyText -> keyText.occursAsWord(text))) {
            return List.of(new Caveat(Kind.UNKEYED, source, "", time, data));
        }
        boolean lacksPatientKey = source != null && !source.startsWith(RESERVED_KEY_PREFIX);
        return seeksPatient && (lacksPatientKey || !isWellFormed)
                ? List.of(new Caveat(Kind.UNKEYED, source, "", time, isWellFormed ? null : data))
                : List.of();
    }

    private boolean mentionsSubject(Extraction extraction) {
        return extraction.mentions().stream()
                .flatMap(mention -> mention.patients().stream())
                .anyMatch(patient -> subjects.stream()
                        .anyMatch(subject ->
                                subject.key().equals(patient.key()) || mayBeSameIdentifier(subject, patient)));
    }

    /** Compares a routing key that the record's content does not explain, and that its writer therefore stated. */
    private @Nullable Finding compareKey(
            Bytes key, PatientId keyId, Bytes data, @Nullable TimeSpan time, String memberName) {
        List<Origin> origins =
                keyId.server() == null && keyId.key().startsWith(PATIENT_PREFIX) && query.maySpanMembers()
                        ? List.of(Origin.createForRecord(memberName))
                        : List.of();
        if (keys.contains(key)) {
            return new Candidate(data, null, time, origins);
        }
        // Different keys that are not UTF-8 can decode alike.
        return hasPatientForm(keyId) ? comparePatients(List.of(keyId), data, null, time, memberName) : null;
    }

    private @Nullable Finding classifyEvent(
            AuditEvent event, Bytes data, @Nullable Integer eventIndex, PatientId keyId, String memberName) {
        List<PatientId> patients = event.patients().stream()
                .filter(patient -> namesKey(subjects, patient.key()))
                .map(patient -> patient.server() == null && patient.key().equals(keyId.key()) ? keyId : patient)
                .toList();
        if (!patients.isEmpty()) {
            return comparePatients(patients, data, eventIndex, query.selectTime(event), memberName);
        }
        for (PatientId patient : event.patients()) {
            if (subjects.stream().anyMatch(subject -> mayBeSameIdentifier(subject, patient))) {
                String system = findSystem(patient);
                String detail = system == null ? "no system stated" : "system " + system;
                return new Caveat(Kind.AMBIGUOUS, null, detail, query.selectTime(event), data);
            }
        }
        if (event.patients().stream().anyMatch(this::hasQueriedValue)) {
            // The query states another system, so the text of this identifier is no reason for doubt.
            return null;
        }
        String text = KeyText.decodeText(data) + "\n" + KeyText.decodeText(Bytes.fromUtf8(event.decodedText()));
        return keyTexts.stream().anyMatch(keyText -> keyText.occursAsWord(text))
                ? new Caveat(Kind.NOT_INDEXED, null, "", query.selectTime(event), data)
                : null;
    }

    /** Each of {@code patients} has the key of a subject. Its issuer is {@code memberName} unless it states one. */
    private Finding comparePatients(
            List<PatientId> patients,
            Bytes data,
            @Nullable Integer eventIndex,
            @Nullable TimeSpan time,
            String memberName) {
        List<Origin> origins = new ArrayList<>();
        boolean isMatch = false;
        boolean lacksServer = false;
        for (PatientId patient : patients) {
            String server = patient.server();
            boolean isReference = patient.key().startsWith(PATIENT_PREFIX);
            if (subjects.contains(patient)) {
                if (server != null || (!isReference && hasPatientForm(patient))) {
                    return new Candidate(data, eventIndex, time, List.of());
                }
                isMatch = true;
                if (isReference) {
                    origins.add(Origin.createForPatient(false, memberName));
                } else if (query.maySpanMembers()) {
                    origins.add(Origin.createForIdentifier(memberName));
                }
            } else if (server == null) {
                lacksServer = true;
            } else if (!hasStatedServer(patient.key())) {
                isMatch = true;
                origins.add(Origin.createForPatient(true, server));
            }
        }
        if (isMatch) {
            return new Candidate(data, eventIndex, time, origins);
        }
        return lacksServer ? new Caveat(Kind.AMBIGUOUS, null, "no server stated", time, data) : new Mismatch(List.of());
    }

    /** Returns null for a patient's key, which the verdict on another patient must not disclose. */
    private static @Nullable String findSource(Bytes key, PatientId keyId) {
        return hasPatientForm(keyId) ? null : key.toUtf8();
    }

    /** Returns whether both have one value and only one states a system, unless another key of the query states the system. */
    private boolean mayBeSameIdentifier(PatientId subject, PatientId patient) {
        String suffix = "|" + subject.key();
        return subject.key().endsWith("|" + patient.key())
                || (patient.key().endsWith(suffix)
                        && subjects.stream().noneMatch(other -> other.key().endsWith(suffix)));
    }

    private boolean hasQueriedValue(PatientId patient) {
        return subjects.stream().anyMatch(subject -> patient.key().endsWith("|" + subject.key()));
    }

    private static @Nullable String findSystem(PatientId patient) {
        int separatorIndex = patient.key().indexOf('|');
        return separatorIndex < 0 ? null : patient.key().substring(0, separatorIndex);
    }

    /** A FHIR search in free text may name a patient by the id alone. */
    private static Stream<String> listSpellings(PatientId subject) {
        String key = subject.key();
        return key.startsWith(PATIENT_PREFIX)
                ? Stream.of(PATIENT_PREFIX, "patient=", "subject=")
                        .map(prefix -> prefix + key.substring(PATIENT_PREFIX.length()))
                : Stream.of(key);
    }

    private boolean hasStatedServer(String key) {
        return subjects.stream().anyMatch(subject -> subject.key().equals(key) && subject.server() != null);
    }

    private boolean refersToOtherPatient(Bytes data) {
        return PATIENT_REFERENCE
                .matcher(data.toUtf8().replace("\\/", "/"))
                .results()
                .anyMatch(reference -> !namesKey(subjects, reference.group(1)));
    }

    private static boolean namesKey(List<PatientId> patients, String key) {
        return patients.stream().anyMatch(patient -> patient.key().equals(key));
    }

    static boolean hasPatientForm(PatientId id) {
        return id.key().startsWith(PATIENT_PREFIX)
                || id.key().startsWith("urn:")
                || id.key().contains("|");
    }

    /** Returns the span that covers the times of all {@code events}, or null if one has none. */
    private @Nullable TimeSpan computeHull(List<AuditEvent> events) {
        List<TimeSpan> spans =
                events.stream().map(query::selectTime).filter(Objects::nonNull).toList();
        return spans.size() < events.size()
                ? null
                : new TimeSpan(
                        Collections.min(spans.stream().map(TimeSpan::start).toList()),
                        Collections.max(spans.stream().map(TimeSpan::end).toList()));
    }
}
