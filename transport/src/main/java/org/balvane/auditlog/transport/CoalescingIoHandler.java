package org.balvane.auditlog.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Polls an event loop's sockets at most once per interval, like a network card's interrupt coalescing, so that messages
 * which arrive close together share one wake-up. Tasks and timers are not delayed, and neither is a message that finds
 * the loop idle (journal/event-loop-cost.md).
 */
public final class CoalescingIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final long intervalNanos;
    private volatile @Nullable Thread parkedThread;
    private long nextPollNanos = System.nanoTime();

    public CoalescingIoHandler(IoHandler delegate, long intervalNanos) {
        this.delegate = delegate;
        this.intervalNanos = intervalNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = System.nanoTime();
        if (nextPollNanos - nowNanos > 0) {
            // A task that is submitted after canBlock finds the thread, and its permit ends the wait.
            parkedThread = Thread.currentThread();
            if (context.canBlock()) {
                LockSupport.parkNanos(Math.min(nextPollNanos - nowNanos, context.delayNanos(nowNanos)));
            }
            parkedThread = null;
            nowNanos = System.nanoTime();
            if (nextPollNanos - nowNanos > 0) {
                return 0;
            }
        }
        int eventCount = delegate.run(context);
        if (eventCount > 0) {
            nextPollNanos = nowNanos + intervalNanos;
        }
        return eventCount;
    }

    @Override
    public void wakeup() {
        LockSupport.unpark(parkedThread);
        delegate.wakeup();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }
}
