package org.balvane.auditlog.consensus.progress;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.consensus.PacketCounts;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

final class LoopDelayTest {
    private static final MemberSet PEERS = MemberSet.ofAll(45).without(0);

    private final NetworkEstimator estimator = new NetworkEstimator(() -> 45, 1);
    private long nowMillis;

    @Test
    void delayFollowsLateTicksAndFallsWhenTheyArePunctual() {
        runTicks(60, 10);
        assertThat(estimator.getLoopDelayMillis()).isBetween(9.5, 10.0);
        runTicks(60, 0);
        assertThat(estimator.getLoopDelayMillis()).isLessThan(0.5);
    }

    @Test
    void oneLongPauseCountsAsOneLateTick() {
        runTicks(10, 0);
        runTicks(1, 60_000);
        assertThat(estimator.getLoopDelayMillis()).isBetween(3.0, 3.2);
    }

    @Test
    void faultyPeersAloneCannotRaiseTheDelay() {
        for (int member : PEERS) {
            claimDelay(member, member <= 14 ? Integer.MAX_VALUE : 1500);
        }
        runTicks(1, 0);
        assertThat(estimator.getLoopDelayMillis()).isEqualTo(1.5);

        claimDelay(15, 8000);
        runTicks(1, 0);
        assertThat(estimator.getLoopDelayMillis()).isEqualTo(8.0);
    }

    private void claimDelay(int member, int loopDelayMicros) {
        estimator.recordHeartbeat(
                member,
                new Heartbeat(member, nowMillis, null, 0, 0, 0, loopDelayMicros, 1, false),
                PacketCounts.NONE,
                nowMillis);
    }

    private void runTicks(int tickCount, long delayMillis) {
        for (int tick = 0; tick < tickCount; tick++) {
            nowMillis += Context.TICK_MILLIS + delayMillis;
            estimator.recordTick(nowMillis);
            estimator.update(PEERS, 0);
        }
    }
}
