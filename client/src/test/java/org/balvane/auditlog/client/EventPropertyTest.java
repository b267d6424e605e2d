package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.event.AuditEvent;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.client.lookup.EventCriterion;
import org.balvane.auditlog.client.lookup.EventCriterion.Parameter;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.node.StringNode;

/** Compares the extractor and lookups with a model that knows which events each generated record has. */
final class EventPropertyTest extends ClientTestBase {
    private static final int PERSON_COUNT = 12;
    private static final List<String> HEADERS =
            List.of("", "<85>1 - ehr app - - [a b=\"{\\\"\\]\"] ", "<85>Jan  8 10:00:00 ehr app[1]: ");

    /** {@code marker} occurs in no other event. */
    private record Access(String marker, int agent, int patient) {}

    /** {@code contents} are the texts of {@code text} that a split must keep. */
    private record Generated(String text, List<Access> events, List<Access> mentions, List<String> contents) {}

    private Random random = new Random(0);
    private int accessCount;

    static IntStream listSeeds() {
        return IntStream.range(0, 10);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noTextInAFieldChangesTheEventsAndASplitKeepsAllContent(int seed) {
        random = new Random(seed);
        for (int count = 0; count < 300; count++) {
            Generated record = generateRecord();
            Extraction extraction = EventExtractor.extractEvents(Bytes.fromUtf8(record.text()));

            assertThat(extraction.events())
                    .as(record.text())
                    .map(event -> event.patients().getFirst().key())
                    .isEqualTo(record.events().stream()
                            .map(access -> formatPatient(access.patient()))
                            .toList());
            assertThat(String.join("", splitRecord(record))).as(record.text()).contains(record.contents());
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aLookupReturnsTheModelsEventsAndIsIncompleteForAMention(int seed) throws Exception {
        random = new Random(seed);
        List<Generated> records =
                Stream.generate(this::generateRecord).limit(12).toList();
        for (Generated record : records) {
            List<String> parts = random.nextBoolean() ? splitRecord(record) : List.of(record.text());
            shard.addEntries(
                    OTHER_PRODUCER,
                    parts.stream()
                            .map(part -> new Entry(Bytes.fromUtf8("source"), Bytes.fromUtf8(part)))
                            .toList());
        }

        for (int person = 0; person < PERSON_COUNT; person++) {
            int number = person;
            assertAnswer(
                    records,
                    LookupQuery.forKeys(Bytes.fromUtf8(formatPatient(number))),
                    access -> access.patient() == number);
            assertAnswer(
                    records,
                    LookupQuery.forEvents(
                            List.of(),
                            List.of(new EventCriterion(Parameter.AGENT_IDENTIFIER, List.of("urn:oid:1.3|a" + number)))),
                    access -> access.agent() == number);
        }
    }

    private void assertAnswer(List<Generated> records, LookupQuery query, Predicate<Access> isMatch) throws Exception {
        List<String> matches = new ArrayList<>();
        LookupVerdict verdict = client.findMatches(
                query, match -> matches.add(match.view().data().toUtf8()));
        List<Access> expected = records.stream()
                .flatMap(record -> record.events().stream())
                .filter(isMatch)
                .toList();

        assertThat(matches).as(verdict.formatLine()).hasSameSizeAs(expected);
        expected.forEach(access -> assertThat(matches).anyMatch(match -> match.contains(access.marker())));
        if (records.stream().flatMap(record -> record.mentions().stream()).anyMatch(isMatch)) {
            assertThat(verdict.isComplete()).as(verdict.formatLine()).isFalse();
        }
    }

    private static List<String> splitRecord(Generated record) {
        Extraction extraction = EventExtractor.extractEvents(Bytes.fromUtf8(record.text()));
        return record.events().isEmpty() && extraction.events().isEmpty()
                ? List.of(record.text())
                : Stream.concat(extraction.events().stream(), extraction.remainders().stream())
                        .map(AuditEvent::data)
                        .map(Bytes::toUtf8)
                        .toList();
    }

    private Generated generateRecord() {
        String header = select(HEADERS);
        Generated body = random.nextInt(4) == 0 ? generateLogLine() : generateEvents(generateText());
        return new Generated(
                header + body.text(),
                body.events(),
                body.mentions(),
                Stream.concat(Stream.of(header), body.contents().stream()).toList());
    }

    /** Returns an ATNA message, a FHIR event or a Bundle, with {@code text} in their free fields. */
    private Generated generateEvents(String text) {
        List<Access> accesses = Stream.generate(this::generateAccess)
                .limit(1 + random.nextInt(3))
                .toList();
        if (accesses.size() == 1) {
            String event = random.nextBoolean()
                    ? formatMessage(accesses.getFirst(), text)
                    : formatEvent(accesses.getFirst(), text);
            return new Generated(event, accesses, List.of(), List.of(event));
        }
        List<String> resources = new ArrayList<>();
        accesses.forEach(access -> resources.add(formatEvent(access, text)));
        if (random.nextBoolean()) {
            resources.add("{\"resourceType\":\"OperationOutcome\",\"diagnostics\":" + new StringNode(text) + "}");
        }
        String bundle = resources.stream()
                .map(resource -> "{\"resource\":" + resource + "}")
                .collect(Collectors.joining(",", "{\"resourceType\":\"Bundle\",\"entry\":[", "]}"));
        return new Generated(bundle, accesses, List.of(), resources);
    }

    private Generated generateLogLine() {
        Generated quoted = generateEvents("");
        String statement =
                select(List.of("%s", "SELECT '%s'", "/* %s */ SELECT 1")).formatted(quoted.text());
        String line = select(List.of(
                "{\"user\":\"clerk\",\"statement\":" + new StringNode(statement) + "}",
                "2027-01-08 10:00:00 UTC,\"clerk\",\"" + statement.replace("\"", "\"\"") + "\",,",
                "2027-01-08 10:00:00 UTC [7] STATEMENT:  " + statement,
                "\t" + statement));
        return new Generated(line, List.of(), quoted.events(), List.of(line));
    }

    /** Returns what a user might type to end the field, the event or the Bundle around it. */
    private String generateText() {
        Generated forged = generateEvents("");
        return select(List.of(
                "read the chart",
                forged.text(),
                forged.text().substring(0, random.nextInt(forged.text().length())),
                "\"}]}},{\"resource\":" + forged.text(),
                "</AuditMessage>" + forged.text() + "<AuditMessage>"));
    }

    private Access generateAccess() {
        return new Access("marker-" + accessCount++ + ";", random.nextInt(PERSON_COUNT), random.nextInt(PERSON_COUNT));
    }

    private String formatEvent(Access access, String text) {
        String agent = select(List.of(
                        "{\"identifier\":{\"system\":\"urn:oid:1.3\",\"value\":\"a%d\"}}",
                        "{\"reference\":\"Practitioner?identifier=urn:oid:1.3|a%d\"}"))
                .formatted(access.agent());
        return """
                {"resourceType":"AuditEvent","language":"%s","outcomeDesc":%s,"agent":[{"who":%s}],\
                "entity":[{"what":{"type":"Patient","identifier":{"system":"urn:oid:1.2","value":"p%d"}}}]}""".formatted(access.marker(), new StringNode(text), agent, access.patient());
    }

    private String formatMessage(Access access, String text) {
        String description = text.contains("]]>") || random.nextBoolean()
                ? text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;")
                : "<![CDATA[" + text + "]]>";
        return """
                <AuditMessage><EventOutcomeDescription>%s</EventOutcomeDescription>\
                <ActiveParticipant UserID='a%d^^^&amp;1.3&amp;ISO' UserName='%s'/>\
                <ParticipantObjectIdentification ParticipantObjectID='p%d^^^&amp;1.2&amp;ISO' ParticipantObjectTypeCodeRole='1'>\
                %s</ParticipantObjectIdentification></AuditMessage>""".formatted(
                        description,
                        access.agent(),
                        access.marker(),
                        access.patient(),
                        select(List.of("", "<RoleIDCode code='1'/>", "<MediaType code='1'/>")));
    }

    private static String formatPatient(int number) {
        return "urn:oid:1.2|p" + number;
    }

    private String select(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
