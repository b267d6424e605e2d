package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HistoryStatusTest extends ClientTestBase {
    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "2, 1"})
    void nodeWithoutHistoryIsAFailureUnlessAnHonestMemberPrunedIt(int pruningMemberCount, int expectedCount)
            throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        setLie(0, Response.HistoryStatus.class, _ -> new Response.HistoryStatus(40, 0, false));
        for (int member = 1; member <= pruningMemberCount; member++) {
            setLie(member, Response.HistoryStatus.class, _ -> new Response.HistoryStatus(0, 40, false));
        }

        ShardStatus status = client.fetchStatus(0).get();

        assertThat(status.available()).isTrue();
        assertThat(status.toleratedFailures()).isEqualTo(expectedCount);
        assertThat(status.nodes().getFirst().error() == null).isEqualTo(expectedCount == 1);
    }

    @Test
    void pruningAboveAGapDoesNotExcuseIt() throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        setLie(0, Response.HistoryStatus.class, _ -> new Response.HistoryStatus(40, 60, false));
        setLie(1, Response.HistoryStatus.class, _ -> new Response.HistoryStatus(40, 60, false));

        assertThat(client.fetchStatus(0).get().toleratedFailures()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, true, 0", "0, false, 1", "40, false, 1"})
    void prunedHistoryThatNoNodeHoldsIsNoFailure(long prunedHeight, boolean hasPartialCopies, int expectedCount)
            throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        setLie(
                0,
                Response.HistoryStatus.class,
                _ -> new Response.HistoryStatus(40 - prunedHeight, prunedHeight, hasPartialCopies));
        for (int member = 1; member <= 3; member++) {
            setLie(member, Response.HistoryStatus.class, _ -> new Response.HistoryStatus(40, 0, false));
        }

        ShardStatus status = client.fetchStatus(0).get();

        assertThat(status.toleratedFailures()).isEqualTo(expectedCount);
        assertThat(status.nodes().getLast().error() == null).isEqualTo(prunedHeight > 0);
    }
}
