package org.balvane.auditlog.client.event;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.node.StringNode;

class EventExtractorTest {
    private static final String SYSLOG_HEADER =
            "<85>1 2026-01-01T00:00:00Z pacs viewer - IHE+RFC-3881 [a b=\"{\"] \uFEFF";

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            {"entity":[{"what":{"reference":"Patient/A"}},{"what":{"reference":"Patient/B"}}]}; Patient/A Patient/B
            {"entity":[{"what":{"reference":"https://h/fhir/Patient/A/_history/2"}},{"what":{"reference":"Patient/A"}}]}; https://h/fhir/Patient/A
            {"agent":[{"who":{"reference":"Patient/B"}}],"entity":[{"what":{"reference":"Patient/A"}}]}; Patient/A Patient/B
            {"patient":{"reference":"Patient/A","identifier":{"system":"s","value":"1"}}}; Patient/A s|1
            {"patient":{"reference":"Patient/A"},"patient":{"identifier":{"value":7}}}; Patient/A 7
            {"entity":[{"what":{"type":"Patient","identifier":{"value":"B"}}}]}; B
            {"entity":[{"what":{"type":"http://hl7.org/fhir/StructureDefinition/Patient","reference":"urn:uuid:1"}}]}; urn:uuid:1
            {"entity":[{"role":{"code":"1"},"what":{"identifier":{"value":"B"}}}]}; B
            {"entity":[{"role":{"coding":[{"code":"1"}]},"what":{"identifier":{"value":"B"}}}]}; B
            {"entity":[{"type":{"code":"Patient"},"what":{"identifier":{"value":"B"}}}]}; B
            {"entity":[{"role":{"code":"1"},"identifier":{"value":"B"},"reference":{"reference":"Patient/A"}}]}; Patient/A B
            {"agent":[{"role":[{"coding":[{"code":"PAT"}]}],"who":{"identifier":{"value":"B"}}}]}; B
            {"entity":[{"what":{"reference":"Patient?identifier=http://s%7C1"}}]}; http://s|1
            {"entity":[{"what":{"reference":"Patient?identifier=s|1,s|2%5C,3"}}]}; s|1 s|2,3
            {"entity":[{"what":{"reference":"Patient/_search?identifier=a+b"}}]}; a b a+b
            {"entity":[{"what":{"reference":"Patient?identifier=http://h/Patient/mrn|5"}}]}; http://h/Patient/mrn|5
            {"entity":[{"what":{"reference":"Patient?_id=A,B"}}]}; Patient/A Patient/B
            {"entity":[{"what":{"reference":"Patient/A/$everything"}},{"what":{"reference":"Patient/B/_history"}}]}; Patient/A Patient/B
            {"entity":[{"what":{"reference":"https://h/Patient/A/Observation?code=1"}}]}; https://h/Patient/A
            {"entity":[{"what":{"reference":"Patient/a_b/"}}]}; Patient/a_b
            {"contained":[{"resourceType":"Patient","id":"p","identifier":[{"value":"1"},{"value":"2"}]}],"patient":{"reference":"#p"}}; 1 2
            {"contained":[{"resourceType":"Observation","subject":{"reference":"Patient/A"}}]}; Patient/A
            {"entity":[{"what":{"reference":"Patient/A/%24everything"}},{"what":{"reference":"Patient/B/_history/2/$meta"}}]}; Patient/A Patient/B
            {"entity":[{"what":{"reference":"Patient/A/Observation/_search"}},{"what":{"reference":"Patient/B/_search?_type=x"}}]}; Patient/A Patient/B
            {"entity":[{"what":{"reference":"Patient/$everything?_id=A"}},{"what":{"reference":"Patient/%24export?_id=Patient/B"}}]}; Patient/A Patient/B
            {"entity":[{"what":{"reference":"Patient/a%2Db"}}]}; Patient/a%2Db Patient/a-b
            '{"entity":[{"what":{"reference":"Patient?name=5%&identifier=s|a;b"}}]}'; 's|a;b'
            {"extension":[{"valueReference":{"reference":"Patient/A"}}]}; Patient/A
            {"entity":[{"role":{"code":"4"},"type":{"code":"1"},"what":{"reference":"NotPatient/A","identifier":{"value":"B"}}}]}; ''
            {"entity":[7,null,{"what":[]},{"what":{"reference":{}}}],"patient":"A"}; ''
            {"entity":[{"what":{"reference":"https://a/Patient/1"}},{"what":{"reference":"HTTP://B:80/r4/Patient/1"}}]}; https://a/Patient/1 https://b/r4/Patient/1
            {"entity":[{"role":{"code":"1"},"what":{"identifier":{"value":"7^^^&1.2.3&ISO"}}}]}; urn:oid:1.2.3|7
            {"entity":[{"what":{"reference":"Observation?patient=A"}}]}; Patient/A
            """)
    void findsEveryPatientOfFhirEvent(String elements, String patients) {
        assertThat(describePatients("{\"resourceType\":\"AuditEvent\"," + elements.substring(1)))
                .containsExactly(patients);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            Observation?patient=Patient/17; Patient/17
            patient=17,18&code=1; Patient/17 Patient/18
            https://a/fhir/Observation?subject%3APatient=17; https://a/fhir/Patient/17
            https://a/Fhir/Encounter/1/$everything?patient=17; https://a/Fhir/Patient/17
            Observation?subject=https%3A%2F%2Fb%2FPatient%2F17&performer=Practitioner/4; https://b/Patient/17
            Observation?subject=Group/17&identifier=s|1&_id=2&patient:missing=true&patient.name=x; ``
            Observation?encounter.patient.identifier=s|1; s|1
            GET /fhir/Patient?identifier=s%7C1&_count=5 HTTP/1.1\\nHost: a; s|1
            POST /fhir/Observation/_search HTTP/1.1\\nHost: a\\n\\npatient=17; Patient/17
            Patient/17/$everything; Patient/17
            { PatientList { id } }; ``
            POST Patient/$ihe-pix HTTP/1.1\\n\\n{"parameter":[{"name":"sourceIdentifier","valueString":"s|1"}]}; s|1
            {"parameter":[{"resource":{"resourceType":"Patient","identifier":[{"system":"s","value":"1"}]}}]}; s|1
            {"resourceType":"Bundle","entry":[{"request":{"url":"Patient/17"}},{"request":{"url":"Flag?patient=18"}}]}; Patient/17 Patient/18
            MSH|^~\\&|A\\nQRD|2027|R|I|q1|||1^RD|7^Smith^^^^^^^H~8|DEM; H|7 8
            Patient/$ihe-pix?sourceIdentifier=urn:oid:1.2|7; urn:oid:1.2|7
            Patient?family=Smith&identifier=s|; ``
            MSH|^~\\&|A\\nQPD|IHE PIX Query|1|7^^^H&1.2&ISO|^^^&1.3&ISO; urn:oid:1.2|7
            QPD|IHE PDQ Query|1|@PID.3.1^7~@PID.3.4.2^1.2~@PID.5.1^Smith; urn:oid:1.2|7
            <q><id root="1.9" extension="1"/><patientIdentifier><value root="1.2" extension="7"/></patientIdentifier><value extension="8"/></q>; urn:oid:1.2|7
            `<r:Q><r:Slot name="$XDSDocumentEntryPatientId"><r:Value>'7^^^&amp;1.2&amp;ISO'</r:Value></r:Slot><r:Slot><r:Value>'x'</r:Value></r:Slot></r:Q>`; urn:oid:1.2|7
            """)
    void findsPatientsOfQuery(String query, String patients) {
        String encoded = encodeBase64(query.replace("\\n", "\r\n"));

        assertThat(describePatients("{\"resourceType\":\"AuditEvent\",\"entity\":[{\"query\":\"" + encoded + "\"}]}"))
                .containsExactly(patients);
        assertThat(describePatients(createQueryMessage(encoded))).containsExactly(patients);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\u0010\0 \0LO\2\0007 \u0010\0!\0LO\2\0H ", "\u0010\0 \0\2\0\0\0007 \u0010\0!\0\2\0\0\0H "})
    void findsPatientOfDicomQuery(String dataSet) {
        assertThat(describePatients(createQueryMessage(encodeBase64(dataSet)))).containsExactly("H|7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            7^^^&amp;1.2.3&amp;ISO ! urn:oid:1.2.3|7
            7^^^H&amp;1.2.3&amp;ISO^PI~8^^^H ! urn:oid:1.2.3|7 H|8
            7 ! 7
            http://s/Patient/mrn|7 ! http://s/Patient/mrn|7
            https://a/Patient/17 ! https://a/Patient/17
            """)
    void findsPatientsOfAtnaMessage(String id, String patients) {
        String record = SYSLOG_HEADER + "<?xml version=\"1.0\"?>" + createMessage(id);

        AuditEvent event = extractEvents(record).events().getFirst();

        assertThat(describePatients(record)).containsExactly(patients);
        assertThat(event.data().toUtf8()).isEqualTo(record);
        assertThat(event.time()).isEqualTo(createSpan("2026-03-01T09:00:00Z", "2026-03-01T09:00:00Z"));
    }

    @Test
    void decodesQueriesAndDetails() {
        String query = encodeBase64("identifier=s%7C1");
        String detail = encodeBase64("PID|||7");

        for (String record : List.of(
                "{\"resourceType\":\"AuditEvent\",\"entity\":[{\"query\":\"" + query
                        + "\",\"detail\":[{\"valueBase64Binary\":\"" + detail + "\"}]}]}",
                createQueryMessage(query)
                        .replace("</a:AuditM", "<ParticipantObjectDetail value=\"" + detail + "\"/></a:AuditM"))) {
            assertThat(extractEvents(record).events().getFirst().decodedText()).isEqualTo("identifier=s|1\nPID|||7\n");
        }
    }

    @Test
    void readsAtnaMessageInLatin1() {
        Bytes record = Bytes.wrap(createMessage("Müller^^^H").getBytes(StandardCharsets.ISO_8859_1));

        assertThat(EventExtractor.extractEvents(record).events().getFirst().patients())
                .containsExactly(new PatientId("H|Müller", null));
    }

    @Test
    void expandsNoEntity(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("id"), "secret");
        String declaration = "<!DOCTYPE a [<!ENTITY e SYSTEM \"" + file.toUri() + "\">]>";
        String query = declaration + "<Slot name=\"PatientId\"><Value>&e;</Value></Slot>";

        for (String record : List.of(createMessage("&e;"), createQueryMessage(encodeBase64(query)))) {
            assertThat(extractEvents(record).isComplete()).isFalse();
            assertThat(extractEvents(record).events().getFirst().patients()).isEmpty();
        }
        Extraction declared = extractEvents(declaration + createMessage("&e;"));
        assertThat(declared.isComplete()).isFalse();
        assertThat(declared.events()).isEmpty();
        assertThat(declared.mentions().getFirst().patients()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            "recorded":"2026-03-01T10:00:00.5+01:00"; 2026-03-01T09:00:00.5Z; 2026-03-01T09:00:00.5Z
            "recorded":"2026-03-09T00:00:00Z","period":{"start":"2026-03-01T00:00:00Z","end":"2026-03-02T00:00:00Z"}; 2026-03-01T00:00:00Z; 2026-03-02T00:00:00Z
            "recorded":"2026-03-09T00:00:00Z","occurredPeriod":{"start":"2026-03-01T00:00:00Z"}; 2026-03-01T00:00:00Z; 2026-03-09T00:00:00Z
            "recorded":"2026-03-09T00:00:00Z","occurredDateTime":"2026-03-02"; 2026-03-01T10:00:00Z; 2026-03-03T11:59:59.999999999Z
            "recorded":"2026-03-02T00:00:00"; 2026-03-01T10:00:00Z; 2026-03-02T12:00:00Z
            """)
    void readsIdAndTime(String elements, String start, String end) {
        AuditEvent event = extractEvents("{\"resourceType\":\"AuditEvent\",\"id\":\"e\"," + elements + "}")
                .events()
                .getFirst();

        assertThat(event.id()).isEqualTo("e");
        assertThat(event.time()).isEqualTo(createSpan(start, end));
    }

    @Test
    void keepsEnvelopeOfOneEvent() {
        String event = createEvent("Patient/1");
        for (String record : List.of(
                "\uFEFF" + event + "\r\n",
                SYSLOG_HEADER + event,
                "<85>Jan  8 10:00:00 pacs viewer[7]: " + event,
                "2027-01-08T10:00:00+01:00 2001:db8::1 viewer: " + event,
                "2027-01-08T10:00:00Z pacs viewer[7] \uFEFF" + event,
                "Jan  8 10:00:00 pacs viewer " + createMessage("Patient/1"),
                "<85>Jan  8 10:00:00 viewer: " + event,
                "<13>1 - relay - - - - " + SYSLOG_HEADER + event,
                "<?xml version=\"1.0\"?>#012<!-- a -->\n" + createMessage("Patient/1") + "\0",
                event.replace("AuditEvent", "\\u0041uditEvent"))) {
            assertThat(describePatients(record)).containsExactly("Patient/1");
            assertThat(describeData(extractEvents(record).events())).containsExactly(record);
        }
    }

    @Test
    void splitsBundleIntoUnchangedEvents() {
        List<String> events = List.of(createEvent("Patient/1"), createEvent("https://a/Patient/2"));
        String bundle = createBundle("{\"resource\":" + events.get(0) + "}", "{\"resource\":" + events.get(1) + "}");

        assertThat(describeData(extractEvents(bundle).events())).isEqualTo(events);
        assertThat(extractEvents(bundle).remainders()).isEmpty();
        Extraction framed = extractEvents(SYSLOG_HEADER + bundle);
        assertThat(describeData(framed.events()))
                .containsExactly(
                        SYSLOG_HEADER.replace("\uFEFF", "") + events.get(0),
                        SYSLOG_HEADER.replace("\uFEFF", "") + events.get(1));
        assertThat(framed.remainders()).isEmpty();
    }

    @Test
    void readsWrappedEventsOnlyAtADeclaredPointer() {
        String event = createEvent("Patient/1");
        String bundle = createBundle("{\"resource\":" + event + "}", "{\"resource\":" + event + "}");
        for (String content : List.of(event, bundle, SYSLOG_HEADER + createMessage("Patient/1"))) {
            String quoted = new StringNode(content).toString();
            for (String value : content.startsWith("{") ? List.of(content, quoted) : List.of(quoted)) {
                Bytes record = Bytes.fromUtf8("{\"host\":\"a\",\"m\":[0," + value + "],\"id\":7}");
                List<AuditEvent> events = EventExtractor.extractWrappedEvents(
                                record, JsonPointer.compile("/m/1"), "https://a")
                        .events();

                assertThat(events).hasSize(content.equals(bundle) ? 2 : 1);
                for (String data : describeData(events)) {
                    assertThat(data).contains("{\"host\":\"a\",\"m\":[0," + value.charAt(0), "],\"id\":7}");
                    assertThat(describePatients(data))
                            .containsExactly(content.startsWith("{") ? "https://a/Patient/1" : "Patient/1");
                }
                assertThat(EventExtractor.extractEvents(record).mentions()).hasSameSizeAs(events);
                assertThat(EventExtractor.extractWrappedEvents(record, JsonPointer.compile("/host"), null)
                                .events())
                        .isEmpty();
            }
        }
    }

    @Test
    void resolvesReferencesInsideBundle() {
        String unreferenced = "{\"resource\":{\"resourceType\":\"Patient\",\"id\":\"9\"}}";
        String bundle = createBundle(
                "{\"resource\":" + createEvent("urn:uuid:1") + "}",
                "{\"fullUrl\":\"https://a/fhir/AuditEvent/2\",\"resource\":" + createEvent("Patient/2") + "}",
                "{\"fullUrl\":\"https://b/AuditEvent/3\",\"resource\":" + createEvent("Observation/3") + "}",
                "{\"fullUrl\":\"urn:uuid:1\",\"resource\":{\"resourceType\":\"Patient\",\"id\":\"1\",\"identifier\":[{\"value\":\"x\"}]}}",
                "{\"fullUrl\":\"https://b/Patient/2\",\"resource\":{\"resourceType\":\"Patient\",\"identifier\":[{\"value\":\"y\"}]}}",
                "{\"fullUrl\":\"https://b/Observation/3\",\"resource\":{\"resourceType\":\"Observation\",\"subject\":{\"reference\":\"Patient/3\"}}}",
                unreferenced);

        Extraction extraction = extractEvents(bundle);

        assertThat(describePatients(bundle))
                .containsExactly("urn:uuid:1 Patient/1 x", "https://a/fhir/Patient/2", "https://b/Patient/3");
        assertThat(extraction.remainders()).hasSize(2);
        assertThat(extraction.remainders().getLast().data().toUtf8()).isEqualTo(unreferenced);
        assertThat(extraction.remainders().getLast().patients()).containsExactly(new PatientId("Patient/9", null));
    }

    @Test
    void keepsServerOfReferencedResourceThatDiffersFromEvent() {
        String bundle = createBundle(
                "{\"fullUrl\":\"https://a/AuditEvent/1\",\"resource\":" + createEvent("urn:uuid:1") + "}",
                "{\"fullUrl\":\"urn:uuid:1\",\"resource\":{\"resourceType\":\"Patient\",\"id\":\"1\"}}");

        assertThat(describePatients(bundle)).containsExactly("urn:uuid:1 Patient/1");
    }

    @Test
    void statesDefaultServerInData() {
        String relative = createEvent("Patient/1");
        String absolute = createEvent("https://b/Patient/1");

        List<String> records =
                describeData(EventExtractor.extractEvents(Bytes.fromUtf8(relative + absolute), "https://a/Fhir")
                        .events());

        assertThat(records.getFirst()).contains(relative);
        assertThat(describePatients(records.getFirst())).containsExactly("https://a/Fhir/Patient/1");
        assertThat(records.getLast()).isEqualTo(absolute);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "nurse-4 read Patient/17", "POST /fhir/AuditEvent 201", "{\"type\":\"AuditEvent\"} {\""})
    void findsNoEventInOtherRecord(String record) {
        assertThat(extractEvents(record)).isEqualTo(new Extraction(List.of(), List.of(), List.of(), true));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"resourceType\":\"AuditEvent\",\"entity\":[",
                "1,\"{\"\"resourceType\"\":\"\"AuditEvent\"\"}\"",
                "{\"resourceType\":\"Bundle\",\"entry\":[{\"resource\":{\"resourceType\":\"AuditEvent\"}},",
                "<AuditMessage><EventIdentification",
                "<AuditMessage><ParticipantObjectQuery>&lt;!DOCTYPE a [&#x1F600;]&gt;</ParticipantObjectQuery></AuditMessage>",
                "<AuditEvent xmlns=\"http://hl7.org/fhir\"/>"
            })
    void reportsUnreadableEvent(String record) {
        assertThat(extractEvents(record).isComplete()).isFalse();
    }

    @Test
    void copiesOversizeSystemOnlyOnce() {
        String record = "{\"resourceType\":\"AuditEvent\",\"patient\":{\"identifier\":{\"system\":\"" + "s".repeat(1000)
                + "\",\"value\":[1,2,3]}}}";

        assertThat(extractEvents(record).events().getFirst().patients()).hasSize(1);
    }

    @Test
    void aMutationInsideOneEventKeepsEveryOtherEventOfTheRecord() {
        String message = createMessage("7^^^H");
        String first = createEvent("Patient/1");
        byte[] original = (first + message + createEvent("Patient/2")).getBytes(StandardCharsets.UTF_8);
        int start = first.length() + "<AuditMessage>".length();
        int length = message.length() - "<AuditMessage></AuditMessage>".length();
        Random random = new Random(1);
        for (int iteration = 0; iteration < 20_000; iteration++) {
            byte[] mutated = original.clone();
            for (int count = 0; count < 2; count++) {
                // These two would open a comment or processing instruction that hides the end tag.
                byte value = (byte) random.nextInt();
                mutated[start + random.nextInt(length)] = value == '?' || value == '!' ? (byte) '<' : value;
            }
            Extraction extraction = EventExtractor.extractEvents(Bytes.wrap(mutated));

            assertThat(extraction.events()).hasSize(3);
            assertThat(extraction.events().getLast().patients()).containsExactly(new PatientId("Patient/2", null));
            assertThat(extraction.mentions()).isEmpty();
        }
    }

    @Test
    void noEventOfASplitEnvelopeShowsAnother() {
        String bundle = createBundle(
                "{\"resource\":" + createEvent("Patient/1") + "}", "{\"resource\":" + createEvent("Patient/2") + "}");
        for (String original : List.of(bundle, "received " + bundle)) {
            String record = "{\"original\":" + new StringNode(original) + ",\"m\":" + new StringNode(bundle)
                    + ",\"host\":\"ehr\"}";
            Extraction extraction =
                    EventExtractor.extractWrappedEvents(Bytes.fromUtf8(record), JsonPointer.compile("/m"), null);
            String first = extraction.events().getFirst().data().toUtf8();

            assertThat(first).doesNotContain("Patient/2");
            assertThat(describePatients(first)).containsExactly("Patient/1");
            assertThat(extraction.remainders()).hasSize(original.equals(bundle) ? 0 : 1);
            assertThat(first + describeData(extraction.remainders())).contains("\"host\":\"ehr\"");
        }
    }

    @Test
    void acceptsAnyMutation() {
        String bundle = createBundle(
                "{\"fullUrl\":\"https://a/AuditEvent/1\",\"resource\":" + createEvent("urn:uuid:1") + "}",
                "{\"fullUrl\":\"urn:uuid:1\",\"resource\":{\"resourceType\":\"Patient\",\"id\":\"1\"}}");
        byte[] original = (bundle + createMessage("7^^^H") + "{\"m\":" + new StringNode(createEvent("Patient?_id=%31"))
                        + "}")
                .getBytes(StandardCharsets.UTF_8);
        Random random = new Random(1);
        for (int iteration = 0; iteration < 20_000; iteration++) {
            byte[] mutated = original.clone();
            for (int count = 0; count < 2; count++) {
                mutated[random.nextInt(mutated.length)] =
                        random.nextBoolean() ? (byte) random.nextInt() : original[random.nextInt(original.length)];
            }
            Extraction extraction = EventExtractor.extractEvents(Bytes.wrap(mutated));
            assertThat(extraction.events().size() + extraction.mentions().size())
                    .isPositive();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            http://A.example:80/fhir/Patient/17/_history/2; Patient/17; https://a.example/fhir
            Patient/17; Patient/17;
            7^^^H&1.2&ISO; urn:oid:1.2|7;
            http://s/Patient/mrn|5; http://s/Patient/mrn|5;
            patient^17; patient^17;
            """)
    void parsesLookupKey(String text, String key, String server) {
        assertThat(PatientId.parse(text)).isEqualTo(new PatientId(key, server));
    }

    /** Also checks that the data of each event names the same patients by itself. */
    private static List<String> describePatients(String record) {
        Extraction extraction = extractEvents(record);
        assertThat(extraction.isComplete()).isTrue();
        for (AuditEvent event : extraction.events()) {
            assertThat(EventExtractor.extractEvents(event.data()).events())
                    .singleElement()
                    .satisfies(reread -> assertThat(reread.patients()).isEqualTo(event.patients()));
            assertThat(event.patients())
                    .noneMatch(patient -> EventExtractor.isEventWithout(Bytes.fromUtf8(record), List.of(patient)));
        }
        return extraction.events().stream()
                .map(event -> event.patients().stream().map(PatientId::toString).collect(Collectors.joining(" ")))
                .toList();
    }

    private static List<String> describeData(List<AuditEvent> events) {
        return events.stream().map(event -> event.data().toUtf8()).toList();
    }

    private static Extraction extractEvents(String record) {
        return EventExtractor.extractEvents(Bytes.fromUtf8(record));
    }

    private static String createEvent(String reference) {
        return "{\"entity\": [{\"what\":{\"reference\":\"" + reference + "\"}}], \"resourceType\":\"AuditEvent\"}";
    }

    private static String createBundle(String... entries) {
        return "{\"resourceType\":\"Bundle\",\"entry\":[" + String.join(",", entries) + "]}";
    }

    private static String createMessage(String patientId) {
        return "<AuditMessage>#012<EventIdentification#012EventDateTime=\"2026-03-01T10:00:00+01:00\"/>"
                + "<ParticipantObjectIdentification ParticipantObjectID=\"document\" ParticipantObjectTypeCodeRole=\"3\"/>"
                + "<ParticipantObjectIdentification ParticipantObjectID=\"" + patientId
                + "\" ParticipantObjectTypeCodeRole=\"1\"/></AuditMessage>";
    }

    private static String createQueryMessage(String encodedQuery) {
        return "<a:AuditMessage><a:ParticipantObjectQuery>" + encodedQuery
                + "</a:ParticipantObjectQuery></a:AuditMessage>";
    }

    private static String encodeBase64(String text) {
        return Base64.getEncoder().encodeToString(text.getBytes(StandardCharsets.UTF_8));
    }

    private static TimeSpan createSpan(String start, String end) {
        return new TimeSpan(Instant.parse(start), Instant.parse(end));
    }
}
