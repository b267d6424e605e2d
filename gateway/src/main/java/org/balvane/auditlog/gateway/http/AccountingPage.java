package org.balvane.auditlog.gateway.http;

import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.client.input.PrintableText;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.client.seal.Disclosure;
import org.balvane.auditlog.client.seal.Opener;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.gateway.http.SearchResult.Event;
import org.jspecify.annotations.Nullable;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvWriteFeature;

/** The privacy officer's page: who accessed what and when, as a table, as CSV and with proofs. The template escapes every value. */
public final class AccountingPage {
    static final List<String> FIELDS =
            List.of("patient", "agent", "first_day", "last_day", "zone", "exclude_source", "saved_since");

    static final String SHARED_PARAMETER = "other_patients";

    private static final int MAX_UNBROKEN_LENGTH = 100;

    /** A person's name, or a reference in the wrong case. A distinguished name or an HL7 id may have spaces too. */
    private static final Pattern MISTAKEN_AGENT =
            Pattern.compile("[^=^|/\\\\]*\\s[^=^|/\\\\]*|(?!Practitioner/)(?i:practitioner/).*");

    private static final Template TEMPLATE = Mustache.compiler()
            .defaultValue("")
            .emptyStringIsFalse(true)
            .compile(MonitoringEndpoints.readResource("accounting.html"));
    private static final CsvMapper CSV_MAPPER =
            CsvMapper.builder().enable(CsvWriteFeature.ALWAYS_QUOTE_STRINGS).build();

    private final Searches searches;
    private final AuditLogClient client;
    private final ReceiptWriter receiptWriter;

    public AccountingPage(Searches searches, AuditLogClient client, ReceiptWriter receiptWriter) {
        this.searches = searches;
        this.client = client;
        this.receiptWriter = receiptWriter;
    }

    Reply showForm(Call call) {
        return createPage(
                HttpResponseStatus.OK, Map.of("zone", ZoneId.systemDefault().getId()));
    }

    Reply showAccounting(Call call) throws InterruptedException {
        Map<String, Object> values = new HashMap<>();
        FIELDS.forEach(name -> values.put(name, getField(call, name)));
        try {
            ZoneId zone = parseZone(call);
            SearchResult result = searches.runSearch(call, parseQuery(call, zone));
            values.put("result", createResultValues(result, zone));
            return createPage(HttpResponseStatus.OK, values);
        } catch (HttpError | FormatException e) {
            HttpError error = ConnectionHandler.convertFailure(e);
            values.put("error", ErrorPage.describeError(error));
            return createPage(error.toReply(false).status(), values);
        }
    }

    private static Map<String, Object> createResultValues(SearchResult result, ZoneId zone) {
        AccountingSummary summary = AccountingSummary.compute(result);
        Iterable<Map<String, Object>> rows = () -> result.events().stream()
                .map(event -> Map.<String, Object>of("cells", splitCells(formatCells(result, event, zone))))
                .iterator();
        Map<String, Object> values = new HashMap<>();
        values.put("id", result.id());
        values.put("caller", result.caller());
        values.put("time", result.time().truncatedTo(ChronoUnit.SECONDS));
        values.put("count", result.events().size());
        values.put("hasEvents", !result.events().isEmpty());
        values.put("isComplete", result.isComplete());
        values.put("warning", formatWarning(summary));
        values.put("verdict", formatVerdict(result));
        values.put("sharedCount", summary.sharedCount());
        values.put("hasSharedEvents", summary.sharedCount() > 0);
        values.put("hasOwnEvents", summary.sharedCount() < result.events().size());
        values.put("encodedZone", URLEncoder.encode(zone.getId(), StandardCharsets.UTF_8));
        values.put("columns", AccountingRow.COLUMNS);
        values.put("rows", rows);
        return values;
    }

    /** A browser breaks a line after a hyphen, so the page marks each word that fits on a printed line as unbreakable. */
    private static List<Map<String, Object>> splitCells(List<String> cells) {
        return IntStream.range(0, cells.size())
                .mapToObj(index -> Map.<String, Object>of(
                        "column",
                        AccountingRow.COLUMNS.get(index),
                        "words",
                        Stream.of(cells.get(index).split(" ", -1))
                                .map(word -> Map.of("word", word, "isLong", word.length() > MAX_UNBROKEN_LENGTH))
                                .toList()))
                .toList();
    }

