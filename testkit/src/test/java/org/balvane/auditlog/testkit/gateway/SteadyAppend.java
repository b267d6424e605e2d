package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** An {@code append} process of any release, which gets a line at a fixed interval until {@link #finish}. */
final class SteadyAppend implements AutoCloseable {
    private static final Duration LINE_INTERVAL = Duration.ofMillis(10);

    private final Path receiptFile;
    private final Path logFile;
    private final Process process;
    private final FutureTask<Long> writer = new FutureTask<>(this::writeLines);
    private volatile boolean isFinishing;

    SteadyAppend(Path program, Path clientFile, String key, Path receiptFile) throws IOException {
        this.receiptFile = receiptFile;
        this.logFile = Path.of(receiptFile + ".log");
        ProcessBuilder builder = new ProcessBuilder(
                        program.toString(),
                        "append",
                        "--client",
                        clientFile.toString(),
                        "--key",
                        key,
                        "--receipts",
                        receiptFile.toString(),
                        "-")
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        process = builder.start();
        Thread.ofPlatform().daemon().start(writer);
    }

    Path getReceiptFile() {
        return receiptFile;
    }

    long countReceipts() throws IOException {
        if (!Files.exists(receiptFile)) {
            return 0;
        }
        try (Stream<String> lines = Files.lines(receiptFile)) {
            return lines.count();
        }
    }

    /** Ends the input, asserts that each line has a receipt, and returns their count. */
    long finish() throws Exception {
        isFinishing = true;
        assertThat(process.waitFor(2, TimeUnit.MINUTES)).as("append exits").isTrue();
        assertThat(process.exitValue()).as(Files.readString(logFile)).isZero();
        assertThat(countReceipts()).isEqualTo(writer.get());
        return writer.get();
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    private long writeLines() throws IOException, InterruptedException {
        long lineCount = 0;
        try (BufferedWriter input = process.outputWriter()) {
            while (!isFinishing) {
                input.write("line " + lineCount++ + "\n");
                input.flush();
                Thread.sleep(LINE_INTERVAL);
            }
        }
        return lineCount;
    }
}
