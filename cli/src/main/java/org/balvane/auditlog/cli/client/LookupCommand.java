package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.KeyLookup;
import org.balvane.auditlog.client.KeyQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.format.Bytes;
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
    ClientMixin clientOptions;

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

    @Option(names = "--complete", description = "Examine every entry of the time range instead of asking an index.")
    boolean complete;

    private @Nullable LookupVerdict verdict;

    @Override
    public Integer call() throws IOException, VerificationException, InterruptedException {
        KeyQuery query = new KeyQuery(
                Bytes.fromUtf8(key), toMillis(since), until == null ? KeyQuery.END_OF_TIME_MILLIS : toMillis(until));
        try (AuditLogClient client = clientOptions.openClient()) {
            KeyLookup lookup = client.openLookup(query);
            if (!BackgroundPrinter.printAll(
                    client.getConfig().getSealingDirectory().createOpener(),
                    printer -> printMatches(lookup, printer))) {
                return ExitCode.SUCCESS;
            }
            spec.commandLine().getErr().println(Objects.requireNonNull(verdict).formatLine(String::valueOf));
        }
        return ExitCode.SUCCESS;
    }

    private void printMatches(KeyLookup lookup, BackgroundPrinter printer)
            throws IOException, VerificationException, InterruptedException {
        verdict = complete ? lookup.scanRange(printer::print) : lookup.searchIndex(printer::print);
    }

    private static long toMillis(Instant time) {
        return Math.clamp(time.getEpochSecond(), -1, KeyQuery.END_OF_TIME_MILLIS / 1000 - 1) * 1000
                + time.getNano() / 1_000_000;
    }
}