    /** The last row is the verdict, since a report that is passed on must carry its own scope. */
    Reply downloadCsv(Call call) throws InterruptedException {
        ZoneId zone = parseZone(call);
        SearchResult result = searches.readResult(call, call.path().group("id"), "accounting_csv");
        String warning = formatWarning(AccountingSummary.compute(result));
        return Reply.createStreamed("text/csv; charset=utf-8", output -> {
                    // Without a byte order mark, a spreadsheet assumes its locale's encoding.
                    output.write("\uFEFF".getBytes(StandardCharsets.UTF_8));
                    writeRow(AccountingRow.COLUMNS, output);
                    for (Event event : result.events()) {
                        writeRow(formatCells(result, event, zone), output);
                    }
                    writeRow(
                            List.of(
                                    "Verdict",
                                    !result.isComplete() ? "incomplete" : warning.isEmpty() ? "complete" : "warning",
                                    "",
                                    String.join(", ", listPatients(result)),
                                    (warning + " " + formatVerdict(result)).strip(),
                                    "",
                                    "",
                                    ""),
                            output);
                })
                .withHeader(HttpHeaderNames.CONTENT_DISPOSITION, "attachment; filename=accounting.csv");
    }

    /**
     * Each line has the fields of both a receipt and a disclosure. That opens a whole entry, so a patient's proof leaves out the shared
     * entries unless the officer asks for them. A failed read aborts the response.
     */
    Reply downloadProof(Call call) throws InterruptedException {
        boolean includesShared = call.getBooleanParameter(SHARED_PARAMETER, false);
        SearchResult result = searches.readResult(call, call.path().group("id"), "accounting_proof");
        List<PatientId> subjects = listSubjects(result);
        List<Event> events = result.events().stream()
                .filter(event ->
                        includesShared || subjects.isEmpty() || !new EventPatients(event, subjects).isSharedEntry())
                .toList();
        Map<Integer, CertifiedCheckpoint> heads = new HashMap<>();
        Opener opener;
        try {
            opener = client.getConfig().getSealingDirectory().createOpener();
            for (int shard : events.stream()
                    .map(event -> event.entry().shard())
                    .distinct()
                    .toList()) {
                heads.put(shard, client.fetchCheckpoint(shard));
            }
        } catch (IOException | VerificationException e) {
            throw ReadEndpoints.createReadError(e);
        }
        return Reply.createStreamed(Reply.NDJSON, output -> {
                    for (Event event : events) {
                        writeProof(
                                event,
                                Objects.requireNonNull(heads.get(event.entry().shard())),
                                opener,
                                output);
                    }
                })
                .withHeader(
                        HttpHeaderNames.CONTENT_DISPOSITION,
                        "attachment; filename=" + (includesShared ? "proof-with-other-patients.jsonl" : "proof.jsonl"));
    }

    private void writeProof(Event event, CertifiedCheckpoint head, Opener opener, OutputStream output)
            throws IOException {
        try (LogReader reader = client.read(
                event.entry().shard(), ReadOptions.from(event.entry().index()).withCheckpoint(head))) {
            LogEntry entry = Objects.requireNonNull(reader.readSingleEntry());
            Leaf first = entry.getLeaf();
            int partLength = writeDisclosure(entry, opener, output);
            // The parts of an oversize record follow in its producer's sequence, and all but the last have the largest
            // length.
            int provedLength = partLength;
            for (long sequence = first.sequence() + 1;
                    partLength == Limits.MAX_ENTRY_BYTES
                            && provedLength < event.data().length();
                    sequence++) {
                LogEntry next = client.findEntry(entry.getShard(), first.producer(), sequence);
                if (next.getLeaf().key().equals(first.key())) {
                    partLength = writeDisclosure(next, opener, output);
                    provedLength += partLength;
                }
            }
        } catch (VerificationException e) {
            throw new IOException(e);
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        }
    }

    /** Returns the length of the entry's original data. */
    private int writeDisclosure(LogEntry entry, Opener opener, OutputStream output)
            throws IOException, VerificationException {
        String receipt = receiptWriter.formatJson(entry.getReceipt());
        String disclosure = Disclosure.format(entry, opener, client.getConfigurations());
        output.write((receipt.substring(0, receipt.length() - 1) + "," + disclosure.substring(1) + "\n")
                .getBytes(StandardCharsets.UTF_8));
        return opener.open(entry).data().length();
    }

