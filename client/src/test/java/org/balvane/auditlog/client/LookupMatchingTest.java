package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.Match;
import org.balvane.auditlog.client.lookup.Omission;
import org.balvane.auditlog.client.lookup.Omission.Kind;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.UnkeyedNotice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which records a lookup returns, and which its verdict names. */
final class LookupMatchingTest extends ClientTestBase {
    private static final String PATIENT = "Patient/17";
    private static final String MERCY_PATIENT = "https://mercy.example/fhir/Patient/17";
    private static final String ST_ANNE_PATIENT = "https://st-anne.example/fhir/Patient/17";
    private static final Period FIRST_MINUTE = new Period(Instant.EPOCH, Instant.ofEpochSecond(60));

    private final List<Match> matches = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {PATIENT, "ehr", "Patient/18"})
    void findsAnEventUnderAnyKey(String key) throws Exception {
        String event = createEvent("a", PATIENT);
        addRecords(key, event);
        addRecords("ehr", createEvent("b", "Patient/170"));

        assertComplete(createQuery(PATIENT), event);
    }

    @Test
    void returnsTheCopiesOfARecordOnceAndEqualRecordsEachTime() throws Exception {
        String event = createEvent("a", "Patient/18", PATIENT);
        for (String key : List.of("Patient/18", PATIENT, "ehr")) {
            addRecords(key, event, event);
        }

        assertComplete(createQuery(PATIENT), event, event);
        assertThat(matches).extracting(match -> match.metadata().index()).containsExactly(2L, 3L);
    }

    @Test
    void aCopyOfAMatchUnderAnotherKeyIsNoOmission() throws Exception {
        String record = "{\"p\":[\"mrn-1\",\"mrn-2\"]}";
        addRecords("mrn-1", record);
        addRecords("mrn-2", record);

        assertComplete(createQuery("mrn-1"), record);
        assertComplete(createQuery("mrn-2"), record);
    }

    @Test
    void returnsOnlyThePatientsEventOfAStoredBundle() throws Exception {
        String own = createEvent("a", PATIENT);
        String bundle = createBundle(createEvent("b", "Patient/18"), own);
        addRecords("Patient/18", bundle);
        addRecords(PATIENT, bundle);
        addRecords("caller", bundle);

        assertComplete(createQuery(PATIENT), own);
        assertThat(matches.getFirst().metadata().eventIndex()).isEqualTo(1);
        assertComplete(createQuery("caller"), bundle);
    }

    @Test
    void withholdsAPartOfABundleThatCannotBeSplit() throws Exception {
        String bundle = createBundle(createEvent("a", PATIENT), createEvent("b", "Patient/18"));
        addRecords(PATIENT, bundle.substring(bundle.lastIndexOf("\"entity\"")));

        assertIncomplete(createQuery(PATIENT), Kind.SHARED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 3})
    void joinsThePartsOfAnOversizeBundleAndReturnsOnlyThePatientsEvent(int patient) throws Exception {
        List<String> events = IntStream.range(0, 4)
                .mapToObj(number -> createEvent("x".repeat(100_000), "Patient/" + number))
                .toList();
        List<String> parts = splitRecord(createBundle(events.toArray(String[]::new)));
        for (String part : parts) {
            IntStream.range(0, 4).forEach(number -> addRecords("Patient/" + number, part));
        }

        assertComplete(createQuery("Patient/" + patient), events.get(patient));
        shard.prunedSize = 4;
        assertThat(runLookup(createQuery("Patient/" + patient)).omissions())
                .as("the omissions without the first part")
                .extracting(Omission::kind)
                .contains(Kind.SHARED);
        assertThat(matches).isEmpty();
    }

    @Test
    void anOversizeEventKeepsItsServer() throws Exception {
        String bob = createEvent("x".repeat(300_000), ST_ANNE_PATIENT);
        addRecords(PATIENT, createEvent("alice", MERCY_PATIENT));
        addRecords(PATIENT, splitRecord(bob).toArray(String[]::new));

        assertIncomplete(createQuery(PATIENT), Kind.AMBIGUOUS);
        assertComplete(createQuery(ST_ANNE_PATIENT), bob);
    }

    @Test
    void separatesThePatientsOfTwoServers() throws Exception {
        String alice = createEvent("alice", MERCY_PATIENT);
        String bob = createEvent("bob", ST_ANNE_PATIENT);
        addRecords(PATIENT, alice);
        assertComplete(createQuery(PATIENT), alice);
        addRecords(PATIENT, bob);

        assertComplete(createQuery(MERCY_PATIENT), alice);
        assertComplete(createQuery(ST_ANNE_PATIENT), bob);
        assertThat(assertIncomplete(createQuery(PATIENT), Kind.AMBIGUOUS).formatLine())
                .contains("mercy.example", "st-anne.example");
    }

    @Test
    void anIdWithoutAServerIsAServersPatientOnlyIfTheReaderStatesIt() throws Exception {
        String absolute = createEvent("a", MERCY_PATIENT);
        String relative = createEvent("b", PATIENT);
        addRecords(PATIENT, absolute, relative, createEvent("c", ST_ANNE_PATIENT));

        assertIncomplete(createQuery(MERCY_PATIENT), Kind.AMBIGUOUS, absolute);
        assertIncomplete(createQuery(PATIENT), Kind.AMBIGUOUS, relative);
        assertComplete(createQuery(MERCY_PATIENT, PATIENT), absolute, relative);
    }

    @Test
    void anIdWithoutAServerIsAnotherPersonAtAnotherMember() throws Exception {
        String event = createEvent("a", PATIENT);
        addRecords(PATIENT, event);
        shard.addEntries(new ProducerId(2, 0, 0), List.of(createRecord(PATIENT, createEvent("b", PATIENT))));

        assertIncomplete(createQuery(PATIENT), Kind.AMBIGUOUS);
        assertComplete(createQuery(PATIENT).withMembers("member-1"), event);
    }

    @Test
    void aValueWithoutASystemIsASystemsPatientOnlyIfTheReaderStatesIt() throws Exception {
        String qualified = createEvent("a", "Patient?identifier=mrn|A1");
        String bare = createEvent("b", "Patient?identifier=A1");
        addRecords("ehr", qualified, bare, createEvent("c", "Patient?identifier=lab|A1"));

        assertThat(assertIncomplete(createQuery("A1"), Kind.AMBIGUOUS, bare).formatLine())
                .contains("system mrn", "system lab");
        assertIncomplete(createQuery("mrn|A1"), Kind.AMBIGUOUS, qualified);
        assertComplete(createQuery("mrn|A1", "A1"), qualified, bare);
    }

    @ParameterizedTest
    @CsvSource({
        "Patient/17, description, patient=Patient/17",
        "Patient/17, description, Observation?patient=17",
        // The base64 of Task?owner=Practitioner%2Fx9
        "Practitioner/x9, query, VGFzaz9vd25lcj1QcmFjdGl0aW9uZXIlMkZ4OQ=="
    })
    void anEventWhoseTextOrQueryHasTheKeyIsAnOmission(String key, String element, String text) throws Exception {
        addRecords("ehr", "{\"resourceType\":\"AuditEvent\",\"entity\":[{\"%s\":\"%s\"}]}".formatted(element, text));

        assertIncomplete(createQuery(key), Kind.NOT_INDEXED);
    }

    @Test
    void anEventWhoseEncodedDetailHasTheKeyIsAnOmission() throws Exception {
        addRecords(
                "ehr",
                "{\"resourceType\":\"AuditEvent\",\"entity\":[{\"detail\":[{\"valueBase64Binary\":\"%s\"}]}]}"
                        .formatted(Bytes.fromUtf8("read Patient/90013").toBase64()));

        assertIncomplete(createQuery("Patient/90013"), Kind.NOT_INDEXED);
    }

    @Test
    void refusesAnUnknownMember() {
        assertThatThrownBy(() -> runLookup(createQuery(PATIENT).withMembers("mercy")))
                .hasMessageContaining("'mercy'; expected a number below 4 or one of member-0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Practitioner/nurse-4", "https://mercy.example/fhir/Practitioner/nurse-4", "urn:npi|4711"})
    void aKeyThatEventsNameInAnotherRoleIsNeverComplete(String key) throws Exception {
        addRecords(PATIENT, createEvent("a", PATIENT));

        assertThat(assertIncomplete(createQuery(key), Kind.NOT_INDEXED).formatLine())
                .doesNotContain(PATIENT);
    }

    @Test
    void selectsAnEventByWhenItHappened() throws Exception {
        String event = createEvent("a", PATIENT);
        closeWindows(100_000);
        addRecords(PATIENT, event, createEvent("b", PATIENT).replace("00:00:30", "00:05:00"));
        closeWindows(400_000);

        assertComplete(createQuery(PATIENT).withEventPeriod(FIRST_MINUTE), event);
        assertComplete(createQuery(PATIENT).withSavePeriod(FIRST_MINUTE));
        assertThat(runLookup(createQuery(PATIENT).withEventPeriod(new Period(Instant.ofEpochSecond(290), null)))
                        .matchCount())
                .as("the events that a fast clock dated after they were saved")
                .isOne();
    }

    @Test
    void aRecordWithoutATimeMayHaveHappenedBeforeItWasSaved() throws Exception {
        addRecords("ward", "first");
        closeWindows(100_000);
        addRecords("ward", "second");

        assertIncomplete(createQuery("ward").withEventPeriod(FIRST_MINUTE), Kind.UNTIMED, "first");
        assertComplete(createQuery("ward").withSavePeriod(FIRST_MINUTE), "first");
        assertComplete(createQuery("ward").withEventPeriod(new Period(Instant.ofEpochSecond(200), null)), "second");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            %s; 0
            <85>1 - host app - - - %s; 0
            LOG: AUDIT: SELECT '%s'; 1
            <85>1 - host postgres - - - AUDIT: SELECT '%s'; 1
            """)
    void theTimeOfAQuotedEventDoesNotHideASourcesRecord(String template, int expectedCount) throws Exception {
        closeWindows(100_000);
        addRecords("source", template.formatted(createEvent("a", PATIENT)));

        assertThat(runLookup(createQuery("source").withEventPeriod(new Period(Instant.ofEpochSecond(90), null)))
                        .matchCount())
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Patient/\\u0061b", "Patient/%61b", "Patient\\/ab", "Observation?patient=ab"})
    void findsAnEncodedPatientUnderAnotherKey(String reference) throws Exception {
        String event = createEvent("x", reference);
        addRecords("ehr", event);

        assertComplete(createQuery("Patient/ab"), event);
    }

    @Test
    void namesTheGapsThatOverlapThePeriod() throws Exception {
        shard.addEntries(
                OTHER_PRODUCER,
                List.of(
                        new GapNotice(1, "gap", "ehr", GapNotice.Cause.FILE_MISSING, 70_000, 80_000).toEntry(),
                        new GapNotice(1, "gap", "lab", GapNotice.Cause.POSSIBLE_DUPLICATE, 0, 80_000).toEntry()));

        assertThat(assertIncomplete(createQuery(PATIENT), Kind.GAP).omissions())
                .extracting(Omission::member, Omission::source, Omission::detail)
                .containsExactly(
                        tuple("member-1", "ehr", "file_missing from 1970-01-01T00:01:10Z to 1970-01-01T00:01:20Z"));
        assertComplete(createQuery(PATIENT).withEventPeriod(FIRST_MINUTE));
        assertComplete(createQuery(PATIENT).withMembers("0"));
        assertComplete(createQuery(PATIENT).withExcludedSources("ehr"));
        assertIncomplete(createQuery(PATIENT).withExcludedSources("lab"), Kind.GAP);
    }

    @Test
    void namesAGapOfThePeriodThatWasSavedAfterTheSavePeriod() throws Exception {
        String event = createEvent("a", PATIENT);
        addRecords(PATIENT, event);
        closeWindows(100_000);
        shard.addEntries(
                OTHER_PRODUCER,
                List.of(
                        new GapNotice(1, "gap", "ehr", GapNotice.Cause.NOT_WATCHING, 50_000, 100_000).toEntry(),
                        new GapNotice(1, "gap", "lab", GapNotice.Cause.NOT_WATCHING, 70_000, 100_000).toEntry()));
        addRecords(PATIENT, createEvent("b", PATIENT));
        LookupQuery query = createQuery(PATIENT).withEventPeriod(FIRST_MINUTE).withSavePeriod(FIRST_MINUTE);

        assertIncomplete(query, Kind.GAP, event);
        assertComplete(query.withExcludedSources("ehr"), event);
    }

    @Test
    void aGapOfAnUnknownCauseIsAnOmission() throws Exception {
        addRecords("auditlog:gap", "{\"version\":2}");

        assertIncomplete(createQuery(PATIENT).withEventPeriod(FIRST_MINUTE), Kind.GAP);
    }

    @Test
    void namesTheSourcesWithoutPatientKeys() throws Exception {
        addRecords("pgaudit", "SELECT * FROM charts");
        addRecords("Patient/18", "nurse-4 read the chart");
        addRecords("ehr", createEvent("login"));

        assertThat(assertIncomplete(createQuery(PATIENT), Kind.UNKEYED).omissions())
                .extracting(Omission::source)
                .containsExactly("pgaudit");
        assertComplete(createQuery(PATIENT).withExcludedSources("pgaudit"));
        closeWindows(100_000);
        assertComplete(createQuery(PATIENT).withEventPeriod(new Period(Instant.ofEpochSecond(200), null)));
    }

    @Test
    void aMalformedEventUnderAnotherPatientIsAnOmissionWithoutThatKey() throws Exception {
        addRecords("Patient/18", createEvent("a", "Patient/18").substring(0, 60));

        assertThat(assertIncomplete(createQuery(PATIENT), Kind.UNKEYED).formatLine())
                .doesNotContain("Patient/18");
    }

    @ParameterizedTest
    @CsvSource({"id=17, false", "17, false", "id=170, true", "at 10:17:00, true", "0.17, true"})
    void aRecordUnderAnotherKeyThatContainsTheKeyIsAnOmission(String record, boolean isComplete) throws Exception {
        addRecords("caller", record);

        assertThat(runLookup(createQuery("17")).isComplete()).isEqualTo(isComplete);
        assertThat(matches).isEmpty();
    }

    @Test
    void aGatewaysNoticeOfUnkeyedRecordsIsAnOmission() throws Exception {
        shard.addEntries(OTHER_PRODUCER, UnkeyedNotice.createEntries(1));

        assertIncomplete(createQuery("mrn-1"), Kind.UNKEYED);
        assertComplete(createQuery("mrn-1").withExcludedSources(LookupQuery.ALL_SOURCES));
    }

    @Test
    void namesOnlyTheLargestSourcesAndCountsAll() throws Exception {
        shard.addEntries(
                OTHER_PRODUCER,
                IntStream.range(0, 30)
                        .mapToObj(number -> createRecord("source-" + number, "text"))
                        .toList());
        addRecords("source-29", "text");

        List<Omission> omissions = runLookup(createQuery(PATIENT)).omissions();

        assertThat(omissions).hasSize(11).extracting(Omission::source).contains("source-29");
        assertThat(omissions.stream().mapToLong(Omission::count).sum()).isEqualTo(31);
    }

    private void assertComplete(LookupQuery query, String... expectedRecords) throws Exception {
        assertThat(runLookup(query).omissions()).isEmpty();
        assertThat(matches).map(match -> match.view().data().toUtf8()).containsExactly(expectedRecords);
    }

    private LookupVerdict assertIncomplete(LookupQuery query, Kind kind, String... expectedRecords) throws Exception {
        LookupVerdict verdict = runLookup(query);
        assertThat(verdict.isComplete()).isFalse();
        assertThat(verdict.omissions()).extracting(Omission::kind).containsOnly(kind);
        assertThat(matches).map(match -> match.view().data().toUtf8()).containsExactly(expectedRecords);
        return verdict;
    }

    private LookupVerdict runLookup(LookupQuery query) throws Exception {
        matches.clear();
        return client.findMatches(query, matches::add);
    }

    /** Closes enough windows that every earlier entry was certainly saved by {@code timeMillis}. */
    private void closeWindows(long timeMillis) {
        for (int window = 2; window >= 0; window--) {
            shard.closeWindow(timeMillis - window * 1000L);
        }
    }

    private void addRecords(String key, String... records) {
        shard.addEntries(
                OTHER_PRODUCER,
                Stream.of(records).map(record -> createRecord(key, record)).toList());
    }

    private static List<String> splitRecord(String record) {
        return List.of(record.substring(0, Limits.MAX_ENTRY_BYTES), record.substring(Limits.MAX_ENTRY_BYTES));
    }

    private static Entry createRecord(String key, String record) {
        return new Entry(Bytes.fromUtf8(key), Bytes.fromUtf8(record));
    }

    private static LookupQuery createQuery(String... keys) {
        return LookupQuery.forKeys(Stream.of(keys).map(Bytes::fromUtf8).toArray(Bytes[]::new));
    }

    private static String createEvent(String id, String... patients) {
        return """
                {"resourceType":"AuditEvent","id":"%s","recorded":"1970-01-01T00:00:30Z","agent":[{"who":\
                {"reference":"Practitioner/nurse-4","identifier":{"system":"urn:npi","value":"4711"}}}],"entity":[%s]}""".formatted(id, joinValues("{\"what\":{\"reference\":\"%s\"}}", patients));
    }

    private static String createBundle(String... events) {
        return "{\"resourceType\":\"Bundle\",\"type\":\"batch\",\"entry\":[" + joinValues("{\"resource\":%s}", events)
                + "]}";
    }

    private static String joinValues(String template, String... values) {
        return Stream.of(values).map(template::formatted).collect(Collectors.joining(","));
    }
}
