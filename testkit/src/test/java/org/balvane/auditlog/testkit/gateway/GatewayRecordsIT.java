package org.balvane.auditlog.testkit.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayHttpIT.NDJSON;
import static org.balvane.auditlog.testkit.gateway.GatewayHttpIT.expectProblem;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.JSON;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.testkit.Auditlog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Each record of an HTTP request is saved exactly once under each of its keys, or refused with the cause. */
class GatewayRecordsIT {
    private static final String EVENT = """
            {"resourceType":"AuditEvent","entity":[{"what":{"reference":"Patient/%1$s-1"}},\
            {"what":{"reference":"Patient/%1$s-2"}},{"what":{"type":"Patient","identifier":{"system":"mrn","value":"%1$s"}}}],\
            "patient":{"reference":"Patient/%1$s-3"}}""";

    @TempDir
    static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;

    @BeforeAll
    static void startGateway() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
        gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 60", "spool_bytes = 8388608").start();
    }

    @AfterAll
    static void stopGateway() throws Exception {
        try (LocalCluster _ = cluster;
                GatewayProcess stopped = gateway) {
            assertThat(stopped.readLog()).doesNotContain("\tat ", "Patient/");
        }
    }

    @Test
    void filesAnEventUnderEveryPatientOnce() throws Exception {
        String event = EVENT.formatted("a");

        HttpResponse<String> response = gateway.post("/fhir/AuditEvent", event, "Idempotency-Key", "a");

        assertThat(JSON.readTree(response.body()).get("extension")).hasSize(4);
        assertThat(gateway.post("/fhir/AuditEvent", event, "Idempotency-Key", "a")
                        .headers()
                        .firstValue("Location"))
                .isEqualTo(response.headers().firstValue("Location"));
        expectUnderEachKey(event, "Patient/a-1", "Patient/a-2", "Patient/a-3", "mrn|a");
        assertThat(Auditlog.runSuccessfully(
                        "lookup",
                        "--client",
                        cluster.getDirectory().getMember(0).getClientFile(),
                        "--key",
                        "mrn|a",
                        "--member=0",
                        "--exclude-source=*"))
                .contains(Base64.getEncoder().encodeToString(event.getBytes(UTF_8)));
    }

    @Test
    void findsPatientsBesideAHeaderKeyAndInABatch() throws Exception {
        gateway.post("/fhir/AuditEvent", EVENT.formatted("b"), "Routing-Key", "ward");
        HttpResponse<String> response = postBatch("", EVENT.formatted("c") + "\n" + EVENT.formatted("d"));

        expectUnderEachKey(EVENT.formatted("b"), "ward", "Patient/b-2");
        expectUnderEachKey(EVENT.formatted("d"), "Patient/d-1", "mrn|d");
        assertThat(readReceiptedEntries(response)).containsExactly(EVENT.formatted("c"), EVENT.formatted("d"));
    }

    @Test
    void filesARecordUnderEveryValueOfItsPointer() throws Exception {
        String record = "{\"p\":[{\"id\":\"e1\"},{\"id\":[\"e2\",\"e1\"]},{\"id\":\"e3\",\"id\":\"e4\"}]}";

        assertThat(readReceiptedEntries(postBatch("?key_pointer=/p/id", record)))
                .containsExactly(record);

        expectUnderEachKey(record, "e1", "e2", "e3", "e4");
    }

    @Test
    void savesEachElementOfAnArray() throws Exception {
        HttpResponse<String> json = gateway.post(
                "/v1/batches",
                "\ufeff[\r\n {\"é\":\r\n  \"],\"} , 12, \"a\\\"\",true, [1]\r\n]\r\n3\n{}",
                "Content-Type",
                "application/json");
        HttpResponse<String> lines = postBatch("", "[{\"n\":1}, {\"n\":2}]\n[\"row\",{}]");

        assertThat(readReceiptedEntries(lines)).containsExactly("{\"n\":1}", "{\"n\":2}", "[\"row\",{}]");
        assertThat(readReceiptedEntries(json))
                .containsExactly("{\"é\":\r\n  \"],\"}", "12", "\"a\\\"\"", "true", "[1]", "3", "{}");
        expectProblem(gateway.post("/v1/batches", "[{},\n{}", "Content-Type", "application/json"), 400, "line 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{\"p\":null}", "{\"p\":\"\"}", "{\"p\":[]}"})
    void reportsAMissingKeyUnlessTheRequestHasOne(String record) throws Exception {
        expectProblem(
                postBatch("?key_pointer=/p", "{\"p\":\"refused\"}\n" + record),
                400,
                "line 2: key_pointer /p selects no key");
        gateway.post("/v1/batches?key_pointer=/p", record, "Content-Type", NDJSON, "Routing-Key", record);

        assertThat(gateway.readOwnEntries("refused")).isEmpty();
        expectUnderEachKey(record, record);
        assertThat(gateway.readLog()).contains("caller shipper has invalid input and got status 400");
        assertThat(gateway.readMetric("source_problems_total{source=\"http\"}")).isPositive();
    }

    @Test
    void takesEveryGzipMemberOrNone() throws Exception {
        byte[] second = compress("2\n");
        for (byte[] tail :
                List.of("2\n".getBytes(UTF_8), Arrays.copyOf(second, 5), Arrays.copyOf(second, second.length - 1))) {
            expectProblem(postAfterGzipMember(tail), 400, "not valid gzip");
        }

        expectProblem(
                gateway.post("/v1/batches?on_invalid=save", second, "Content-Type", NDJSON),
                400,
                "compressed with gzip");
        assertThat(postAfterGzipMember(second).statusCode()).isEqualTo(200);
        assertThat(gateway.readOwnEntries("gzip")).containsExactly("1", "2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "UTF-32LE"})
    void refusesWideEncodings(String charset) throws Exception {
        byte[] event = EVENT.formatted("wide").getBytes(Charset.forName(charset));

        expectProblem(gateway.post("/fhir/AuditEvent", event), 400, "UTF-16");
        for (String type : List.of(NDJSON, "application/json", "text/csv", "text/plain; charset=" + charset)) {
            expectProblem(gateway.post("/v1/batches", event, "Content-Type", type), 400, "UTF-16");
        }
    }

    @Test
    void refusesTextWhoseLinesEndInCarriageReturns() throws Exception {
        for (String type : List.of("text/plain", "text/csv")) {
            expectProblem(gateway.post("/v1/batches", "a\rb\r", "Content-Type", type), 400, "no line feed");
        }
        assertThat(readReceiptedEntries(gateway.post("/v1/batches", "a\rb\n", "Content-Type", "text/plain")))
                .containsExactly("a\rb");
    }

    @Test
    void refusesHeadersAndParametersThatItWouldOtherwiseIgnore() throws Exception {
        expectProblem(
                gateway.post("/fhir/AuditEvent", EVENT.formatted("f"), "If-None-Exist", "_id=1"),
                400,
                "Idempotency-Key");
        expectProblem(gateway.post("/v1/entries", "x", "Routing-Key", "a", "Routing-Key", "b"), 400, "2 Routing-Key");
        expectProblem(gateway.post("/v1/entries", "x", "Content-Range", "bytes 0-0/9"), 400, "Content-Range");
        expectProblem(postBatch("?key_pointer=/a&key_pointer=/b", "{\"a\":1,\"b\":2}"), 400, "2 values of key_pointer");
    }

    @Test
    void savesABatchThatExceedsTheSpoolOfTheSources() throws Exception {
        byte[] random = new byte[9 << 20];
        new Random(1).nextBytes(random);
        byte[] lines = Base64.getMimeEncoder(200_000, new byte[] {'\n'}).encode(random);

        assertThat(gateway.post("/v1/batches", lines, "Content-Type", "text/plain")
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void savesRegroupedRecordsOnceIfTheyHaveAnId() throws Exception {
        List<String> records = List.of(
                "{\"id\":1}",
                "{\"id\":2",
                "{\"id\":2",
                "{}",
                "{\"id\":1,\"other\":0}",
                "x".repeat(300_000),
                "{\"id\":3}");
        String path = "/v1/batches?id_pointer=/id&on_invalid=save";
        String[] headers = {"Content-Type", NDJSON, "Routing-Key", "regrouped"};

        gateway.post(path, String.join("\n", records.subList(0, 2)), headers);
        HttpResponse<String> response =
                gateway.post(path, String.join("\n", records) + "\n{\"id\":3}\n{\"id\":1}", headers);
        gateway.post(path, String.join("\n", records.subList(4, 7)), headers);

        assertThat(response.headers().firstValue("Record-Problems").orElseThrow())
                .startsWith("4; first: line 2: invalid JSON");
        assertThat(String.join("", readReceiptedEntries(response)))
                .isEqualTo(String.join("", records) + "{\"id\":3}{\"id\":1}");
        assertThat(String.join("", gateway.readOwnEntries("regrouped")))
                .isEqualTo(records.get(0) + records.get(1) + String.join("", records.subList(1, 7)) + records.get(5));
        expectProblem(postBatch("?id_pointer=/id", "{}"), 400, "line 1: id_pointer /id selects no");
    }

    @Test
    void repeatsNoEntryThatWasInFlightWhenTheProducerChanged() throws Exception {
        List<NodeId> half = cluster.selectNodes(node -> node.member() < 2);
        String[] headers = {"Content-Type", "text/plain", "Routing-Key", "changed", "Idempotency-Key", "1"};
        List<String> originalLeaves;
        try (GatewayProcess target = new GatewayProcess(cluster, 2, "http.timeout_seconds = 1").start()) {
            GatewayProcess.waitUntil(
                    "the producer is open",
                    () -> target.post("/v1/entries", "a", "Routing-Key", "changed", "Idempotency-Key", "0")
                                    .statusCode()
                            == 201);
            cluster.pause(half);
            try {
                expectProblem(target.post("/v1/batches", "b\nc", headers), 503, "stay spooled");
                target.kill();
            } finally {
                cluster.resume(half);
            }
            // The copy is what a crash leaves between the commit of the entries and the arrival of their receipts.
            Commands.runSuccessfully(target.getFile(""), "cp", "-a", "gateway-data", "copy");
            // Without the earlier credential, the gateway has to find the entries in the log.
            Commands.runSuccessfully(target.getFile(""), "rm", "-r", "copy/credentials");
            target.start();
            GatewayProcess.waitUntil(
                    "the batch is saved",
                    () -> target.post("/v1/batches", "b\nc", headers).statusCode() == 200);
            originalLeaves = readLeaves(target.post("/v1/batches", "b\nc", headers));
        }
        assertThat(gateway.post("/v1/batches", "later\n".repeat(3000), headers).statusCode())
                .isEqualTo(200);

        try (GatewayProcess changed = new GatewayProcess(
                        cluster, 2, "http.timeout_seconds = 60", "data_directory = 'copy'", issueClientSetting(2))
                .start()) {
            assertThat(readLeaves(changed.post("/v1/batches", "b\nc", headers)))
                    .hasSize(2)
                    .isEqualTo(originalLeaves);
            changed.post("/v1/entries", "d", "Routing-Key", "changed", "Idempotency-Key", "2");
            assertThat(changed.readOwnEntries("changed")).containsExactly("a", "b", "c", "d");
            // The gateway logs a discontinuity before it sends a new entry such as d.
            assertThat(changed.readLog()).doesNotContain("store_lost");
        }
    }

    @Test
    void refusesAKeyWithAnUnpairedSurrogate() throws Exception {
        expectProblem(
                gateway.post(
                        "/v1/batches?key_pointer=/key", "{\"key\":\"a\\ud800\"}", "Content-Type", "application/json"),
                400,
                "unpaired surrogate");
        var response = gateway.post(
                "/fhir/AuditEvent",
                "{\"resourceType\":\"AuditEvent\",\"patient\":{\"identifier\":{\"value\":\"a\\udc00\"}}}",
                "Content-Type",
                "application/fhir+json");
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains("unpaired surrogate");
        assertThat(gateway.post(
                                "/v1/batches?key_pointer=/key",
                                "{\"key\":\"a\\ud83d\\ude00\"}",
                                "Content-Type",
                                "application/json")
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void finishesUnsavedEntriesAsTheirProducerAfterAChangeOfCredentialAndStream() throws Exception {
        List<NodeId> half = cluster.selectNodes(node -> node.member() < 2);
        String clientSetting = issueClientSetting(3);
        String[] headers = {"Content-Type", "text/plain", "Routing-Key", "stopped", "Idempotency-Key", "1"};
        try (GatewayProcess target = new GatewayProcess(cluster, 3, "http.timeout_seconds = 1").start()) {
            Callable<Boolean> isBatchSaved =
                    () -> target.post("/v1/batches", "b\nc", headers).statusCode() == 200;
            waitUntilSaved(target, "a");
            cluster.pause(half);
            try (GatewayProcess changed = new GatewayProcess(cluster, 3, clientSetting, "stream = 1025")) {
                assertThat(isBatchSaved.call()).isFalse();
                target.kill();
                changed.start();
                // A restart empties the nodes' queues, so the producer of b and c does not depend on a race.
                cluster.kill(cluster.getNodes());
                cluster.start(cluster.getNodes());
                GatewayProcess.waitUntil("the batch is saved", isBatchSaved);
                waitUntilSaved(changed, "d");
            }
        }

        try (GatewayProcess restarted = new GatewayProcess(cluster, 3, "http.timeout_seconds = 60").start()) {
            assertThat(restarted.readOwnEntries("stopped")).containsExactly("a", "b", "c", "d");
            assertThat(restarted.readAllEntries())
                    .filteredOn(entry -> entry.get("producer").asString().equals("3.77.1025"))
                    .map(entry -> GatewayProcess.decodeField(entry, "entry"))
                    .containsExactly("d");
            assertThat(restarted.getFile("gateway-data/credentials").toFile().list())
                    .containsExactly("3.77");
        }
    }

    /** Issues client 77 of {@code member}, and returns the gateway setting that selects it. */
    private static String issueClientSetting(int member) throws Exception {
        Path clientFile =
                cluster.getDirectory().getMember(member).getClientFile().resolveSibling("next.toml");
        Auditlog.runSuccessfully(
                "member",
                "client",
                "--directory",
                clientFile.getParent(),
                "--genesis",
                cluster.getDirectory().getGenesisFile(),
                "--number",
                77,
                "--output",
                clientFile);
        return "client = '" + clientFile + "'";
    }

    private static void waitUntilSaved(GatewayProcess target, String text) throws Exception {
        GatewayProcess.waitUntil(
                text + " is saved",
                () -> target.post("/v1/entries", text, "Routing-Key", "stopped", "Idempotency-Key", text)
                                .statusCode()
                        == 201);
    }

    @Test
    void filesAResentRecordUnderItsNewKeysAndReturnsItsOwnReceipt() throws Exception {
        List<String> records = List.of("{\"id\":\"g1\",\"p\":[\"g2\",\"g3\"]}", "{\"id\":\"g4\",\"p\":\"g4\"}");

        for (String pointer : List.of("/p", "/id", "/p")) {
            assertThat(readReceiptedEntries(
                            postBatch("?id_pointer=/id&key_pointer=" + pointer, String.join("\n", records))))
                    .isEqualTo(records);
        }

        expectUnderEachKey(records.getFirst(), "g1", "g2", "g3");
        expectUnderEachKey(records.getLast(), "g4");
    }

    @Test
    void refusesAnIdempotencyKeyThatWasUsedWithOtherRoutingKeys() throws Exception {
        String record = "{\"first\":\"h1\",\"all\":[\"h1\",\"h2\"]}";
        String[] headers = {"Content-Type", NDJSON, "Idempotency-Key", "h"};
        gateway.post("/v1/batches?key_pointer=/first", record, headers);

        expectProblem(gateway.post("/v1/batches?key_pointer=/all", record, headers), 422, "routing keys");
    }

    @Test
    void findsThePatientsOfAWrappedEventAtItsRecordPointer() throws Exception {
        String wrapped = "{\"resourceType\":\"Other\",\"event\":" + EVENT.formatted("i") + "}";
        String row = "[null," + EVENT.formatted("j") + "]";

        postBatch("?record_pointer=/event", wrapped);
        postBatch("?record_pointer=/1", row);

        String stored = "{\"auditlog_record_pointer\":\"%s\",\"record\":%s}";
        expectUnderEachKey(stored.formatted("/event", wrapped), "Patient/i-2");
        expectUnderEachKey(stored.formatted("/1", row), "mrn|j");
    }

    @Test
    void theLastPageOfALookupReportsWhatEarlierPagesCouldNotOpen() throws Exception {
        Auditlog.runSuccessfully(
                "append",
                "--client",
                cluster.getDirectory().getMember(1).getClientFile(),
                "--key",
                "paged",
                "--receipts",
                "-",
                Files.writeString(root.resolve("closed.txt"), "closed"));
        gateway.post("/v1/batches", "1\n2\n3", "Content-Type", "text/plain", "Routing-Key", "paged");
        String cursor = parseLastLine(requestLookup("complete=true&limit=2"))
                .get("cursor")
                .asString();

        JsonNode last = parseLastLine(requestLookup("complete=true", "Lookup-Cursor", cursor));

        assertThat(last.get("complete").asBoolean()).isFalse();
        assertThat(last.get("verdict").asString()).startsWith("3 entries").contains("may be missing");
        // Each request appends an access entry, so only the sizes of the shards may differ.
        assertThat(Stream.of(last, parseLastLine(requestLookup("complete=true")))
                        .map(verdict -> verdict.toString().replaceAll("(total size |\"size\":)\\d+", "$1"))
                        .distinct())
                .hasSize(1);
        expectProblem(requestLookup("complete=false", "Lookup-Cursor", cursor), 400, "another lookup");
    }

    private static HttpResponse<String> requestLookup(String query, String... headers) throws Exception {
        HttpRequest.Builder request =
                gateway.createRequest("reader", "/v1/lookup?" + query).header("Routing-Key", "paged");
        return gateway.send(headers.length == 0 ? request : request.headers(headers));
    }

    private static JsonNode parseLastLine(HttpResponse<String> response) {
        return JSON.readTree(response.body().lines().toList().getLast());
    }

    private static HttpResponse<String> postBatch(String query, String body) throws Exception {
        return gateway.post("/v1/batches" + query, body, "Content-Type", NDJSON);
    }

    private static HttpResponse<String> postAfterGzipMember(byte[] tail) throws Exception {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.write(compress("1\n"));
        body.write(tail);
        return gateway.post(
                "/v1/batches",
                body.toByteArray(),
                "Content-Type",
                NDJSON,
                "Content-Encoding",
                "gzip",
                "Routing-Key",
                "gzip");
    }

    private static byte[] compress(String text) throws IOException {
        ByteArrayOutputStream member = new ByteArrayOutputStream();
        try (OutputStream gzip = new GZIPOutputStream(member)) {
            gzip.write(text.getBytes(UTF_8));
        }
        return member.toByteArray();
    }

    /** Returns the entry of each receipt in the response to a batch. */
    private static List<String> readReceiptedEntries(HttpResponse<String> response) throws Exception {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        List<String> entries = new ArrayList<>();
        for (JsonNode receipt : response.body().lines().map(JSON::readTree).toList()) {
            entries.add(gateway.get("reader", "/v1/shards/" + receipt.get("shard") + "/entries/" + receipt.get("index"))
                    .body());
        }
        return entries;
    }

    private static List<String> readLeaves(HttpResponse<String> response) {
        return response.body()
                .lines()
                .map(receipt -> JSON.readTree(receipt).get("leaf").asString())
                .toList();
    }

    private static void expectUnderEachKey(String record, String... keys) throws Exception {
        for (String key : keys) {
            assertThat(gateway.readOwnEntries(key)).as(key).containsExactly(record);
        }
    }
}
