package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.balvane.auditlog.cli.StandardOutput;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.seal.EntryPrinter;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/** Opens one page and prints it to standard output, while the caller fetches and verifies the next. */
final class BackgroundPrinter {
    /** Passes pages to {@link #print}. */
    interface Source {
        void printPages(BackgroundPrinter printer) throws IOException, VerificationException, InterruptedException;
    }

    private final EntryPrinter printer;
    private @Nullable BackgroundTask<@Nullable Void> pending;

    private BackgroundPrinter(EntryPrinter printer) {
        this.printer = printer;
    }

    /** The pages before a failure of {@code source} are printed. */
    static void printAll(KeyRing keys, OutputFormat format, Source source)
            throws IOException, VerificationException, InterruptedException {
        StandardOutput output = new StandardOutput();
        BackgroundPrinter printer =
                new BackgroundPrinter(new EntryPrinter(output, keys.createOpener(), format.getEntryFormat()));
        try {
            output.write(format.getHeader().getBytes(StandardCharsets.UTF_8));
            try {
                source.printPages(printer);
            } finally {
                printer.flush();
            }
        } catch (StandardOutput.BrokenPipeException _) {
            // As with other filters, a consumer such as head may stop reading.
        }
    }

    void print(List<LogEntry> entries) throws IOException {
        flush();
        pending = new BackgroundTask<>(() -> {
            printer.print(entries);
            return null;
        });
    }

    /** Waits until the last page is printed. */
    void flush() throws IOException {
        BackgroundTask<@Nullable Void> task = pending;
        pending = null;
        try {
            if (task != null) {
                task.await();
            }
        } catch (VerificationException | InterruptedException e) {
            throw new IOException("cannot print the entries: " + e.getMessage(), e);
        }
    }
}
