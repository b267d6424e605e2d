package org.balvane.auditlog.consensus.progress;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayStepDetectorTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # jitter, samples, step
            25, 0 0 400 400,             400
            25, 0 0 550 400 400,         400
            25, 0 0 400 550 400,         400
            75, 0 200 90 400 450 410,    400
            25, 0 0 400 0 0,               0
            25, 0 150 300 450 600,         0
            25, 0 40 80 120 200 200,       0
            75, 0 40 80 120 160 200 240,   0
            """)
    void onlyAnAbruptAndLevelDelayIsAStep(double jitterMillis, String samples, double expectedMillis) {
        DelayStepDetector detector = new DelayStepDetector();
        double routeMillis = 0;
        for (String sample : samples.split(" ", -1)) {
            routeMillis += detector.addSample(Double.parseDouble(sample) - routeMillis, jitterMillis);
        }

        assertThat(routeMillis).isEqualTo(expectedMillis);
    }
}
