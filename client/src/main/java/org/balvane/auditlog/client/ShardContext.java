package org.balvane.auditlog.client;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one client's producers and readers of one shard share: an event loop, connections to nodes, and trust. */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks and callbacks report their own failures.
final class ShardContext {
    private static final Logger LOG = LoggerFactory.getLogger(ShardContext.class);

    private final int shard;
    private final ClientOptions options;
    private final VerifiedState verified;
    private final Endpoint endpoint;
    private final ConfigurationReloader reloader;
    private final DialLimiter dialLimiter;
    private final NodeSelector selector;
    private final HeaderChain headerChain = new HeaderChain(this);
    private final TimeoutExtension pageExtension = new TimeoutExtension(this::getFaultLimit);
    private final LongAdder hedgeCount = new LongAdder();
    private final Map<Long, CompletableFuture<?>> pendingQueries = new ConcurrentHashMap<>();
    private final AtomicLong nextQueryId = new AtomicLong();
    private volatile boolean isClosed;
    private volatile int lastAppendMember = -1;

    /** Supplies the shard count, which never changes. */
    private final Configuration genesis;

    ShardContext(
            int shard,
            int homeMember,
            ClientOptions options,
            VerifiedState verified,
            Endpoint endpoint,
            ConfigurationReloader reloader,
            DialLimiter dialLimiter) {
        this.dialLimiter = dialLimiter;
        this.reloader = reloader;
        this.shard = shard;
        this.options = options;
        this.verified = verified;
        this.endpoint = endpoint;
        this.genesis = verified.getConfigurations().getConfiguration(0);
        this.selector = new NodeSelector(this, homeMember);
    }

    HeaderChain getHeaderChain() {
        return headerChain;
    }

    int getShard() {
        return shard;
    }

    Origin getOrigin() {
        return verified.getConfigurations().getOrigin(shard);
    }

    int getSlotCount() {
        return verified.getConfigurations().getNewest().getSlotCount();
    }

    MemberSet getVoters() {
        return verified.getConfigurations().getNewest().getVoters();
    }

    /** Returns the height of the newest checkpoint that this client has verified, or 0. */
    long getNewestHeight() {
        CertifiedCheckpoint newest = getVerified().getNewestCheckpoint(getShard());
        return newest == null ? 0 : newest.checkpoint().height();
    }

    int getFaultLimit() {
        return verified.getConfigurations().getNewest().getFaultLimit();
    }

    int computeShard(Bytes key) {
        return genesis.shardCount() == 1 ? 0 : Entry.computeShard(key, genesis.shardCount());
    }

    ClientOptions getOptions() {
        return options;
    }

    long getTimeoutMillis() {
        return options.timeout().toMillis();
    }

    VerifiedState getVerified() {
        return verified;
    }

    PageVerifier createPageVerifier() {
        return new PageVerifier(verified, shard);
    }

    TimeoutExtension getPageExtension() {
        return pageExtension;
    }

    NodeSelector getSelector() {
        return selector;
    }

    void recordHedge() {
        hedgeCount.increment();
    }

    void recordAppendMember(int member) {
        lastAppendMember = member;
    }

    /** Returns the member to whose node a producer has moved last, or -1. */
    int getLastAppendMember() {
        return lastAppendMember;
    }

    long getHedgeCount() {
        return hedgeCount.sum();
    }

    EventLoop getLoop() {
        return endpoint.getEventLoop();
    }

    /** Makes one attempt to connect to {@code member}. */
    CompletableFuture<NodeConnection> connect(int member) {
        if (endpoint.isClosed()) {
            return CompletableFuture.failedFuture(new IOException("the client is closed"));
        }
        NodeConnection connection = new NodeConnection(this, member);
        CompletableFuture<Connection> dial = endpoint.connect(member, shard, connection);
        runNowOrOnLoop(() -> dialLimiter.countDial(dial));
        return dial.whenComplete((_, error) -> {
                    if (error != null && !endpoint.isClosed()) {
                        reloader.reloadConfigurations();
                    }
                })
                .thenApplyAsync(connection::open, this::runNowOrOnLoop);
    }

    /** Runs {@code task}, which starts to dial, on the event loop once that has few handshakes in progress. */
    void scheduleDials(Runnable task) {
        runNowOrOnLoop(() -> dialLimiter.runWhenBelowLimit(() -> runLogged(task)));
    }

    /** Returns whether {@link #scheduleDials} has a backlog. Only the event loop may call it. */
    boolean hasWaitingDials() {
        return dialLimiter.hasWaitingTasks();
    }

    /** Sends one request on a connection of its own. */
    <T extends Response> CompletableFuture<T> callOnce(int member, Request request, Class<T> responseType) {
        return connect(member)
                .thenCompose(connection ->
                        connection.call(request, responseType).whenComplete((_, _) -> connection.close()));
    }

    /** Runs {@code start} on the event loop, and returns {@code result}, which fails if the client closes before it completes. */
    <T> CompletableFuture<T> startQuery(CompletableFuture<T> result, Runnable start) {
        long queryId = nextQueryId.getAndIncrement();
        pendingQueries.put(queryId, result);
        result.whenComplete((_, _) -> pendingQueries.remove(queryId));
        if (isClosed) {
            failQueries();
        } else {
            schedule(0, start);
        }
        return result;
    }

    /** Fails the pending and all later queries, whose timers stop with the client. */
    void failQueries() {
        isClosed = true;
        pendingQueries
                .values()
                .forEach(query -> query.completeExceptionally(new UnavailableException("the client is closed")));
    }

    void schedule(long delayMillis, Runnable task) {
        scheduleNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis), task);
    }

    void scheduleNanos(long delayNanos, Runnable task) {
        if (endpoint.isClosed()) {
            return;
        }
        if (delayNanos <= 0) {
            getLoop().execute(task);
        } else {
            getLoop().schedule(() -> runLogged(task), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    /** Runs one of the callbacks in a later turn of the event loop. */
    <T> void handle(CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        future.whenComplete((value, error) -> schedule(0, () -> {
            if (error == null) {
                onSuccess.accept(value);
            } else {
                onFailure.accept(Futures.unwrap(error));
            }
        }));
    }

    /** Runs {@code task} at once if the caller is on the event loop, and queues it otherwise. */
    void runNowOrOnLoop(Runnable task) {
        if (getLoop().inEventLoop()) {
            task.run();
        } else if (!getLoop().isShuttingDown()) {
            getLoop().execute(task);
        }
    }

    private void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOG.error("A timer of shard {} failed", shard, e);
        }
    }
}
