package org.balvane.auditlog.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.transport.Sockets;

/** The event loop threads and the cache of verified checkpoints, which the clients of one process may share. */
public final class ClientRuntime implements AutoCloseable {
    private final EventLoopGroup eventLoops;
    private final Map<EventLoop, DialLimiter> dialLimiters = new ConcurrentHashMap<>();
    private final CheckpointCache checkpointCache = new CheckpointCache();

    /** Each client uses one of the {@code threadCount} threads per shard, to sign, encrypt and verify. */
    public ClientRuntime(int threadCount) {
        eventLoops = Sockets.createEventLoops("auditlog-client", threadCount);
    }

    EventLoop selectLoop() {
        return eventLoops.next();
    }

    DialLimiter getDialLimiter(EventLoop loop) {
        return dialLimiters.computeIfAbsent(loop, DialLimiter::new);
    }

    CheckpointCache getCheckpointCache() {
        return checkpointCache;
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