    private LookupQuery parseQuery(Call call, ZoneId zone) {
        Map<String, List<String>> parameters = new HashMap<>();
        if (!getField(call, "patient").isEmpty()) {
            parameters.put("patient", List.of(getField(call, "patient")));
        }
        String agents = getField(call, "agent");
        if (!agents.contains("=")
                && Stream.of(agents.split(","))
                        .anyMatch(value -> MISTAKEN_AGENT.matcher(value.strip()).matches())) {
            throw new FormatException(
                    "the practitioner is '" + agents
                            + "', but only ids are searched, and exactly; write Practitioner/ID, or |ID for a user id with spaces");
        }
        if (!agents.isEmpty()) {
            // The whole text may be one id, such as a distinguished name with commas.
            parameters.put("agent", List.of(agents.replaceAll("[,\\\\]", "\\\\$0") + "," + agents));
        }
        if (parameters.isEmpty()) {
            throw new FormatException("enter a patient, a practitioner or both");
        }
        parameters.put(
                "exclude_source",
                Stream.of(getField(call, "exclude_source").split(","))
                        .map(String::strip)
                        .filter(source -> !source.isEmpty())
                        .toList());
        // FHIR takes a bare value for an id, so a record number would give a complete and empty answer.
        if (Stream.of(getField(call, "patient").split(",", -1))
                .anyMatch(value -> value.strip().matches("[^/|:^]+"))) {
            throw new FormatException(
                    "a bare value may be a patient's id or record number; write Patient/ID or SYSTEM|NUMBER, or |NUMBER if the system is unknown");
        }
        Instant start = parseDay(call, "first_day", zone, 0);
        Instant end = parseDay(call, "last_day", zone, 1);
        if (start != null && end != null && !start.isBefore(end)) {
            throw new FormatException("the last day, " + getField(call, "last_day") + ", is before the first day, "
                    + getField(call, "first_day"));
        }
        return FhirSearchRequest.parseQuery(parameters)
                .withEventPeriod(new Period(start, end))
                .withSavePeriod(new Period(parseDay(call, "saved_since", zone, 0), null));
    }

    private static @Nullable Instant parseDay(Call call, String name, ZoneId zone, int addedDayCount) {
        String text = getField(call, name);
        try {
            return text.isEmpty()
                    ? null
                    : LocalDate.parse(text)
                            .plusDays(addedDayCount)
                            .atStartOfDay(zone)
                            .toInstant();
        } catch (DateTimeException e) {
            throw new FormatException("'" + text + "' is not a day; expected a date such as 2027-01-08", e);
        }
    }

    private static ZoneId parseZone(Call call) {
        String text = getField(call, "zone");
        try {
            return text.isEmpty() ? ZoneId.systemDefault() : ZoneId.of(text);
        } catch (DateTimeException e) {
            throw new FormatException("zone is '" + text + "'; expected a time zone such as America/Chicago or UTC", e);
        }
    }

    private static String getField(Call call, String name) {
        return Objects.requireNonNullElse(call.findParameter(name), "").strip();
    }

    private static List<String> listPatients(SearchResult result) {
        return result.verdict().query().keys().stream().map(Bytes::toUtf8).toList();
    }

    private static List<String> formatCells(SearchResult result, Event event, ZoneId zone) {
        return AccountingRow.formatCells(event, listSubjects(result), zone);
    }

    private static List<PatientId> listSubjects(SearchResult result) {
        return listPatients(result).stream().map(PatientId::parse).toList();
    }

    private static String formatWarning(AccountingSummary summary) {
        return PrintableText.formatText(Bytes.fromUtf8(summary.formatWarning()));
    }

    private static String formatVerdict(SearchResult result) {
        return PrintableText.formatText(
                Bytes.fromUtf8(result.withoutUndeclaredSources().formatVerdict()));
    }

    private static void writeRow(List<String> cells, OutputStream output) throws IOException {
        output.write(CSV_MAPPER.writeValueAsBytes(
                cells.stream().map(PrintableText::protectCell).toList()));
    }

    private static Reply createPage(HttpResponseStatus status, Map<String, Object> values) {
        Reply page = Reply.createStreamed("text/html; charset=utf-8", output -> {
                    Writer writer = new OutputStreamWriter(output, StandardCharsets.UTF_8);
                    TEMPLATE.execute(values, writer);
                    writer.flush();
                })
                .withHeader(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; frame-ancestors 'none'");
        return new Reply(status, page.headers(), page.body(), true);
    }
}
