package org.balvane.auditlog.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.gateway.GatewayFiles;
import org.balvane.auditlog.gateway.GatewaySetup;
import org.balvane.auditlog.gateway.Supervisor;
import org.balvane.auditlog.gateway.store.Database;
import org.balvane.auditlog.gateway.store.EarlierProducers;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.ReceiptStore;
import org.balvane.auditlog.gateway.store.Spool;
import org.balvane.auditlog.gateway.store.StoredConfigurations;
import org.balvane.auditlog.gateway.store.UnansweredRequests;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the append path in this process, where a test can write the rows of earlier releases and block the database. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class AppenderIT {
    private static final Bytes CALLER = Bytes.fromUtf8("caller");
    /** A batch with malformed records adds one entry to each shard. */
    private static final int NOTICE_COUNT = 1;

    @TempDir
    private static Path root;

    private static LocalCluster cluster;
    private static AuditLogClient client;
    private static Database database;
    private static ReceiptStore receipts;
    private static Spool spool;

    @BeforeAll
    static void openSpool() throws Exception {
        cluster = LocalCluster.startNew(root.resolve("cluster"), 4, 1, LaunchHooks.NONE);
        client = AuditLogClient.open(loadFiles(60).client(), ClientOptions.DEFAULT);
        database = new Database(
                root.resolve("database"), client.getConfigurations().getGenesisHash());
        Supervisor supervisor = new Supervisor();
        receipts = new ReceiptStore(
                database, new StoredConfigurations(root.resolve("configurations"), List.of(client)), supervisor);
        EarlierProducers producers = new EarlierProducers(root.resolve("credentials"), client, Set.of());
        spool = new Spool(database, receipts, 0, client, client.lockStream(1024), producers, 1, 1 << 20, supervisor);
        appendBatch(60, "text/plain", "first", "first");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (LocalCluster _ = cluster) {
            client.close();
        }
    }

    /** An earlier release stored each {@code body} as one entry under the caller's name. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SINGLE_KEY | [{"p":1},{"p":2}]
            MULTIPLE_KEYS | {"resourceType":"AuditEvent","entity":[{"what":{"reference":"Patient/1/_search"}}]}
            """)
    void recognizesTheRetryOfARequestThatAnEarlierParserAccepted(ParserVersion version, String body) throws Exception {
        List<Entry> entries = List.of(new Entry(CALLER, Bytes.fromUtf8(body)));
        Idempotency stored = Idempotency.compute(
                CALLER.toUtf8(),
                version.name(),
                entries,
                new Encoder().writeList(List.of(CALLER)).toBytes());
        if (version == ParserVersion.SINGLE_KEY) {
            stored = new Idempotency(stored.keyHash(), stored.earlierContentHash(), stored.earlierContentHash());
        }
        spool.offer(List.of(new Spool.Group(entries, stored)))
                .thenCompose(spool::awaitSaved)
                .get();
        long receiptCount = receipts.getStoredCount();

        assertThat(appendBatch(60, Reply.NDJSON, version.name(), body).status().code())
                .isEqualTo(200);
        assertThatThrownBy(() -> appendBatch(60, Reply.NDJSON, version.name(), body.replace('1', '3')))
                .hasMessageContaining("used for other entries");
        assertThat(receipts.getStoredCount()).isEqualTo(receiptCount);
    }

    @Test
    void recognizesARetryUnderARoutingKeyThatIsNotUtf8() throws Exception {
        Bytes key = Bytes.wrap("Müller".getBytes(StandardCharsets.ISO_8859_1));
        List<Entry> entries = List.of(new Entry(key, Bytes.fromUtf8("{\"id\":\"a\"}")));
        Idempotency request = Idempotency.compute(
                CALLER.toUtf8(),
                "latin",
                entries,
                new Encoder().writeList(List.of(key)).toBytes());
        Idempotency record = Idempotency.computeForRecord(
                        CALLER.toUtf8(), entries.getFirst().data())
                .computeForKey(key);
        spool.offer(List.of(new Spool.Group(entries, request), new Spool.Group(entries, record)))
                .thenCompose(spool::awaitSaved)
                .get();
        long receiptCount = receipts.getStoredCount();
        HttpHeaders headers =
                new DefaultHttpHeaders().set("Content-Type", Reply.NDJSON).set(Call.ROUTING_KEY, "Müller");

        Map.of("/?id_pointer=/id", headers, "/", headers.copy().set(Appender.IDEMPOTENCY_KEY, "latin"))
                .forEach((uri, sentHeaders) -> {
                    assertThatCode(() -> {
                                RequestHeaders.check(new DefaultHttpRequest(
                                        HttpVersion.HTTP_1_1,
                                        HttpMethod.POST,
                                        uri,
                                        sentHeaders.set("Content-Length", 10)));
                                appendBatch(60, sentHeaders, uri, "{\"id\":\"a\"}");
                            })
                            .doesNotThrowAnyException();
                    assertThatThrownBy(() -> appendBatch(60, sentHeaders, uri, "{\"id\":\"b\"}"))
                            .hasMessageContaining("not valid UTF-8");
                });
        assertThat(receipts.getStoredCount()).isEqualTo(receiptCount);
    }

    @Test
    void refusesAReusedIdempotencyKeyWithOtherRoutingKeys() throws Exception {
        String event = "{\"resourceType\":\"AuditEvent\",\"patient\":{\"reference\":\"Patient/1\"}}";
        // As text, the event is stored only under the caller's name.
        appendBatch(60, "text/plain", "reused", event);

        assertThatThrownBy(() -> appendBatch(60, Reply.NDJSON, "reused", event))
                .hasMessageContaining("used for other entries or routing keys");
    }

    /** The earlier release identified each part by its predecessor. */
    @ParameterizedTest
    @ValueSource(strings = {"{\"id\":2,\"text\":\"%s\"}", "[{\"id\":3,\"text\":\"%s\"}]"})
    void recognizesAnOversizeRecordThatAnEarlierReleaseStored(String template) throws Exception {
        String first = "{\"id\":1}";
        String oversize = template.formatted("x".repeat(Limits.MAX_ENTRY_BYTES));
        Idempotency identity = null;
        for (String part : List.of(
                first, oversize.substring(0, Limits.MAX_ENTRY_BYTES), oversize.substring(Limits.MAX_ENTRY_BYTES))) {
            Bytes data = Bytes.fromUtf8(part);
            identity = identity == null
                    ? Idempotency.computeForRecord(CALLER.toUtf8(), data)
                    : identity.computeSuccessor(data);
            spool.offer(List.of(new Spool.Group(List.of(new Entry(CALLER, data)), identity.computeForKey(CALLER))))
                    .thenCompose(spool::awaitSaved)
                    .get();
        }
        long receiptCount = receipts.getStoredCount();

        appendBatch(
                60,
                new DefaultHttpHeaders().set("Content-Type", Reply.NDJSON),
                "/?id_pointer=/id&on_invalid=save",
                first + "\n" + oversize);

        assertThat(receipts.getStoredCount())
                .as("receipt count after the retry")
                .isEqualTo(receiptCount);
    }

    /** The earlier release split a malformed body by lines, and so kept the space. */
    @Test
    void recognizesAMalformedBodyThatAnEarlierReleaseStored() throws Exception {
        Bytes first = Bytes.fromUtf8("{\"id\":7} ");
        Bytes second = Bytes.fromUtf8("{\"id\":");
        Idempotency identity = Idempotency.computeForRecord(CALLER.toUtf8(), first);
        spool.offer(List.of(
                        new Spool.Group(List.of(new Entry(CALLER, first)), identity.computeForKey(CALLER)),
                        new Spool.Group(
                                List.of(new Entry(CALLER, second)),
                                identity.computeSuccessor(second).computeForKey(CALLER))))
                .thenCompose(spool::awaitSaved)
                .get();

        appendBatch(
                60,
                new DefaultHttpHeaders().set("Content-Type", Reply.JSON),
                "/?id_pointer=/id&on_invalid=save",
                first.toUtf8() + "\n" + second.toUtf8());

        assertThat(spool.hasRequest(Idempotency.computeForRecord(CALLER.toUtf8(), Bytes.fromUtf8("{\"id\":7}"))
                        .computeForKey(CALLER)))
                .as("second copy of the first record")
                .isFalse();
    }

    @Test
    void savesABatchWithoutIdsOnceForEachSuccess() throws Exception {
        long receiptCount = receipts.getStoredCount();
        // Each sync takes this monitor.
        Object monitor = database;
        synchronized (monitor) {
            assertThatThrownBy(() -> appendBatchWithoutIds(1, "first\nsecond"))
                    .hasMessageContaining("wait for the gateway's disk");
        }
        spool.flush();

        appendBatchWithoutIds(60, "first\nsecond");
        assertThat(receipts.getStoredCount()).as("after the retry").isEqualTo(receiptCount + 2 + NOTICE_COUNT);

        appendBatchWithoutIds(60, "first\nsecond");
        assertThat(receipts.getStoredCount())
                .as("after an equal batch")
                .isEqualTo(receiptCount + 2 * (2 + NOTICE_COUNT));
    }

    @Test
    void givesConcurrentEqualRequestsDifferentIdentities() {
        UnansweredRequests requests = spool.getUnansweredRequests();
        UnansweredRequests.Claim failed = requests.claimIdentity("caller", Hash.ZERO);
        spool.flush();
        failed.release();

        assertThat(requests.claimIdentity("other", Hash.ZERO).getIdempotency()).isNotEqualTo(failed.getIdempotency());
        assertThat(requests.claimIdentity("caller", Hash.ZERO).getIdempotency()).isEqualTo(failed.getIdempotency());
        assertThat(requests.claimIdentity("caller", Hash.ZERO).getIdempotency()).isNotEqualTo(failed.getIdempotency());
    }

    /** See journal/id-pointer-retry-repeats-records.md. */
    @Test
    @ExpectedFailure(message = "after the retry of a lost response")
    void savesABatchWithoutIdsOnceIfItsResponseIsLost() throws Exception {
        var _ = appendBatchWithoutIds(60, "lost");
        long receiptCount = receipts.getStoredCount();

        appendBatchWithoutIds(60, "lost");

        assertThat(receipts.getStoredCount())
                .as("after the retry of a lost response")
                .isEqualTo(receiptCount);
    }

    @Test
    void timesOutAndBoundsItsQueueWhileASyncIsBlocked() throws Exception {
        // Each sync takes this monitor.
        Object monitor = database;
        synchronized (monitor) {
            assertThatThrownBy(() -> appendBatch(1, "text/plain", "blocked", "blocked"))
                    .hasMessageContaining("wait for the gateway's disk");
            assertThat(spool.getStallTime()).isGreaterThan(Duration.ZERO);
            List<Spool.Group> large = List.of(new Spool.Group(
                    Collections.nCopies(1024, new Entry(CALLER, Bytes.wrap(new byte[1 << 18]))), null));
            var _ = spool.offer(large);
            assertThat(spool.offer(large)).isCompletedExceptionally();
        }
        spool.flush();

        assertThat(appendBatch(60, "text/plain", "blocked", "blocked").status().code())
                .isEqualTo(200);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void namesTheReasonForWhichNoNodeAcceptsAConnection() throws Exception {
        cluster.kill(cluster.getNodes());

        assertThatThrownBy(() -> appendBatch(3, "text/plain", "refused", "refused"))
                .hasMessageContaining("keeps sending them (");
    }

    private static Reply appendBatchWithoutIds(int timeoutSeconds, String text) throws Exception {
        return appendBatch(
                timeoutSeconds,
                new DefaultHttpHeaders().set("Content-Type", Reply.NDJSON),
                "/?id_pointer=/id&on_invalid=save",
                text);
    }

    private static GatewayFiles loadFiles(int timeoutSeconds) throws IOException {
        Path file = cluster.getDirectory().getMember(0).getGatewayDirectory().resolve(GatewaySetup.SETTINGS_FILE_NAME);
        return GatewayFiles.load(Files.writeString(
                file, Toml.override(Files.readString(file), "http.timeout_seconds = " + timeoutSeconds)));
    }

    private static Reply appendBatch(int timeoutSeconds, String type, String idempotencyKey, String text)
            throws Exception {
        HttpHeaders headers =
                new DefaultHttpHeaders().set("Content-Type", type).set(Appender.IDEMPOTENCY_KEY, idempotencyKey);
        return appendBatch(timeoutSeconds, headers, "/", text);
    }

    private static Reply appendBatch(int timeoutSeconds, HttpHeaders headers, String uri, String text)
            throws Exception {
        MemoryBudget.Reservation reservation =
                new MemoryBudget().openAccount(() -> {}).createReservation();
        RequestBody body = new RequestBody(reservation);
        body.append(Unpooled.wrappedBuffer(Bytes.fromUtf8(text).toByteArray()));
        Call call = new Call(
                CALLER.toUtf8(),
                headers,
                new QueryStringDecoder(uri),
                Pattern.compile("").matcher(""),
                body,
                reservation);
        return new AppendEndpoints(
                        new Appender(loadFiles(timeoutSeconds), client, spool, receipts),
                        new ReceiptWriter(client::getConfigurations))
                .appendBatch(call)
                .get(timeoutSeconds + 20L, TimeUnit.SECONDS);
    }
}
