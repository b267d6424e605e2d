package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.Test;

final class OverloadTest extends ClientTestBase {
    private static final int ENTRY_COUNT = 400;

    @Test
    void aBundleThatUploadsForLongerThanEveryTimeoutIsSaved() throws Exception {
        shard.uploadMillis = NodeConnection.CALL_TIMEOUT_MILLIS + 1000;
        client = shard.openClient(ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(90)));

        assertThat(client.append(createEntry("x".repeat(Limits.MAX_ENTRY_BYTES)))
                        .get()
                        .getIndex())
                .isZero();
    }

    /** Offers 100 entries a second to a shard that saves about 25. They all fit into the buffer. */
    private List<CompletableFuture<SavedEntry>> overloadShard(Duration maxWait, int entryCount) throws Exception {
        client = shard.openClient(ClientOptions.DEFAULT.withMaxBufferedBytes(1 << 30));
        client.prepareAppends().get();
        shard.receiptIntervalMillis = 40;
        List<CompletableFuture<SavedEntry>> results = new ArrayList<>();
        while (results.size() < entryCount) {
            results.add(client.append(
                    createEntry(results.size() + " " + "x".repeat(Limits.MAX_ENTRY_BYTES / 2)), maxWait));
            Thread.sleep(10);
        }
        shard.receiptIntervalMillis = 0;
        return results;
    }

    private List<Integer> listSavedNumbers() {
        return shard.getTexts().stream()
                .map(text -> Integer.parseInt(text.substring(0, text.indexOf(' '))))
                .toList();
    }

    @Test
    void overloadRefusesEntriesThatAreThenNotSaved() throws Exception {
        List<CompletableFuture<SavedEntry>> results = overloadShard(Duration.ZERO, ENTRY_COUNT);
        List<Integer> savedNumbers = new ArrayList<>();
        for (int number = 0; number < results.size(); number++) {
            if (results.get(number).handle((_, error) -> error == null).get()) {
                savedNumbers.add(number);
            } else {
                assertThat(awaitFailure(results.get(number)))
                        .returns(AppendException.Reason.OVERLOADED, AppendException::getReason)
                        .returns(false, AppendException::mayBeSaved);
            }
        }
        assertThat(listSavedNumbers()).isEqualTo(savedNumbers).isNotEmpty().hasSizeLessThan(ENTRY_COUNT);
    }

    @Test
    void coldNodeCausesNoRefusal() throws Exception {
        setLie(0, Response.NodeLoad.class, _ -> new Response.NodeLoad(Response.NodeLoad.MAX_WARMUP_MILLIS, false));
        overloadShard(Duration.ZERO, ENTRY_COUNT).forEach(CompletableFuture::join);
        assertThat(listSavedNumbers()).hasSize(ENTRY_COUNT);
    }

    @Test
    void callerThatWaitsLosesNoEntry() throws Exception {
        overloadShard(Duration.ofSeconds(30), ENTRY_COUNT / 2).forEach(CompletableFuture::join);
        assertThat(listSavedNumbers())
                .isEqualTo(IntStream.range(0, ENTRY_COUNT / 2).boxed().toList());
    }

    @Test
    void nodeThatAdvancesButLagsIsLeft() throws Exception {
        // Each status is the previous one, so the height always rises.
        AtomicReference<NodeStatus> previous = new AtomicReference<>();
        setLie(
                0,
                NodeStatus.class,
                status -> previous.compareAndSet(null, status) ? status : previous.getAndSet(status));
        appendUntilHomeIsLeft();
        assertThat(client.getHedgeCount()).isZero();
    }

    @Test
    void nodeWhoseUplinkBecomesSlowIsLeft() throws Exception {
        AtomicInteger answerCount = new AtomicInteger();
        setLie(0, Response.NodeLoad.class, _ -> new Response.NodeLoad(0, answerCount.incrementAndGet() > 1));
        appendUntilHomeIsLeft();
        assertThat(client.getHedgeCount()).isPositive();
    }

    /** Receipts are late, but too frequent for a stall. */
    private void appendUntilHomeIsLeft() throws Exception {
        shard.receiptDelayMillis = 1000;
        int[] entryCount = {0};
        TestNetwork.waitUntil("another node gets a bundle", () -> {
            var _ = client.append(createEntry(entryCount[0]++ + " " + "x".repeat(1000)));
            Thread.sleep(20);
            return shard.appendTargets.stream().anyMatch(member -> member != 0);
        });
        client.append(createEntry(entryCount[0] + " ")).get();
        assertThat(listSavedNumbers())
                .isEqualTo(IntStream.rangeClosed(0, entryCount[0]).boxed().toList());
    }
}
