package org.balvane.auditlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeapGrowthLimiterTest {
    @Test
    void onlyTheGrowthOfALargeHeapRequestsACollection() {
        HeapGrowthLimiter limiter = new HeapGrowthLimiter();

        assertThat(LongStream.of(50, 380, 400, 500, 900, 996, 900, 996, 200, 380, 410)
                        .filter(usedMebibytes -> limiter.recordUsage(usedMebibytes << 20)))
                .containsExactly(400L, 900L, 410L);
    }
}
