package org.balvane.auditlog.cli.client;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.seal.EntryPrinter;
import org.balvane.auditlog.client.seal.Opener;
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
    ClientMixin clientOptions;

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
        try (AuditLogClient client = clientOptions.openClient()) {
            FormatException.checkRange("--shard", shard, 0, client.getShardCount() - 1);
            Receipt receipt =
                    receiptsFile == null ? null : ReceiptReader.findLargest(client, receiptsFile, shard, _ -> true);
            try (LogReader reader = client.read(
                    shard, new ReadOptions(firstIndex, follow, member, receipt == null ? null : receipt.certified()))) {
                printEntries(reader, client.getConfig().getSealingDirectory().createOpener());
            }
        }
        return ExitCode.SUCCESS;
    }

    private static void printEntries(LogReader reader, Opener opener)
            throws IOException, VerificationException, InterruptedException {
        EntryPrinter printer = new EntryPrinter(new FileOutputStream(FileDescriptor.out), opener);
        for (List<LogEntry> entries = reader.readNext(); !entries.isEmpty(); entries = reader.readNext()) {
            try {
                printer.print(entries);
            } catch (IOException e) {
                // As with other filters, a consumer such as head may stop reading.
                if ("Broken pipe".equals(e.getMessage())) {
                    return;
                }
                throw new IOException("cannot write to standard output: " + e.getMessage(), e);
            }
        }
    }
}
