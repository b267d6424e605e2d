package org.balvane.auditlog.cli.client;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.balvane.auditlog.cli.PrintableText;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.seal.EntryFormat;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.format.ConfigurationChain;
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

    /** Starts that no spreadsheet takes for a formula or a number, nor for an English date or truth value. */
    private static final Pattern PLAIN_CELL_START = Pattern.compile(
            "(?i)(?!true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\\W*\\d)[\\p{L}{\\[<]");

    /** A spreadsheet that splits at semicolons or tabs ignores the quotes of every field but the first, so a cell can also start here. */
    private static final Pattern INNER_FORMULA_START = Pattern.compile("(?<=[;\\t\\n])(?=[ \"]*+[=+@-])");

    String getHeader() {
        return this == CSV ? "time,member,member_name,shard,index,seal,key,text\n" : "";
    }

    /** {@code chain} supplies the members' names, and must include the epoch of each entry by the time that it is written. */
    EntryFormat createFormat(Supplier<ConfigurationChain> chain) {
        return switch (this) {
            case JSON -> EntryFormat.JSON_LINES;
            case TEXT ->
                (entry, view, output) -> output.writeBytes(
                        formatParagraph(entry, view, chain.get()).getBytes(StandardCharsets.UTF_8));
            case CSV ->
                (entry, view, output) -> output.writeBytes(CSV_MAPPER.writeValueAsBytes(List.of(
                        EntryFormat.formatTime(entry.getTimeMillis()),
                        entry.getLeaf().producer().member(),
                        protectCell(entry.findMemberName(chain.get())),
                        entry.getShard(),
                        entry.getIndex(),
                        view.seal().name().toLowerCase(Locale.ROOT),
                        protectCell(PrintableText.formatText(view.key())),
                        protectCell(formatContent(view)))));
        };
    }

    /** The content is indented, so that it cannot imitate the heading of another entry. */
    private static String formatParagraph(LogEntry entry, EntryView view, ConfigurationChain chain) {
        return EntryFormat.formatTime(entry.getTimeMillis()) + "  " + entry.findMemberName(chain) + "  shard "
                + entry.getShard() + ", index " + entry.getIndex() + ", key " + PrintableText.formatQuoted(view.key())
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

    private static String protectCell(String text) {
        return (text.isEmpty() || PLAIN_CELL_START.matcher(text).lookingAt() ? "" : "'")
                + INNER_FORMULA_START.matcher(text).replaceAll("'");
    }
}
