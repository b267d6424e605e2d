package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.json.TextFiles;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Splits the body of one batch into records, and finds the routing keys and the identity of each. */
final class BatchParser {
    static final int MAX_ENTRY_COUNT = 100_000;

    /** The objects and the envelope of one entry. */
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    /** What sealing and the routing key add to an entry in the spool, for a typical number of recipients. */
    private static final int ENVELOPE_BYTES = 512;

    /** Bounds the tree of an oversize record. */
    private static final int MAX_TOKEN_COUNT = 1 << 20;

    private static final int TREE_BYTES_PER_TOKEN = 128;

    /**
     * The content of a batch.
     *
     * @param problemCount how many problems {@code on_invalid=save} has tolerated
     * @param firstProblem the location and cause of the first of them, or empty
     * @param unkeyedRecords those of {@code records} that may have a routing key under which they are not stored
     */
    record Batch(List<KeyedRecord> records, int problemCount, String firstProblem, List<KeyedRecord> unkeyedRecords) {}

    /** What the gateway can store: {@code maxBytes} for one request, and with {@code isPlaintext} nothing that looks sealed. */
    record StorageLimits(long maxBytes, boolean isPlaintext) {}

    private final Call call;
    private final @Nullable JsonPointer keyPointer;
    private final @Nullable JsonPointer idPointer;
    private final @Nullable JsonPointer recordPointer;
    private final @Nullable Bytes headerKey;
    private final Bytes defaultKey;
    private final boolean savesInvalid;
    private final List<KeyedRecord> records = new ArrayList<>();
    private final BitSet unkeyedIndexes = new BitSet();
    private final boolean isCurrent;
    private final StorageLimits limits;
    private final Predicate<Idempotency> isStored;
    private long remainingBytes;
    private long reservedTreeBytes;
    private int entryCount;
    private int problemCount;
    private String firstProblem = "";

    // The location of the current record, from 1; 0 where it does not apply.
    private long lineNumber;
    private int valueNumber;

    private BatchParser(Call call, ParserVersion version, StorageLimits limits, Predicate<Idempotency> isStored) {
        this.isStored = isStored;
        this.isCurrent = version == ParserVersion.CURRENT;
        this.limits = limits;
        this.call = call;
        this.keyPointer = findPointer(call, "key_pointer");
        this.idPointer = findPointer(call, "id_pointer");
        this.recordPointer = findPointer(call, "record_pointer");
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

    /** {@code isStored} tells whether the spool has taken an entry. Only records that an earlier release identified otherwise need it. */
    static Batch parse(Call call, ParserVersion version, StorageLimits limits, Predicate<Idempotency> isStored) {
        BatchParser parser = new BatchParser(call, version, limits, isStored);
        if (version == ParserVersion.SINGLE_KEY) {
            return new Batch(SingleKeyBatchParser.parseRecords(call), 0, "", List.of());
        }
        String mediaType = call.getMediaType();
        switch (mediaType) {
            case Reply.JSON -> parser.readJsonBody(parser.decodeBody());
            case Reply.NDJSON, "application/ndjson", "application/jsonl", "application/fhir+ndjson" ->
                parser.readLines(parser.decodeBody(), RecordFormat.LINES, true);
            case "text/plain" -> parser.readLines(parser.decodeBody(), RecordFormat.LINES, false);
            case "text/csv" -> parser.readLines(parser.decodeBody(), RecordFormat.CSV, false);
            default ->
                throw new HttpError(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                        "Content-Type is '" + mediaType + "'; expected " + Reply.NDJSON + ", " + Reply.JSON
                                + ", text/csv or text/plain");
        }
        parser.identifyLeadingRecords();
        return new Batch(
                parser.records,
                parser.problemCount,
                parser.firstProblem,
                parser.unkeyedIndexes.stream().mapToObj(parser.records::get).toList());
    }

    private Bytes decodeBody() {
        // Splitting an archive or compressed data at newline bytes would damage it, so on_invalid does not apply.
        Bytes body = isCurrent ? call.decodeText() : call.decodeBody();
        remainingBytes = limits.maxBytes() - body.length();
        return body;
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
            readLines(
                    isCurrent && !wasStoredByLines(body) ? readDelimitedValues(body) : body, RecordFormat.LINES, true);
            return;
        }
        readValues(values);
    }

