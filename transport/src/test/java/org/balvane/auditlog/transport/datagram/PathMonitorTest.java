package org.balvane.auditlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.transport.Counters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PathMonitorTest {
    private static final int ROUND_TRIP_MILLIS = 60;

    private long nowMillis;
    private int batchCount;
    private final PathMonitor path = new PathMonitor(_ -> {}, new Counters(), () -> nowMillis);

    @BeforeEach
    void openPath() {
        path.recordBatch(new PathMonitor.SentBatch(++batchCount, 0, batchCount, 1200, List.of()));
        nowMillis += ROUND_TRIP_MILLIS;
        acknowledgeAll();
    }

    @Test
    void refusesMessagesAndProbesFromOverdueFeedbackUntilTheNextAcknowledgement() {
        long startMillis = nowMillis;
        while (trySend() && nowMillis - startMillis < 10_000) {
            nowMillis += 10;
        }

        assertThat(nowMillis - startMillis).isEqualTo(ROUND_TRIP_MILLIS + 260);
        assertThat(path.advanceTick()).as("a probe is due").isTrue();
        acknowledgeAll();
        assertThat(trySend()).isTrue();
    }

    @Test
    void admitsTheFirstMessagesAfterAPauseWithDelayedFeedback() {
        for (int round = 0; round < 5; round++) {
            assertThat(trySend()).isTrue();
            nowMillis += 500;
            assertThat(trySend()).isTrue();
            nowMillis += ROUND_TRIP_MILLIS;
            assertThat(trySend()).isTrue();
            acknowledgeAll();
        }
    }

    private boolean trySend() {
        boolean isAdmitted = path.admitBytes(100, 1 << 20);
        if (isAdmitted) {
            path.recordBatch(new PathMonitor.SentBatch(++batchCount, 100, batchCount, 0, List.of()));
        }
        return isAdmitted;
    }

    private void acknowledgeAll() {
        path.readFeedback(new Feedback(batchCount, -1, batchCount));
    }
}
