package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.gateway.JsonRecords;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/** Splits the body of one batch into records, and finds the routing keys and the identity of each. */
final class BatchParser {
    private static final int MAX_ENTRY_COUNT = 100_000;

    /** The objects and the envelope of one entry. */
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    /**
     * The content of a batch.
     *
     * @param problemCount how many problems {@code on_invalid=save} has tolerated
     * @param firstProblem the location and cause of the first of them, or empty
     */
    record Batch(List<KeyedRecord> records, int problemCount, String firstProblem) {}

    private final Call call;
    private final @Nullable JsonPointer keyPointer;
    private final @Nullable JsonPointer idPointer;
    private final @Nullable Bytes headerKey;
    private final Bytes defaultKey;
    private final boolean savesInvalid;
    private final List<KeyedRecord> records = new ArrayList<>();
    private int entryCount;
    private int problemCount;
    private String firstProblem = "";

    // The location of the current record, from 1; 0 where it does not apply.
    private long lineNumber;
    private int valueNumber;

    private BatchParser(Call call) {
        this.call = call;
        this.keyPointer = findPointer(call, "key_pointer");
        this.idPointer = findPointer(call, "id_pointer");
        this.headerKey = call.findRoutingKey();
        this.defaultKey = call.getDefaultKey();
        String action = Objects.requireNonNullElse(call.findParameter("on_invalid"), "refuse");
        this.savesInvalid = action.equals("save");
        if (!savesInvalid && !action.equals("refuse")) {
            throw new FormatException("on_invalid is '" + action + "'; expected refuse or save");
        }
        if (idPointer != null && call.headers().contains(Appender.IDEMPOTENCY_KEY)) {
            throw new FormatException(
                    "the request has id_pointer and " + Appender.IDEMPOTENCY_KEY + "; expected only one");
        }
    }

    static Batch parse(Call call) {
        BatchParser parser = new BatchParser(call);
        String mediaType = call.getMediaType();
        switch (mediaType) {
            case Reply.JSON -> parser.readJsonBody(call.decodeText());
            case Reply.NDJSON, "application/ndjson", "application/jsonl", "application/fhir+ndjson" ->
                parser.readLines(call.decodeText(), RecordFormat.LINES, true);
            case "text/plain" -> parser.readLines(call.decodeText(), RecordFormat.LINES, false);
            case "text/csv" -> parser.readLines(call.decodeText(), RecordFormat.CSV, false);
            default ->
                throw new HttpError(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                        "Content-Type is '" + mediaType + "'; expected " + Reply.NDJSON + ", " + Reply.JSON
                                + ", text/csv or text/plain");
        }
        return new Batch(parser.records, parser.problemCount, parser.firstProblem);
    }

    private static @Nullable JsonPointer findPointer(Call call, String name) {
        String text = call.findParameter(name);
        if (text != null && (!text.startsWith("/") || call.getMediaType().startsWith("text/"))) {
            throw new FormatException(
                    name + " is '" + text + "'; expected a JSON Pointer such as /patient/id, and a JSON body");
        }
        return text == null ? null : JsonPointer.compile(text);
    }

    private void readJsonBody(Bytes body) {
        List<Bytes> values;
        try {
            values = splitValues(body);
        } catch (FormatException e) {
            reportProblem(e);
            readLines(body, RecordFormat.LINES, true);
            return;
        }
        readValues(values);
    }

    private void readLines(Bytes body, RecordFormat format, boolean isJson) {
        // Splitting an archive or compressed data at newline bytes would damage it, so on_invalid does not apply.
        InputRecord firstLine = readLine(createReader(body, RecordFormat.LINES));
        if (firstLine != null && firstLine.data() != null) {
            var _ = firstLine.requireData();
            if (!isJson
                    && firstLine.offset() + firstLine.length() == body.length()
                    && firstLine.hasInnerCarriageReturn()) {
                reportProblem("the body has carriage returns but no line feed; expected LF or CRLF line ends");
            }
        }
        RecordReader reader = createReader(body, format);
        for (InputRecord line = readLine(reader); line != null; line = readLine(reader)) {
            lineNumber = line.line();
            Bytes data = line.data();
            if (data == null) {
                reportProblem(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, String.valueOf(line.problem()));
                addParts(body.slice((int) line.offset(), (int) line.length()));
            } else if (line.problem() != null) {
                reportProblem(line.problem());
                addUnparsed(data);
            } else if (isJson) {
                readJsonRecord(data);
            } else {
                addUnparsed(data);
            }
        }
    }

    private static RecordReader createReader(Bytes body, RecordFormat format) {
        return new RecordReader(new ByteArrayInputStream(body.array(), body.offset(), body.length()), format);
    }

