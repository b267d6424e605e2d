package org.balvane.auditlog.cli.client;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.input.PrintableText;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.seal.EntryFormat;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.json.Json;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvWriteFeature;

/** The values of {@code --format}. */
enum OutputFormat {
    JSON,
    TEXT,
    CSV;

    static final String DESCRIPTION = "json (JSON Lines), text or csv.";

    private static final CsvMapper CSV_MAPPER =
            CsvMapper.builder().enable(CsvWriteFeature.ALWAYS_QUOTE_STRINGS).build();

    String getHeader() {
        return this == CSV ? "time,member,member_name,shard,index,seal,key,text\n" : "";
    }

    EntryFormat getEntryFormat() {
        return switch (this) {
            case JSON -> EntryFormat.JSON_LINES;
            case TEXT ->
                (entry, view, output) ->
                        output.writeBytes(formatParagraph(entry, view).getBytes(StandardCharsets.UTF_8));
            case CSV ->
                (entry, view, output) -> output.writeBytes(CSV_MAPPER.writeValueAsBytes(List.of(
                        EntryFormat.formatTime(entry.timeMillis()),
                        entry.producer().member(),
                        PrintableText.protectCell(entry.memberName()),
                        entry.shard(),
                        entry.index(),
                        view.seal().name().toLowerCase(Locale.ROOT),
                        PrintableText.protectCell(PrintableText.formatText(view.key())),
                        PrintableText.protectCell(formatContent(view)))));
        };
    }

    /** Returns the last row of a lookup, since a report that is passed on must carry its own scope. */
    String formatVerdict(LookupVerdict verdict) {
        List<Bytes> keys = verdict.query().keys();
        String text = PrintableText.formatText(Bytes.fromUtf8(verdict.formatLine()));
        return switch (this) {
            case JSON -> Bytes.wrap(Json.formatLine(verdict.toJsonFields())).toUtf8() + "\n";
            case TEXT ->
                keys.stream().map(PrintableText::formatQuoted).collect(Collectors.joining(", ", "Key ", ": ")) + text
                        + "\n";
            case CSV ->
                CSV_MAPPER.writeValueAsString(List.of(
                        "",
                        "",
                        "",
                        "",
                        "",
                        verdict.isComplete() ? "complete" : "incomplete",
                        PrintableText.protectCell(
                                keys.stream().map(PrintableText::formatText).collect(Collectors.joining(" "))),
                        PrintableText.protectCell("Verdict: " + text)));
        };
    }

    /** The content is indented, so that it cannot imitate the heading of another entry. */
    private static String formatParagraph(EntryMetadata entry, EntryView view) {
        return EntryFormat.formatTime(entry.timeMillis()) + "  " + entry.memberName() + "  shard "
                + entry.shard() + ", index " + entry.index()
                + (entry.eventIndex() == null ? "" : ", event " + entry.eventIndex()) + ", key "
                + PrintableText.formatQuoted(view.key())
                + "\n" + formatContent(view).indent(4) + "\n";
    }

    private static String formatContent(EntryView view) {
        return switch (view.seal()) {
            case NONE, OPENED -> PrintableText.formatText(view.data());
            case AUTHOR_UNVERIFIED -> "[author unverified] " + PrintableText.formatText(view.data());
            case CLOSED -> "[sealed; no identity opens it]";
            case INVALID -> "[sealed incorrectly by its producer]";
        };
    }
}
