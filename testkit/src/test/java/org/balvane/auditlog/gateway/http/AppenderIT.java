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
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.GatewayFiles;
import org.balvane.auditlog.gateway.GatewaySetup;
import org.balvane.auditlog.gateway.Supervisor;
import org.balvane.auditlog.gateway.store.ContinuityCheck;
import org.balvane.auditlog.gateway.store.Database;
import org.balvane.auditlog.gateway.store.EarlierProducers;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.Position;
import org.balvane.auditlog.gateway.store.ReceiptStore;
import org.balvane.auditlog.gateway.store.ReceiptUnavailable;
import org.balvane.auditlog.gateway.store.ReplacedTokens;
import org.balvane.auditlog.gateway.store.RetryScope;
import org.balvane.auditlog.gateway.store.Spool;
import org.balvane.auditlog.gateway.store.StoreContext;
import org.balvane.auditlog.gateway.store.StoreExpiry;
import org.balvane.auditlog.gateway.store.StoreGaps;
import org.balvane.auditlog.gateway.store.StoredConfigurations;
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

/** Runs the append path in this process, where a test can write the rows of earlier releases and block the database. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class AppenderIT {
    private static final Bytes CALLER = Bytes.fromUtf8("caller");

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
        client = AuditLogClient.open(
                loadFiles(60).client(),
                ClientOptions.DEFAULT.withPlaintext(loadFiles(60).settings().plaintext()));
        database = new Database(
                root.resolve("database"), client.getConfigurations().getGenesisHash());
        Supervisor supervisor = new Supervisor();
        receipts = new ReceiptStore(
                database, new StoredConfigurations(root.resolve("configurations"), List.of(client)), supervisor);
        EarlierProducers producers = new EarlierProducers(root.resolve("credentials"), client, Set.of());
        StoreGaps gaps = new StoreGaps(database);
        ContinuityCheck continuity = new ContinuityCheck(database, client, producers, gaps, null);
        spool = new Spool(
                new StoreContext(database, receipts, client, producers, continuity, gaps),
                0,
                client.lockStream(1024),
                1 << 20,
                RetryScope.OWN_STORE,
                supervisor);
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
            UNSPLIT | {"resourceType":"AuditEvent","entity":[{"query":"cGF0aWVudD0x"}],"n":1}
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
                .thenCompose(spool::awaitStoredReceipts)
                .get();
        long receiptCount = receipts.getStoredCount();

        assertThat(appendBatch(60, Reply.NDJSON, version.name(), body).status().code())
                .isEqualTo(200);
        assertThatThrownBy(() -> appendBatch(60, Reply.NDJSON, version.name(), body.replace('1', '3')))
                .hasMessageContaining("used for other entries");
        assertThat(receipts.getStoredCount()).isEqualTo(receiptCount);
    }

    @Test
    void recognizesTheRetryOfAMentionThatWasStoredAsAnEvent() throws Exception {
        String body = "{\"m\":{\"resourceType\":\"AuditEvent\",\"patient\":{\"reference\":\"Patient/1\"}}}";
        Bytes patient = Bytes.fromUtf8("Patient/1");
        Idempotency stored = Idempotency.compute(
                CALLER.toUtf8(),
                "mention",
                List.of(new Entry(CALLER, Bytes.fromUtf8(body))),
                new Encoder().writeList(List.of(patient)).toBytes());
        spool.offer(List.of(new Spool.Group(List.of(new Entry(patient, Bytes.fromUtf8(body))), stored)))
                .thenCompose(spool::awaitStoredReceipts)
                .get();
        long receiptCount = receipts.getStoredCount();

        assertThat(appendBatch(60, "text/plain", "mention", body).status().code())
                .isEqualTo(200);
        assertThat(receipts.getStoredCount()).isEqualTo(receiptCount);
    }

    @Test
    void recognizesARetryThatIsParsedDifferently() throws Exception {
        HttpHeaders headers =
                new DefaultHttpHeaders().set("Content-Type", "text/plain").set(Appender.IDEMPOTENCY_KEY, "reparsed");
        Batch otherParse = new Batch(
                List.of(KeyedRecord.create(
                        Bytes.fromUtf8("a and b"), List.of(CALLER, Bytes.fromUtf8("b")), CALLER, null)),
                0,
                "",
                List.of());
        new Appender(loadFiles(60), client, spool, receipts, ReplacedTokens.NONE)
                .appendBatch(createCall(headers, "/", "a\nb"), otherParse, ParserVersion.CURRENT)
                .get();
        long receiptCount = receipts.getStoredCount();

        assertThat(appendBatch(60, headers, "/", "a\nb").status().code()).isEqualTo(200);
        assertThatThrownBy(() -> appendBatch(60, headers, "/", "a\nc")).hasMessageContaining("used for other entries");
        assertThat(receipts.getStoredCount()).isEqualTo(receiptCount);
    }

    @Test
    void savesAnEventWithAnIdOncePerServerInAnyStoredForm() throws Exception {
        String event = "{'resourceType':'AuditEvent','id':'1','patient':{'reference':'Patient/1'}}";
        String bundle = "{'resourceType':'Bundle',%s'entry':[{%s'resource':" + event + "}]}";
        String link = "'link':[{'relation':'self','url':'https://a/AuditEvent'}],";
        String fullUrl = "'fullUrl':'https://a/AuditEvent/1',";
        long receiptCount = receipts.getStoredCount();

        for (String body : List.of(
                bundle.formatted(link, ""),
                bundle.formatted(link, fullUrl),
                bundle.formatted("", fullUrl),
                bundle.formatted("", fullUrl.replace("//a", "//b")),
                event,
                event.replace("'1'", "'2'"),
                bundle.formatted(link, "").replace("'1'", "'2'"),
                bundle.formatted(link.replace("//a", "//b"), "").replace("'1'", "'2'"),
                bundle.formatted(link, "").replace("'1'", "'2'"))) {
            appendBatch(60, new DefaultHttpHeaders().set("Content-Type", Reply.NDJSON), "/", body.replace('\'', '"'));
        }

        assertThat(receipts.getStoredCount()).isEqualTo(receiptCount + 4);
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
                .thenCompose(spool::awaitStoredReceipts)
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
        String event = "{\"p\":[\"caller\",\"other\"]}";
        appendBatch(60, "text/plain", "reused", event);
        HttpHeaders headers =
                new DefaultHttpHeaders().set("Content-Type", Reply.NDJSON).set(Appender.IDEMPOTENCY_KEY, "reused");

        assertThatThrownBy(() -> appendBatch(60, headers, "/?key_pointer=/p", event))
                .hasMessageContaining("used for other entries or routing keys");
    }

    @Test
    void refusesForGoodABatchThatExceedsTheSpool() {
        byte[] random = new byte[1200_000];
        new Random(1).nextBytes(random);
        String lines = Base64.getMimeEncoder(200_000, new byte[] {'\n'}).encodeToString(random);

        assertThatThrownBy(() -> appendBatch(60, "text/plain", "large", lines))
                .cause()
                .hasMessageContaining("1048576")
                .isInstanceOfSatisfying(
                        HttpError.class,
                        error ->
                                assertThat(error.toReply(false).status().code()).isEqualTo(413));
    }

    @Test
    void savesEachOfTwoEqualRequestsWithoutAnIdOrAKey() throws Exception {
        long receiptCount = receipts.getStoredCount();
        // Each sync takes this monitor.
        Object monitor = database;
        synchronized (monitor) {
            assertThatThrownBy(() -> appendWithIdPointer(1, new DefaultHttpHeaders(), "{}"))
                    .hasMessageContaining("A retry appends the records without an id again");
        }

        appendWithIdPointer(60, new DefaultHttpHeaders(), "{}");

        assertThat(receipts.getStoredCount()).isEqualTo(receiptCount + 2);
    }

    @Test
    void savesARecordWithAnIdOnceUnderAnyIdempotencyKey() throws Exception {
        long receiptCount = receipts.getStoredCount();
        Idempotency identity = Idempotency.computeForRecord(CALLER.toUtf8(), Bytes.fromUtf8("event"));
        KeyedRecord record = KeyedRecord.create(Bytes.fromUtf8("event"), List.of(), CALLER, identity);
        Appender appender = new Appender(loadFiles(60), client, spool, receipts, ReplacedTokens.NONE);
        Set<Long> indexes = new HashSet<>();

        for (String key : List.of("", "", "first-key", "second-key", "first-key")) {
            HttpHeaders headers = new DefaultHttpHeaders();
            if (!key.isEmpty()) {
                headers.set(Appender.IDEMPOTENCY_KEY, key);
            }
            indexes.add(appender.appendRecord(createCall(headers, "/", ""), record, ParserVersion.CURRENT)
                    .get()
                    .getFirst()
                    .index());
        }

        assertThat(indexes).hasSize(1);
        assertThat(receipts.getStoredCount()).isEqualTo(receiptCount + 1);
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
    void storesReceiptsThatReadBackAsTheyArrived() throws Exception {
        List<Entry> entries = IntStream.range(0, 1000)
                .mapToObj(number -> new Entry(CALLER, Bytes.fromUtf8("row " + number)))
                .toList();
        List<Position> positions =
                spool.offer(List.of(new Spool.Group(entries, null))).get();
        List<Receipt> arrived = awaitReceipts(positions);
        long firstIndex = arrived.getFirst().index();

        assertThat(arrived)
                .allSatisfy(Receipt::verifyInclusion)
                .map(receipt -> receipt.leaf().entryHash())
                .isEqualTo(entries.stream()
                        .map(entry -> Hash.compute(entry.data()))
                        .toList());
        assertThat(awaitReceipts(positions)).isEqualTo(arrived);
        assertThat(awaitReceipts(positions.reversed())).isEqualTo(arrived.reversed());
        assertThat(receipts.list(0, firstIndex + 70, 200)).isEqualTo(arrived.subList(70, 270));
        assertThat(receipts.find(0, firstIndex + 500)).isEqualTo(arrived.get(500));
        assertThat(receipts.find(0, firstIndex + 1000)).isNull();
    }

    @Test
    void storingAReceiptAgainKeepsItsNeighbors() throws Exception {
        List<CompletableFuture<SavedEntry>> results = new ArrayList<>();
        for (int number = 0; number < 200; number++) {
            results.add(client.append(new Entry(CALLER, Bytes.fromUtf8("again " + number))));
        }
        List<SavedEntry> saved = results.stream().map(CompletableFuture::join).toList();
        saved.stream().map(receipts::store).toList().forEach(CompletableFuture::join);

        for (SavedEntry entry : saved.reversed()) {
            assertThat(receipts.find(0, entry.getIndex())).isEqualTo(entry.getReceipt());
            receipts.store(entry).join();
        }
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void deletesKeysAndReceiptsAfterTheRetentionAndNoSooner() throws Exception {
        StoreExpiry expiry = new StoreExpiry(database, receipts, 1, spool::listSavedEnds, Duration.ofDays(4));
        List<Position> old = offerRecord("old");
        long oldIndex = awaitReceipts(old).getFirst().index();
        long newestIndex =
                awaitReceipts(offerRecord("newest at the mark")).getFirst().index();
        expiry.advanceTime(Duration.ZERO);
        List<Position> recent = offerRecord("recent");
        List<Receipt> recentReceipts = awaitReceipts(recent);

        expiry.advanceTime(Duration.ofDays(4).minusMinutes(1));
        assertThat(offerRecord("old")).isEqualTo(old);
        assertThat(receipts.find(0, oldIndex)).isNotNull();

        expiry.advanceTime(Duration.ofMinutes(1));
        assertThat(receipts.list(0, 0, 1)).map(Receipt::index).containsExactly(newestIndex);
        assertThatThrownBy(() -> awaitReceipts(old)).hasCauseInstanceOf(ReceiptUnavailable.class);
        assertThat(awaitReceipts(offerRecord("recent"))).isEqualTo(recentReceipts);
        assertThat(awaitReceipts(offerRecord("old")).getFirst().index()).isEqualTo(newestIndex + 2);
    }

    private static List<Position> offerRecord(String text) throws Exception {
        Bytes data = Bytes.fromUtf8(text);
        return spool.offer(List.of(new Spool.Group(
                        List.of(new Entry(CALLER, data)), Idempotency.computeForRecord("expiry", data))))
                .get();
    }

    private static List<Receipt> awaitReceipts(List<Position> positions) throws Exception {
        List<Receipt> result = new ArrayList<>();
        spool.awaitReceipts(positions, positions).get().forEachRemaining(result::add);
        return result;
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void namesTheReasonForWhichNoNodeAcceptsAConnection() throws Exception {
        cluster.kill(cluster.getNodes());
        WeakReference<List<Position>> abandoned = abandonWait(offerRecord("abandoned"));

        assertThatThrownBy(() -> appendBatch(3, "text/plain", "refused", "refused"))
                .hasMessageContaining("keeps sending them (");
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        while (!abandoned.refersTo(null) && System.nanoTime() - deadlineNanos < 0) {
            System.gc();
            Thread.sleep(100);
        }
        assertThat(abandoned.get())
                .as("the positions of a caller that stopped waiting")
                .isNull();
    }

    private static WeakReference<List<Position>> abandonWait(List<Position> spooled) {
        List<Position> positions = new ArrayList<>(spooled);
        assertThat(spool.awaitReceipts(positions, positions).cancel(false)).isTrue();
        return new WeakReference<>(positions);
    }

    private static Reply appendWithIdPointer(int timeoutSeconds, HttpHeaders headers, String text) throws Exception {
        return appendBatch(
                timeoutSeconds, headers.set("Content-Type", Reply.NDJSON), "/?id_pointer=/id&on_invalid=save", text);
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
        ReceiptWriter receiptWriter = new ReceiptWriter(client::getConfigurations);
        return new AppendEndpoints(
                        new Appender(loadFiles(timeoutSeconds), client, spool, receipts, ReplacedTokens.NONE),
                        receiptWriter,
                        new DisclosureWriter(client, receiptWriter, null, spool))
                .appendBatch(createCall(headers, uri, text))
                .get(timeoutSeconds + 20L, TimeUnit.SECONDS);
    }

    private static Call createCall(HttpHeaders headers, String uri, String text) {
        MemoryBudget.Reservation reservation =
                new MemoryBudget().openAccount(() -> {}).createReservation();
        RequestBody body = new RequestBody(reservation);
        body.append(Unpooled.wrappedBuffer(Bytes.fromUtf8(text).toByteArray()));
        return new Call(
                CALLER.toUtf8(),
                headers,
                new QueryStringDecoder(uri),
                Pattern.compile("").matcher(""),
                body,
                reservation);
    }
}
