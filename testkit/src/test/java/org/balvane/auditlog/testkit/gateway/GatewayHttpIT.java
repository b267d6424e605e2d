package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.JSON;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.balvane.auditlog.client.seal.Disclosure;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Samples;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

class GatewayHttpIT {
    static final String NDJSON = "application/x-ndjson";

    @TempDir
    static Path root;

    private static LocalCluster cluster;
    private static GatewayProcess gateway;

    @BeforeAll
    static void startGateway() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 2, LaunchHooks.NONE);
        gateway = new GatewayProcess(cluster, 0, "http.timeout_seconds = 60").start();
    }

    @AfterAll
    static void stopGateway() throws Exception {
        try (LocalCluster _ = cluster;
                GatewayProcess stopped = gateway) {
            assertThat(stopped.readLog()).doesNotContain("\tat ");
        }
    }

    @Test
    void returnsEveryFhirSampleUnchangedWithAStoredReceipt() throws Exception {
        List<Path> samples;
        try (Stream<Path> files = Files.list(Samples.requirePath("fhir"))) {
            samples = files.toList();
        }
        assertThat(samples).hasSize(9);
        for (Path sample : samples) {
            HttpResponse<String> response = gateway.post("/fhir/AuditEvent", Files.readAllBytes(sample));

            assertThat(response.statusCode()).as(response.body()).isEqualTo(201);
            assertThat(response.headers().firstValue("Content-Type")).hasValue("application/fhir+json;charset=utf-8");
            String line = JSON.readTree(response.body())
                    .at("/extension/0/valueString")
                    .asString();
            Receipt receipt = verifyReceipts(line).getFirst();
            assertThat(gateway.get(
                                    "reader",
                                    response.headers().firstValue("Location").orElseThrow())
                            .body())
                    .isEqualTo(Files.readString(sample));
            assertThat(verifyReceipts(gateway.get(
                                            "shipper",
                                            "/v1/shards/" + receipt.getShard() + "/receipts/" + receipt.index())
                                    .body())
                            .getFirst()
                            .leaf())
                    .isEqualTo(receipt.leaf());
        }
        assertThat(gateway.readOwnEntries("Patient/example")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"pg15.csvlog.csv, text/csv", "pg15.jsonlog.jsonl, application/x-ndjson; charset=utf-8"})
    void returnsThePgauditSamplesUnchanged(String name, String contentType) throws Exception {
        String sample = Files.readString(Samples.requirePath("pgaudit/" + name));

        HttpResponse<String> response =
                gateway.post("/v1/batches", sample, "Content-Type", contentType, "Routing-Key", name);

        assertThat(verifyReceipts(response.body())).hasSize(22);
        assertThat(String.join("\n", gateway.readOwnEntries(name)) + "\n").isEqualTo(sample);
    }

    @Test
    void looksUpAKeyInPagesAndEndsWithTheVerdict() throws Exception {
        verifyReceipts(gateway.post(
                        "/v1/batches",
                        "first\nsecond\nthird",
                        "Content-Type",
                        "text/plain",
                        "Routing-Key",
                        "Patient/paged")
                .body());

        for (String mode : List.of("complete=false", "complete=true")) {
            List<JsonNode> page = requestLookup("reader", mode + "&exclude_source=*&limit=2")
                    .body()
                    .lines()
                    .map(JSON::readTree)
                    .toList();
            assertThat(page.subList(0, 2))
                    .map(line -> GatewayProcess.decodeField(line, "entry"))
                    .containsExactly("first", "second");
            assertThat(page.get(2).get("complete").asBoolean()).isFalse();

            page = gateway.send(gateway.createRequest("reader", "/v1/lookup?exclude_source=*&" + mode)
                            .headers(
                                    "Routing-Key",
                                    "Patient/paged",
                                    "Lookup-Cursor",
                                    page.get(2).get("cursor").asString()))
                    .body()
                    .lines()
                    .map(JSON::readTree)
                    .toList();
            assertThat(GatewayProcess.decodeField(page.getFirst(), "entry")).isEqualTo("third");
            assertThat(page.get(1).get("cursor").isNull()).isTrue();
            assertThat("complete=" + page.get(1).get("complete")).isEqualTo(mode);
        }
        assertThat(requestLookup("reader", "since=yesterday").statusCode()).isEqualTo(400);
        assertThat(gateway.get("reader", "/v1/lookup").statusCode()).isEqualTo(400);
        assertThat(requestLookup("shipper", "").statusCode()).isEqualTo(403);
    }

    @Test
    void aDisclosureTiesAReceiptToTheRecordThatWasSent() throws Exception {
        Receipt receipt = verifyReceipts(gateway.post("/v1/entries", "my record", "Routing-Key", "Patient/disclosed")
                        .body())
                .getFirst();
        String path = "/v1/shards/" + receipt.getShard() + "/disclosures/" + receipt.index();

        Disclosure disclosure = Disclosure.verify(
                Bytes.fromUtf8(gateway.get("reader", path).body()),
                GenesisFile.read(cluster.getDirectory().getGenesisFile()));

        assertThat(disclosure.receipt().leaf()).isEqualTo(receipt.leaf());
        assertThat(disclosure.entry())
                .isEqualTo(new Entry(Bytes.fromUtf8("Patient/disclosed"), Bytes.fromUtf8("my record")));
        assertThat(gateway.get("shipper", path).statusCode()).isEqualTo(403);
    }

    @Test
    void takesAGzipBatchFromWindowsAndRoutesEachRecord() throws Exception {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (OutputStream gzip = new GZIPOutputStream(body)) {
            gzip.write("\ufeff{\"p\":\"é\"}\r\n\r\n  \r\n{\"p\":7}\r\n{\"p\":\"é\"}".getBytes(StandardCharsets.UTF_8));
        }

        HttpResponse<String> response = gateway.post(
                "/v1/batches?key_pointer=/p", body.toByteArray(), "Content-Type", NDJSON, "Content-Encoding", "gzip");

        assertThat(verifyReceipts(response.body())).hasSize(3);
        assertThat(gateway.readOwnEntries("é")).containsExactly("{\"p\":\"é\"}", "{\"p\":\"é\"}");
        assertThat(gateway.readOwnEntries("7")).containsExactly("{\"p\":7}");
    }

    @Test
    void takesTheLargestIncompressibleEntryAndNamesTheLimitBeyondIt() throws Exception {
        byte[] largest = new byte[Limits.MAX_ENTRY_BYTES];
        new Random(1).nextBytes(largest);

        Receipt receipt = verifyReceipts(gateway.post("/v1/entries", largest, "Routing-Key", "largest")
                        .body())
                .getFirst();

        String line = gateway.get(
                        "reader", "/v1/shards/" + receipt.getShard() + "/entries?limit=1&from=" + receipt.index())
                .body();
        assertThat(JSON.readTree(line).get("entry").binaryValue()).isEqualTo(largest);
        expectProblem(gateway.post("/v1/entries", new byte[Limits.MAX_ENTRY_BYTES + 1]), 413, "262144");
        expectProblem(gateway.post("/v1/batches", new byte[17 << 20], "Content-Type", NDJSON), 413, "16777216");
    }

    @Test
    void appendsNothingUnderAKeyOfTheGatewaysOwnEntries() throws Exception {
        String[] headers = {"Content-Type", NDJSON, "Routing-Key", "auditlog:gap"};
        String record = "{\"forged\":\"auditlog:access\"}";
        String pointerPath = "/v1/batches?key_pointer=/forged";

        expectProblem(gateway.post("/v1/entries", record, headers), 400, "reserved");
        expectProblem(gateway.post("/v1/batches", record, headers), 400, "reserved");
        expectProblem(gateway.post(pointerPath, record, "Content-Type", NDJSON), 400, "reserved");
        assertThat(gateway.post(
                                pointerPath + "&on_invalid=save",
                                record,
                                "Content-Type",
                                NDJSON,
                                "Routing-Key",
                                "auditlog")
                        .statusCode())
                .isEqualTo(200);

        assertThat(gateway.readOwnEntries("auditlog")).containsExactly(record);
        assertThat(gateway.readOwnEntries("auditlog:access")).doesNotContain(record);
        assertThat(gateway.readOwnEntries("auditlog:gap")).doesNotContain(record);
    }

    @Test
    void pagesThroughEveryShard() throws Exception {
        String records = IntStream.range(0, 25_000)
                .mapToObj(number -> "{\"page\":\"page-" + number % 50 + "\"}\n")
                .collect(Collectors.joining());
        assertThat(gateway.post("/v1/batches?key_pointer=/page", records, "Content-Type", NDJSON)
                        .statusCode())
                .isEqualTo(200);
        List<JsonNode> expected = gateway.readAllEntries();

        for (int shard = 0; shard < 2; shard++) {
            int expectedShard = shard;
            assertThat(gateway.pageThroughShard(shard))
                    .hasSizeGreaterThan(10_000)
                    .startsWith(expected.stream()
                            .filter(entry -> entry.get("shard").asInt() == expectedShard)
                            .toArray(JsonNode[]::new));
        }
    }

    @Test
    void appendsNothingOfABadBatchAndNamesTheLine() throws Exception {
        String[] headers = {"Content-Type", NDJSON, "Routing-Key", "bad"};

        expectProblem(gateway.post("/v1/batches", "{}\n\n{\"a\":\n{}", headers), 400, "line 3: invalid JSON");
        expectProblem(gateway.post("/v1/batches", "{}\n{} {}", headers), 400, "line 2: invalid JSON");
        expectProblem(
                gateway.post("/v1/batches", "{}\n" + "1".repeat(300_000), headers),
                413,
                "line 2: the record has 300000 bytes");
        expectProblem(
                gateway.post("/v1/batches", "a\n\"b\nc", "Content-Type", "text/csv", "Routing-Key", "bad"),
                400,
                "line 2: a quoted CSV field");
        expectProblem(gateway.post("/v1/batches", "{}"), 415, NDJSON);
        expectProblem(gateway.post("/v1/entries", ""), 400, "entry length in bytes is 0");
        expectProblem(gateway.post("/v1/entries", "x", "Routing-Key", "k".repeat(257)), 400, "expected 0 to 256");
        expectProblem(gateway.post("/v1/entries?key=a", "x"), 400, "unknown query parameter");
        expectProblem(gateway.post("/fhir/AuditEvent", "{\"resourceType\":\"Patient\"}"), 400, "OperationOutcome");
        assertThat(gateway.readOwnEntries("bad")).isEmpty();
    }

    @Test
    void guardsEveryDocumentedOperationAsDocumented() throws Exception {
        JsonNode paths = new YAMLMapper()
                .readTree(gateway.get("", "/openapi.yaml").body())
                .get("paths");
        assertThat(paths).hasSize(19);
        for (Map.Entry<String, JsonNode> path : paths.properties()) {
            Map.Entry<String, JsonNode> operation =
                    path.getValue().properties().iterator().next();
            HttpRequest.Builder request = gateway.createRequest(
                            "", path.getKey().replaceAll("\\{\\w+}", "0"))
                    .method(operation.getKey().toUpperCase(Locale.ROOT), HttpRequest.BodyPublishers.noBody());
            boolean isOpen = operation.getValue().has("security");

            assertThat(gateway.send(request).statusCode()).as(path.getKey()).isEqualTo(isOpen ? 200 : 401);
            assertThat(gateway.send(request.header("Authorization", "Bearer " + "0".repeat(64)))
                            .statusCode())
                    .isEqualTo(isOpen ? 200 : 401);
        }
        expectProblem(gateway.get("shipper", "/v1/shards/0/entries"), 403, "read");
        expectProblem(
                gateway.send(
                        gateway.createRequest("reader", "/v1/entries").POST(HttpRequest.BodyPublishers.ofString("x"))),
                403,
                "append");
    }

    @Test
    void answersPipelinedRequestsInOrder() throws Exception {
        String append = "POST /v1/entries HTTP/1.1\r\nAuthorization: Bearer " + gateway.readToken("shipper")
                + "\r\nContent-Length: 1\r\n\r\nx";
        try (Socket socket = gateway.connect()) {
            socket.getOutputStream()
                    .write(((append + "GET /missing HTTP/1.1\r\n\r\n").repeat(20) + "not HTTP\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));

            String responses =
                    Bytes.wrap(socket.getInputStream().readAllBytes()).toUtf8();

            assertThat(Pattern.compile("HTTP/1.1 (\\d+ )")
                            .matcher(responses)
                            .results()
                            .map(match -> match.group(1))
                            .collect(Collectors.joining()))
                    .isEqualTo("201 404 ".repeat(20) + "400 ");
        }
        GatewayProcess.waitUntil("all memory is released", () -> gateway.readMetric("request_bytes") < 30_000);
    }

    @Test
    void appendsEachIdempotentRequestOnceThroughKillsOfTheGateway() throws Exception {
        Map<Integer, Receipt> receipts = new ConcurrentHashMap<>();
        try (GatewayProcess killed = new GatewayProcess(cluster, 1).start();
                ExecutorService senders = Executors.newFixedThreadPool(8)) {
            List<Future<Receipt>> results = IntStream.range(0, 600)
                    .mapToObj(number -> senders.submit(() -> receipts.put(number, postUntilSaved(killed, number))))
                    .toList();
            for (int count : List.of(100, 300)) {
                GatewayProcess.waitUntil(count + " receipts", () -> receipts.size() >= count);
                killed.kill();
                killed.start();
            }
            for (Future<Receipt> result : results) {
                result.get();
            }

            assertThat(killed.readOwnEntries("retried"))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 600)
                            .mapToObj(number -> "event " + number / 2)
                            .toList());
            assertThat(postUntilSaved(killed, 0).index())
                    .isEqualTo(receipts.get(0).index());
            expectProblem(killed.post("/v1/entries", "other", "Idempotency-Key", "0"), 422, "other entries");
            assertThat(gateway.readAllEntries())
                    .filteredOn(entry -> entry.get("member").asInt() == 1)
                    .extracting(entry -> entry.get("seal").asString())
                    .containsOnly("closed");
        }
    }

    @Test
    void answers503WithoutAQuorumAndSavesTheRetryOnce() throws Exception {
        List<NodeId> half = cluster.selectNodes(node -> node.member() < 2);
        try (GatewayProcess waiting = new GatewayProcess(cluster, 2, "http.timeout_seconds = 3").start()) {
            Receipt earlier = postUntilSaved(waiting, 2);
            cluster.pause(half);
            try {
                HttpResponse<String> response =
                        waiting.post("/v1/entries", "event 0", "Idempotency-Key", "0", "Routing-Key", "retried");
                expectProblem(response, 503, "stay spooled");
                assertThat(response.headers().firstValue("Retry-After")).isPresent();
                GatewayProcess.waitUntil(
                        "not ready", () -> waiting.get("", "/ready").statusCode() == 503);
                assertThat(waiting.get("monitor", "/").body()).contains("not saving all of its input: spooled entries");
                expectProblem(
                        waiting.post("/v1/entries", "refused", "Idempotency-Key", "x", "Routing-Key", "retried"),
                        503,
                        "nothing was appended");
                assertThat(postUntilSaved(waiting, 2).index()).isEqualTo(earlier.index());
            } finally {
                cluster.resume(half);
            }
            postUntilSaved(waiting, 0);
            cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(1));
            GatewayProcess.waitUntil(
                    "reads work",
                    () -> waiting.get("reader", "/v1/shards/0/entries?limit=1").statusCode() == 200);
            assertThat(waiting.readOwnEntries("retried")).containsExactly("event 1", "event 0");
        }
    }

    @Test
    void continuesAfterItsDataDirectoryIsRestoredFromAnOldCopy() throws Exception {
        try (GatewayProcess restored = new GatewayProcess(cluster, 3).start()) {
            postUntilSaved(restored, 0);
            restored.terminate();
            Path data = restored.getFile("gateway-data");
            Path copy = root.resolve("old-copy");
            assertThat(new ProcessBuilder("cp", "-a", data.toString(), copy.toString())
                            .start()
                            .waitFor())
                    .isZero();
            postUntilSaved(restored.start(), 2);
            restored.kill();
            ClusterGenerator.deleteTree(data);
            Files.move(copy, data);

            postUntilSaved(restored.start(), 4);

            assertThat(restored.readOwnEntries("retried")).containsExactly("event 0", "event 1", "event 2");
        }
    }

    /** Two consecutive numbers have the same content, and are still two events. */
    private static Receipt postUntilSaved(GatewayProcess target, int number) throws Exception {
        AtomicReference<String> body = new AtomicReference<>();
        GatewayProcess.waitUntil("request " + number + " is saved", () -> {
            try {
                HttpResponse<String> response = target.post(
                        "/v1/entries", "event " + number / 2, "Idempotency-Key", "" + number, "Routing-Key", "retried");
                assertThat(response.statusCode()).as(response.body()).isIn(201, 503);
                body.set(response.body());
                return response.statusCode() == 201;
            } catch (IOException e) {
                return false;
            }
        });
        return verifyReceipts(body.get()).getFirst();
    }

    private static List<Receipt> verifyReceipts(String lines) throws Exception {
        ConfigurationChain chain = GenesisFile.read(cluster.getDirectory().getGenesisFile());
        List<Receipt> receipts = new ArrayList<>();
        assertThat(lines).startsWith("{\"shard\"");
        for (String line : lines.lines().toList()) {
            receipts.add(new ReceiptJson().parse(Bytes.fromUtf8(line), chain));
            receipts.getLast().verify(chain);
        }
        return receipts;
    }

    static void expectProblem(HttpResponse<String> response, int status, String text) {
        assertThat(response.body()).contains(text);
        assertThat(response.statusCode()).isEqualTo(status);
    }

    private static HttpResponse<String> requestLookup(String caller, String query) throws Exception {
        return gateway.send(
                gateway.createRequest(caller, "/v1/lookup?" + query).header("Routing-Key", "Patient/paged"));
    }
}
