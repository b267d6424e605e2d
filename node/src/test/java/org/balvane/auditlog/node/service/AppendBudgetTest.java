package org.balvane.auditlog.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class AppendBudgetTest {
    private static final int MEBIBYTE = 1 << 20;

    @Test
    void otherMembersShareOneLimitAndEachKeepsAReserve() {
        AppendBudget budget = new AppendBudget(0);

        assertThat(IntStream.range(1, 45).map(member -> fillShare(budget, member)))
                .allMatch(mebibytes -> mebibytes >= 1)
                .startsWith(4, 4, 4, 4, 4, 4, 4, 4, 1)
                .endsWith(1);
        assertThat(fillShare(budget, 0)).isEqualTo(32);
    }

    private static int fillShare(AppendBudget budget, int member) {
        int mebibytes = 0;
        while (budget.tryAcquire(member, MEBIBYTE)) {
            mebibytes++;
        }
        return mebibytes;
    }
}
