package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.source.LogSource;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "read", description = "Prints the verified entries of a shard as JSON Lines.")
public final class ReadCommand implements Callable<Integer> {
    @Mixin
    SourceOptions sourceOptions;

    @Option(names = "--format", paramLabel = "FORMAT", description = OutputFormat.DESCRIPTION)
    OutputFormat format = OutputFormat.JSON;

    @Option(names = "--shard", required = true, paramLabel = "S", description = "The shard to read.")
    int shard;

    @Option(names = "--from", paramLabel = "I", description = "The first index.")
    long firstIndex;

    @Option(names = "--node", paramLabel = "M", description = "Ask only this member's node.")
    @Nullable
    Integer member;

    @Option(
            names = "--receipts",
            paramLabel = "R",
            description = "Receipts that the answer must cover. The node then answers even without a quorum.")
    @Nullable
    Path receiptsFile;

    @Option(names = "--follow", description = "Keep printing new entries.")
    boolean follow;

    @Override
    public Integer call() throws IOException, VerificationException, InterruptedException {
        try (LogSource source = sourceOptions.openSource()) {
            FormatException.checkRange(
                    "--shard", shard, 0, source.getConfigurations().getNewest().shardCount() - 1);
            Receipt receipt = receiptsFile == null ? null : ReceiptReader.findCovering(source, receiptsFile, shard);
            ReadOptions options =
                    new ReadOptions(firstIndex, follow, member, receipt == null ? null : receipt.certified());
            BackgroundPrinter.printAll(
                    sourceOptions.openKeys(source),
                    format,
                    printer -> source.readEntries(shard, options, entries -> printPage(entries, printer)));
        }
        return ExitCode.SUCCESS;
    }

    private void printPage(List<LogEntry> entries, BackgroundPrinter printer) throws IOException {
        printer.print(entries);
        // At the end of the log the next page may never come, and would delay the report of a failed write.
        if (follow) {
            printer.flush();
        }
    }
}
