package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.testkit.LookupOutput;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the gateway saves can be found and opened, or the verdict says otherwise. */
final class GatewayLookupIT {
    @TempDir
    private static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;

    @BeforeAll
    static void startGateway() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
        String source = GatewayProcess.formatFileSource(Files.createDirectory(root.resolve("logs")), "*.log", "lines");
        gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 60", "files = [" + source + "]").start();
    }

    @AfterAll
    static void stopGateway() throws IOException, InterruptedException {
        try (LocalCluster _ = cluster) {
            gateway.close();
        }
    }

    @Test
    void aRecordSavedWithoutItsKeyQualifiesTheVerdictOfEveryShard() throws Exception {
        assertThat(fetchVerdict("absent").get("complete").asBoolean()).isTrue();

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(gateway.post(
                                    "/v1/batches?id_pointer=/id&key_pointer=/p&on_invalid=save",
                                    "{\"id\":1,\"p\":\"a\"}\n{\"p\":\"b\",",
                                    "Content-Type",
                                    "application/x-ndjson",
                                    "Idempotency-Key",
                                    "unkeyed")
                            .body()
                            .lines())
                    .hasSize(2);
        }

        for (String key : List.of("a", "b", "c", "d", "e", "f")) {
            JsonNode verdict = fetchVerdict(key);
            assertThat(verdict.get("complete").asBoolean()).isFalse();
            assertThat(verdict.get("verdict").asString()).contains("without patient keys");
        }
        assertThat(gateway.readAllEntries())
                .filteredOn(entry -> GatewayProcess.decodeField(entry, "key").startsWith("auditlog:unkeyed:"))
                .hasSize(2);
    }

    @Test
    void aCursorContinuesALookupThatTheGatewayNoLongerRuns() throws Exception {
        gateway.post("/v1/batches", "1\n2\n3", "Content-Type", "text/plain", "Routing-Key", "paged");
        List<String> cursors = new ArrayList<>();
        // The last of these displaces the first.
        for (int count = 0; count < 5; count++) {
            cursors.add(LookupOutput.parse(requestPage("paged").body())
                    .verdict()
                    .get("cursor")
                    .asString());
        }

        for (String cursor : List.of(cursors.getLast(), cursors.getLast(), cursors.getFirst())) {
            LookupOutput page = LookupOutput.parse(
                    requestPage("paged", "Lookup-Cursor", cursor).body());
            assertThat(page.expectOmissions().listEntries()).containsExactly("3");
            assertThat(page.verdict().get("match_count").asInt()).isEqualTo(3);
        }
    }

    @Test
    void aCursorIsRefusedOnceAnotherMatchPrecedesIt() throws Exception {
        String event =
                "{\"resourceType\":\"AuditEvent\",\"id\":\"%s\",\"patient\":{\"reference\":\"%sPatient/moved\"}}";
        for (String id : List.of("a", "b", "c")) {
            gateway.post("/fhir/AuditEvent", event.formatted(id, "https://mercy.example/"));
        }
        String cursor = LookupOutput.parse(requestPage("Patient/moved").body())
                .verdict()
                .get("cursor")
                .asString();
        assertThat(requestPage("Patient/moved", "Lookup-Cursor", cursor).statusCode())
                .isEqualTo(200);

        gateway.post("/fhir/AuditEvent", event.formatted("d", ""));

        assertThat(requestPage("Patient/moved", "Lookup-Cursor", cursor).statusCode())
                .isEqualTo(409);
    }

    @Test
    void refusesARoutingKeyThatIsNotUtf8() throws Exception {
        try (Socket socket = gateway.connect()) {
            socket.getOutputStream()
                    .write(("POST http://localhost/v1/entries HTTP/1.1\r\nAuthorization: Bearer "
                                    + gateway.readToken("shipper")
                                    + "\r\nRouting-Key: Müller\r\nConnection: close\r\nContent-Length: 1\r\n\r\nx")
                            .getBytes(StandardCharsets.ISO_8859_1));

            assertThat(socket.getInputStream()).asString(StandardCharsets.UTF_8).contains("400", "not valid UTF-8");
        }
    }

    @Test
    void followsARotationOfTheSealingKeysWithoutARestart() throws Exception {
        SealingDirectory sealing = ClientConfig.read(
                        cluster.getDirectory().getMember(0).getClientFile())
                .getSealingDirectory();
        for (String name : sealing.listRecipients()) {
            Files.delete(sealing.path().resolve(name));
        }
        GatewayProcess.waitUntil(
                "appends are refused",
                () -> gateway.post("/v1/entries", "x").body().contains("cannot seal"));
        Files.writeString(root.resolve("logs/a.log"), "waiting\n");
        GatewayProcess.waitUntil(
                "the source waits", () -> gateway.get("", "/ready").body().contains("degraded"));

        sealing.createKeys("next");

        gateway.expectEntries("lines", List.of("waiting"));
        assertThat(gateway.get("", "/ready").body()).isEqualTo("ok\n");
    }

    private static HttpResponse<String> requestPage(String key, String... headers) throws Exception {
        HttpRequest.Builder request = gateway.createRequest("reader", "/v1/lookup?limit=2&member=0&exclude_source=*")
                .header("Routing-Key", key);
        return gateway.send(headers.length == 0 ? request : request.headers(headers));
    }

    private static JsonNode fetchVerdict(String key) throws Exception {
        String body = gateway.send(gateway.createRequest("reader", "/v1/lookup").header("Routing-Key", key))
                .body();
        return GatewayProcess.JSON.readTree(body.lines().toList().getLast());
    }
}
