package org.balvane.auditlog.gateway.source;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.gateway.GatewaySettings.LogFormat;
import org.jspecify.annotations.Nullable;

/**
 * Separates the records that share a line after a writer's crash: the start of one record, perhaps a hole of zero bytes, and
 * then the first record of the restarted writer.
 */
final class TornRecords {
    /** A shorter run of zero bytes is data. */
    private static final int MIN_HOLE_LENGTH = 64;
    /** How PostgreSQL starts a record. A JSON string cannot hold this, because its quotes are escaped. */
    private static final String JSONLOG_START = "{\"timestamp\":\"";
    /** The time, user, database, process, host and session. Inside a CSV field, the quotes would be doubled. */
    private static final Pattern CSVLOG_START = Pattern.compile(
            "\\d{4}-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d\\.\\d{3} [^ ,]{1,16},Q,Q,\\d{1,10},Q,[0-9a-f]{1,16}\\.[0-9a-f]{1,8},"
                    .replace("Q", "(?:\"[^\"]{1,300}\")?"));

    private TornRecords() {}

    static boolean hasHole(Bytes record) {
        int zeroCount = 0;
        for (int i = 0; i < record.length() && zeroCount < MIN_HOLE_LENGTH; i++) {
            zeroCount = record.array()[record.offset() + i] == 0 ? zeroCount + 1 : 0;
        }
        return zeroCount == MIN_HOLE_LENGTH;
    }

    /** Returns the parts of {@code record} around its holes, or null if together they are over the entry limit. */
    static @Nullable List<Bytes> splitAtHoles(InputStream record) throws IOException {
        List<Bytes> parts = new ArrayList<>();
        ByteArrayOutputStream part = new ByteArrayOutputStream();
        byte[] buffer = new byte[64 * 1024];
        long keptLength = 0;
        long zeroCount = 0;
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

    /**
     * Splits {@code record} before each start of a PostgreSQL record inside it. No byte is dropped. A CSV record that was torn
     * outside quotes is still well-formed together with its successor. Text inside the quotes of such a record is data.
     */
    static List<Bytes> splitAtRecordStarts(Bytes record, LogFormat format, boolean isMalformed) {
        if (format == LogFormat.LINES || (format == LogFormat.JSONLOG && !isMalformed)) {
            return List.of(record);
        }
        String text = new String(record.array(), record.offset(), record.length(), StandardCharsets.ISO_8859_1);
        Matcher csvStart = CSVLOG_START.matcher(text);
        List<Bytes> parts = new ArrayList<>();
        int partStart = 0;
        boolean isInsideQuotes = text.startsWith("\"");
        for (int i = 1; i < text.length(); i++) {
            boolean isStart = format == LogFormat.JSONLOG
                    ? text.startsWith(JSONLOG_START, i)
                    : (!isInsideQuotes || (isMalformed && parts.isEmpty()))
                            && text.startsWith("-", i + "YYYY".length())
                            && csvStart.region(i, text.length()).lookingAt();
            if (isStart) {
                parts.add(record.slice(partStart, i - partStart));
                partStart = i;
                isInsideQuotes = false;
            }
            isInsideQuotes ^= text.charAt(i) == '"';
        }
        parts.add(record.slice(partStart, record.length() - partStart));
        return parts;
    }
}
