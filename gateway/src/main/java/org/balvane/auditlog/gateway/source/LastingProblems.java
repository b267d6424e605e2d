package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.gateway.GatewayMetrics;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The conditions that keep records out of the log until an operator acts. They are a gauge, and a file in the data directory
 * for {@code auditlog check}, which may run under another account than the gateway. Thread-safe.
 */
public final class LastingProblems {
    private static final Logger LOG = LoggerFactory.getLogger(LastingProblems.class);
    private static final String FILE_NAME = "source-problems.json";
    private static final Duration WRITE_INTERVAL = Duration.ofSeconds(5);
    /** The gateway locks this file while the report is its own. */
    private static final String LOCK_FILE_NAME = "source-problems.lock";
    /** An older file was left by a gateway that is paused. */
    private static final Duration MAX_FILE_AGE = WRITE_INTERVAL.multipliedBy(3);

    record Report(List<String> problems) {}

    private record Owner(String source, String type) {}

    private final Path file;
    private final GatewayMetrics metrics;
    private final Map<Owner, Set<String>> problemsByOwner = new HashMap<>();
    private final Semaphore changes = new Semaphore(0);

    public LastingProblems(Path dataDirectory, GatewayMetrics metrics) {
        this.file = dataDirectory.resolve(FILE_NAME);
        this.metrics = metrics;
    }

    /** Returns the problems of the gateway that runs in {@code dataDirectory}, or null if none runs. */
    public static @Nullable List<String> readReport(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        try (FileChannel channel = FileChannel.open(dataDirectory.resolve(LOCK_FILE_NAME));
                FileLock freeLock = channel.tryLock(0, Long.MAX_VALUE, true)) {
            Instant oldest = Instant.now().minus(MAX_FILE_AGE);
            return freeLock != null
                            || Files.getLastModifiedTime(file).toInstant().isBefore(oldest)
                    ? null
                    : Json.read(file, Report.class).problems();
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    public synchronized List<String> listProblems() {
        return problemsByOwner.entrySet().stream()
                .flatMap(owner ->
                        owner.getValue().stream().map(problem -> owner.getKey().source() + ": " + problem))
                .sorted()
                .toList();
    }

    public void reportForever() throws IOException, InterruptedException {
        Json.write(file, new Report(listProblems()));
        try (FileChannel channel = FileChannel.open(
                        file.resolveSibling(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = channel.lock()) {
            while (true) {
                var _ = changes.tryAcquire(WRITE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                changes.drainPermits();
                try {
                    Json.write(file, new Report(listProblems()));
                } catch (IOException e) {
                    LOG.warn("Cannot update {}: {}", file, e.toString());
                }
            }
        }
    }

    /** Replaces the problems of {@code source}, and logs the new ones. They must not quote the input. */
    synchronized void setProblems(String source, String type, Set<String> problems) {
        Set<String> previous = problemsByOwner.put(new Owner(source, type), Set.copyOf(problems));
        if (problems.equals(previous)) {
            return;
        }
        for (String problem : problems) {
            if (previous == null || !previous.contains(problem)) {
                metrics.recordSourceProblem(source);
                LOG.error("{}: {}", source, problem);
            }
        }
        metrics.setLastingProblemCount(
                source,
                problemsByOwner.entrySet().stream()
                        .filter(owner -> owner.getKey().source().equals(source))
                        .mapToInt(owner -> owner.getValue().size())
                        .sum());
        changes.release();
    }
}
