package org.balvane.auditlog.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bodies are written in Latin-1, with apostrophes for quotes. */
final class BatchParserTest {
    private static final String SAVING_QUERY = "id_pointer=/id&key_pointer=/p&on_invalid=save";
    private static final Batch.StorageLimits LIMITS = new Batch.StorageLimits(1 << 20, true);

    @ParameterizedTest
    @ValueSource(strings = {Reply.JSON, Reply.NDJSON})
    void keepsTheKeysOfTheValidElementsOfAMalformedArray(String type) {
        Batch batch = parseBatch(
                SAVING_QUERY, type, "[{'id':1,'p':'a','x':'\\'],'}, {'p':'Müller'} ,{'id':2,'p':'b'},{'p':'cut");

        assertThat(listKeys(batch)).containsExactly("a", "caller", "b", "caller");
        assertThat(batch.unkeyedRecords())
                .map(BatchParserTest::decodeData)
                .containsExactly("{'p':'Müller'}", "{'p':'cut");
    }

    @ParameterizedTest
    @ValueSource(strings = {Reply.JSON, Reply.NDJSON})
    void keepsEveryByteOfMalformedLines(String type) {
        List<String> lines =
                List.of("{'id':1,'p':'a'}", "[WARN] a, b", "[{worker-1}] a, b", "{'p':", "{'id':2,'p':'b'}");

        assertThat(parseBatch(SAVING_QUERY, type, String.join("\n", lines)).records())
                .map(BatchParserTest::decodeData)
                .isEqualTo(lines);
    }

    @Test
    void keepsTheLinesBetweenTwoUnescapedQuotesSeparate() {
        String body = "{'id':1,'height':'70''}\n{'id':2,'p':'a'}\n{'id':3,'height':'71''}\n";

        assertThat(listKeys(parseBatch(SAVING_QUERY, Reply.JSON, body)))
                .as("keys of the records between two unescaped quotes")
                .containsExactly("caller", "a", "caller");
    }

    @Test
    void doesNotTruncateAPatientIdAtAnEncodedSlash() {
        String event = "{'resourceType':'AuditEvent','entity':[{'what':{'reference':'Patient/12%2F345'}}]}";

        assertThat(listKeys(parseBatch("", Reply.NDJSON, event)))
                .as("keys of an id with an encoded slash")
                .contains("Patient/12%2F345")
                .doesNotContain("Patient/12");
    }

    @Test
    void splitsAnOversizeArrayLineIntoItsElements() {
        String line = Collections.nCopies(300, "{'p':'a','x':'" + "x".repeat(1000) + "'}")
                .toString();

        assertThat(listKeys(parseBatch("key_pointer=/p", Reply.NDJSON, line))).isEqualTo(Collections.nCopies(300, "a"));
    }

    @Test
    void keepsTheKeyAndIdOfAnOversizeRecord() {
        Batch batch = parseBatch(SAVING_QUERY, Reply.NDJSON, "{'id':1,'p':'a','x':'" + "x".repeat(300_000) + "'}");

        assertThat(listKeys(batch)).containsExactly("a", "a");
        assertThat(batch.records())
                .map(KeyedRecord::identity)
                .doesNotContainNull()
                .doesNotHaveDuplicates();
        assertThat(batch.unkeyedRecords()).isEmpty();
    }

    @Test
    void selectsTheKeysOfAWrappedLineOrReportsItAsUnkeyed() {
        Batch batch = parseBatch(SAVING_QUERY + "&record_pointer=/line", Reply.NDJSON, """
                {'id':1,'line':'\\ufeff{\\'p\\':[\\'a\\',20270109000000000017]}'}
                {'id':2,'line':'{\\'p\\':\\'cut'}
                {'id':3}
                """);

        assertThat(listKeys(batch)).containsExactly("a", "20270109000000000017", "caller", "caller");
        assertThat(batch.unkeyedRecords()).isEqualTo(batch.records().subList(1, 3));
        assertThat(batch.records()).map(KeyedRecord::identity).doesNotContainNull();
    }

