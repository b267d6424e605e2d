package org.balvane.auditlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CoalescingIoHandlerTest {
    private final AtomicInteger pollCount = new AtomicInteger();

    @Test
    void runsTasksAndTimersWithoutPollingWithinTheInterval() throws Exception {
        EventLoopGroup loop = createLoop(TimeUnit.HOURS.toNanos(1));
        try {
            for (int index = 0; index < 1000; index++) {
                assertThat(loop.submit(pollCount::get).get(30, TimeUnit.SECONDS))
                        .isOne();
            }
            assertThat(loop.schedule(pollCount::get, 20, TimeUnit.MILLISECONDS).get(30, TimeUnit.SECONDS))
                    .isOne();
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void pollsAgainAfterTheInterval() throws Exception {
        EventLoopGroup loop = createLoop(TimeUnit.MILLISECONDS.toNanos(1));
        try {
            loop.execute(() -> {});
            TestNetwork.waitUntil("the loop has polled 10 times", () -> pollCount.get() >= 10);
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    private EventLoopGroup createLoop(long intervalNanos) {
        return new MultiThreadIoEventLoopGroup(1, _ -> new CoalescingIoHandler(new ReadySocketStub(), intervalNanos));
    }

    /** Reports one event in every poll. */
    private final class ReadySocketStub implements IoHandler {
        @Override
        public int run(IoHandlerContext context) {
            pollCount.incrementAndGet();
            return 1;
        }

        @Override
        public IoRegistration register(IoHandle handle) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void wakeup() {}

        @Override
        public boolean isCompatible(Class<? extends IoHandle> handleType) {
            return false;
        }
    }
}
