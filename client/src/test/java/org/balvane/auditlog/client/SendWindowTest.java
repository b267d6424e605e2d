package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SendWindowTest {
    private static final long RESUME_LIMIT_MILLIS = 10_000;
    private static final long ANSWER_LIMIT_MILLIS = 3000;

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

    /** The latency rises in steps too short for a pause, and the first late bundles are a little slower than later ones. */
    @ParameterizedTest
    @CsvSource({"2500, 0", "1780, 3000"})
    void producerKeepsItsRateWhenTheLatencyRisesSuddenly(long peakLatencyMillis, long stallMillis) {
        SendWindowModel model = startModel(1, 300);
        while (model.latencyMillis < peakLatencyMillis) {
            model.latencyMillis = Math.min(peakLatencyMillis, model.latencyMillis + 400);
            model.run(80);
        }
        long usualBytesPerSecond = model.bytesPerSecond;
        model.bytesPerSecond = 0;
        model.run(stallMillis);
        model.bytesPerSecond = usualBytesPerSecond;
        model.latencyMillis -= 60;

        model.run(30_000);

        assertThat(model.maxEntryWaitMillis).as("longest wait of an entry").isLessThan(RESUME_LIMIT_MILLIS);
    }

    /** Returns the longest wait of an entry if a shard with a latency of 1,780 ms takes none of the producer's bundles for 8 s. */
    private static long measureWaitWithDelayedForwarding(int entriesPerSecond) {
        SendWindowModel model = startModel(1, entriesPerSecond);
        model.blockIntervalMillis = 100;
        model.latencyMillis = 1780;
        model.run(4000);
        long usualBytesPerSecond = model.bytesPerSecond;
        model.bytesPerSecond = 0;
        model.run(8000);
        model.bytesPerSecond = usualBytesPerSecond;

        model.run(30_000);

        return model.maxEntryWaitMillis;
    }

    @Test
    void lightProducerResumesAfterDelayedForwarding() {
        assertThat(measureWaitWithDelayedForwarding(10)).isLessThan(RESUME_LIMIT_MILLIS);
    }

    /** Each stall timeout halves the window (journal/delayed-leader-stalls-a-busy-client.md). */
    @Test
    void busyProducerResumesAfterDelayedForwarding() {
        assertThat(measureWaitWithDelayedForwarding(300))
                .as("longest wait of an entry")
                .isLessThan(RESUME_LIMIT_MILLIS);
    }

    /** The producer's machine loses three quarters of its time to other tenants. */
    @ParameterizedTest
    @CsvSource({"200, 1000", "400, 1000", "600, 800"})
    void starvedProducerKeepsItsRate(long latencyMillis, long maxPauseMillis) {
        SendWindowModel model = startModel(1, 1300);
        model.latencyMillis = latencyMillis;
        model.maxPauseMillis = maxPauseMillis;

        model.run(60_000);

        assertThat(model.maxEntryWaitMillis).as("longest wait of an entry").isLessThan(ANSWER_LIMIT_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1000, 2500})
    void entriesThatAreSignedAtTheOnsetOfAnOverloadAreSavedInTime(int entriesPerSecond) {
        SendWindowModel model = startModel(1, entriesPerSecond);
        model.latencyMillis = 150;
        model.run(3000);
        model.latencyMillis = 400;
        model.bytesPerSecond = 400_000;
        model.addBacklog(30_000);

        model.run(15_000);

        assertThat(model.maxBundleWaitMillis).isLessThan(ANSWER_LIMIT_MILLIS);
        assertThat(model.savedEntryCount).isGreaterThan(15 * 360);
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

    /** Entries are saved in call order, so a new one waits for the backlog, which must therefore drain at the rate of the links. */
    @Test
    void backlogOfAnOutageFillsNarrowLinks() {
        SendWindowModel model = startModel(1, 420);
        model.bytesPerSecond = 0;
        model.run(30_000);
        model.bytesPerSecond = 1_200_000;

        model.run(RESUME_LIMIT_MILLIS);

        assertThat(model.savedEntryCount).isGreaterThan(RESUME_LIMIT_MILLIS * 1200 / 1000 * 95 / 100);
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
