package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockIntervalScenarioTest {
    /** The load fills a block in less than 125 ms. */
    @ParameterizedTest
    @ValueSource(ints = {0, 125, 250})
    void configuredIntervalDoesNotLimitTheThroughput(int intervalMillis) {
        Settings settings = Scenario.createSettings(4);
        settings.network = NetworkProfile.LAN;
        settings.tuning = Scenario.createFixedIntervalTuning(intervalMillis);
        // About 6 MB/s.
        settings.producerCount = 4;
        settings.maxEntryBytes = 8192;
        settings.maxBundleEntryCount = 7;
        settings.bundleIntervalMillis = 10;
        Scenario scenario = new Scenario(settings);
        scenario.runFor(2000);
        List<Long> latenciesMillis =
                Scenario.recordLatencies(scenario.shard.getWorkload().getProducers());

        scenario.assertStableFor(3000);

        assertThat(Scenario.computePercentile(latenciesMillis, 99)).isLessThan(2L * intervalMillis + 100);
    }
}
