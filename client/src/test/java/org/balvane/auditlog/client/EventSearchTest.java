package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.EventReference;
import org.balvane.auditlog.client.event.EventTree;
import org.balvane.auditlog.client.lookup.EventCriterion;
import org.balvane.auditlog.client.lookup.EventCriterion.Parameter;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.Omission;
import org.balvane.auditlog.client.lookup.Omission.Kind;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.client.seal.SpooledSeal;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.json.GapNotice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.StringNode;

/** Which records are events, and when an id or a criterion matches. JSON is written with apostrophes for quotes. */
final class EventSearchTest extends ClientTestBase {
    private static final String PATIENT = "Patient/17";
    private static final String AGENT = "Practitioner/4";
    private static final ProducerId SECOND_MEMBER = new ProducerId(2, 0, 0);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"statement\":%2$s}",
                "{\"host\":\"a\",\"event\":%1$s}",
                "2027-01-08 10:00:00 UTC,clerk,\"%1$s\",,",
                "LOG:  statement: SELECT %1$s",
                "\t%1$s",
                "<134>1 - db postgres - - - #011%1$s",
                "<134>Jan  8 10:00:00 db STATEMENT:  %1$s",
                "2027-01-10T10:00:00Z WARN query: %1$s",
                "2027-01-10T10:00:00Z query: %1$s",
                "2027-01-10T10:00:00Z INFO query %1$s",
                "%1$s */ SELECT 1"
            })
    void aMentionIsAnOmissionAndNoMatch(String template) throws Exception {
        for (String event : List.of(createEvent(AGENT, PATIENT), createMessage(AGENT, PATIENT, ""))) {
            String record = template.formatted(event, new StringNode(event));
            addRecords("database", record);
            addRecords(PATIENT, record);
        }

        assertAnswer(createQuery(PATIENT), 0, Kind.UNKEYED, Kind.SHARED);
        assertAnswer(createQuery(Parameter.AGENT, AGENT), 0, Kind.NO_EVENT);
        assertAnswer(createQuery(Parameter.AGENT, "Practitioner/5"), 0);
        assertThat(client.findMatches(createQuery("database"), _ -> {}).matchCount())
                .isEqualTo(2);
    }

    @Test
    void aPartOfAnOversizeRecordIsNoEvent() throws Exception {
        addRecords("auditlog:parts:1", createEvent(AGENT, PATIENT));

        assertAnswer(createQuery(PATIENT), 0, Kind.UNKEYED);
        assertAnswer(createQuery(Parameter.AGENT, AGENT), 0, Kind.NO_EVENT);
    }

    @Test
    void aMisplacedAtnaElementFailsNoSearch() throws Exception {
        addRecords(PATIENT, createMessage(AGENT, PATIENT, "<RoleIDCode csd-code='1'/>"));

        assertAnswer(createQuery(Parameter.AGENT, AGENT), 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            AGENT_IDENTIFIER; urn:oid:1.2|5; 1
            AGENT_IDENTIFIER; 5^^^&1.2&ISO; 1
            AGENT_IDENTIFIER; 4711; 0
            ENTITY_IDENTIFIER; NORTH|7; 1
            ENTITY_IDENTIFIER; SOUTH|8; 1
            ENTITY_ROLE; http://hl7.org/fhir/object-role|1; 1
            ENTITY_TYPE; http://hl7.org/fhir/audit-entity-type|1; 1
            ENTITY_ROLE; http://hl7.org/fhir/audit-entity-type|1; 0
            ADDRESS; WS-17; 1
            ADDRESS; ws-18; 0
            """)
    void searchesAnAtnaMessageAsIti81Prescribes(Parameter parameter, String value, int expectedCount) throws Exception {
        addRecords("sender", createMessage("5^^^&amp;1.2&amp;ISO", "7^^^NORTH~8^^^SOUTH", ""));

        assertAnswer(createQuery(parameter, value), expectedCount);
    }

    @Test
    void theConversionOfAnAtnaMessageKeepsItsData() {
        String message = createMessage(AGENT, "7", """
                <ParticipantObjectIDTypeCode csd-code='110180' codeSystemName='local'/>\
                <ParticipantObjectDescription><Accession Number='ACC-1'/><MPPS UID='1.2.9'/></ParticipantObjectDescription>""")
                .replace("ParticipantObjectID=", "ParticipantObjectSensitivity='PSY' ParticipantObjectID=");

        assertThat(EventTree.parseRecord(Bytes.fromUtf8(message)).json().toUtf8())
                .contains("110180", "local", "ACC-1", "1.2.9", "PSY");
    }

    @Test
    void resolvesAnAgentInABundleAfterASyslogHeader() throws Exception {
        addRecords("sender", convertQuotes("""
                <85>1 - ehr fhir - - - {'resourceType':'Bundle','entry':[{'resource':%s},\
                {'fullUrl':'urn:uuid:1','resource':{'resourceType':'Practitioner','id':'4'}}]}""").formatted(createEvent("urn:uuid:1", PATIENT)));

        assertAnswer(createQuery(Parameter.AGENT, AGENT), 1);
    }

    @Test
    void findsAnAgentByItsConditionalReference() throws Exception {
        addRecords(PATIENT, createEvent("Practitioner?identifier=urn:npi|99", PATIENT));

        assertAnswer(createQuery(Parameter.AGENT_IDENTIFIER, "urn:npi|99"), 1);
        assertAnswer(createQuery(Parameter.AGENT_IDENTIFIER, "urn:npi|98"), 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"urn:uuid:1", "#missing", "Practitioner?name=Smith"})
    void anUnresolvedAgentMayBeAnyAgent(String reference) throws Exception {
        addRecords(PATIENT, createEvent(reference, PATIENT));

        assertAnswer(createQuery(Parameter.AGENT, "Practitioner/nurse"), 0, Kind.AMBIGUOUS);
        assertAnswer(createQuery(Parameter.ENTITY, PATIENT), 1);
        assertAnswer(createQuery(PATIENT), 1);
    }

    @Test
    void aStoredEventStatesTheServerOfItsAgent() throws Exception {
        for (String server : List.of("https://north", "https://south")) {
            Bytes event = Bytes.fromUtf8(createEvent(AGENT, "https://mpi/Patient/17"));
            addRecords(
                    PATIENT,
                    EventExtractor.extractEvents(event, server)
                            .events()
                            .getFirst()
                            .data()
                            .toUtf8());
        }

        assertAnswer(createQuery(Parameter.AGENT, AGENT), 0, Kind.AMBIGUOUS);
        assertAnswer(createQuery(Parameter.AGENT, "https://north/" + AGENT), 1);
    }

    @Test
    void anotherCriterionDoesNotHideASecondServer() throws Exception {
        addRecords(PATIENT, createEvent("https://north/" + AGENT, "https://north/Patient/17"));
        addRecords(
                PATIENT,
                createEvent("https://south/" + AGENT, "https://south/Patient/17")
                        .replace("\"R\"", "\"U\""));
        EventCriterion action = new EventCriterion(Parameter.ACTION, List.of("R"));

        assertAnswer(LookupQuery.forEvents(List.of(Bytes.fromUtf8(PATIENT)), List.of(action)), 0, Kind.AMBIGUOUS);
        assertAnswer(
                LookupQuery.forEvents(List.of(), List.of(new EventCriterion(Parameter.AGENT, List.of(AGENT)), action)),
                0,
                Kind.AMBIGUOUS);
    }

    @Test
    void aRecordNumberWithoutAnAuthorityIsAnotherPersonAtAnotherMember() throws Exception {
        addRecords("12345", createMessage("a", "12345", ""));
        shard.addEntries(SECOND_MEMBER, List.of(createEntry("12345", createMessage("b", "12345", ""))));

        assertAnswer(createQuery("12345"), 0, Kind.AMBIGUOUS);
        assertAnswer(createQuery("12345").withMembers("member-1"), 1);
    }

    @Test
    void aPlainRecordUnderAPatientsIdIsAnotherPersonsAtAnotherMember() throws Exception {
        addRecords(PATIENT, "read the chart", createEvent(AGENT, "https://north/Patient/17"));
        assertAnswer(createQuery(PATIENT), 2);
        shard.addEntries(SECOND_MEMBER, List.of(createEntry(PATIENT, "read another chart")));

        assertAnswer(createQuery(PATIENT), 1, Kind.AMBIGUOUS);
        assertAnswer(createQuery(PATIENT).withMembers("member-1"), 2);
    }

    @Test
    void equalRecordsUnderKeysThatTheyDoNotNameAreSeparate() throws Exception {
        addRecords(PATIENT, "read the chart");
        addRecords("urn:mrn|1", "read the chart");

        assertAnswer(createQuery(PATIENT, "urn:mrn|1"), 2);
    }

    @Test
    void aReferenceIsAnOmissionUnlessItsEventIsInTheRange() throws Exception {
        String event = createEvent(AGENT, PATIENT);
        addRecords("Patient/1", event);
        for (int window = 0; window < 3; window++) {
            shard.closeWindow(100_000 + window * 1000L);
        }
        addRecords(
                PATIENT,
                new EventReference(Bytes.fromUtf8("Patient/1"), Hash.compute(Bytes.fromUtf8(event)))
                        .encode()
                        .toUtf8());

        assertAnswer(createQuery(PATIENT), 1);
        assertAnswer(createQuery(PATIENT, "Patient/1"), 1);
        assertAnswer(
                createQuery(PATIENT).withSavePeriod(new Period(Instant.ofEpochSecond(200), null)), 0, Kind.UNSEARCHED);
    }

    @Test
    void aDeclaredSourceMayLackAnyKeyButAnotherSourcesName(@TempDir Path directory) throws Exception {
        SealingDirectory keys = new SealingDirectory(directory, Author.fromEpoch(shard.chain, 0, 1));
        keys.createKeys("member");
        keys.createTagSecret();
        for (String key : List.of("database", "doors", "mrn-17", "mrn-18")) {
            EntryClass entryClass = key.startsWith("mrn") ? EntryClass.KEYED_RECORD : EntryClass.SOURCE_RECORD;
            Entry spooled = keys.createSealer(1).sealForSpool(createEntry(key, "text"), entryClass, null);
            shard.addEntries(
                    OTHER_PRODUCER,
                    List.of(SpooledSeal.bindAuthor(spooled, keys.author().computeId())));
        }
        KeyRing ring = new KeyRing(List.of(keys));

        assertThat(client.findMatches(createQuery("mrn-17"), ring, _ -> {}).omissions())
                .map(Omission::source)
                .containsExactly("database", "doors");
        assertThat(client.findMatches(createQuery("doors"), ring, _ -> {}).omissions())
                .isEmpty();
    }

    @Test
    @ExpectedFailure(message = "GAP")
    void aGapEntryOfAProducerThatIsNoGatewayIsNoOmission() throws Exception {
        shard.addEntries(
                new ProducerId(1, 0, 0),
                List.of(new GapNotice(1, "gap", "ehr", GapNotice.Cause.FILE_MISSING, 0, 1000).toEntry()));

        assertAnswer(createQuery(PATIENT), 0);
    }

    private void assertAnswer(LookupQuery query, int expectedCount, Kind... expectedKinds) throws Exception {
        List<String> matches = new ArrayList<>();
        List<Omission> omissions = client.findMatches(
                        query, match -> matches.add(match.view().data().toUtf8()))
                .omissions();

        assertThat(matches).hasSize(expectedCount);
        assertThat(omissions.stream().map(Omission::kind).distinct()).containsExactlyInAnyOrder(expectedKinds);
    }

    private void addRecords(String key, String... records) {
        shard.addEntries(
                OTHER_PRODUCER,
                Stream.of(records).map(record -> createEntry(key, record)).toList());
    }

    private static Entry createEntry(String key, String record) {
        return new Entry(Bytes.fromUtf8(key), Bytes.fromUtf8(record));
    }

    private static LookupQuery createQuery(String... keys) {
        return LookupQuery.forKeys(Stream.of(keys).map(Bytes::fromUtf8).toArray(Bytes[]::new));
    }

    private static LookupQuery createQuery(Parameter parameter, String value) {
        return LookupQuery.forEvents(List.of(), List.of(new EventCriterion(parameter, List.of(value))));
    }

    private static String createEvent(String agent, String patient) {
        return convertQuotes("""
                {'resourceType':'AuditEvent','action':'R','agent':[{'who':{'reference':'%s'}}],\
                'entity':[{'what':{'reference':'%s'}}]}""").formatted(agent, patient);
    }

    private static String createMessage(String user, String patient, String objectChildren) {
        return """
                <AuditMessage><ActiveParticipant UserID='%s' AlternativeUserID='4711' NetworkAccessPointID='ws-17.example'/>\
                <ParticipantObjectIdentification ParticipantObjectID='%s' ParticipantObjectTypeCode='1' \
                ParticipantObjectTypeCodeRole='1'>%s</ParticipantObjectIdentification></AuditMessage>""".formatted(user, patient, objectChildren);
    }

    private static String convertQuotes(String json) {
        return json.replace('\'', '"');
    }
}
