package org.balvane.auditlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ComputeExecutorTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long BLOCK_INTERVAL_NANOS = 40 * MILLISECOND;

    private final Queue<Runnable> loopTasks = new ArrayDeque<>();
    private final Queue<Runnable> poolTasks = new ArrayDeque<>();
    private long nowNanos;
    private final ComputeExecutor executor = new ComputeExecutor(loopTasks::add, poolTasks::add, () -> nowNanos);

    @Test
    void keepsALightLoadOnTheLoop() {
        assertThat(countPoolTasks(100, 3 * MILLISECOND)).isZero();
    }

    @Test
    void movesAHeavyLoadToThePoolAndReturnsAfterIt() {
        countPoolTasks(2, 10 * MILLISECOND);
        assertThat(countPoolTasks(1000, 10 * MILLISECOND)).isEqualTo(2000);

        nowNanos += ComputeExecutor.MAX_BACKLOG_NANOS;
        assertThat(countPoolTasks(10, 3 * MILLISECOND)).isZero();
    }

    @Test
    void movesTheRestOfABurstToThePool() {
        for (int index = 0; index < 100; index++) {
            executor.execute(() -> nowNanos += MILLISECOND);
        }

        runAll(loopTasks);

        assertThat(nowNanos).isBetween(ComputeExecutor.BURST_NANOS, 2 * ComputeExecutor.BURST_NANOS);
        assertThat(poolTasks).hasSize(100 - (int) (nowNanos / MILLISECOND));
    }

    /** Runs two tasks of {@code taskNanos} for each block, and returns how many of them went to the pool. */
    private int countPoolTasks(int blockCount, long taskNanos) {
        int poolCount = 0;
        for (int block = 0; block < blockCount; block++) {
            for (int index = 0; index < 2; index++) {
                executor.execute(() -> nowNanos += taskNanos);
                runAll(loopTasks);
                poolCount += poolTasks.size();
                runAll(poolTasks);
            }
            nowNanos += BLOCK_INTERVAL_NANOS - 2 * taskNanos;
        }
        return poolCount;
    }

    private static void runAll(Queue<Runnable> tasks) {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
