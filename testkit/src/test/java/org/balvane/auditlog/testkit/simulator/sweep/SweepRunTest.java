package org.balvane.auditlog.testkit.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The sweep's own logic. */
final class SweepRunTest {
    @Test
    void lightLoadIsCarriedAndReplays() {
        SweepCase parameters = parseCases("--members 4 --link 50 --load 0.1").getFirst();

        SweepResult result = SweepRun.runCase(parameters, new RunOptions());

        assertThat(result.findFailures()).isEmpty();
        assertThat(result.getThroughput()).isCloseTo(result.plan().offeredRate(), withinPercentage(2));
        assertThat(SweepRun.runCase(parameters, new RunOptions()).timeline()).isEqualTo(result.timeline());
    }

    @Test
    void lyingFollowersLeaveTheHonestEntriesTheirReceipts() {
        RunOptions options = new RunOptions();
        new CommandLine(options).parseArgs("--fault FOLLOWERS_LIE --lies WITHHOLD_VOTES --seconds 2".split(" "));

        SweepResult result =
                SweepRun.runCase(parseCases("--members 4 --link 50 --load 0.1").getFirst(), options);

        assertThat(result.plan().settings().liars.size()).isEqualTo(1);
        assertThat(result.latencies().all().getPercentile(99)).isLessThan(1000);
    }

    /** A real node among 45 sends about 2.2 bytes per entry byte. */
    @Test
    void capacityMatchesTheMeasuredCost() {
        double entryBytesPerSecond = new Capacity(45, 0.02).computeLinkLimit(8) * Capacity.ENTRY_BYTES;

        assertThat(1e6 / entryBytesPerSecond).isCloseTo(2.2, withinPercentage(5));
    }

    @Test
    void gridHasEachCombinationOnce() {
        assertThat(parseCases("--members 4,7 --link 25,50,100 --seed 1,2"))
                .hasSize(12)
                .doesNotHaveDuplicates();
    }

    @Test
    void printedOptionsRepeatASampledCase() {
        assertThat(parseCases("--sample 50"))
                .hasSize(50)
                .allSatisfy(
                        sampled -> assertThat(parseCases(sampled.toString())).containsExactly(sampled));
    }

    @Test
    void invalidValueNamesItsOption() {
        assertThatThrownBy(() -> parseCases("--loss NaN")).hasMessageContaining("--loss");
    }

    private static List<SweepCase> parseCases(String options) {
        CaseSpace space = new CaseSpace();
        new CommandLine(space).parseArgs(options.split(" "));
        return space.createCases();
    }
}