    private static @Nullable InputRecord readLine(RecordReader reader) {
        try {
            return reader.readNext();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Bytes> splitValues(Bytes text) {
        return JsonRecords.splitValues(text, MAX_ENTRY_COUNT + 1);
    }

    private void readValues(List<Bytes> values) {
        for (Bytes data : values) {
            valueNumber++;
            if (data.length() > Limits.MAX_ENTRY_BYTES) {
                reportProblem(
                        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, RecordReader.describeOversize(data.length()));
                addParts(data);
            } else {
                readJsonRecord(data);
            }
        }
        valueNumber = 0;
    }

    private void readJsonRecord(Bytes data) {
        JsonNode value;
        try {
            value = JsonRecords.parse(data);
        } catch (FormatException e) {
            reportProblem(e);
            addUnparsed(data);
            return;
        }
        // An array with other elements than objects is one row of values.
        if (valueNumber == 0
                && value.isArray()
                && !value.isEmpty()
                && value.valueStream().allMatch(JsonNode::isObject)) {
            readValues(splitValues(data));
        } else if (!value.isMissingNode()) {
            addParsed(data, value);
        }
    }

    private void addParsed(Bytes data, JsonNode value) {
        List<Bytes> keys = selectKeys(value);
        Bytes hashedKey = keys.isEmpty() ? defaultKey : keys.getFirst();
        if (keys.isEmpty() && headerKey != null) {
            keys.add(headerKey);
        }
        if (Fhir.holdsAuditEvents(value)) {
            FhirPatients.findKeys(value).forEach(key -> addKey(keys, key));
        }
        if (keys.isEmpty() && keyPointer != null) {
            reportProblem("key_pointer " + keyPointer
                    + " selects no key; correct it, or send Routing-Key for records without one");
        }
        addRecord(KeyedRecord.create(data, keys, hashedKey, identifyParsed(data, value)));
    }

    private List<Bytes> selectKeys(JsonNode value) {
        List<Bytes> keys = new ArrayList<>(1);
        if (keyPointer == null) {
            return keys;
        }
        for (JsonNode field : JsonRecords.selectValues(value, keyPointer)) {
            if (!field.isString() && !field.isIntegralNumber()) {
                reportProblem(
                        "key_pointer selects an object, a Boolean or a decimal number; expected a string or an integer");
            } else if (!field.asString().isEmpty()) {
                addKey(keys, field.asString());
            }
        }
        return keys;
    }

    private void addKey(List<Bytes> keys, String text) {
        Bytes key;
        try {
            key = JsonRecords.encodeKey(text);
        } catch (FormatException e) {
            reportProblem(e);
            return;
        }
        if (key.length() > Limits.MAX_KEY_BYTES) {
            reportProblem("key length in bytes is " + key.length() + "; expected 0 to " + Limits.MAX_KEY_BYTES);
        } else {
            keys.add(key);
        }
    }

    private @Nullable Idempotency identifyParsed(Bytes data, JsonNode value) {
        if (idPointer == null) {
            return null;
        }
        if (value.at(idPointer).asString("").isEmpty()) {
            reportProblem("id_pointer " + idPointer + " selects no string or number");
            return identifyByPredecessor(data);
        }
        return Idempotency.computeForRecord(call.caller(), data);
    }

    private @Nullable Idempotency identifyByPredecessor(Bytes data) {
        Idempotency predecessor = records.isEmpty() ? null : records.getLast().identity();
        return predecessor == null ? null : predecessor.computeSuccessor(data);
    }

    /** Adds a record that exceeds the entry limit as consecutive parts. */
    private void addParts(Bytes data) {
        for (int start = 0; start < data.length(); start += Limits.MAX_ENTRY_BYTES) {
            addUnparsed(data.slice(start, Math.min(Limits.MAX_ENTRY_BYTES, data.length() - start)));
        }
    }

    private void addUnparsed(Bytes data) {
        addRecord(KeyedRecord.create(data, List.of(), defaultKey, identifyByPredecessor(data)));
    }

    private void addRecord(KeyedRecord record) {
        entryCount += record.entries().size();
        if (entryCount > MAX_ENTRY_COUNT) {
            throw new HttpError(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    describeLocation() + "the limit of a batch is " + MAX_ENTRY_COUNT
                            + " records, counted once for each routing key");
        }
        call.reservation().add((long) ENTRY_OVERHEAD_BYTES * record.entries().size());
        records.add(record);
    }

    private void reportProblem(FormatException problem) {
        reportProblem(String.valueOf(problem.getMessage()));
    }

    private void reportProblem(String cause) {
        reportProblem(HttpResponseStatus.BAD_REQUEST, cause);
    }

    /** Refuses the batch with {@code status}, unless the caller has asked to save invalid records. */
    private void reportProblem(HttpResponseStatus status, String cause) {
        if (!savesInvalid) {
            throw new HttpError(status, describeLocation() + cause);
        }
        if (problemCount++ == 0) {
            firstProblem = describeLocation() + cause;
        }
    }

    private String describeLocation() {
        return (lineNumber == 0 ? "" : "line " + lineNumber + ": ")
                + (valueNumber == 0 ? "" : "value " + valueNumber + ": ");
    }
}