    @Test
    void identifiesOnlyRecordsWithAnId() {
        assertThat(parseBatch(
                                SAVING_QUERY,
                                Reply.NDJSON,
                                "x\n{'id':1}\nx\n{'n':'Müller','id':'a'}\n{'id':2,'cut\n{'id':2\n{'id':'cut")
                        .records())
                .map(record -> record.identity() != null)
                .containsExactly(false, true, false, true, true, false, false);
    }

    @Test
    void splitsAnOversizeBundleAndIdentifiesEachEvent() {
        Batch batch = parseBatch("id_pointer=/id", Reply.JSON, createBundle(300, "'x':'" + "x".repeat(1000) + "',"));

        assertThat(listKeys(batch)).hasSize(300).startsWith("Patient/0", "Patient/1");
        assertThat(batch.records())
                .map(KeyedRecord::identity)
                .doesNotContainNull()
                .doesNotHaveDuplicates();
    }

    @Test
    void appliesTheKeyPointerToEachEventOfABundle() {
        assertThat(listKeys(parseBatch("key_pointer=/ward", Reply.JSON, createBundle(2, "'ward':'w',"))))
                .containsExactly("w", "Patient/0", "w", "Patient/1");
        assertThat(listKeys(
                        parseBatch("key_pointer=/entry/resource/patient/reference", Reply.JSON, createBundle(2, ""))))
                .containsExactly("Patient/0", "Patient/1");
        assertThatThrownBy(() -> parseBatch("key_pointer=/id", Reply.JSON, createBundle(2, "")))
                .hasMessageContaining("must select in each event");
    }

    @Test
    void doesNotSplitABundleThatIsStoredWhole() {
        Bytes bundle = Bytes.fromUtf8(createBundle(2, "").replace('\'', '"'));
        Idempotency stored = Idempotency.computeForRecord("caller", bundle).computeForKey(Bytes.fromUtf8("Patient/0"));

        assertThat(parseBatch("id_pointer=/id", Reply.JSON, bundle.toByteArray(), stored::equals)
                        .records())
                .singleElement()
                .satisfies(record -> assertThat(
                                record.identifyEntry(record.entries().getFirst()))
                        .isEqualTo(stored));
    }

    @Test
    void aMentionWithAnIdKeepsTheKeysUnderWhichItIsStored() {
        Bytes record = Bytes.fromUtf8(("{'id':1,'m':" + createBundle(1, "") + "}").replace('\'', '"'));
        Idempotency stored = Idempotency.computeForRecord("caller", record).computeForKey(Bytes.fromUtf8("Patient/0"));

        assertThat(listKeys(parseBatch("id_pointer=/id", Reply.JSON, record.toByteArray(), stored::equals)))
                .containsExactly("Patient/0");
        assertThat(listKeys(parseBatch("id_pointer=/id", Reply.JSON, record.toByteArray())))
                .containsExactly("caller");
    }

    @Test
    void keepsTheBytesOfARecordThatQuotesEvents() {
        String statement = "INSERT " + createBundle(2, "");
        for (String record : List.of(
                "{'user':'u','sql':'" + statement.replace("'", "\\'") + "'}",
                statement,
                statement + "; " + statement)) {
            Batch batch = parseBatch("", "text/plain", record);

            assertThat(batch.records()).map(BatchParserTest::decodeData).containsExactly(record);
            assertThat(listKeys(batch)).containsExactly("caller");
        }
    }

    @Test
    void routesAWrappedEventOnlyWithARecordPointer() {
        String record =
                "{'host':'a','line':'{\\'resourceType\\':\\'AuditEvent\\',\\'patient\\':{\\'reference\\':\\'Patient/1\\'}}'}";
        Batch batch = parseBatch("record_pointer=/line", Reply.NDJSON, record);

        assertThat(listKeys(parseBatch("", Reply.NDJSON, record))).containsExactly("caller");
        assertThat(listKeys(batch)).containsExactly("Patient/1");
        assertThat(decodeData(batch.records().getFirst())).contains(record);
    }

    @Test
    void noPartOfAnOversizeRecordIsAnEvent() {
        String record = "x".repeat(Limits.MAX_ENTRY_BYTES) + createBundle(1, "");
        Batch batch = parseBatch("on_invalid=save", "text/plain", record);

        assertThat(batch.records().stream().map(BatchParserTest::decodeData).collect(Collectors.joining()))
                .isEqualTo(record);
        assertThat(batch.records())
                .allMatch(
                        part -> EventExtractor.extractEvents(part.hashedEntry().data())
                                .events()
                                .isEmpty());
    }

