package org.balvane.auditlog.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CheckCommandTest {
    private static final InstantSource CLOCK = InstantSource.fixed(Instant.ofEpochSecond(100));

    @Test
    void theLogTimeOfAnOutageIsNotTakenForAWrongClock() throws Exception {
        assertThat(measureLead(10_000, 10_000, 12_000, 14_000, 96_000)).hasSeconds(4);
    }

    @Test
    void aClockThatStaysAheadOfAnAdvancingLogTimeIsMeasured() throws Exception {
        assertThat(measureLead(10_000, 12_000, 14_000, 16_000)).hasSeconds(84);
    }

    @Test
    void aLogTimeThatStandsStillGivesNoVerdict() {
        assertThatThrownBy(() -> measureLead(10_000, 0, 10_000, 9_000, 10_000)).isInstanceOf(CheckReport.Warning.class);
    }

    private static Duration measureLead(long... logTimesMillis) throws CheckReport.Warning {
        return CheckCommand.measureClockLead(
                CLOCK, LongStream.of(logTimesMillis).iterator());
    }
}
