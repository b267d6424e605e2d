package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SendWindowTest {
    private static final long RESUME_LIMIT_MILLIS = 10_000;

    private static SendWindowModel startModel(int producerCount, int entriesPerSecond) {
        SendWindowModel model = new SendWindowModel(producerCount, entriesPerSecond);
        model.run(3000);
        return model;
    }

    @ParameterizedTest
    @CsvSource({
        "1000, 2000, 0, 1",
        "2500, 2500, 0, 1",
        "40, 2500, 0, 1",
        "200, 3000, 0, 1000",
        "40, 1000, 1500, 1",
        "1000, 1500, 2000, 1"
    })
    void producerKeepsItsRateWhenTheShardSlows(
            long blockIntervalMillis, long latencyMillis, long jitterMillis, long syncMillis) {
        SendWindowModel model = startModel(1, 300);
        model.blockIntervalMillis = blockIntervalMillis;
        model.latencyMillis = latencyMillis;
        model.jitterMillis = jitterMillis;
        model.syncMillis = syncMillis;

        model.run(60_000);

        assertThat(model.maxEntryWaitMillis).isLessThan(RESUME_LIMIT_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"50, 2500", "10, 3000", "200, 3000"})
    void producerKeepsItsRateWhenTheLatencyRisesWithoutAPause(long stepMillis, long finalLatencyMillis) {
        SendWindowModel model = startModel(1, 300);
        while (model.latencyMillis < finalLatencyMillis) {
            model.latencyMillis += stepMillis;
            model.run(100);
        }

        model.run(60_000);

        assertThat(model.maxEntryWaitMillis).as("longest wait of an entry").isLessThan(RESUME_LIMIT_MILLIS);
    }

    @Test
    void backlogOfAnOutageIsSavedByASlowerShard() {
        SendWindowModel model = startModel(1, 300);
        model.blockIntervalMillis = Long.MAX_VALUE;
        model.run(20_000);
        model.blockIntervalMillis = 100;
        model.latencyMillis = 1200;

        model.run(RESUME_LIMIT_MILLIS);

        assertThat(model.savedEntryCount).isGreaterThan(20 * 300);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000, 1500", "10, 100, 10000"})
    void overloadWaitsUnsigned(int producerCount, int entriesPerSecond, long maxWaitMillis) {
        SendWindowModel model = startModel(producerCount, entriesPerSecond);
        model.bytesPerSecond = 400_000;
        model.run(40_000);

        model.run(20_000);

        assertThat(model.maxBundleWaitMillis).isLessThan(maxWaitMillis);
        assertThat(model.savedEntryCount).isGreaterThan(20 * 380);
    }
}
