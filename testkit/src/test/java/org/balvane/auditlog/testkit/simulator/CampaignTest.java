package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The quick part of the random campaign. */
class CampaignTest {
    @Test
    void firstSeedsPass() {
        assertThat(new CommandLine(new SimulateCommand()).execute("--count", "600", "--threads", "2"))
                .isZero();
    }

    @Test
    void firstSeedsPassWhileMembersChange() {
        assertThat(new CommandLine(new SimulateCommand())
                        .execute("--changing-members", "--count", "100", "--threads", "2"))
                .isZero();
    }

    /** A slow sync that has ended must not keep the timeouts of a stalled shard long. */
    @ParameterizedTest
    @ValueSource(strings = {"820056751", "820057334"})
    void shardResumesAfterASlowSync(String seed) {
        assertThat(new CommandLine(new SimulateCommand()).execute("--seed", seed, "--count", "1"))
                .isZero();
    }

    /** Many members escalate once, and their load falls a few seconds later. */
    @ParameterizedTest
    @ValueSource(strings = {"900081509", "900087560"})
    void lowerLoadAfterEscalationsDeposesNoLeader(String seed) {
        assertThat(new CommandLine(new SimulateCommand()).execute("--seed", seed, "--count", "1"))
                .isZero();
    }

    /** A candidate lacks blocks that its peers have pruned; a new leader inherits long block times. */
    @Test
    void healthyLeadersOfKnownSeedsStay() {
        for (String seed : List.of("910066314", "910094334")) {
            assertThat(new CommandLine(new SimulateCommand()).execute("--seed", seed, "--count", "1"))
                    .as("exit code of seed %s", seed)
                    .isZero();
        }
    }

    /** A new leader logs the backlog of an outage, and the throughput then returns to the offered load. */
    @Test
    void drainedBacklogDeposesNoLeader() {
        assertThatCode(() -> RandomRun.run(RandomRun.drawSettings(940010062, 0, 0)))
                .doesNotThrowAnyException();
    }

    /** The quorum needs a node whose restored backup predates its first vote. That is a lost disk, so P8 does not apply. */
    @Test
    void restoredUnusedDiskDoesNotCountTowardAQuorum() {
        assertThatCode(() -> RandomRun.run(RandomRun.drawSettings(1010016167, 0, 0)))
                .doesNotThrowAnyException();
    }

    @Test
    void seedDeterminesEveryMessage() {
        for (long seed = 1; seed <= 10; seed++) {
            assertThat(recordTrace(seed)).isNotEmpty().isEqualTo(recordTrace(seed));
        }
    }

    private static List<String> recordTrace(long seed) {
        List<String> lines = new ArrayList<>();
        Settings settings = RandomRun.drawSettings(seed, 4, 0);
        settings.trace = lines::add;
        settings.tracesMessages = true;
        RandomRun.run(settings);
        return lines;
    }
}
