package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.RefusalReason;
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
        setLie(0, Response.HistoryStatus.class, _ -> createStatus(1, 40, 0, false));
        for (int member = 1; member <= pruningMemberCount; member++) {
            setLie(member, Response.HistoryStatus.class, _ -> createStatus(1, 0, 40, false));
        }

        ShardStatus status = client.fetchStatus(0).get();

        assertThat(status.available()).isTrue();
        assertThat(status.toleratedFailures()).isEqualTo(expectedCount);
        assertThat(status.nodes().getFirst().error() == null).isEqualTo(expectedCount == 1);
        assertThat(status.nodes().getFirst().fetchingHistory()).isEqualTo(expectedCount == 0);
    }

    @Test
    void pruningAboveAGapDoesNotExcuseIt() throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        setLie(0, Response.HistoryStatus.class, _ -> createStatus(1, 40, 60, false));
        setLie(1, Response.HistoryStatus.class, _ -> createStatus(1, 40, 60, false));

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
                _ -> createStatus(1, 40 - prunedHeight, prunedHeight, hasPartialCopies));
        for (int member = 1; member <= 3; member++) {
            setLie(member, Response.HistoryStatus.class, _ -> createStatus(1, 40, 0, false));
        }

        ShardStatus status = client.fetchStatus(0).get();

        assertThat(status.toleratedFailures()).isEqualTo(expectedCount);
        assertThat(status.nodes().getLast().error() == null).isEqualTo(prunedHeight > 0);
        assertThat(status.nodes().getLast().fetchingHistory()).isEqualTo(hasPartialCopies);
    }

    /** Nodes 1 to 3 lack only later heights, which node 0 holds. */
    @Test
    void aBlockBelowTheOtherNodesGapsIsStillHeld() throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        setLie(0, Response.HistoryStatus.class, _ -> createStatus(1, 40, 0, false));
        for (int member = 1; member <= 3; member++) {
            setLie(member, Response.HistoryStatus.class, _ -> createStatus(50, 60, 0, false));
        }

        ShardStatus status = client.fetchStatus(0).get();

        assertThat(status.nodes().getFirst().error()).contains("until it has fetched its history up to height 40");
    }

    /** Only node 3 holds the heights up to 49, so its failure would lose them. */
    @Test
    void aGapThatNoNodeCanFillDoesNotExcuseALowerOne() throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        for (int member = 0; member <= 3; member++) {
            long firstHeight = member == 3 ? 50 : 1;
            setLie(member, Response.HistoryStatus.class, _ -> createStatus(firstHeight, 60, 0, false));
        }

        ShardStatus status = client.fetchStatus(0).get();

        assertThat(status.toleratedFailures()).isZero();
        assertThat(status.nodes().getLast().error()).contains("no node holds the block at height 60");
    }

    @Test
    void aNodeThatFailsToReportItsHistoryDoesNotCountAsComplete() throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        setLie(0, Response.HistoryStatus.class, _ -> new Response.Refusal(RefusalReason.UNAVAILABLE, "failed"));

        ShardStatus status = client.fetchStatus(0).get();

        assertThat(status.toleratedFailures()).isZero();
        assertThat(status.nodes().getFirst().fetchingHistory()).isTrue();
    }

    @Test
    void noNodeWaitsForHistoryThatOnlyASilentNodeMayHold() throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("a"));
        setLie(0, Response.HistoryStatus.class, _ -> createStatus(1, 40, 0, false));
        setLie(1, Response.HistoryStatus.class, _ -> createStatus(1, 40, 0, false));
        setLie(2, Response.HistoryStatus.class, _ -> createStatus(1, 0, 40, false));
        setLie(3, NodeStatus.class, _ -> new Response.Refusal(RefusalReason.UNAVAILABLE, "down"));

        ShardStatus status = client.fetchStatus(0).get();

        assertThat(status.nodes()).noneMatch(ShardStatus.Node::fetchingHistory);
        assertThat(status.nodes().getFirst().error()).contains("no answering node holds the block at height 40");
    }

    private static Response.HistoryStatus createStatus(
            long firstHeight, long lastHeight, long prunedHeight, boolean hasPartialCopy) {
        return new Response.HistoryStatus(
                lastHeight < firstHeight
                        ? List.of()
                        : List.of(new Response.HistoryStatus.Gap(firstHeight, lastHeight, hasPartialCopy)),
                prunedHeight);
    }
}
