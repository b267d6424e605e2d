package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.gateway.JsonRecords;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The endpoints that append. Each checks its whole request before it appends anything. */
public final class AppendEndpoints {
    private static final int MAX_BATCH_ENTRY_COUNT = 100_000;
    /** The objects and the envelope of one entry of a batch. */
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private final Appender appender;
    private final ReceiptWriter receiptWriter;

    public AppendEndpoints(Appender appender, ReceiptWriter receiptWriter) {
        this.appender = appender;
        this.receiptWriter = receiptWriter;
    }

    CompletableFuture<Reply> appendEntry(Call call) {
        return appender.appendOne(call, new Entry(getRoutingKey(call, null), readSingleEntry(call)))
                .thenApply(receipt -> receiptWriter
                        .createReply(HttpResponseStatus.CREATED, receipt)
                        .withHeader(
                                HttpHeaderNames.LOCATION,
                                "/v1/shards/" + receipt.getShard() + "/entries/" + receipt.index()));
    }

    CompletableFuture<Reply> appendAuditEvent(Call call) {
        Bytes data = readSingleEntry(call);
        Bytes key = getRoutingKey(call, Fhir.findPatient(Fhir.parseAuditEvent(data)));
        return appender.appendOne(call, new Entry(key, data))
                .thenApply(receipt -> Fhir.createSuccess(output -> receiptWriter.writeLine(receipt, output))
                        .withHeader(
                                HttpHeaderNames.LOCATION,
                                "/fhir/AuditEvent/" + receipt.getShard() + "-" + receipt.index()));
    }

    CompletableFuture<Reply> appendBatch(Call call) {
        String mediaType = call.getMediaType();
        RecordFormat format = switch (mediaType) {
            case Reply.NDJSON, "application/ndjson", "application/jsonl", Reply.JSON, "text/plain" ->
                RecordFormat.LINES;
            case "text/csv" -> RecordFormat.CSV;
            default ->
                throw new HttpError(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                        "Content-Type is '" + mediaType + "'; expected " + Reply.NDJSON + ", text/csv or text/plain");
        };
        List<Entry> entries = splitBatch(call, format, !mediaType.startsWith("text/"));
        return appender.appendAll(call, entries).thenApply(receiptWriter::createListReply);
    }

    private static List<Entry> splitBatch(Call call, RecordFormat format, boolean isJson) {
        String pointer = call.findParameter("key_pointer");
        if (pointer != null && !(isJson && pointer.startsWith("/"))) {
            throw new FormatException("key_pointer is '" + pointer
                    + "'; expected a JSON Pointer such as /patient/id, and an NDJSON body");
        }
        Bytes body = call.decodeBody();
        Bytes defaultKey = getRoutingKey(call, null);
        RecordReader reader =
                new RecordReader(new ByteArrayInputStream(body.array(), body.offset(), body.length()), format);
        List<Entry> entries = new ArrayList<>();
        for (InputRecord record = readRecord(reader); record != null; record = readRecord(reader)) {
            if (record.data() == null || entries.size() == MAX_BATCH_ENTRY_COUNT) {
                throw new HttpError(
                        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                        "line " + record.line() + ": "
                                + (record.data() == null
                                        ? record.problem()
                                        : "the limit of a batch is " + MAX_BATCH_ENTRY_COUNT + " records"));
            }
            call.reservation().add(ENTRY_OVERHEAD_BYTES);
            Bytes data = record.requireData();
            try {
                JsonNode value = isJson ? JsonRecords.parse(data) : null;
                if (value == null || !value.isMissingNode()) {
                    entries.add(new Entry(
                            value == null || pointer == null ? defaultKey : selectKey(value.at(pointer), defaultKey),
                            data));
                }
            } catch (FormatException e) {
                throw new FormatException("line " + record.line() + ": " + e.getMessage(), e);
            }
        }
        return entries;
    }

    private static Bytes selectKey(JsonNode field, Bytes defaultKey) {
        if (field.isContainer()) {
            throw new FormatException("key_pointer selects an object or array; expected a string or number");
        }
        return field.isMissingNode() || field.isNull() ? defaultKey : Bytes.fromUtf8(field.asString());
    }

    private static @Nullable InputRecord readRecord(RecordReader reader) {
        try {
            return reader.readNext();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Bytes readSingleEntry(Call call) {
        Bytes body = call.decodeBody();
        if (body.length() > Limits.MAX_ENTRY_BYTES) {
            throw new HttpError(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, RecordReader.describeOversize(body.length()));
        }
        return body;
    }

    private static Bytes getRoutingKey(Call call, @Nullable String keyInContent) {
        String header = call.headers().get("Routing-Key");
        // Netty maps each byte of a header to one character.
        return header != null
                ? Bytes.wrap(header.getBytes(StandardCharsets.ISO_8859_1))
                : Bytes.fromUtf8(Objects.requireNonNullElse(keyInContent, call.caller()));
    }
}
