package org.balvane.auditlog.client.event;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.node.StringNode;

/**
 * A shipper's JSON around a record, whose position the operator has declared. Readers do not know the gateway's settings, so it is stored
 * as <code>{"auditlog_record_pointer":POINTER,"record":ORIGINAL}</code>.
 *
 * @param record the original
 * @param prefix with {@code suffix}, the stored bytes around {@code storedValue}, the value at the pointer
 * @param content that value, decoded if {@code isString}
 */
record DeclaredEnvelope(Bytes record, Bytes prefix, Bytes storedValue, Bytes content, boolean isString, Bytes suffix) {
    private static final String POINTER_PROPERTY = "auditlog_record_pointer";
    private static final String START = "{\"" + POINTER_PROPERTY + "\":";
    private static final Bytes START_BYTES = Bytes.fromUtf8(START);

    static Bytes encode(Bytes record, JsonPointer pointer) {
        Bytes value = record.startsWith(Bytes.fromUtf8("\uFEFF")) ? record.slice(3, record.length() - 3) : record;
        return AuditEvent.joinSlices(List.of(
                Bytes.fromUtf8(START + new StringNode(pointer.toString()) + ",\"record\":"),
                value,
                Bytes.fromUtf8("}")));
    }

    /** Returns null unless {@code stored} is a well-formed result of {@link #encode} that has a value at its pointer. */
    static @Nullable DeclaredEnvelope parse(Bytes stored) {
        if (!stored.startsWith(START_BYTES)) {
            return null;
        }
        try {
            JsonRecords.countTokens(stored);
            Bytes pointer = JsonRecords.findProperty(stored, POINTER_PROPERTY);
            String path = pointer == null ? "" : JsonRecords.parse(pointer).asString("");
            Bytes record = JsonRecords.findProperty(stored, "record");
            Bytes value = path.startsWith("/") ? findValue(record, JsonPointer.compile(path)) : null;
            if (record == null || value == null) {
                return null;
            }
            boolean isString = value.array()[value.offset()] == '"';
            int start = value.offset() - stored.offset();
            int end = start + value.length();
            return new DeclaredEnvelope(
                    record,
                    stored.slice(0, start),
                    value,
                    isString ? JsonRecords.encodeKey(JsonRecords.parse(value).asString()) : value,
                    isString,
                    stored.slice(end, stored.length() - end));
        } catch (FormatException _) {
            return null;
        }
    }

    /** Returns the stored bytes around the value, and around each repetition of it, such as a shipper's copy of the original line. */
    List<Bytes> listGaps() {
        String text = RecordFraming.decodeText(storedValue);
        return Stream.of(prefix, suffix)
                .flatMap(side -> Stream.of(RecordFraming.decodeText(side).split(Pattern.quote(text), -1)))
                .map(gap -> Bytes.wrap(gap.getBytes(StandardCharsets.ISO_8859_1)))
                .toList();
    }

    /** Returns the slices of this envelope with {@code data} as its content. {@code gaps} is the result of {@link #listGaps}. */
    List<Bytes> joinGaps(List<Bytes> gaps, Bytes data) {
        Bytes value = isString ? Bytes.fromUtf8(new StringNode(data.toUtf8()).toString()) : data;
        return gaps.stream().flatMap(gap -> Stream.of(value, gap)).skip(1).toList();
    }

    private static @Nullable Bytes findValue(@Nullable Bytes value, JsonPointer pointer) {
        if (value == null || pointer.matches()) {
            return value;
        }
        int index = pointer.getMatchingIndex();
        if (index < 0 || value.array()[value.offset()] != '[') {
            return findValue(JsonRecords.findProperty(value, pointer.getMatchingProperty()), pointer.tail());
        }
        List<Bytes> elements = JsonRecords.splitValues(value, index + 1);
        return index < elements.size() ? findValue(elements.get(index), pointer.tail()) : null;
    }
}
