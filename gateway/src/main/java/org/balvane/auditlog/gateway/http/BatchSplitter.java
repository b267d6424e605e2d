package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.json.TextFiles;
import org.jspecify.annotations.Nullable;

/** Splits the body of a batch into the bytes of its records, and keeps the location of each in {@code problems}. */
final class BatchSplitter {
    enum Format {
        JSON,
        NDJSON,
        LINES,
        CSV;

        static Format parse(String mediaType) {
            return switch (mediaType) {
                case Reply.JSON, "application/fhir+json" -> JSON;
                case Reply.NDJSON, "application/ndjson", "application/jsonl", "application/fhir+ndjson" -> NDJSON;
                case "text/plain" -> LINES;
                case "text/csv" -> CSV;
                default ->
                    throw new HttpError(
                            HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                            "Content-Type is '" + mediaType + "'; expected " + Reply.NDJSON + ", " + Reply.JSON
                                    + ", text/csv or text/plain");
            };
        }

        boolean isJson() {
            return this == JSON || this == NDJSON;
        }
    }

    private final BatchProblems problems;
    private final Consumer<Bytes> records;

    BatchSplitter(BatchProblems problems, Consumer<Bytes> records) {
        this.problems = problems;
        this.records = records;
    }

    void splitBody(Bytes body, Format format) {
        switch (format) {
            case JSON -> splitJsonBody(body);
            case NDJSON -> splitJsonLines(body);
            case LINES -> splitText(body, RecordFormat.LINES);
            case CSV -> splitText(body, RecordFormat.CSV);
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

    private void splitText(Bytes body, RecordFormat format) {
        InputRecord firstLine = readLine(createReader(body, RecordFormat.LINES));
        if (firstLine != null
                && firstLine.offset() + firstLine.length() == body.length()
                && firstLine.hasInnerCarriageReturn()) {
            problems.reportProblem("the body has carriage returns but no line feed; expected LF or CRLF line ends");
        }
        readLines(body, format, line -> {
            if (line.problem() != null && line.length() <= Limits.MAX_ENTRY_BYTES) {
                problems.reportProblem(line.problem());
            }
            records.accept(sliceLine(body, line));
        });
    }

    private void splitJsonLines(Bytes body) {
        readLines(body, RecordFormat.LINES, line -> splitJsonLine(sliceLine(body, line)));
    }

    private void readLines(Bytes body, RecordFormat format, Consumer<InputRecord> lines) {
        RecordReader reader = createReader(body, format);
        for (InputRecord line = readLine(reader); line != null; line = readLine(reader)) {
            problems.setLineNumber(line.line());
            lines.accept(line);
        }
    }

    private static Bytes sliceLine(Bytes body, InputRecord line) {
        return body.slice((int) line.offset(), (int) line.length());
    }

    private void splitJsonBody(Bytes body) {
        List<Bytes> values = trySplitValues(body);
        if (values == null) {
            splitJsonLines(splitDelimitedValues(body));
        } else {
            acceptValues(values);
        }
    }

    /** An array of objects gives its elements. An array with other elements is one row of values. */
    private void splitJsonLine(Bytes line) {
        List<Bytes> elements = MalformedJsonSplitter.startsWith(line, '[') ? trySplitValues(line) : List.of();
        if (elements == null) {
            Bytes remainder = splitDelimitedValues(line);
            if (remainder.length() > 0) {
                records.accept(remainder);
            }
        } else if (!elements.isEmpty()
                && elements.stream().allMatch(element -> MalformedJsonSplitter.startsWith(element, '{'))) {
            acceptValues(elements);
        } else {
            records.accept(line);
        }
    }

    /** Reports malformed {@code text}, and then returns null. */
    private @Nullable List<Bytes> trySplitValues(Bytes text) {
        try {
            return JsonRecords.splitValues(text, Batch.MAX_ENTRY_COUNT + 1);
        } catch (FormatException e) {
            problems.reportProblem(e);
            return null;
        }
    }

    /** Accepts the values that can be delimited in malformed {@code text}, and returns the rest of it. */
    private Bytes splitDelimitedValues(Bytes text) {
        int start = text.startsWith(TextFiles.BYTE_ORDER_MARK) ? TextFiles.BYTE_ORDER_MARK.length() : 0;
        MalformedJsonSplitter.Result result =
                MalformedJsonSplitter.splitValues(text.slice(start, text.length() - start), Batch.MAX_ENTRY_COUNT + 1);
        acceptValues(result.values());
        return result.values().isEmpty() ? text : result.remainder();
    }

    private void acceptValues(List<Bytes> values) {
        for (int index = 0; index < values.size(); index++) {
            problems.setValueNumber(index + 1);
            records.accept(values.get(index));
        }
        problems.setValueNumber(0);
    }
}