    /** Returns whether each record of the malformed {@code body} is stored as release 95175ef4 split it, by lines. */
    private boolean wasStoredByLines(Bytes body) {
        if (idPointer == null) {
            return false;
        }
        BatchParser earlier = new BatchParser(call, ParserVersion.MULTIPLE_KEYS, limits, isStored);
        try {
            earlier.readLines(body, RecordFormat.LINES, true);
        } catch (HttpError e) {
            if (e.isTemporary()) {
                throw e;
            }
            return false;
        }
        return earlier.records.stream().allMatch(record -> {
            Idempotency identity = record.identifyEntry(record.entries().getFirst());
            return identity != null && isStored.test(identity);
        });
    }

    /** Reads the values that can be delimited in malformed {@code text}, and returns the rest of it. */
    private Bytes readDelimitedValues(Bytes text) {
        int start = text.startsWith(TextFiles.BYTE_ORDER_MARK) ? TextFiles.BYTE_ORDER_MARK.length() : 0;
        MalformedJsonSplitter.Result result =
                MalformedJsonSplitter.splitValues(text.slice(start, text.length() - start), MAX_ENTRY_COUNT + 1);
        readValues(result.values());
        return result.values().isEmpty() ? text : result.remainder();
    }

    private void readLines(Bytes body, RecordFormat format, boolean isJson) {
        InputRecord firstLine = readLine(createReader(body, RecordFormat.LINES));
        if (!isJson
                && firstLine != null
                && firstLine.offset() + firstLine.length() == body.length()
                && firstLine.hasInnerCarriageReturn()) {
            reportProblem("the body has carriage returns but no line feed; expected LF or CRLF line ends");
        }
        RecordReader reader = createReader(body, format);
        for (InputRecord line = readLine(reader); line != null; line = readLine(reader)) {
            lineNumber = line.line();
            Bytes data = body.slice((int) line.offset(), (int) line.length());
            if (isJson) {
                readJsonLine(data);
                continue;
            }
            if (!checkOversize(data) && line.problem() != null && isCurrent) {
                reportProblem(line.problem());
            }
            addRecord(data, List.of(), defaultKey, null);
        }
    }

    static RecordReader createReader(Bytes body, RecordFormat format) {
        return new RecordReader(new ByteArrayInputStream(body.array(), body.offset(), body.length()), format);
    }

