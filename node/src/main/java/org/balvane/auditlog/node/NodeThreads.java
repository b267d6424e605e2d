package org.balvane.auditlog.node;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.node.service.ServiceHost;
import org.balvane.auditlog.transport.Sockets;

/**
 * The threads of a node, sized by {@link Runtime#availableProcessors}. The task queues are unbounded because their
 * callers bound the work that they have outstanding. The threads that a vote waits for have the highest priority, so that
 * readers and other programs on the host do not make the node lag (journal/busy-hosts.md).
 */
@SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the priority.
final class NodeThreads implements AutoCloseable {
    private static final int MAX_COMPUTE_THREAD_COUNT = 4;
    private static final int QUERY_TIMEOUT_SECONDS = 5;

    /** Every member sends a few messages per block. At 45 members, the interval is a fourteenth of a block's. */
    private static final long POLL_INTERVAL_NANOS_PER_MEMBER = 40_000;

    private final EventLoopGroup eventLoops;
    private final EventLoop eventLoop;
    private final Executor computeExecutor;
    private final Executor blockingExecutor;
    private final Executor codedReadExecutor =
            createPool("coded-read-", ServiceHost.CODED_READ_COUNT, Thread.NORM_PRIORITY);
    private final Executor decodingExecutor = createPool("decode-", 1, Thread.NORM_PRIORITY);

    NodeThreads(int memberCount) {
        eventLoops = Sockets.createCoalescingEventLoop("replica", memberCount * POLL_INTERVAL_NANOS_PER_MEMBER);
        eventLoop = eventLoops.next();
        int coreCount = Runtime.getRuntime().availableProcessors();
        eventLoop.execute(() -> Thread.currentThread().setPriority(Thread.MAX_PRIORITY));
        // Without a spare core, another thread would only add context switches.
        computeExecutor = coreCount == 1
                ? eventLoop
                : new ComputeExecutor(
                        eventLoop,
                        createPool("compute-", Math.min(coreCount - 1, MAX_COMPUTE_THREAD_COUNT), Thread.MAX_PRIORITY),
                        System::nanoTime);
        blockingExecutor = createPool("read-", Math.clamp(coreCount, 2, 4), Thread.NORM_PRIORITY);
    }

    /** Returns the thread of the sockets and the replica. */
    EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns the executor of signature checks, hashing and coding. */
    Executor getComputeExecutor() {
        return computeExecutor;
    }

    /** Returns the executor of tasks that wait for the disk. */
    Executor getBlockingExecutor() {
        return blockingExecutor;
    }

    /** Returns the executor of reads that wait for other members' fragments. */
    Executor getCodedReadExecutor() {
        return codedReadExecutor;
    }

    /** Returns the executor that decodes long messages. It is never the event loop, even on one core. */
    Executor getDecodingExecutor() {
        return decodingExecutor;
    }

    /** Runs {@code query} on the event loop and waits for its result. */
    <T> T queryEventLoop(Callable<T> query) throws InterruptedException, ExecutionException, TimeoutException {
        return eventLoop.submit(query).get(QUERY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** The threads are daemons that start on demand and end when idle, so the pool needs no shutdown. */
    private static Executor createPool(String namePrefix, int threadCount, int priority) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                30,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform()
                        .name(namePrefix, 0)
                        .daemon()
                        .priority(priority)
                        .factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
