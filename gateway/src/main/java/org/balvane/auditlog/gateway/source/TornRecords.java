package org.balvane.auditlog.gateway.source;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.gateway.GatewaySettings.LogFormat;
import org.jspecify.annotations.Nullable;

/**
 * Separates the records that share a line after a writer's crash: the start of one record, perhaps a hole of zero bytes, and
 * then the first record of the restarted writer.
 */
final class TornRecords {
    /** A shorter run of zero bytes is data, except at the start of a file. */
    private static final int MIN_HOLE_LENGTH = 64;
    /** The time, user, database, process, host and session. Inside a CSV field, the quotes would be doubled. */
    private static final Pattern CSVLOG_START = Pattern.compile(
            "\\d{4}-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d\\.\\d{3} [^ ,]{1,16},Q,Q,\\d{1,10},Q,[0-9a-f]{1,16}\\.[0-9a-f]{1,8},"
                    .replace("Q", "(?:\"[^\"]{1,300}\")?"));

    private TornRecords() {}

    static boolean hasHole(Bytes record) {
        return findHole(record) < record.length();
    }

    /** After a truncation, a writer without {@code O_APPEND} leaves a hole as long as the file was, however short. */
    static boolean startsFileWithHole(long offset, Bytes record) {
        return offset == 0 && record.length() > 0 && record.array()[record.offset()] == 0;
    }

    /** Returns the index of the first hole in {@code bytes}, or their length if they have none. */
    static int findHole(Bytes bytes) {
        int zeroCount = 0;
        for (int i = 0; i < bytes.length(); i++) {
            zeroCount = bytes.array()[bytes.offset() + i] == 0 ? zeroCount + 1 : 0;
            if (zeroCount == MIN_HOLE_LENGTH) {
                return i + 1 - zeroCount;
            }
        }
        return bytes.length();
    }

    /** Returns the parts of the {@code record} at file offset {@code offset} around its holes, or null if together they are over the entry limit. */
    static @Nullable List<Bytes> splitAtHoles(long offset, InputStream record) throws IOException {
        List<Bytes> parts = new ArrayList<>();
        ByteArrayOutputStream part = new ByteArrayOutputStream();
        byte[] buffer = new byte[64 * 1024];
        long keptLength = 0;
        long zeroCount = offset == 0 ? MIN_HOLE_LENGTH : 0;
        for (int length = record.read(buffer); length >= 0; length = record.read(buffer)) {
            for (int i = 0; i < length; i++) {
                zeroCount = buffer[i] == 0 ? zeroCount + 1 : 0;
                if (zeroCount <= MIN_HOLE_LENGTH) {
                    part.write(buffer[i]);
                }
                if (zeroCount == MIN_HOLE_LENGTH) {
                    if (part.size() > MIN_HOLE_LENGTH) {
                        parts.add(Bytes.wrap(part.toByteArray(), 0, part.size() - MIN_HOLE_LENGTH));
                    }
                    keptLength += part.size() - MIN_HOLE_LENGTH;
                    part.reset();
                }
            }
            if (keptLength + part.size() > Limits.MAX_ENTRY_BYTES) {
                return null;
            }
        }
        if (part.size() > 0) {
            parts.add(Bytes.wrap(part.toByteArray()));
        }
        return parts;
    }

    /** Splits {@code record} before each start of another record inside it. No byte is dropped. */
    static List<Bytes> splitAtRecordStarts(Bytes record, LogFormat format, boolean isMalformed) {
        return switch (format) {
            case LINES -> List.of(record);
            case JSONLOG -> isMalformed ? TornJson.splitLine(record) : List.of(record);
            case CSVLOG -> splitCsv(record);
        };
    }

    /** Returns the index of the last start of a PostgreSQL record inside {@code record}, or 0. */
    static int findLastCsvStart(Bytes record) {
        return record.length() - splitCsv(record).getLast().length();
    }

    /**
     * A record that was torn outside quotes is still well-formed together with its successor. Text inside the quotes of a
     * well-formed record is data.
     */
    private static List<Bytes> splitCsv(Bytes record) {
        String text = new String(record.array(), record.offset(), record.length(), StandardCharsets.ISO_8859_1);
        Matcher csvStart = CSVLOG_START.matcher(text);
        List<Bytes> parts = new ArrayList<>();
        Bytes rest = record;
        boolean isInsideQuotes = text.startsWith("\"");
        boolean isRestWellFormed = false;
        for (int i = 1; i < text.length(); i++) {
            boolean isStart = text.startsWith("-", i + "YYYY".length())
                    && csvStart.region(i, text.length()).lookingAt();
            if (isStart && isInsideQuotes) {
                isRestWellFormed = isRestWellFormed || !isMalformedCsv(rest);
                isStart = !isRestWellFormed;
            }
            if (isStart) {
                parts.add(rest.slice(0, rest.length() - (text.length() - i)));
                rest = record.slice(i, text.length() - i);
                isInsideQuotes = false;
            }
            isInsideQuotes ^= text.charAt(i) == '"';
        }
        parts.add(rest);
        return parts;
    }

    private static boolean isMalformedCsv(Bytes text) {
        try {
            InputRecord record = new RecordReader(
                            new ByteArrayInputStream(text.array(), text.offset(), text.length()), RecordFormat.CSV)
                    .readNext();
            return record != null && record.problem() != null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
