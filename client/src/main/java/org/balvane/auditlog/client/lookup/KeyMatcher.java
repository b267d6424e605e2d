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
import org.balvane.auditlog.client.lookup.Finding.Origin;
import org.balvane.auditlog.client.lookup.Omission.Kind;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;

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

    /** JSON, XML, or a syslog message whose text is one of those. */
    private static final Pattern OWN_RECORD_START = Pattern.compile(
            "(?:<\\d++>1(?: \\S++){5} (?:-|(?:\\[[^\\]]*+])++) )?[\\s\\uFEFF]*+(?:[\\[\\s]*+\\{|<[?A-Za-z])");

    private final List<Bytes> keys;
    private final List<PatientId> subjects;
    private final List<KeyText> keyTexts;
    private final boolean seeksPatient;
    private final CriteriaMatcher criteria;

    KeyMatcher(LookupQuery query) {
        keys = query.keys();
        subjects = keys.stream().map(key -> PatientId.parse(key.toUtf8())).toList();
        keyTexts = subjects.stream()
                .flatMap(KeyMatcher::listSpellings)
                .map(KeyText::new)
                .toList();
        seeksPatient = query.hasPatientKey();
        criteria = new CriteriaMatcher(query.criteria());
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

    /** Returns whether {@code record} is well-formed, and {@code key} is that of a patient of its events. */
    static boolean isPatientOfRecord(Bytes key, Bytes record) {
        Extraction extraction = EventExtractor.extractEvents(record);
        String patientKey = PatientId.parse(key.toUtf8()).key();
        return extraction.isComplete()
                && Stream.concat(extraction.events().stream(), extraction.remainders().stream())
                        .anyMatch(part -> namesKey(part.patients(), patientKey));
    }

    List<Finding> classifyRecord(Bytes key, Bytes data, String memberName) {
        if (EventReference.parse(data) != null) {
            // A scan finds the event itself by its content.
            return List.of();
        }
        PatientId keyId = PatientId.parse(key.toUtf8());
        return keys.isEmpty()
                ? criteria.classifyRecord(data, findSource(key, keyId), memberName)
                : criteria.filterFindings(classifyByKeys(key, keyId, data, memberName), memberName);
    }

    private List<Finding> classifyByKeys(Bytes key, PatientId keyId, Bytes data, String memberName) {
        if (!namesKey(subjects, keyId.key()) && EventExtractor.isEventWithout(data, subjects)) {
            return List.of();
        }
        Extraction extraction = EventExtractor.extractEvents(data);
        List<AuditEvent> parts = Stream.concat(extraction.events().stream(), extraction.remainders().stream())
                .toList();
        if (!parts.isEmpty() && isLastPart(data, extraction) && !isJson(data)) {
            return List.of(
                    namesKey(subjects, keyId.key())
                            ? Caveat.create(Kind.SHARED, null, ANY_TIME)
                            : new Caveat(Kind.UNKEYED, findSource(key, keyId), "", ANY_TIME, data));
        }
        boolean isFirstPart = data.length() == Limits.MAX_ENTRY_BYTES;
        if (parts.isEmpty() || (!extraction.isComplete() && (parts.size() == 1 || isFirstPart))) {
            return classifyUnparsed(key, keyId, data, extraction.isComplete());
        }
        if (namesKey(subjects, keyId.key())
                && parts.stream().noneMatch(part -> namesKey(part.patients(), keyId.key()))) {
            return classifyUnderStatedKey(key, keyId, data, extraction);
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
        if (findings.isEmpty() && !extraction.isSplittable()) {
            return classifyUnparsed(key, keyId, data, extraction.isComplete());
        }
        if (!extraction.isComplete()) {
            findings.add(new Caveat(Kind.UNKEYED, findSource(key, keyId), "", ANY_TIME, data));
        }
        return findings;
    }

    /** Classifies a record with events under a queried key that is none of their patients, such as a source's name. */
    private List<Finding> classifyUnderStatedKey(Bytes key, PatientId keyId, Bytes data, Extraction extraction) {
        // A user can make a database log any event, so the time of a quoted one must not hide the record.
        boolean mayQuoteEvent = !extraction.isSplittable()
                || !OWN_RECORD_START.matcher(data.toUtf8()).lookingAt();
        TimeSpan time = mayQuoteEvent ? null : computeHull(extraction.events());
        return Stream.ofNullable(
                        extraction.events().size() + extraction.remainders().size() > 1 && hasPatientForm(keyId)
                                ? Caveat.create(Kind.SHARED, null, time)
                                : compareKey(key, keyId, data, time))
                .toList();
    }

    /** Classifies a record that is no audit event or, unless {@code isWellFormed}, one whose patients cannot all be read. */
    private List<Finding> classifyUnparsed(Bytes key, PatientId keyId, Bytes data, boolean isWellFormed) {
        if (namesKey(subjects, keyId.key())) {
            // A malformed Bundle, or a part of one over the entry limit, cannot be split into its events.
            boolean isShared = hasPatientForm(keyId)
                    && (refersToOtherPatient(data) || (!isWellFormed && data.length() == Limits.MAX_ENTRY_BYTES));
            return Stream.ofNullable(
                            isShared ? Caveat.create(Kind.SHARED, null, ANY_TIME) : compareKey(key, keyId, data, null))
                    .toList();
        }
        String source = findSource(key, keyId);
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

    /** Compares a routing key that the record's content does not explain, and that its writer therefore stated. */
    private @Nullable Finding compareKey(Bytes key, PatientId keyId, Bytes data, @Nullable TimeSpan time) {
        if (keys.contains(key)) {
            return new Candidate(data, null, time, List.of());
        }
        // Different keys that are not UTF-8 can decode alike.
        return hasPatientForm(keyId) ? comparePatients(List.of(keyId), data, null, time, List.of()) : null;
    }

    private @Nullable Finding classifyEvent(
            AuditEvent event, Bytes data, @Nullable Integer eventIndex, PatientId keyId, String memberName) {
        List<PatientId> patients = event.patients().stream()
                .filter(patient -> namesKey(subjects, patient.key()))
                .map(patient -> patient.server() == null && patient.key().equals(keyId.key()) ? keyId : patient)
                .toList();
        if (!patients.isEmpty()) {
            return comparePatients(
                    patients, data, eventIndex, event.time(), List.of(Origin.createForPatient(false, memberName)));
        }
        for (PatientId patient : event.patients()) {
            if (subjects.stream().anyMatch(subject -> mayBeSameIdentifier(subject, patient))) {
                String system = findSystem(patient);
                String detail = system == null ? "no system stated" : "system " + system;
                return new Caveat(Kind.AMBIGUOUS, null, detail, event.time(), data);
            }
        }
        if (event.patients().stream().anyMatch(this::hasQueriedValue)) {
            // The query states another system, so the text of this identifier is no reason for doubt.
            return null;
        }
        String text = KeyText.decodeText(data) + "\n" + KeyText.decodeText(Bytes.fromUtf8(event.decodedText()));
        return keyTexts.stream().anyMatch(keyText -> keyText.occursAsWord(text))
                ? new Caveat(Kind.NOT_INDEXED, null, "", event.time(), data)
                : null;
    }

    /** Each of {@code patients} has the key of a subject, and {@code defaultOrigins} unless it has a server. */
    private @Nullable Finding comparePatients(
            List<PatientId> patients,
            Bytes data,
            @Nullable Integer eventIndex,
            @Nullable TimeSpan time,
            List<Origin> defaultOrigins) {
        Finding finding = null;
        for (PatientId patient : patients) {
            String server = patient.server();
            if (subjects.contains(patient)) {
                if (server != null || !patient.key().startsWith(PATIENT_PREFIX)) {
                    return new Candidate(data, eventIndex, time, List.of());
                }
                finding = new Candidate(data, eventIndex, time, defaultOrigins);
            } else if (finding == null && server == null) {
                finding = new Caveat(Kind.AMBIGUOUS, null, "no server stated", time, data);
            } else if (finding == null && server != null && !hasStatedServer(patient.key())) {
                finding = new Candidate(data, eventIndex, time, List.of(Origin.createForPatient(true, server)));
            }
        }
        return finding;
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

    /** The end of a longer record closes objects that it has not opened, and its start may belong to any other event. */
    private static boolean isLastPart(Bytes data, Extraction extraction) {
        return countUnclosedBraces(data)
                < extraction.events().stream()
                        .mapToInt(event -> countUnclosedBraces(event.resource()))
                        .sum();
    }

    private static boolean isJson(Bytes data) {
        try {
            JsonRecords.parse(data);
            return true;
        } catch (FormatException _) {
            return false;
        }
    }

    private static int countUnclosedBraces(Bytes data) {
        int count = 0;
        for (int index = data.offset(); index < data.offset() + data.length(); index++) {
            count += data.array()[index] == '{' ? 1 : data.array()[index] == '}' ? -1 : 0;
        }
        return count;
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
    private static @Nullable TimeSpan computeHull(List<AuditEvent> events) {
        List<TimeSpan> spans =
                events.stream().map(AuditEvent::time).filter(Objects::nonNull).toList();
        return spans.size() < events.size()
                ? null
                : new TimeSpan(
                        Collections.min(spans.stream().map(TimeSpan::start).toList()),
                        Collections.max(spans.stream().map(TimeSpan::end).toList()));
    }
}
