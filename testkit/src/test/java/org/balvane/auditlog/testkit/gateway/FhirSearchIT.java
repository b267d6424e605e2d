package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.parser.StrictErrorHandler;
import ca.uhn.fhir.rest.api.SearchStyleEnum;
import ca.uhn.fhir.rest.client.api.IGenericClient;
import ca.uhn.fhir.rest.client.interceptor.BearerTokenAuthInterceptor;
import ca.uhn.fhir.rest.gclient.IQuery;
import ca.uhn.fhir.rest.gclient.TokenClientParam;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.hl7.fhir.r4.model.AuditEvent;
import org.hl7.fhir.r4.model.Bundle;
import org.hl7.fhir.r4.model.OperationOutcome;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Searches for AuditEvents, through HAPI's client with its strict parser and through plain HTTP. */
final class FhirSearchIT {
    static final String ATNA_MESSAGE = """
            <AuditMessage><EventIdentification EventActionCode="R" EventDateTime="2026-03-09T10:00:00Z" EventOutcomeIndicator="0">
            <EventID csd-code="110110" codeSystemName="DCM" originalText="Patient Record"/></EventIdentification>
            <ActiveParticipant UserID="nurse4" UserName="Zo&#235; &lt;b&gt;" UserIsRequestor="true"/>
            <AuditSourceIdentification AuditSourceID="pacs"/>
            <ParticipantObjectIdentification ParticipantObjectID="7^^^HOSP&amp;1.2.3&amp;ISO" ParticipantObjectTypeCode="1"
             ParticipantObjectTypeCodeRole="1"/></AuditMessage>""";

    @TempDir
    private static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;
    private static IGenericClient hapi;

