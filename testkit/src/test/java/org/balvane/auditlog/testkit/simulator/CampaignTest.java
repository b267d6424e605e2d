package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The quick part of the random campaign. */
class CampaignTest {
    @Test
    void firstSeedsPass() {
        assertThat(new CommandLine(new SimulateCommand()).execute("--count", "600", "--threads", "2"))
                .isZero();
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
