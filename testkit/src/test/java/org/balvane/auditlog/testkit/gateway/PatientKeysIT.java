package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayHttpIT.expectProblem;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.JSON;

import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An audit event is stored under its own patients, and no others, however it reaches the gateway. */
class PatientKeysIT {
    @TempDir
    static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;

    @BeforeAll
    static void startGateway() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
        gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 60", "spool_bytes = 8388608", """
                files = [
                  {name = 'ehr', directory = '%1$s', pattern = 'ehr.json', format = 'jsonlog', fhir_base = 'https://a/fhir'},
                  {name = 'app', directory = '%1$s', pattern = 'app.json', format = 'jsonlog', key_pointer = '/p'},
                  {name = 'container', directory = '%1$s', pattern = 'container.json', format = 'jsonlog', record_pointer = '/log'},
                  {name = 'bulk', directory = '%1$s', pattern = 'bulk.json', format = 'jsonlog'},
                  {name = 'text', directory = '%1$s', pattern = 'text-*.log', format = 'lines'},
                  {name = 'mixed', directory = '%1$s', pattern = 'mixed.log', format = 'lines', has_events = true},
                  {name = 'export', directory = '%1$s', pattern = 'export.json', format = 'jsonlog'}]
                callers = [
                  {name = 'shipper', token_file = 'shipper.token', permissions = ['append']},
                  {name = 'reader', token_file = 'reader.token', permissions = ['read', 'append'], fhir_base = 'https://b'},
                  {name = 'monitor', token_file = 'monitor.token', permissions = ['status']}]
                """.formatted(
                                Files.createDirectory(root.resolve("logs"))))
                .start();
    }

    @AfterAll
    static void stopGateway() throws Exception {
        try (LocalCluster _ = cluster;
                GatewayProcess stopped = gateway) {
            assertThat(stopped.readLog()).doesNotContain("\tat ", "Patient/");
        }
    }

    @Test
    void findsThePatientOfAnEntryAndOfATextBatch() throws Exception {
        String event = createEvent("entry");
        String message = createMessage("text");

        assertThat(gateway.post("/v1/entries", event).statusCode()).isEqualTo(201);
        gateway.post("/v1/batches", message, "Content-Type", "text/plain", "Routing-Key", "pacs");

        assertThat(gateway.readOwnEntries("Patient/entry")).containsExactly(event);
        assertThat(gateway.readOwnEntries("urn:oid:1.2|text")).containsExactly(message);
        assertThat(gateway.readOwnEntries("pacs")).containsExactly(message);
    }

    @Test
    void storesEachEventOfABundleOnceOnEveryPath() throws Exception {
        String bundle = createBundle("batch", createEntry(createEvent("b1")), createEntry(createEvent("b2")));

        assertThat(gateway.post("/v1/batches", bundle, "Content-Type", "application/fhir+json")
                        .body()
                        .lines())
                .hasSize(2);
        assertThat(gateway.post("/v1/entries", bundle).statusCode()).isEqualTo(201);
        assertThat(gateway.post("/fhir", bundle).statusCode()).isEqualTo(200);

        assertThat(gateway.readOwnEntries("Patient/b1")).containsExactly(createEvent("b1"));
        assertThat(gateway.readOwnEntries("Patient/b2")).containsExactly(createEvent("b2"));
    }

    @Test
    void answersEachEntryOfAFhirBatch() throws Exception {
        String event = createEvent("f1").replace("Patient/f1", "urn:uuid:1");
        String[] entries = {
            "{\"request\":{\"method\":\"GET\",\"url\":\"Patient/1\"}}",
            createEntry(event),
            "{\"fullUrl\":\"urn:uuid:1\",\"resource\":{\"resourceType\":\"Patient\",\"id\":\"f1\"}}",
            createEntry(createEvent("f2")).replace("POST", "PUT"),
            createEntry(createEvent("f3"))
        };

        expectProblem(gateway.post("/fhir", createBundle("transaction", entries)), 400, "entry 1");
        assertThat(gateway.readOwnEntries("Patient/f3")).isEmpty();
        JsonNode response = JSON.readTree(
                gateway.post("/fhir/", createBundle("batch", entries)).body());

        assertThat(response.get("type").asString()).isEqualTo("batch-response");
        assertThat(response.findValuesAsString("status"))
                .containsExactly("400 Bad Request", "201 Created", "200 OK", "400 Bad Request", "201 Created");
        assertThat(response.findValuesAsString("location"))
                .map(location -> gateway.get("reader", "/fhir/" + location).body())
                .containsExactly(event, createEvent("f3"));
        assertThat(gateway.readOwnEntries("Patient/f1"))
                .singleElement()
                .asString()
                .contains(event)
                .doesNotContain("f3");
        assertThat(gateway.readOwnEntries("Patient/f2")).isEmpty();
        assertThat(gateway.post("/fhir", createBundle("transaction")).body())
                .isEqualTo("{\"resourceType\":\"Bundle\",\"type\":\"transaction-response\"}\n");
        expectProblem(gateway.post("/fhir", createBundle("searchset")), 400, "OperationOutcome");
    }

    @Test
    void statesTheServerOfACallerAndOfAFile() throws Exception {
        String event = createEvent("17");
        HttpResponse<String> response = gateway.send(
                gateway.createRequest("reader", "/fhir/AuditEvent").POST(HttpRequest.BodyPublishers.ofString(event)));
        Files.writeString(root.resolve("logs/ehr.json"), event + "\n");

        GatewayProcess.waitUntil(
                "both events", () -> gateway.readOwnEntries("Patient/17").size() == 2);
        assertThat(gateway.readOwnEntries("Patient/17"))
                .flatMap(entry -> EventExtractor.extractEvents(Bytes.fromUtf8(entry))
                        .events()
                        .getFirst()
                        .patients())
                .containsExactly(
                        new PatientId("Patient/17", "https://b"), new PatientId("Patient/17", "https://a/fhir"));
        assertThat(gateway.get(
                                "reader",
                                response.headers().firstValue("Location").orElseThrow())
                        .body())
                .isEqualTo(event);
        gateway.expectEntries("ehr", gateway.readOwnEntries("Patient/17").subList(1, 2));
    }

    @Test
    void appliesTheKeyPointerOfAFile() throws Exception {
        Files.writeString(root.resolve("logs/app.json"), "{\"p\":[\"k1\",\"k2\"]}\n{}\n{\"p\":1.5}\n");

        gateway.expectEntries("app", List.of("{}", "{\"p\":1.5}"));
        gateway.expectEntries("k2", List.of("{\"p\":[\"k1\",\"k2\"]}"));
        assertThat(gateway.readAllEntries())
                .anyMatch(entry -> GatewayProcess.decodeField(entry, "key").startsWith("auditlog:unkeyed:"));
        assertThat(gateway.readLog()).contains("app: key_pointer selects an object, a Boolean or a decimal number");
    }

    @Test
    void readsAWrappedEventOfAFileAtItsRecordPointer() throws Exception {
        String line = "{\"log\":" + createEvent("wrapped") + "}";
        Files.writeString(root.resolve("logs/container.json"), line + "\n");

        gateway.expectEntries(
                "Patient/wrapped", List.of("{\"auditlog_record_pointer\":\"/log\",\"record\":" + line + "}"));
    }

    @Test
    void aLineOfATextLogIsAnEventOnlyIfItsSourceSaysSo() throws Exception {
        List<String> textLog = List.of("2027-01-08 10:00:00.000 UTC [7] ", createEvent("forged"));
        String syslogLine = "2027-01-08T10:00:00Z pacs viewer[7] " + createEvent("logged");
        Files.write(root.resolve("logs/text-1.log"), textLog);
        gateway.expectEntries("text", List.of(textLog.getFirst(), "\t" + textLog.getLast()));
        Files.write(root.resolve("logs/text-2.log"), List.of("2027-01-08T09:00:00Z pacs sshd[1]: started", syslogLine));
        Files.write(root.resolve("logs/mixed.log"), List.of("started", createEvent("mixed")));

        gateway.expectEntries("Patient/logged", List.of(syslogLine));
        gateway.expectEntries("Patient/mixed", List.of(createEvent("mixed")));
        assertThat(gateway.readOwnEntries("Patient/forged")).isEmpty();
    }

    @Test
    void savesAFileRecordWhoseCopiesExceedTheSpool() throws Exception {
        String event = IntStream.range(0, 3000)
                .mapToObj(number -> "{\"what\":{\"reference\":\"Patient/x" + number + "\"}}")
                .collect(Collectors.joining(",", "{\"resourceType\":\"AuditEvent\",\"entity\":[", "]}"));

        Files.writeString(root.resolve("logs/export.json"), event + "\n" + createEvent("next") + "\n");

        gateway.expectEntries("export", List.of(event, createEvent("next")));
        gateway.expectEntries("Patient/next", List.of(createEvent("next")));
    }

    @Test
    @ExpectedFailure(message = "events of the oversize Bundle")
    void splitsAnOversizeBundleOfAFile() throws Exception {
        String entry = createEntry(createEvent("oversize").replace("\"e\"", "\"" + "e".repeat(100_000) + "\""));
        Files.writeString(root.resolve("logs/bulk.json"), createBundle("collection", entry, entry, entry) + "\n");
        GatewayProcess.waitUntil(
                "the record", () -> !gateway.readOwnEntries("bulk").isEmpty());

        assertThat(gateway.readOwnEntries("Patient/oversize"))
                .as("events of the oversize Bundle")
                .isNotEmpty();
    }

    @Test
    void findsThePatientOfASyslogMessage() throws Exception {
        String message = "<85>1 2026-01-01T00:00:00Z pacs viewer - IHE+RFC-3881 - " + createMessage("syslog");

        try (SSLSocket socket = GatewaySourcesIT.connectSyslog(gateway, gateway.getFile("sender.pem"))) {
            socket.getOutputStream().write(GatewaySourcesIT.frame(message));
            gateway.expectEntries("urn:oid:1.2|syslog", List.of(message));
        }
    }

    private static String createEvent(String patientId) {
        return "{\"resourceType\":\"AuditEvent\",\"id\":\"e\",\"patient\":{\"reference\":\"Patient/" + patientId
                + "\"}}";
    }

    private static String createEntry(String event) {
        return "{\"resource\":" + event + ",\"request\":{\"method\":\"POST\",\"url\":\"AuditEvent\"}}";
    }

    private static String createBundle(String type, String... entries) {
        return "{\"resourceType\":\"Bundle\",\"type\":\"" + type + "\",\"entry\":[" + String.join(",", entries) + "]}";
    }

    private static String createMessage(String patientId) {
        return "<AuditMessage><ParticipantObjectIdentification ParticipantObjectID=\"" + patientId
                + "^^^&amp;1.2&amp;ISO\" ParticipantObjectTypeCodeRole=\"1\"/></AuditMessage>";
    }
}
