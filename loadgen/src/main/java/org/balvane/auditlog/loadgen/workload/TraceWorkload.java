package org.balvane.auditlog.loadgen.workload;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;

/** Replays a CSV trace. The whole trace is validated, and held in memory, before the first entry is sent. */
public final class TraceWorkload implements Workload {
    private static final List<String> HEADER = List.of("offset_us", "member", "client", "key", "payload_index");
    private static final long MAX_OFFSET_MICROS = Duration.ofDays(1).toNanos() / 1000;

    private record Row(int index, long offsetNanos, int member, Bytes key, Bytes payload) {
        Bytes getPrefix() {
            return Bytes.fromUtf8(index + " ");
        }
    }

    private final Iterator<Row> rows;
    private final Duration duration;

    /** Reads the trace, and keeps the rows of {@code localMembers}. */
    public TraceWorkload(Path traceFile, Path payloadFile, int memberCount, MemberSet localMembers) throws IOException {
        List<Row> all = readRows(traceFile, readLines(payloadFile), memberCount);
        if (all.isEmpty()) {
            throw new FormatException(traceFile + " has no rows");
        }
        all.sort(Comparator.comparingLong(Row::offsetNanos));
        duration = Duration.ofNanos(all.getLast().offsetNanos());
        all.removeIf(row -> !localMembers.contains(row.member()));
        rows = all.iterator();
    }

    /** Returns the offset of the last row of any member. */
    public Duration getDuration() {
        return duration;
    }

    @Override
    public @Nullable PlannedEntry takeNext() {
        if (!rows.hasNext()) {
            return null;
        }
        Row row = rows.next();
        Bytes prefix = row.getPrefix();
        Bytes data = new Encoder(prefix.length() + row.payload().length())
                .writeRaw(prefix)
                .writeRaw(row.payload())
                .toBytes();
        return new PlannedEntry(row.offsetNanos(), row.member(), new Entry(row.key(), data), false);
    }

    private static List<Bytes> readLines(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        List<Bytes> lines = new ArrayList<>();
        for (int start = 0, end = 0; start < content.length; start = ++end) {
            while (end < content.length && content[end] != '\n') {
                end++;
            }
            lines.add(Bytes.wrap(content, start, end - start));
        }
        return lines;
    }

    private static List<Row> readRows(Path file, List<Bytes> payloads, int memberCount) throws IOException {
        List<Row> rows = new ArrayList<>();
        try (InputStream input = Files.newInputStream(file);
                MappingIterator<List<String>> records = new CsvMapper()
                        .readerForListOf(String.class)
                        .withFeatures(CsvReadFeature.WRAP_AS_ARRAY, CsvReadFeature.SKIP_EMPTY_LINES)
                        .readValues(input)) {
            if (!records.hasNext() || !records.next().equals(HEADER)) {
                throw new FormatException("expected the header " + String.join(",", HEADER));
            }
            while (records.hasNext()) {
                rows.add(parseRow(rows.size(), records.next(), payloads, memberCount));
            }
        } catch (FormatException | JacksonException e) {
            throw new FormatException(file + ", row " + rows.size() + ": " + e.getMessage(), e);
        }
        return rows;
    }

    private static Row parseRow(int index, List<String> fields, List<Bytes> payloads, int memberCount) {
        FormatException.checkRange("field count", fields.size(), HEADER.size(), HEADER.size());
        Row row = new Row(
                index,
                parseNumber(fields, 0, MAX_OFFSET_MICROS) * 1000,
                (int) parseNumber(fields, 1, memberCount - 1),
                Bytes.fromUtf8(fields.get(3)),
                payloads.get((int) parseNumber(fields, 4, payloads.size() - 1)));
        FormatException.checkRange("key length in bytes", row.key().length(), 0, Limits.MAX_KEY_BYTES);
        FormatException.checkRange(
                "entry length in bytes",
                row.getPrefix().length() + row.payload().length(),
                1,
                Limits.MAX_ENTRY_BYTES);
        return row;
    }

    private static long parseNumber(List<String> fields, int column, long max) {
        String text = fields.get(column);
        long value;
        try {
            value = Long.parseLong(text);
        } catch (NumberFormatException e) {
            value = -1;
        }
        if (value < 0 || value > max) {
            throw new FormatException(HEADER.get(column) + " is '" + text + "'; expected an integer from 0 to " + max);
        }
        return value;
    }
}
