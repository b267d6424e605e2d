package org.balvane.auditlog.cli.client;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.StandardOutput;
import org.balvane.auditlog.cli.source.LogSource;
import org.balvane.auditlog.client.input.PrintableText;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.Omission;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.client.seal.EntryFormat;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "lookup",
        description =
                "Prints the verified entries of a patient or routing key, and a verdict. Exits with 0 only if none can be missing.")
public final class LookupCommand implements Callable<Integer> {
    private static final int OUTPUT_BUFFER_BYTES = 64 * 1024;

    @Spec
    CommandSpec spec;

    @Mixin
    SourceOptions sourceOptions;

    @Option(names = "--format", paramLabel = "FORMAT", description = OutputFormat.DESCRIPTION)
    OutputFormat format = OutputFormat.JSON;

    @Option(
            names = "--key",
            required = true,
            paramLabel = "K",
            description =
                    "A patient's reference or identifier, or a routing key. Repeat it for other names of one person.")
    List<String> keys;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "The start of the period in which the events happened, in ISO 8601.")
    @Nullable
    Instant since;

    @Option(names = "--until", paramLabel = "TIME", description = "The exclusive end of that period.")
    @Nullable
    Instant until;

    @Option(
            names = "--saved-since",
            paramLabel = "TIME",
            description = "Search only the entries saved from this time on.")
    @Nullable
    Instant savedSince;

    @Option(
            names = "--saved-until",
            paramLabel = "TIME",
            description = "Search only the entries saved before this time.")
    @Nullable
    Instant savedUntil;

    @Option(
            names = "--member",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            paramLabel = "M",
            description = "Search only the entries of this member, by name or number. Repeatable.")
    List<String> members = List.of();

    @Option(
            names = "--exclude-source",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            paramLabel = "NAME",
            description =
                    "Leave this source's gaps and unkeyed records out of the verdict; '*' for all sources. Repeatable.")
    List<String> excludedSources = List.of();

    // Makes a lookup in an archive fast. It is off because a forged index can omit entries; turn it on for a first
    // look.
    // See journal/lookup-verdicts.md.
    @Option(
            names = "--trust-index",
            description = "Read only the entries that an unverified index names. The result is never complete.")
    boolean trustsIndex;

    @Option(names = "--complete", description = "Prove completeness. This is the default, and overrides --trust-index.")
    boolean complete;

    // Also reports the records that only mention the key. It is off because it reads the whole log; turn it on to
    // investigate a writer. See journal/lookup-index.md.
    @Option(names = "--scan", description = "Read every entry, and also look for the key in the text of other records.")
    boolean scansAll;

    @Override
    public Integer call() throws IOException, VerificationException, InterruptedException {
        LookupQuery query = new LookupQuery(
                keys.stream().map(KeyArgument::parseKey).toList(),
                new Period(since, until),
                new Period(savedSince, savedUntil),
                members,
                excludedSources,
                trustsIndex && !complete && !scansAll,
                scansAll,
                List.of());
        try (LogSource source = sourceOptions.openSource()) {
            LookupVerdict verdict = printMatches(source, query, sourceOptions.openKeys(source));
            PrintWriter errors = spec.commandLine().getErr();
            verdict.omissions().stream()
                    .flatMap(omission -> findHint(omission.kind()).stream())
                    .distinct()
                    .forEach(hint -> errors.println("hint: " + hint));
            errors.println(PrintableText.formatText(Bytes.fromUtf8(verdict.formatLine())));
            if (verdict.omissions().stream().anyMatch(omission -> omission.kind() == Omission.Kind.UNAVAILABLE)) {
                return ExitCode.UNAVAILABLE;
            }
            return verdict.isComplete() ? ExitCode.SUCCESS : ExitCode.INCOMPLETE;
        } catch (StandardOutput.BrokenPipeException _) {
            spec.commandLine().getErr().println("incomplete: standard output was closed before the verdict");
            return ExitCode.INCOMPLETE;
        }
    }

    private LookupVerdict printMatches(LogSource source, LookupQuery query, KeyRing keyRing)
            throws IOException, VerificationException, InterruptedException {
        EntryFormat entryFormat = format.getEntryFormat();
        ByteArrayOutputStream row = new ByteArrayOutputStream();
        try (OutputStream output = new BufferedOutputStream(new StandardOutput(), OUTPUT_BUFFER_BYTES)) {
            output.write(format.getHeader().getBytes(StandardCharsets.UTF_8));
            LookupVerdict verdict = source.findMatches(query, keyRing, match -> {
                row.reset();
                entryFormat.writeEntry(match.metadata(), match.view(), row);
                row.writeTo(output);
            });
            output.write(format.formatVerdict(verdict).getBytes(StandardCharsets.UTF_8));
            return verdict;
        }
    }

    private static Optional<String> findHint(Omission.Kind kind) {
        return Optional.ofNullable(
                switch (kind) {
                    case UNOPENED ->
                        "--member limits the lookup to the members whose entries you can open, and --sealing-directory adds identities";
                    case UNSEARCHED ->
                        "search the rest with --archive, or limit the lookup with --saved-since and --saved-until";
                    case LOST ->
                        "once the lost entries are appended again, or all earlier receipts verify, give --exclude-source disaster-recovery";
                    case GAP, UNKEYED, NO_EVENT, NOT_INDEXED ->
                        "--exclude-source NAME, or '*', states that the verdict does not cover those sources";
                    case AMBIGUOUS ->
                        "give --key as SERVER/Patient/ID or SYSTEM|VALUE, or --member for an id without a server; two --key options state that both are one person";
                    case UNTIMED -> "--saved-until selects entries by when they were saved";
                    case OVER_LIMIT -> "look up shorter periods";
                    case SHARED -> "'auditlog read' prints such a record whole";
                    case UNVERIFIED_INDEX, UNAVAILABLE -> null;
                });
    }
}
