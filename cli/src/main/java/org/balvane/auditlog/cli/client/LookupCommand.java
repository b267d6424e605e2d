package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.PrintableText;
import org.balvane.auditlog.cli.source.LogSource;
import org.balvane.auditlog.client.KeyQuery;
import org.balvane.auditlog.client.lookup.KeyMatcher;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.MemberNames;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "lookup", description = "Prints the verified entries of one routing key in a time range, as read does.")
public final class LookupCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    SourceOptions sourceOptions;

    @Option(names = "--format", paramLabel = "FORMAT", description = OutputFormat.DESCRIPTION)
    OutputFormat format = OutputFormat.JSON;

    @Option(names = "--key", required = true, paramLabel = "K", description = "The routing key.")
    String key;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "The start of the range in which the entries were saved, in ISO 8601.")
    Instant since = Instant.EPOCH;

    @Option(names = "--until", paramLabel = "TIME", description = "The exclusive end of that range, in ISO 8601.")
    @Nullable
    Instant until;

    @Option(names = "--complete", description = "Examine every entry of the time range, and open the sealed ones.")
    boolean complete;

    // Saves about two thirds of a long scan's CPU time. It is off because it misses an entry that its own member filed
    // under a false tag; turn it on for a long range when members are trusted that far. See journal/archive-queries.md.
    @Option(
            names = "--tags-only",
            description =
                    "With --complete: compare sealed entries by tag instead of opening each. Nearly as fast as 'audit', but trusts each member to tag its entries correctly.")
    boolean tagsOnly;

    // Takes seconds for any range, while the default reads about 1 GB/s. It is off because a forged index can omit
    // entries; turn it on for a long range in an archive that nobody else can write. See
    // journal/one-index-omits-matches.md.
    @Option(
            names = "--trust-index",
            description =
                    "In an archive, without --complete: read only the entries that its indexes name. A forged index can omit entries.")
    boolean trustsIndex;

    private LogSource.@Nullable LookupResult result;

    @Override
    public Integer call() throws IOException, VerificationException, InterruptedException {
        KeyQuery query =
                KeyQuery.create(KeyArgument.parseKey(key), since, Objects.requireNonNullElse(until, Instant.MAX));
        LookupVerdict.Method method = complete
                ? LookupVerdict.Method.SCAN
                : trustsIndex ? LookupVerdict.Method.INDEX : LookupVerdict.Method.KEY_SCAN;
        try (LogSource source = sourceOptions.openSource()) {
            KeyRing keys = sourceOptions.openKeys(source);
            KeyMatcher matcher = keys.createMatcher(
                    query.key(), source.getConfigurations().getNewest().shardCount());
            if (BackgroundPrinter.printAll(
                    source,
                    keys,
                    format,
                    printer -> result = source.findEntries(
                            query, tagsOnly ? matcher.withoutIdentities() : matcher, method, printer::print))) {
                printVerdict(Objects.requireNonNull(result), keys, source.getConfigurations());
            }
        }
        return ExitCode.SUCCESS;
    }

    private void printVerdict(LogSource.LookupResult found, KeyRing keys, ConfigurationChain chain) {
        String owners = sourceOptions.hasSealingDirectories()
                ? keys.directories().stream()
                        .filter(SealingDirectory::hasTagSecret)
                        .map(directory -> describeOwner(directory, chain))
                        .distinct()
                        .collect(Collectors.joining(", "))
                : "";
        String verdict = found.verdict()
                .formatLine(
                        new MemberNames(chain)::formatMember,
                        found.sourceDescription() + (owners.isEmpty() ? "" : ", with the tag secrets of " + owners),
                        found.omissions());
        if (format == OutputFormat.TEXT) {
            // A report that is passed on must carry its own scope.
            spec.commandLine()
                    .getOut()
                    .println("Key " + PrintableText.formatQuoted(Bytes.fromUtf8(key))
                            + (since.equals(Instant.EPOCH) ? "" : " since " + since)
                            + (until == null ? "" : " until " + until) + ": " + verdict);
        }
        spec.commandLine().getErr().println(verdict);
    }

    /** The log does not say who owns a tag secret, so this is the one member that the directory has a key file of, or else its path. */
    private static String describeOwner(SealingDirectory directory, ConfigurationChain chain) {
        List<String> names = IntStream.range(0, chain.getNewest().getMemberCount())
                .boxed()
                .flatMap(member -> new MemberNames(chain).listNames(member).stream())
                .filter(directory::hasKeyNamed)
                .toList();
        return names.size() == 1 ? names.getFirst() : directory.path().toString();
    }
}