    @Test
    void savesATextRecordWhosePatientCannotBeAKey() {
        Batch batch = parseBatch(
                "", "text/plain", "{'resourceType':'AuditEvent','patient':{'reference':'" + "x".repeat(300) + "'}}");

        assertThat(listKeys(batch)).containsExactly("caller");
        assertThat(batch.unkeyedRecords()).hasSize(1);
    }

    @Test
    void aFhirBatchDeclaresOnlyTheEventsThatItCouldRead() {
        String unreadable = "'entity':[{'query':'" + Bytes.fromUtf8("<a>&</a>").toBase64() + "'}],";
        String bundle = createBundle(2, "")
                .replace("'id':'b'", "'type':'batch'")
                .replaceFirst("'patient'", unreadable + "'patient'");
        Call call = createCall("", Reply.JSON, bundle.replace('\'', '"').getBytes(StandardCharsets.UTF_8));

        assertThat(new FhirBatch(call, new BatchParser.Context(LIMITS, null, _ -> false), ParserVersion.CURRENT)
                        .getBatch()
                        .records())
                .map(record -> record.classifier().apply(record.entries().getFirst()))
                .containsExactly(EntryClass.UNDECLARED, EntryClass.EVENT);
    }

    @Test
    void thePreviousParserReproducesTheEntriesOfARetry() {
        String event = "{\"resourceType\":\"AuditEvent\",\"agent\":[{\"who\":{\"reference\":\"Practitioner/4\"}}]}";
        String wrapped = "{\"m\":" + event.replace("Practitioner", "https://b/Patient") + "}";
        Call call = createCall("", Reply.NDJSON, (event + "\n" + wrapped).getBytes(StandardCharsets.UTF_8));

        Batch batch = BatchParser.parse(
                call, ParserVersion.MENTIONS_AS_EVENTS, new BatchParser.Context(LIMITS, "https://a", _ -> false));

        assertThat(batch.records())
                .map(record -> record.hashedEntry().data().toUtf8())
                .containsExactly(event, wrapped);
        assertThat(listKeys(batch)).containsExactly("caller", "Patient/4");
    }

    @Test
    void refusesABooleanId() {
        assertThatThrownBy(() -> parseBatch("id_pointer=/id", Reply.NDJSON, "{'id':false}"))
                .hasMessageContaining("selects no string or number");
    }

    @Test
    void storesARecordWithAPaddedKeyUnderTheTrimmedKeyToo() {
        assertThat(listKeys(parseBatch("key_pointer=/p", Reply.NDJSON, "{'p':'a  '}")))
                .containsExactly("a  ", "a");
    }

    @Test
    void savesARecordWithTooManyCopiesUnderItsFirstKey() {
        String record = "{'id':1,'p':" + IntStream.range(0, 1000).boxed().toList() + "}";

        Batch batch = parseBatch(SAVING_QUERY, Reply.NDJSON, record + "\n{'id':2,'p':['a','b']}");

        assertThat(listKeys(batch)).containsExactly("0", "a", "b");
        assertThat(batch.unkeyedRecords()).map(BatchParserTest::decodeData).containsExactly(record);
    }