    @BeforeAll
    static void appendEvents() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
        gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 60", """
                        callers = [
                          {name = 'shipper', token_file = 'shipper.token', permissions = ['append']},
                          {name = 'reader', token_file = 'reader.token', permissions = ['read']},
                          {name = 'monitor', token_file = 'monitor.token', permissions = ['read', 'status']}]
                        """).start();
        List<String> events = new ArrayList<>();
        for (int day = 25; day >= 1; day--) {
            events.add(
                    createEvent("day-" + day, day, "Practitioner/" + day % 2, List.of("Patient/17", "Patient/other")));
        }
        events.add(createEvent("unrelated", 5, "Practitioner/10", List.of("Patient/170")));
        events.add(createEvent("server-a", 5, "https://a/fhir/Practitioner/twin", List.of("Patient/a")));
        events.add(createEvent("server-b", 5, "https://b/fhir/Practitioner/twin", List.of("Patient/b")));
        events.add(createEvent("shared-a", 5, "https://a/fhir/Practitioner/pair", List.of("Patient/shared")));
        events.add(createEvent("shared-b", 5, "https://b/fhir/Practitioner/pair", List.of("Patient/shared")));
        events.add(createEvent("person", 5, "Practitioner/same", List.of("Patient/typed")));
        events.add(createEvent("machine", 5, "Device/same", List.of("Patient/typed")));
        for (String system : List.of("east", "west")) {
            events.add(createEvent(system, 5, "AGENT", List.of("Patient/badge"))
                    .replace(
                            "\"reference\":\"AGENT\"",
                            "\"identifier\":{\"system\":\"urn:" + system + "\",\"value\":\"55\"}"));
        }
        events.add(createEvent(
                "bulk",
                26,
                "Device/exporter",
                IntStream.range(0, 2500)
                        .mapToObj(index -> "Patient/bulk-" + index)
                        .toList()));
        events.add("""
                {"resourceType":"Bundle","type":"collection","entry":[{"fullUrl":"urn:uuid:1","resource":{"resourceType":"Practitioner",\
                "id":"bundled","identifier":[{"system":"urn:staff","value":"9"}]}},{"resource":%s}]}""".formatted(createEvent("in-bundle", 27, "urn:uuid:1", List.of("Patient/c"))));
        assertThat(gateway.post("/v1/batches", String.join("\n", events), "Content-Type", "application/x-ndjson")
                        .statusCode())
                .isEqualTo(200);
        assertThat(gateway.post("/v1/entries", ATNA_MESSAGE).statusCode()).isEqualTo(201);
        assertThat(gateway.post("/v1/entries", "Practitioner/text read it", "Routing-Key", "Patient/text")
                        .statusCode())
                .isEqualTo(201);
        try (GatewayProcess other = new GatewayProcess(cluster, 1, "http.timeout_seconds = 60").start()) {
            assertThat(other.post("/v1/entries", events.getFirst()).statusCode())
                    .isEqualTo(201);
        }
        FhirContext context = FhirContext.forR4().setParserErrorHandler(new StrictErrorHandler());
        context.getParserOptions().setOverrideResourceIdWithBundleEntryFullUrl(false);
        context.getRestfulClientFactory().setSocketTimeout(120_000);
        hapi = context.newRestfulGenericClient(
                "http://127.0.0.1:" + gateway.readSettings().http().port() + "/fhir");
        hapi.registerInterceptor(new BearerTokenAuthInterceptor(gateway.readToken("reader")));
    }

    @AfterAll
    static void stopGateway() throws IOException, InterruptedException {
        try (LocalCluster _ = cluster) {
            gateway.close();
        }
    }

    @Test
    void hapiPagesThroughEachEventOfAPatientOnce() {
        for (SearchStyleEnum style : List.of(SearchStyleEnum.GET, SearchStyleEnum.POST)) {
            Bundle page = createSearch()
                    .where(AuditEvent.PATIENT.hasId("Patient/17"))
                    .and(AuditEvent.DATE.afterOrEquals().day("2026-03-03"))
                    .and(AuditEvent.DATE.beforeOrEquals().day("2026-03-24"))
                    .count(10)
                    .usingStyle(style)
                    .execute();
            List<String> ids = new ArrayList<>();
            while (true) {
                assertThat(page.getTotal()).isEqualTo(22);
                assertThat(((OperationOutcome) page.getEntry().getLast().getResource())
                                .getIssueFirstRep()
                                .getDiagnostics())
                        .endsWith("provably complete");
                page.getEntry().stream()
                        .filter(entry -> entry.getSearch().getMode() == Bundle.SearchEntryMode.MATCH)
                        .forEach(entry -> ids.add(entry.getResource().getIdPart()));
                if (page.getLink("next") == null) {
                    break;
                }
                page = hapi.loadPage().next(page).execute();
            }
            assertThat(ids)
                    .isEqualTo(IntStream.rangeClosed(3, 24)
                            .mapToObj(day -> "day-" + day)
                            .toList());
        }
    }

    @Test
    void hapiReadsAnAtnaMessageAsAnAuditEvent() {
        Bundle page = createSearch()
                .where(new TokenClientParam("patient.identifier").exactly().systemAndCode("urn:oid:1.2.3", "7"))
                .and(new TokenClientParam("agent.identifier").exactly().code("nurse4"))
                .and(AuditEvent.TYPE.exactly().systemAndCode("http://dicom.nema.org/resources/ontology/DCM", "110110"))
                .execute();

        assertThat(page.getTotal()).isEqualTo(1);
        AuditEvent event = (AuditEvent) page.getEntryFirstRep().getResource();
        assertThat(event.getAgentFirstRep().getName()).isEqualTo("Zo\u00eb <b>");
        assertThat(event.getAction()).isEqualTo(AuditEvent.AuditEventAction.R);
        assertThat(event.getEntityFirstRep().getWhat().getIdentifier().getValue())
                .isEqualTo("7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            agent=Practitioner/1&date=lt2026-03-06;                  day-1 day-3 day-5;     provably complete
            agent=1&patient=17&date=gt2026-03-22&_sort=-date;        day-25 day-23;         provably complete
            agent=Practitioner/0,Practitioner/10&date=2026-03-05;    unrelated;             provably complete
            date=ge2026-03-25T11:00:00+01:00&date=le2026-03-26;      day-25 bulk;           provably complete
            patient=Patient/bulk-2499;                               bulk;                  provably complete
            agent=Device/exporter;                                   bulk;                  provably complete
            agent:identifier=urn:staff%7C9;                          in-bundle;             provably complete
            agent=Practitioner/bundled;                              in-bundle;             provably complete
            agent=https://a/fhir/Practitioner/twin;                  server-a;              provably complete
            agent=Practitioner/twin;                                 '';                    may be about another person
            agent=Practitioner/twin&patient=a;                       server-a;              provably complete
            agent=Practitioner/pair&patient=shared;                  '';                    may be about another person
            agent=https://b/fhir/Practitioner/pair&patient=shared;   shared-b;              provably complete
            agent=same;                                              '';                    may be about another person
            agent=Device/same&patient=typed;                         machine;               provably complete
            agent.identifier=55&patient=badge;                       '';                    may be about another person
            agent.identifier=urn:west%7C55;                          west;                  provably complete
            agent=Practitioner/text;                                 '';                    no well-formed audit events
            agent=absent;                                            '';                    provably complete
            patient=Patient/text;                                    '';                    1 of the matches are no audit events
            patient=170&member=0&member=1;                           unrelated;             were not opened
            patient=17&_lastUpdated=lt2020;                          '';                    provably complete
            """)
    void returnsTheMatchesAndTheVerdict(String query, String expectedIds, String expectedVerdict) throws Exception {
        JsonNode bundle = fetchBundle(query);

        List<JsonNode> resources = bundle.get("entry")
                .valueStream()
                .map(entry -> entry.get("resource"))
                .toList();
        assertThat(resources.subList(0, resources.size() - 1).stream()
                        .map(event -> event.get("id").asString())
                        .collect(Collectors.joining(" ")))
                .isEqualTo(expectedIds);
        JsonNode issue = resources.getLast().at("/issue/0");
        assertThat(issue.get("diagnostics").asString()).contains(expectedVerdict);
        assertThat(issue.get("code").asString())
                .isEqualTo(expectedVerdict.equals("provably complete") ? "informational" : "incomplete");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            date=yesterday;               date is 'yesterday'
            date=2026-02-30;              date is '2026-02-30'
            date=ge2027&date=le2025;      expected a later end
            patient=;                     patient has an empty value
            patient=1&patient=2;          several patient parameters
            agent=a,;                     agent has an empty value
            pateint=17;                   unknown query parameter 'pateint'
            member=nobody;                nobody
            _format=xml;                  _format is 'xml'
            patient=patient/17;           expected Patient/ID
            _sort=agent;                  _sort is 'agent'
            _page=1;                      _page is malformed
            """)
    void refusesABadQueryWithItsCause(String query, String expectedCause) throws Exception {
        HttpResponse<String> response = gateway.get("reader", "/fhir/AuditEvent?" + query);

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains("OperationOutcome", expectedCause);
    }

    @Test
    void anEventWithManyPatientsIsStoredOnce() throws Exception {
        assertThat(gateway.readAllEntries())
                .filteredOn(entry -> GatewayProcess.decodeField(entry, "key").startsWith("Patient/bulk-"))
                .hasSize(2500)
                .filteredOn(entry -> GatewayProcess.decodeField(entry, "entry").contains("Device/exporter"))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Forwarded | for=a;Host="audit.example:8443";proto=https, host=inner | https://audit.example:8443/log/fhir/
            X-Forwarded-Host | audit.example, inner | http://audit.example/log/fhir/
            """)
    void linksNameTheReverseProxy(String header, String value, String expectedStart) throws Exception {
        HttpResponse<String> page = gateway.send(gateway.createRequest("reader", "/fhir/AuditEvent?patient=17&_count=1")
                .headers(header, value, "X-Forwarded-Prefix", "/log/"));

        assertThat(GatewayProcess.JSON.readTree(page.body()).get("link"))
                .hasSize(2)
                .allMatch(link -> link.get("url").asString().startsWith(expectedStart));
    }

    @Test
    void aLookupTakesTheScanParameter() throws Exception {
        assertThat(gateway.send(gateway.createRequest("reader", "/v1/lookup?scan=true")
                                .header("Routing-Key", "Patient/a"))
                        .body())
                .contains("\"match_count\":1");
    }

    @Test
    void onlyItsCallerGetsTheNextPage() throws Exception {
        String next = "/fhir/AuditEvent?"
                + URI.create(fetchBundle("patient=17&_count=1")
                                .at("/link/1/url")
                                .asString())
                        .getRawQuery();

        assertThat(next).doesNotContain("patient");
        assertThat(gateway.get("monitor", next).statusCode()).isEqualTo(410);
        assertThat(gateway.get("shipper", next).statusCode()).isEqualTo(403);
        assertThat(gateway.get("reader", next).body()).contains("day-2");
    }

    @Test
    void everyReadIsLoggedWithItsCallerAndChangesNoAnswer() throws Exception {
        for (String path : List.of(
                "/fhir/AuditEvent?patient=Patient/170",
                "/v1/shards/0/entries/0",
                "/v1/shards/1/disclosures/1",
                "/v1/shards/0/entries?limit=3")) {
            assertThat(gateway.get("monitor", path).statusCode()).as(path).isEqualTo(200);
        }
        assertThat(gateway.send(gateway.createRequest("monitor", "/v1/lookup").header("Routing-Key", "Patient/170"))
                        .statusCode())
                .isEqualTo(200);

        GatewayProcess.waitUntil(
                "the access entries", () -> readAccesses("monitor").size() >= 5);
        assertThat(readAccesses("monitor"))
                .map(access -> access.replaceFirst("search=[^&]+", "search=ID"))
                .containsExactly(
                        "search search=ID&patient=Patient%2F170",
                        "read shard=0&index=0",
                        "read shard=1&index=1",
                        "read shard=0&first_index=0&last_index=2&limit=3",
                        "lookup key=Patient%2F170");
        assertThat(fetchBundle("patient=170").toString()).contains("\"total\":1,", "provably complete");
    }

    @Test
    void aSequentialReaderReachesTheEndDespiteItsOwnAccessEntries() throws Exception {
        for (int shard = 0; shard < 2; shard++) {
            long index = 0;
            int pageCount = 0;
            for (long count = 1; count > 0; index += count) {
                assertThat(++pageCount).isLessThan(20);
                count = gateway.get("reader", "/v1/shards/" + shard + "/entries?from=" + index)
                        .body()
                        .lines()
                        .count();
                GatewayProcess.waitUntil(
                        "the spool is empty", () -> gateway.readMetric("spool_bytes{spool=\"http\"}") == 0);
            }
        }
    }

    private static List<String> readAccesses(String caller) throws Exception {
        return gateway.readOwnEntries("auditlog:access").stream()
                .map(GatewayProcess.JSON::readTree)
                .filter(access -> access.get("caller").asString().equals(caller))
                .map(access -> access.get("operation").asString() + " "
                        + access.get("query").asString())
                .toList();
    }

    private static IQuery<Bundle> createSearch() {
        return hapi.search().forResource(AuditEvent.class).returnBundle(Bundle.class);
    }

    private static JsonNode fetchBundle(String query) throws Exception {
        HttpResponse<String> response = gateway.get("reader", "/fhir/AuditEvent?" + query);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return GatewayProcess.JSON.readTree(response.body());
    }

    static String createEvent(String id, int day, String agent, List<String> patients) {
        return """
                {"resourceType":"AuditEvent","id":"%s","type":{"code":"rest"},"action":"R","recorded":"2026-03-%02dT10:00:00Z",\
                "agent":[{"who":{"reference":"%s"},"requestor":true}],"source":{"observer":{"display":"ehr"}},"entity":[%s]}""".formatted(
                        id,
                        day,
                        agent,
                        patients.stream()
                                .map("{\"what\":{\"reference\":\"%s\"}}"::formatted)
                                .collect(Collectors.joining(",")));
    }
}
