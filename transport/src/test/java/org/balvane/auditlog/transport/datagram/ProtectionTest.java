package org.balvane.auditlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtectionTest {
    @ParameterizedTest
    @CsvSource({
        "SPARSE, 18, 0.02, 0.055",
        "SPARSE, 19, 0.02, 0.055",
        "LIGHT, 11, 0.02, 0.03",
        "LIGHT, 100, 0.05, 0.03",
        "STRONG, 1, 0.02, 1e-4",
        "RELIABLE, 1, 0.05, 1e-5",
        "RELIABLE, 45, 0.02, 1e-5",
        "RELIABLE, 180, 0.05, 1e-5"
    })
    void choosesFewestParityFragmentsThatMeetTheBound(
            Protection protection, int dataCount, double lossRate, double bound) {
        int parityCount = protection.computeParityCount(dataCount, lossRate);
        assertThat(computeLossProbability(dataCount, parityCount, lossRate)).isLessThanOrEqualTo(bound);
        assertThat(computeLossProbability(dataCount, parityCount - 1, lossRate)).isGreaterThan(bound);
    }

    @ParameterizedTest
    @CsvSource({
        "SPARSE, 2, 0.02, false",
        "SPARSE, 3, 0.01, false",
        "SPARSE, 3, 0.02, true",
        "SPARSE, 5, 0.01, false",
        "SPARSE, 6, 0.01, true",
        "SPARSE, 2, 0.05, true",
        "LIGHT, 2, 0.02, true",
        "STRONG, 2, 0.02, true"
    })
    void omitsParityOnlyForSparseBatchesThatAreRarelyLost(
            Protection protection, int dataCount, double lossRate, boolean hasParity) {
        assertThat(protection.computeParityCount(dataCount, lossRate) > 0).isEqualTo(hasParity);
    }

    @Test
    void addsNoParityOnLosslessPath() {
        assertThat(Protection.values()).allMatch(protection -> protection.computeParityCount(40, 0) == 0);
    }

    /** Sums the distribution of the number of lost fragments, built one fragment at a time. */
    private static double computeLossProbability(int dataCount, int parityCount, double lossRate) {
        double[] distribution = new double[dataCount + parityCount + 1];
        distribution[0] = 1;
        for (int fragment = 1; fragment < distribution.length; fragment++) {
            for (int lost = fragment; lost >= 0; lost--) {
                distribution[lost] =
                        distribution[lost] * (1 - lossRate) + (lost > 0 ? distribution[lost - 1] * lossRate : 0);
            }
        }
        return Arrays.stream(distribution).skip(parityCount + 1L).sum();
    }
}
