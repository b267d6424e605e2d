package org.balvane.auditlog.consensus.pacemaker;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.consensus.runtime.Context;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImpairmentHistoryTest {
    private final ImpairmentHistory history = new ImpairmentHistory();
    private long nowMillis;

    @ParameterizedTest
    @CsvSource({"11, 1000, false", "11, 300, false", "11, 2000, true", "5, 1000, true"})
    void loadExplainsAnImpairmentUnlessTheLeaderHasSustainedIt(
            int unimpairedSeconds, long laterTickBytes, boolean isExplained) {
        runTicks(unimpairedSeconds, 1000, true, false);
        runTicks(10, laterTickBytes, true, true);

        assertThat(history.canLoadExplainImpairment()).isEqualTo(isExplained);
    }

    @ParameterizedTest
    @CsvSource({"true, 0, false", "false, 0, true", "true, 30, true"})
    void loadExplainsNoImpairmentThatBeganBeforeTheTerm(
            boolean isImpairedAsFollower, int recoveredSeconds, boolean isExplained) {
        runTicks(11, 1000, false, isImpairedAsFollower);
        runTicks(recoveredSeconds, 100, true, false);
        runTicks(30, 1000, true, true);

        assertThat(history.canLoadExplainImpairment()).isEqualTo(isExplained);
    }

    private void runTicks(int seconds, long tickBytes, boolean isLeading, boolean isImpaired) {
        for (long count = 0; count < 1000L * seconds / Context.TICK_MILLIS; count++) {
            nowMillis += Context.TICK_MILLIS;
            history.recordBundleBytes(nowMillis, tickBytes);
            history.recordTick(nowMillis, isLeading, isImpaired);
        }
    }
}
