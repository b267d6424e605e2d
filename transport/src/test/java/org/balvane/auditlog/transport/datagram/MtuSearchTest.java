package org.balvane.auditlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import org.balvane.auditlog.transport.Endpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MtuSearchTest {
    private final MtuSearch search = new MtuSearch(List.of(MtuSearch.BASE_LENGTH, 1372, 1472, 8972));
    private int probeCount;

    @BeforeEach
    void openPath() {
        search.advanceTick(false, true).forEach(length -> recordBatch(0, length, false));
    }

    @Test
    void followsAnMtuThatShrinksAndGrows() {
        runTraffic(3, length -> length > 1400);
        assertThat(search.getDatagramLength()).isEqualTo(1372);

        runTraffic(60, _ -> false);
        assertThat(search.getDatagramLength()).isEqualTo(8972);
    }

    @Test
    void usesAShorterLengthFromTheFirstProbesUntilTheLongerOnePasses() {
        for (int i = 0; i < 3; i++) {
            recordBatch(100_000, 0, true);
        }
        search.advanceTick(true, false).forEach(length -> recordBatch(0, length, length > 1400));
        assertThat(search.getDatagramLength()).isEqualTo(1372);
        assertThat(search.computeDataCount(100_000)).isEqualTo(74);

        search.advanceTick(true, false).forEach(length -> recordBatch(0, length, false));
        assertThat(search.getDatagramLength()).isEqualTo(8972);
    }

    @Test
    void keepsItsLengthAndRarelyProbesUnderRandomLoss() {
        Random random = new Random(1);
        for (int second = 0; second < 3600; second++) {
            runTraffic(1, _ -> random.nextDouble() < 0.05);
            assertThat(search.getDatagramLength()).isEqualTo(8972);
        }
        assertThat(probeCount).isLessThan(100);
    }

    private void runTraffic(int seconds, IntPredicate isLost) {
        for (int tick = 0; tick < seconds * 1000 / Endpoint.TICK_MILLIS; tick++) {
            for (int i = 0; i < 10; i++) {
                recordBatch(100_000, 0, isLost.test(search.getDatagramLength()));
                recordBatch(200, 0, isLost.test(200));
            }
            for (int length : search.advanceTick(true, false)) {
                probeCount++;
                recordBatch(0, length, isLost.test(length));
            }
        }
    }

    private void recordBatch(int batchLength, int probeLength, boolean isLost) {
        search.recordOutcome(new PathMonitor.SentBatch(1, batchLength, 0, probeLength, List.of()), isLost);
    }
}