    @Test
    void storesNoPlaintextEntryThatLooksSealed() {
        assertThatThrownBy(() -> parseBatch("", "text/plain", "¥SEAL a")).hasMessageContaining("mark a sealed entry");
        assertThat(parseBatch("on_invalid=save", "text/plain", "¥SEAL a").records())
                .map(BatchParserTest::decodeData)
                .containsExactly("¥", "SEAL a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
    void refusesWideTextWithoutAByteOrderMark(String charset) {
        for (String text : List.of("Иванов читал\n", "医生查看了上午的病历\n")) {
            assertThatThrownBy(() -> parseBatch(
                            "on_invalid=save", "text/plain", text.repeat(3).getBytes(Charset.forName(charset))))
                    .hasMessageContaining("UTF-16");
        }
    }

    @Test
    void refusesZlibButNotTextThatStartsLikeIt() throws IOException {
        byte[] text = "x^2 is a line of text, and so is this\n\0one".getBytes(StandardCharsets.UTF_8);
        byte[] compressed = new DeflaterInputStream(new ByteArrayInputStream(text)).readAllBytes();

        assertThatThrownBy(() -> parseBatch("on_invalid=save", "text/plain", compressed))
                .hasMessageContaining("zlib");
        assertThat(parseBatch("", "text/plain", text).records()).hasSize(2);
    }

    @Test
    void refusesCompressedDataWithoutASignature() throws IOException {
        byte[] text = IntStream.range(0, 100)
                .mapToObj(number -> "nurse-" + number + " read the chart\n")
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8);
        try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true)) {
            byte[] compressed = new DeflaterInputStream(new ByteArrayInputStream(text), deflater).readAllBytes();

            for (String type : List.of("text/plain", "text/csv; charset=UTF-8", Reply.NDJSON)) {
                assertThatThrownBy(() -> parseBatch("on_invalid=save", type, compressed))
                        .hasMessageContaining("expected text");
            }
        }
    }

    @Test
    void keepsLegacyTextAndSingleDamagedLines() {
        assertThat(parseBatch("", "text/plain", "\013MSH|Müller\r\034\r\n").records())
                .hasSize(1);
        assertThat(parseBatch("", "text/plain", "Müller\tread\n\033[1mÄÖÜ\0").records())
                .hasSize(2);
        assertThat(parseBatch("", "text/plain", "a line of text\n\1ÿ\2\3\n8=FIX\1")
                        .records())
                .hasSize(3);
        assertThat(parseBatch("", "text/plain; charset=ISO-8859-1", "\1Müller\2\3")
                        .records())
                .hasSize(1);
    }

    @Test
    void refusesPermanentlyARequestThatExceedsTheWholeMemoryBudget() {
        MemoryBudget.Reservation reservation = createReservation();
        reservation.add(500 << 20);

        assertThatThrownBy(() -> reservation.add(500 << 20))
                .isInstanceOfSatisfying(
                        HttpError.class,
                        error -> assertThat(error.isTemporary()).isFalse());
    }

    private static Batch parseBatch(String query, String type, String body) {
        return parseBatch(query, type, body.replace('\'', '"').getBytes(StandardCharsets.ISO_8859_1));
    }

    private static Batch parseBatch(String query, String type, byte[] content) {
        return parseBatch(query, type, content, _ -> false);
    }

    private static Batch parseBatch(String query, String type, byte[] content, Predicate<Idempotency> isStored) {
        return BatchParser.parse(
                createCall(query, type, content),
                ParserVersion.CURRENT,
                new BatchParser.Context(LIMITS, null, isStored));
    }

    private static Call createCall(String query, String type, byte[] content) {
        MemoryBudget.Reservation reservation = createReservation();
        RequestBody body = new RequestBody(reservation);
        body.append(Unpooled.wrappedBuffer(content));
        return new Call(
                "caller",
                new DefaultHttpHeaders().set("Content-Type", type),
                new QueryStringDecoder("/?" + query),
                Pattern.compile("").matcher(""),
                body,
                reservation);
    }

    private static String createBundle(int eventCount, String elements) {
        return IntStream.range(0, eventCount)
                .mapToObj(number -> "{'resource':{'resourceType':'AuditEvent'," + elements
                        + "'patient':{'reference':'Patient/" + number + "'}}}")
                .collect(Collectors.joining(",", "{'resourceType':'Bundle','id':'b','entry':[", "]}"));
    }

    private static MemoryBudget.Reservation createReservation() {
        return new MemoryBudget().openAccount(() -> {}).createReservation();
    }

    private static List<String> listKeys(Batch batch) {
        return batch.records().stream()
                .flatMap(record -> record.entries().stream())
                .map(entry -> entry.key().toUtf8())
                .toList();
    }

    private static String decodeData(KeyedRecord record) {
        return new String(record.hashedEntry().data().toByteArray(), StandardCharsets.ISO_8859_1).replace('"', '\'');
    }
}
