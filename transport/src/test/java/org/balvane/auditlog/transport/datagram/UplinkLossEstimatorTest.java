package org.balvane.auditlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.transport.Counters;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UplinkLossEstimatorTest {
    private static final int PATH_COUNT = 6;
    private static final int BATCH_PACKET_COUNT = 20;

    /** Together too few packets for a path's own estimate, which stays at 2%. */
    private static final int BATCH_COUNT = 8;

    private long nowMillis;

    @ParameterizedTest
    @CsvSource({"6, 4, 0.2", "4, 4, 0.2", "3, 4, 0.02", "6, 1, 0.02", "6, 15, 0.02"})
    void followsRepairableLossOnMostPaths(int lossyPathCount, int lostPerBatch, double expectedRate) {
        List<PathMonitor> paths = Stream.generate(() -> new PathMonitor(_ -> {}, new Counters(), () -> nowMillis))
                .limit(PATH_COUNT)
                .toList();
        UplinkLossEstimator estimator = new UplinkLossEstimator(paths::stream, () -> nowMillis);
        for (int index = 0; index < PATH_COUNT; index++) {
            sendBatches(paths.get(index), index < lossyPathCount ? lostPerBatch : 0);
        }
        nowMillis += 100;

        assertThat(estimator.getLossRate(paths.getLast())).isCloseTo(expectedRate, within(0.01));
        estimator.setSaturated(true);
        assertThat(estimator.getLossRate(paths.getLast())).isEqualTo(0.02);
    }

    private static void sendBatches(PathMonitor path, int lostPerBatch) {
        path.recordBatch(new PathMonitor.SentBatch(1, 0, 0, MtuSearch.BASE_LENGTH, List.of()));
        path.readFeedback(new Feedback(1, -1, 0));
        for (int count = 1; count <= BATCH_COUNT; count++) {
            path.recordBatch(new PathMonitor.SentBatch(1 + count, 100, count * BATCH_PACKET_COUNT, 0, List.of()));
            path.readFeedback(new Feedback(1 + count, -1, count * (BATCH_PACKET_COUNT - lostPerBatch)));
        }
    }
}
