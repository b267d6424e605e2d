package org.balvane.auditlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.transport.tls.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the budget on a virtual clock. One turn reads each sender's input and then runs the budget's task. */
class LoopBudgetTest {
    private static final int PEER_COUNT = 44;
    private static final long MILLISECOND = 1_000_000;

    private final Queue<Runnable> turnEndTasks = new ArrayDeque<>();
    private final Counters counters = new Counters();
    private final long[] usedNanos = new long[PEER_COUNT];
    private long nowNanos;
    private long pausedNanos;
    private final LoopBudget budget =
            new LoopBudget(() -> nowNanos, () -> nowNanos - pausedNanos, turnEndTasks::add, counters);
    private final List<LoopBudget.Account> peers = IntStream.range(0, PEER_COUNT)
            .mapToObj(member -> budget.addPeer(new Identity.Node(member, 0)))
            .toList();

    @ParameterizedTest
    @ValueSource(ints = {1, 14})
    void floodingPeersDoNotLengthenTheTurnsOfOthers(int floodingCount) {
        for (int member = 0; member < floodingCount; member++) {
            submitMessages(member, 2000, 5 * MILLISECOND);
        }
        for (int turn = 1; turn <= 1000; turn++) {
            submitMessages(PEER_COUNT - 1, 1, MILLISECOND / 10);
            assertThat(usedNanos[PEER_COUNT - 1]).isEqualTo(turn * MILLISECOND / 10);
            endTurn();
        }

        assertThat(nowNanos / 1000).as("mean turn").isBetween(LoopBudget.QUANTUM_NANOS, 2 * LoopBudget.QUANTUM_NANOS);
        assertThat(usedNanos[0]).isEqualTo(usedNanos[floodingCount - 1]);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 10_000})
    void slowHostDefersNoPeer(int slowdown) {
        long messageNanos = 10_000L * slowdown;
        IntStream.range(0, PEER_COUNT).forEach(member -> submitMessages(member, 1, 3 * messageNanos));
        endTurn();

        for (int turn = 0; turn < 100; turn++) {
            submitMessages(0, 12, messageNanos);
            IntStream.range(1, PEER_COUNT).forEach(member -> submitMessages(member, 3, messageNanos));
            endTurn();
        }

        assertThat(counters.get(Counters.Counter.DEFERRED_MESSAGES)).isZero();
    }

    @Test
    void pauseDuringAMessageIsNotChargedToItsSender() {
        nowNanos += 500 * MILLISECOND;
        peers.getFirst().execute(() -> {
            pausedNanos = 10_000 * MILLISECOND;
            nowNanos += pausedNanos;
        });

        submitMessages(0, 1, MILLISECOND);

        assertThat(usedNanos[0]).isEqualTo(MILLISECOND);
    }

    @Test
    void busiestPeerGetsHalfOfASaturatedLoop() {
        submitMessages(0, 100_000, MILLISECOND);
        for (int turn = 0; turn < 100; turn++) {
            nowNanos += 100 * MILLISECOND;
            endTurn();
        }

        assertThat((double) usedNanos[0] / nowNanos).isBetween(0.45, 0.55);
    }

    @Test
    void deferredMessagesRunInOrderWithoutIdleTime() {
        List<Integer> delivered = new ArrayList<>();
        submitMessages(0, 1, 500 * MILLISECOND);
        IntStream.range(0, 3).forEach(index -> peers.getFirst().execute(() -> delivered.add(index)));
        assertThat(delivered).isEmpty();

        while (!turnEndTasks.isEmpty()) {
            endTurn();
        }

        assertThat(delivered).containsExactly(0, 1, 2);
        assertThat(nowNanos).isEqualTo(500 * MILLISECOND);
    }

    @Test
    void cheapMessagesShareOneTurnEnd() {
        IntStream.range(0, PEER_COUNT).forEach(member -> submitMessages(member, 10, MILLISECOND / 100));
        assertThat(turnEndTasks).isEmpty();

        submitMessages(0, 100, MILLISECOND / 100);
        assertThat(turnEndTasks).hasSize(1);
    }

    @Test
    void clientsOfOneMemberShareAnAccount() {
        assertThat(budget.getAccount(new Identity.Client(new ClientId(3, 1))))
                .isSameAs(budget.getAccount(new Identity.Client(new ClientId(3, 2))))
                .isSameAs(budget.getAccount(new Identity.Operator(3)))
                .isNotSameAs(budget.getAccount(new Identity.Operator(4)))
                .isNotSameAs(peers.get(3));
    }

    private void submitMessages(int member, int messageCount, long messageNanos) {
        for (int index = 0; index < messageCount; index++) {
            peers.get(member).execute(() -> {
                nowNanos += messageNanos;
                usedNanos[member] += messageNanos;
            });
        }
    }

    private void endTurn() {
        if (!turnEndTasks.isEmpty()) {
            turnEndTasks.remove().run();
        }
    }
}
