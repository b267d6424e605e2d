package org.balvane.auditlog.cli.operations;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.balvane.auditlog.cli.ErrorHandler;
import org.balvane.auditlog.format.FormatException;

/** Prints one line per check, and counts the failures. */
final class CheckReport {
    private static final Duration EXPIRY_WARNING_TIME = Duration.ofDays(30);
    private static final long MIN_FREE_BYTES = 1L << 30;
    private static final Duration MAX_SYNC_TIME = Duration.ofMillis(20);
    private static final int SYNC_COUNT = 9;

    /** Returns what it found, or throws with what is wrong. */
    interface Check {
        String run() throws IOException, CertificateException, InterruptedException;
    }

    /** A finding that does not keep the process from working correctly. */
    static final class Warning extends IOException {
        private static final long serialVersionUID = 1;

        Warning(String message) {
            super(message);
        }
    }

    private final PrintWriter output;
    private int failureCount;

    CheckReport(PrintWriter output) {
        this.output = output;
    }

    int getFailureCount() {
        return failureCount;
    }

    void run(String name, Check check) throws InterruptedException {
        try {
            printLine("ok", name, check.run());
        } catch (Warning e) {
            printLine("warning", name, String.valueOf(e.getMessage()));
        } catch (IOException | CertificateException | FormatException e) {
            failureCount++;
            printLine("FAILED", name, ErrorHandler.describe(e));
        }
    }

    static String checkExpiry(Instant expiry) throws Warning, CertificateException {
        if (expiry.isBefore(Instant.now())) {
            throw new CertificateException("the certificate expired at " + expiry);
        }
        if (expiry.isBefore(Instant.now().plus(EXPIRY_WARNING_TIME))) {
            throw new Warning("the certificate expires at " + expiry + "; replace it with 'auditlog renew'");
        }
        return "valid until " + expiry;
    }

    /** Returns {@code path} or its nearest ancestor that exists. */
    static Path findExistingDirectory(Path path) {
        Path directory = path.toAbsolutePath();
        while (!Files.exists(directory)) {
            directory = Objects.requireNonNull(directory.getParent());
        }
        return directory;
    }

    /** Measures the file system of {@code dataDirectory}, which may be missing, with a temporary file. */
    static String checkDisk(Path dataDirectory) throws IOException {
        Path directory = findExistingDirectory(dataDirectory);
        FileStore store = Files.getFileStore(directory);
        if (Set.of("tmpfs", "ramfs").contains(store.type())) {
            throw new IOException(directory + " is on " + store.type() + ", which loses synced data at a reboot");
        }
        if (store.getUsableSpace() < MIN_FREE_BYTES) {
            throw new IOException(
                    directory + " has " + store.getUsableSpace() + " free bytes; expected at least " + MIN_FREE_BYTES);
        }
        Duration syncTime = measureSyncTime(directory);
        String finding = String.format(
                Locale.ROOT,
                "%s: %s, %d GiB free, median sync %.1f ms",
                directory,
                store.type(),
                store.getUsableSpace() >> 30,
                syncTime.toNanos() / 1e6);
        if (syncTime.compareTo(MAX_SYNC_TIME) > 0) {
            throw new Warning(finding + "; syncs over " + MAX_SYNC_TIME.toMillis() + " ms delay receipts");
        }
        return finding;
    }

    private static Duration measureSyncTime(Path directory) throws IOException {
        List<Duration> times = new ArrayList<>();
        try (FileChannel file = FileChannel.open(
                Files.createTempFile(directory, "check", ".tmp"),
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            while (times.size() < SYNC_COUNT) {
                long startNanos = System.nanoTime();
                file.write(ByteBuffer.allocate(4096));
                file.force(false);
                times.add(Duration.ofNanos(System.nanoTime() - startNanos));
            }
        }
        Collections.sort(times);
        return times.get(SYNC_COUNT / 2);
    }

    private void printLine(String result, String name, String detail) {
        output.printf("%-7s %-14s %s%n", result, name, detail);
        output.flush();
    }
}
