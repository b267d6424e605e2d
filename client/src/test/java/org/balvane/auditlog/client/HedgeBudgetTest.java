package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class HedgeBudgetTest {
    private final HedgeBudget budget = new HedgeBudget();

    @Test
    void hedgesAreATenthOfTheSavedBytesAndCreditDoesNotAccumulate() {
        budget.recordSaved(1L << 40);
        int hedgeCount = 0;
        for (int bundleCount = 0; bundleCount <= 1000; bundleCount++) {
            if (budget.allowsHedge(5000)) {
                budget.recordHedge(5000);
                hedgeCount++;
            }
            budget.recordSaved(5000);
        }
        assertThat(hedgeCount).isEqualTo(100 + 2);
    }
}
