package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Receipts are late but arrive before the stall timeout, so only a hedge sends a bundle to a second node. */
final class HedgingTest extends ClientTestBase {
    @BeforeEach
    void delayReceipts() throws Exception {
        client.prepareAppends().get();
        shard.receiptDelayMillis = 1700;
    }

    /** Appends one entry while another producer's entries keep the shard's height rising. */
    private void appendToAdvancingShard() throws Exception {
        CompletableFuture<SavedEntry> result = client.append(createEntry("a"));
        while (!result.isDone()) {
            shard.addEntries(OTHER_PRODUCER, createEntries("other"));
            Thread.sleep(20);
        }
        assertThat(shard.getTexts())
                .containsOnlyOnce("a")
                .element((int) result.get().getIndex())
                .isEqualTo("a");
    }

    /** Makes the home node repeat its next status, and returns the count of its answers. */
    private AtomicInteger freezeHomeStatus() {
        AtomicInteger answerCount = new AtomicInteger();
        CompletableFuture<NodeStatus> first = new CompletableFuture<>();
        setLie(0, NodeStatus.class, status -> {
            answerCount.incrementAndGet();
            first.complete(status);
            return first.join();
        });
        return answerCount;
    }

    @Test
    void silentNodeIsHedgedOnce() throws Exception {
        setLie(0, NodeStatus.class, _ -> null);
        appendToAdvancingShard();
        assertThat(shard.appendTargets).hasSize(2).containsOnlyOnce(0);
    }

    @Test
    void nodeThatMissesCheckpointsIsHedgedAndUnusedUntilItHasCaughtUp() throws Exception {
        AtomicInteger answerCount = freezeHomeStatus();
        appendToAdvancingShard();
        assertThat(shard.appendTargets).hasSize(2);

        shard.receiptDelayMillis = 0;
        answerCount.set(0);
        TestNetwork.waitUntil("the home node has answered three more probes", () -> {
            client.append(createEntry("b")).get();
            assertThat(shard.appendTargets).containsOnlyOnce(0);
            return answerCount.get() >= 3;
        });
        shard.lies.clear();
        TestNetwork.waitUntil("the home node gets a bundle", () -> {
            client.append(createEntry("c")).get();
            return shard.appendTargets.getLast() == 0;
        });
    }

    @Test
    void hedgeJoinsTheOutstandingBundles() throws Exception {
        List<CompletableFuture<SavedEntry>> results = new ArrayList<>();
        for (String text : List.of("a", "b", "c")) {
            results.add(client.append(createEntry(text)));
            TestNetwork.waitUntil("the home node gets a bundle", () -> shard.appendTargets.size() == results.size());
        }
        setLie(0, NodeStatus.class, _ -> null);

        assertThat(results.stream().map(result -> result.join().getIndex())).containsExactly(0L, 1L, 2L);
        assertThat(shard.getTexts()).containsExactly("a", "b", "c");
        assertThat(shard.appendTargets).hasSize(4).startsWith(0, 0, 0);
        assertThat(client.getHedgeCount()).isOne();
    }

    @Test
    void producerWithALargeWindowHedges() throws Exception {
        shard.receiptDelayMillis = 100;
        List<CompletableFuture<SavedEntry>> results = new ArrayList<>();
        Runnable appendBacklog = () -> IntStream.range(0, 60)
                .forEach(_ -> results.add(assertDoesNotThrow(() -> client.append(createLargeEntry(results.size())))));
        appendBacklog.run();
        results.getLast().get();

        shard.receiptDelayMillis = 1700;
        setLie(0, NodeStatus.class, _ -> null);
        appendBacklog.run();
        TestNetwork.waitUntil("another node gets a bundle", () -> shard.appendTargets.getLast() != 0);
        shard.receiptDelayMillis = 0;

        assertThat(client.getHedgeCount()).isPositive();
        assertThat(results.stream().map(result -> result.join().getIndex()))
                .containsExactlyElementsOf(
                        LongStream.range(0, results.size()).boxed().toList());
    }

    private static Entry createLargeEntry(int number) {
        return createEntry(number + "x".repeat(Limits.MAX_ENTRY_BYTES / 2));
    }

    @Test
    void nodeThatPausesAgainIsAvoidedForLonger() {
        NodeSelector selector = client.getShard(0).getSelector();
        for (int member : List.of(0, 0, 1)) {
            selector.recordFailure(member, NodeSelector.Failure.PAUSED);
        }
        assertThat(selector.listCandidates()).endsWith(1, 0);
    }

    /** The home node and its standby are on the minority side of a split, and the window has no further bundle that they could refuse. */
    @Test
    void unavailableNodeIsLeftAlthoughItsStandbyIsUnavailableToo() throws Exception {
        CompletableFuture<SavedEntry> result = client.append(createEntry("a"));
        TestNetwork.waitUntil("the home node gets the bundle", () -> !shard.appendTargets.isEmpty());
        for (int member = 0; member < MockShard.MEMBER_COUNT; member++) {
            shard.refusals.put(member, Optional.of(RefusalReason.UNAVAILABLE));
        }
        TestNetwork.waitUntil("the client leaves", () -> result.isDone() || shard.appendTargets.size() > 1);
        shard.refusals.clear();

        assertThat(result.get().getIndex()).isZero();
        assertThat(shard.appendTargets).hasSizeGreaterThan(1);
    }

    @Test
    void overloadedShardCausesNoHedge() throws Exception {
        appendToAdvancingShard();
        assertThat(shard.appendTargets).containsExactly(0);
    }

    @Test
    void pausedShardCausesNoHedgeAndFewProbes() throws Exception {
        AtomicInteger answerCount = freezeHomeStatus();
        client.append(createEntry("a")).get();
        assertThat(shard.appendTargets).containsExactly(0);
        assertThat(answerCount).hasValueLessThan(15);
    }

    @Test
    void unavailableStandbyGetsNoHedge() throws Exception {
        setLie(0, NodeStatus.class, _ -> null);
        for (int member = 1; member < MockShard.MEMBER_COUNT; member++) {
            shard.refusals.put(member, Optional.of(RefusalReason.UNAVAILABLE));
        }
        appendToAdvancingShard();
        assertThat(shard.appendTargets).containsExactly(0);
    }
}
