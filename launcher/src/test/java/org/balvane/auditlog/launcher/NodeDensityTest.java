package org.balvane.auditlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeDensityTest {
    @ParameterizedTest
    @CsvSource({"4, 32, 8, 1", "256, 32, 1, 1", "257, 32, 1, 3", "540, 32, 1, 5", "540, 2, 1, 10"})
    void onlyDenseMachinesGetSlowerTimers(int nodeCount, int coreCount, int coresPerNode, int timerScale) {
        NodeDensity density = new NodeDensity(nodeCount, coreCount);

        assertThat(density.getCoresPerNode()).isEqualTo(coresPerNode);
        assertThat(density.getTimerScale()).isEqualTo(timerScale);
        assertThat(density.isDense()).isEqualTo(timerScale > 1);
    }
}
