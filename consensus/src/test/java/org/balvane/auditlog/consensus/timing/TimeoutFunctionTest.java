package org.balvane.auditlog.consensus.timing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeoutFunctionTest {
    @ParameterizedTest
    @CsvSource({
        // deadline, hop, transfer, failed terms, stalled, f, expected
        "ELECTION, 0, 0, 0, 0, 14, 720",
        "ELECTION, 30, 0, 0, 0, 14, 810",
        "INCLUSION, 30, 0, 0, 0, 14, 840",
        "TERM_START, 30, 0, 0, 0, 14, 870",
        "CHECKPOINT, 150, 0, 0, 0, 14, 1470",
        "CHECKPOINT, 30, 2000, 0, 0, 14, 2870",
        // Wasted time uses up the slack, but never the measured delays.
        "ELECTION, 30, 0, 1, 720, 14, 810",
        "ELECTION, 30, 0, 2, 1500, 14, 420",
        "ELECTION, 30, 0, 13, 9000, 14, 210",
        "CHECKPOINT, 400, 2000, 13, 9000, 14, 4120",
        // Fewer faulty members leave each term more.
        "ELECTION, 30, 0, 5, 9000, 5, 426",
        "ELECTION, 30, 0, 1, 9000, 1, 810",
        // Candidates that are skipped at once waste nothing.
        "ELECTION, 30, 0, 13, 300, 14, 810",
        // After f + 1 failures the slack doubles with each further one, up to a limit.
        "ELECTION, 30, 0, 14, 9000, 14, 210",
        "ELECTION, 30, 0, 15, 9000, 14, 450",
        "ELECTION, 30, 0, 17, 9000, 14, 1530",
        "ELECTION, 30, 0, 1000, 9000, 14, 2590",
        "ELECTION, 30, 0, 3, 9000, 1, 810",
    })
    void timeoutFollowsTheMeasurementsAndTheFailedRun(
            Deadline deadline,
            long hopMillis,
            long transferMillis,
            int termCount,
            long stalledMillis,
            int faultLimit,
            long expectedMillis) {
        assertThat(TimeoutFunction.computeTimeoutMillis(
                        deadline, hopMillis, transferMillis, new FailedRun(termCount, stalledMillis), faultLimit))
                .isEqualTo(expectedMillis);
    }
}