    static @Nullable InputRecord readLine(RecordReader reader) {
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
            readJsonRecord(data);
        }
        valueNumber = 0;
    }

    /** An array of objects gives its elements. An array with other elements is one row of values. */
    private void readJsonLine(Bytes line) {
        if (!MalformedJsonSplitter.startsWith(line, '[') || (!isCurrent && !isSingleEntryValue(line))) {
            readJsonRecord(line);
            return;
        }
        if (wasStoredUnparsed(line)) {
            reportProblem("an earlier release has stored this array unsplit");
            addRecord(line, List.of(), defaultKey, null);
            return;
        }
        List<Bytes> elements;
        try {
            elements = splitValues(line);
        } catch (FormatException e) {
            reportProblem(e);
            Bytes remainder = readDelimitedValues(line);
            if (remainder.length() > 0) {
                readJsonRecord(remainder);
            }
            return;
        }
        if (!elements.isEmpty()
                && elements.stream().allMatch(element -> MalformedJsonSplitter.startsWith(element, '{'))) {
            readValues(elements);
        } else {
            readJsonRecord(line);
        }
    }

    private static boolean isSingleEntryValue(Bytes data) {
        try {
            return data.length() <= Limits.MAX_ENTRY_BYTES
                    && !JsonRecords.parse(data).isMissingNode();
        } catch (FormatException _) {
            return false;
        }
    }

    private void readJsonRecord(Bytes data) {
        boolean isOversize = checkOversize(data);
        if (isOversize && !isCurrent) {
            addRecord(data, List.of(), defaultKey, null);
            return;
        }
        JsonNode value;
        try {
            if (isOversize) {
                reserveTree(data);
            }
            value = JsonRecords.parse(data);
        } catch (FormatException e) {
            if (!isOversize) {
                reportProblem(e);
            }
            unkeyedIndexes.set(records.size());
            addRecord(data, List.of(), defaultKey, null);
            return;
        }
        if (isOversize && wasStoredUnparsed(data)) {
            addRecord(data, List.of(), defaultKey, null);
        } else if (!value.isMissingNode()) {
            addParsed(data, value);
        }
    }

    /** Returns whether {@code data} is stored after the previous record as release 95175ef4 stored what it could not parse. */
    private boolean wasStoredUnparsed(Bytes data) {
        Idempotency identity = records.isEmpty() ? null : records.getLast().identity();
        if (identity == null || !savesInvalid) {
            return false;
        }
        for (int start = 0; start < data.length(); start += Limits.MAX_ENTRY_BYTES) {
            identity = identity.computeSuccessor(
                    data.slice(start, Math.min(Limits.MAX_ENTRY_BYTES, data.length() - start)));
        }
        return isStored.test(identity.computeForKey(defaultKey));
    }

    /** Reports {@code data} as a problem, and returns true, if it exceeds the entry limit. */
    private boolean checkOversize(Bytes data) {
        if (data.length() <= Limits.MAX_ENTRY_BYTES) {
            return false;
        }
        reportProblem(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, RecordReader.describeOversize(data.length()));
        return true;
    }

    /** Only the trees of one record are alive at a time. */
    private void reserveTree(Bytes... texts) {
        long tokenCount =
                Arrays.stream(texts).mapToLong(JsonRecords::countTokens).sum();
        FormatException.checkRange("token count", tokenCount, 0, MAX_TOKEN_COUNT);
        long addedBytes = Math.max(0, tokenCount * TREE_BYTES_PER_TOKEN - reservedTreeBytes);
        call.reservation().add(addedBytes);
        reservedTreeBytes += addedBytes;
    }

    /** Returns the value whose JSON text is the string at {@code record_pointer}, or a missing node if there is none. */
    private JsonNode parseWrappedRecord(Bytes data, JsonNode text) {
        if (!text.isString()) {
            reportMissingKey("record_pointer " + recordPointer + " selects no string");
            return MissingNode.getInstance();
        }
        try {
            Bytes record = JsonRecords.encodeKey(text.asString());
            if (data.length() > Limits.MAX_ENTRY_BYTES) {
                reserveTree(data, record);
            }
            return JsonRecords.parse(record);
        } catch (FormatException e) {
            reportMissingKey("the string at record_pointer " + recordPointer + ": " + e.getMessage());
            return MissingNode.getInstance();
        }
    }

    private void addParsed(Bytes data, JsonNode root) {
        JsonNode value = recordPointer == null ? root : parseWrappedRecord(data, root.at(recordPointer));
        List<Bytes> keys = selectKeys(value);
        Bytes hashedKey = keys.isEmpty() ? defaultKey : keys.getFirst();
        if (keys.isEmpty() && headerKey != null) {
            keys.add(headerKey);
        }
        if (Fhir.holdsAuditEvents(value)) {
            FhirPatients.findKeys(value, isCurrent ? ParserVersion.CURRENT : ParserVersion.MULTIPLE_KEYS)
                    .forEach(key -> addKey(keys, key));
        }
        if (keys.isEmpty() && keyPointer != null) {
            reportProblem("key_pointer " + keyPointer
                    + " selects no key; correct it, or send Routing-Key for records without one");
        }
        addRecord(
                data,
                limitKeys(data, keys.stream().distinct().toList()),
                hashedKey,
                identifyParsed(data, root, keys.isEmpty() ? hashedKey : keys.getFirst()));
    }

    private List<Bytes> selectKeys(JsonNode value) {
        List<Bytes> keys = new ArrayList<>(1);
        if (keyPointer == null) {
            return keys;
        }
        for (JsonNode field : JsonRecords.selectValues(value, keyPointer)) {
            if (!field.isString() && !field.isIntegralNumber()) {
                reportMissingKey(
                        "key_pointer selects an object, a Boolean or a decimal number; expected a string or an integer");
            } else if (!field.asString().isEmpty()) {
                addKey(keys, field.asString());
                // HTTP removes the white space around a header's value, so a lookup can name only this form.
                String trimmed = field.asString().trim();
                if (isCurrent && !trimmed.isEmpty() && !trimmed.equals(field.asString())) {
                    addKey(keys, trimmed);
                }
            }
        }
        return keys;
    }

    private void addKey(List<Bytes> keys, String text) {
        Bytes key;
        try {
            key = JsonRecords.encodeKey(text);
        } catch (FormatException e) {
            reportMissingKey(String.valueOf(e.getMessage()));
            return;
        }
        if (key.length() > Limits.MAX_KEY_BYTES) {
            reportMissingKey("key length in bytes is " + key.length() + "; expected 0 to " + Limits.MAX_KEY_BYTES);
        } else {
            keys.add(key);
        }
    }

    private @Nullable Idempotency identifyParsed(Bytes data, JsonNode value, Bytes firstKey) {
        if (idPointer == null) {
            return null;
        }
        JsonNode id = value.at(idPointer);
        Idempotency identity = Idempotency.computeForRecord(call.caller(), data);
        if (!id.isNumber() && (!id.isString() || id.asString().isEmpty())) {
            reportProblem("id_pointer " + idPointer + " selects no string or number");
            // Release 95175ef4 took a Boolean for an id.
            return id.isBoolean() && isStored.test(identity.computeForKey(firstKey)) ? identity : null;
        }
        return identity;
    }

    private @Nullable Idempotency identifyByPredecessor(Bytes data) {
        Idempotency predecessor = records.isEmpty() ? null : records.getLast().identity();
        return predecessor == null ? null : predecessor.computeSuccessor(data);
    }

    /** Identifies the records before the first id by the record after each. */
    private void identifyLeadingRecords() {
        for (int i = records.size() - 2; i >= 0; i--) {
            KeyedRecord record = records.get(i);
            Idempotency successor = records.get(i + 1).identity();
            if (record.identity() == null && successor != null) {
                records.set(
                        i,
                        new KeyedRecord(
                                record.entries(),
                                record.hashedEntry(),
                                successor.computePredecessor(
                                        record.hashedEntry().data())));
            }
        }
    }

    /** With {@code on_invalid=save}, a record whose copies do not fit keeps only its first key, so that the batch is saved. */
    private List<Bytes> limitKeys(Bytes data, List<Bytes> keys) {
        if (!savesInvalid || !isCurrent || keys.size() < 2) {
            return keys;
        }
        long copyCount = (keys.size() - 1L) * Math.ceilDiv(data.length(), Limits.MAX_ENTRY_BYTES);
        long copiedBytes = (keys.size() - 1L) * data.length() + copyCount * ENVELOPE_BYTES;
        if (copiedBytes > remainingBytes || entryCount - records.size() + copyCount > MAX_ENTRY_COUNT) {
            reportMissingKey("the copies for the record's " + keys.size()
                    + " routing keys exceed the limits of a request, so it is stored only under the first");
            return keys.subList(0, 1);
        }
        remainingBytes -= copiedBytes;
        return keys;
    }

    /** Adds {@code data}, as consecutive parts if it cannot be one entry. */
    private void addRecord(Bytes data, List<Bytes> keys, Bytes hashedKey, @Nullable Idempotency identity) {
        for (int start = 0; start < data.length(); ) {
            Bytes part = data.slice(start, Math.min(Limits.MAX_ENTRY_BYTES, data.length() - start));
            if (isCurrent && limits.isPlaintext() && Entry.isSealed(part)) {
                reportProblem(Appender.SEALED_PREFIX_PROBLEM);
                part = part.slice(0, 1);
            }
            addPart(KeyedRecord.create(
                    part, keys, hashedKey, start == 0 && identity != null ? identity : identifyByPredecessor(part)));
            start += part.length();
        }
    }

    private void addPart(KeyedRecord record) {
        entryCount += record.entries().size();
        if ((savesInvalid && isCurrent ? records.size() + 1 : entryCount) > MAX_ENTRY_COUNT) {
            throw new HttpError(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    describeLocation() + "the limit of a batch is " + MAX_ENTRY_COUNT + " records"
                            + (savesInvalid ? "" : ", counted once for each routing key"));
        }
        call.reservation().add((long) ENTRY_OVERHEAD_BYTES * record.entries().size());
        remainingBytes -= ENVELOPE_BYTES;
        records.add(record);
    }

    /** Reports that the next record has a routing key under which it cannot be stored. */
    private void reportMissingKey(String cause) {
        reportProblem(cause);
        unkeyedIndexes.set(records.size());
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
