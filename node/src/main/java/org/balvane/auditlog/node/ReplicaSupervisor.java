package org.balvane.auditlog.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one replica running: after a failure it starts another from what the disk holds. Its methods block. */
final class ReplicaSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);

    /** With less space a new replica would fail again at once. It is two of the largest blocks. */
    private static final long MIN_FREE_BYTES = 16L * 1024 * 1024;

    private static final Duration RESTART_INTERVAL = Duration.ofSeconds(3);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final NodeContext context;
    private final Dispatcher dispatcher;
    private @Nullable ReplicaSession session;
    private long startNanos;

    ReplicaSupervisor(NodeContext context, Dispatcher dispatcher) {
        this.context = context;
        this.dispatcher = dispatcher;
    }

    /** Starts the first replica. On a full disk the node keeps running; any other failure is thrown. */
    void start() throws IOException, InterruptedException {
        try {
            startSession();
        } catch (IOException e) {
            if (!isDiskFull()) {
                throw e;
            }
            recordFailure(e);
        }
    }

    void replaceFailedReplica() throws InterruptedException {
        if (dispatcher.findRunningSession() != null) {
            return;
        }
        closeSession();
        if (System.nanoTime() - startNanos >= RESTART_INTERVAL.toNanos() && !isDiskFull()) {
            try {
                startSession();
                LOG.info(
                        "Started a new replica after: {}",
                        dispatcher.getOutage().reason());
            } catch (IOException | FormatException e) {
                recordFailure(e);
            }
        }
    }

    /** If this node leads, ends its term and waits briefly for a successor, which may need blocks from this node. */
    void handOverLeadership() throws InterruptedException {
        ReplicaSession current = dispatcher.findRunningSession();
        if (current == null) {
            return;
        }
        int member = context.files().getSettings().member();
        Callable<Integer> leader = () -> current.getReplica().getStatus().leader();
        try {
            if (!context.threads()
                    .queryEventLoop(
                            () -> current.isActive() && current.getReplica().requestHandover(Handover.SHUTDOWN))) {
                return;
            }
            Optional<Integer> successor = pollUntil(HANDOVER_TIMEOUT, leader, found -> found >= 0 && found != member);
            successor.ifPresentOrElse(
                    found -> LOG.info("Handed leadership over to member {}", found),
                    () -> LOG.warn("No successor took over within {} s", HANDOVER_TIMEOUT.toSeconds()));
        } catch (ExecutionException | TimeoutException e) {
            LOG.warn("The handover failed", e);
        }
    }

    @Override
    public void close() {
        dispatcher.setOutage(Outage.STOPPING);
        closeSession();
    }

    /** Repeats {@code query} on the event loop, and returns the first result within {@code timeout} that meets {@code condition}. */
    private <T> Optional<T> pollUntil(Duration timeout, Callable<T> query, Predicate<T> condition)
            throws InterruptedException, ExecutionException, TimeoutException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            Optional<T> result =
                    Optional.of(context.threads().queryEventLoop(query)).filter(condition);
            if (result.isPresent() || System.nanoTime() - deadlineNanos >= 0) {
                return result;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void startSession() throws IOException, InterruptedException {
        startNanos = System.nanoTime();
        session = ReplicaSession.start(context, dispatcher, this::recordFailure);
    }

    private void closeSession() {
        if (session != null) {
            session.close();
            session = null;
        }
    }

    private boolean isDiskFull() {
        Path directory = context.files().getDataDirectory();
        return Files.isDirectory(directory) && directory.toFile().getUsableSpace() < MIN_FREE_BYTES;
    }

    /** Runs on any thread. */
    private void recordFailure(Throwable cause) {
        if (cause instanceof LostBranchException) {
            dispatcher.setOutage(new Outage(false, String.valueOf(cause.getMessage())));
            return;
        }
        Outage outage = Outage.fromFailure(cause);
        dispatcher.setOutage(outage);
        context.metrics().recordReplicaFailure(outage.isStorageFailure());
        if (outage.isStorageFailure()) {
            LOG.error(
                    "The node signs nothing until its disk works and has {} free bytes; {}",
                    MIN_FREE_BYTES,
                    outage.reason());
        } else {
            LOG.error("The replica failed and will be restarted from the disk", cause);
        }
    }
}
