package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.transport.api.NodeStatus.TermEnd;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardStatusTest {
    /** Member 2 leads terms 1 and 2, terms 3 and 4 have no leader, and member 0 leads terms 5 and 6. */
    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 2", "5, 0", "6, 0", "7, 0"})
    void renewedTermIsNoLeaderChange(long startTerm, long expectedCount) {
        List<TermEnd> endedTerms = List.of(
                new TermEnd(1, 2, ""),
                new TermEnd(2, 2, ""),
                new TermEnd(3, -1, ""),
                new TermEnd(4, -1, ""),
                new TermEnd(5, 0, ""));
        ShardStatus status = new ShardStatus(0, 0, 6, 0, 0, 0, true, 3, 1, List.of(), endedTerms);

        assertThat(status.countLeaderChangesSince(startTerm)).isEqualTo(expectedCount);
    }
}
