package org.balvane.auditlog.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one producer connected: to the home node while it works, otherwise to another. Confined to the shard's event loop. */
final class AppendLink {
    private static final Logger LOG = LoggerFactory.getLogger(AppendLink.class);
    private static final long MIN_RECONNECT_DELAY_MILLIS = 50;

    /**
     * After this many failures in a row the shard is probably unavailable, so a node gets bundles only once it says that
     * it takes them. Entries then stay unsigned, and starting nodes are not flooded (journal/outage-recovery.md).
     */
    private static final int PROBING_FAILURE_COUNT = 2;

    /** A node's stall count is reset only after it has served this long, since a faulty one gives some receipts. */
    private static final long FAILURE_RESET_MILLIS = 30_000;

    private final ShardContext shard;
    private final NodeSelector selector;
    private final Standby standby;
    private final Runnable onConnected;
    private final BiConsumer<Long, Response> onMessage;
    private @Nullable NodeConnection connection;
    private long connectedMillis;
    private long progressMillis;
    private long firstFailureMillis;
    private boolean connecting;
    private boolean probingHome;
    private boolean closed;
    private int consecutiveFailureCount;
    private volatile @Nullable Throwable lastProblem;

    /** The callback {@code onConnected} runs after each change of node, which knows none of the bundles sent so far */
    AppendLink(ShardContext shard, Runnable onConnected, BiConsumer<Long, Response> onMessage) {
        this.shard = shard;
        this.selector = shard.getSelector();
        this.standby = new Standby(shard);
        this.onConnected = onConnected;
        this.onMessage = onMessage;
    }

    @Nullable
    NodeConnection getConnection() {
        return connection;
    }

    /** Returns the connection that follows the current one after a failure, if it is open already. */
    @Nullable
    NodeConnection findStandby() {
        NodeConnection found = standby.findConnection();
        if (found != null && connection != null && found.getMember() == connection.getMember()) {
            found.close();
            return null;
        }
        return found;
    }

    void replaceStandby() {
        if (connection != null) {
            standby.dialOther(connection.getMember(), true);
        }
    }

    /** Returns when the connection opened or last delivered a receipt. */
    long getProgressMillis() {
        return progressMillis;
    }

    long getConnectedMillis() {
        return connectedMillis;
    }

    int getConsecutiveFailureCount() {
        return consecutiveFailureCount;
    }

    /** Returns the latest failure as a suffix for an error message. Any thread may call it. */
    String describeLastProblem() {
        Throwable problem = lastProblem;
        return problem == null ? "" : " (" + problem.getMessage() + ")";
    }

    /** Remembers {@code problem}, unless it would hide a node's more informative refusal. */
    void recordProblem(Throwable problem) {
        if (problem instanceof RefusedException || !(lastProblem instanceof RefusedException)) {
            lastProblem = problem;
        }
    }

    void recordProgress() {
        consecutiveFailureCount = 0;
        progressMillis = Futures.getTimeMillis();
        lastProblem = null;
        if (connection != null) {
            standby.maintainConnection(connection.getMember());
        }
        if (connection != null && progressMillis - connectedMillis >= FAILURE_RESET_MILLIS) {
            selector.recordSuccess(connection.getMember());
        }
    }

    /** Starts to connect, unless there is a connection or an attempt already. */
    void connect() {
        if (connection != null || connecting || closed) {
            return;
        }
        connecting = true;
        long delayMillis = consecutiveFailureCount < PROBING_FAILURE_COUNT
                ? 0
                : Backoff.drawDelayMillis(MIN_RECONNECT_DELAY_MILLIS, Futures.getTimeMillis() - firstFailureMillis);
        shard.schedule(
                delayMillis,
                () -> shard.handle(
                        connectToCandidate(),
                        opened -> {
                            connecting = false;
                            adopt(opened);
                        },
                        error -> {
                            connecting = false;
                            recordFailure(error);
                        }));
    }

    /**
     * Connects to another node while the current one keeps its bundles, and then runs {@code onDialed}. The new
     * connection is used only if that calls {@link #failOver}, or if the current one has closed.
     */
    void dialReplacement(Runnable onDialed) {
        if (connection == null || connecting) {
            return;
        }
        connecting = true;
        shard.handle(
                selector.connectToOther(connection.getMember()),
                opened -> {
                    connecting = false;
                    onDialed.run();
                    if (connection == null) {
                        adopt(opened);
                    } else {
                        opened.close();
                    }
                },
                _ -> {
                    connecting = false;
                    onDialed.run();
                });
    }

    /** Leaves the current node. */
    void failOver(NodeSelector.Failure failure, Throwable problem) {
        if (connection == null) {
            return;
        }
        if (failure == NodeSelector.Failure.LIED) {
            LOG.warn(
                    "member {} sent a false answer in shard {}: {}",
                    connection.getMember(),
                    shard.getShard(),
                    problem.getMessage());
        }
        LOG.debug("leaving member {} in shard {}: {}", connection.getMember(), shard.getShard(), problem.getMessage());
        selector.recordFailure(connection.getMember(), failure);
        recordFailure(problem);
        disconnect();
    }

    /** Moves back to the home node if it is no longer avoided, and passes its {@link HomeProbation}. */
    void probeHome() {
        int home = selector.getHome();
        if (connection == null || connection.getMember() == home || probingHome || selector.isAvoided(home)) {
            return;
        }
        probingHome = true;
        shard.handle(
                selector.connectTo(home).thenCompose(opened -> HomeProbation.start(shard, opened)),
                opened -> {
                    probingHome = false;
                    adopt(opened);
                },
                _ -> probingHome = false);
    }

    void disconnect() {
        NodeConnection previous = connection;
        connection = null;
        if (previous != null) {
            previous.close();
        }
    }

    void close() {
        closed = true;
        standby.close();
        disconnect();
    }

    private CompletableFuture<NodeConnection> connectToCandidate() {
        NodeConnection ready = selector.isAvoided(selector.getHome()) || probingHome ? standby.takeConnection() : null;
        if (consecutiveFailureCount < PROBING_FAILURE_COUNT) {
            return ready == null ? selector.connect() : CompletableFuture.completedFuture(ready);
        }
        return ready == null
                ? selector.connectToOne().thenCompose(opened -> AvailabilityProbe.start(shard, opened))
                : AvailabilityProbe.start(shard, ready);
    }

    private void recordFailure(Throwable problem) {
        if (consecutiveFailureCount++ == 0) {
            firstFailureMillis = Futures.getTimeMillis();
        }
        recordProblem(problem);
    }

    private void adopt(NodeConnection opened) {
        if (closed) {
            opened.close();
            return;
        }
        disconnect();
        LOG.debug("appending to member {} in shard {}", opened.getMember(), shard.getShard());
        shard.recordAppendMember(opened.getMember());
        connection = opened;
        connectedMillis = Futures.getTimeMillis();
        progressMillis = connectedMillis;
        opened.setListener(onMessage, error -> {
            if (opened.equals(connection)) {
                failOver(NodeSelector.Failure.classify(error), error);
                connect();
            }
        });
        if (opened.isOpen()) {
            onConnected.run();
        }
    }
}
