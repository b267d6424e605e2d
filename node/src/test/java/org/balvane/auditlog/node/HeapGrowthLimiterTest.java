package org.balvane.auditlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeapGrowthLimiterTest {
    private final HeapGrowthLimiter limiter = new HeapGrowthLimiter();

    @Test
    void onlyTheGrowthOfALargeHeapRequestsACollection() {
        long capacityBytes = 1024 << 20;
        limiter.recordUsage(0, capacityBytes);

        assertThat(LongStream.of(50, 250, 400, 500, 900, 996, 900, 996, 100, 250, 280)
                        .filter(usedMebibytes -> limiter.recordUsage(usedMebibytes << 20, capacityBytes)))
                .containsExactly(400L, 900L, 280L);
    }

    @Test
    void eachExpansionOfALargeHeapRequestsOneCollection() {
        assertThat(LongStream.of(176, 224, 272, 272, 336, 336, 208, 256, 288)
                        .filter(capacityMebibytes -> limiter.recordUsage(100 << 20, capacityMebibytes << 20)))
                .containsExactly(272L, 336L, 288L);
    }
}
