package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.AppendException.Reason;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.api.IncludedRun;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.Test;

final class AppendTest extends ClientTestBase {
    private SavedEntry append(String text) throws Exception {
        SavedEntry saved = client.append(createEntry(text)).get();
        saved.getReceipt().verify(client.getConfigurations());
        assertThat(shard.getTexts().get((int) saved.getIndex())).isEqualTo(text);
        return saved;
    }

    private void setRefusalOnAllNodes(Optional<RefusalReason> refusal) {
        IntStream.range(0, MockShard.MEMBER_COUNT).forEach(member -> shard.refusals.put(member, refusal));
    }

    @Test
    void entriesShareBundlesAndKeepTheirOrder() throws Exception {
        List<CompletableFuture<SavedEntry>> results = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            results.add(client.append(createEntry("entry " + i)));
        }
        for (int i = 0; i < 300; i++) {
            Receipt receipt = results.get(i).get().getReceipt();
            receipt.verify(shard.chain);
            assertThat(receipt.index()).isEqualTo(i);
            assertThat(receipt.leaf().entryHash()).isEqualTo(Hash.compute(Bytes.fromUtf8("entry " + i)));
        }
        assertThat(shard.appendTargets).hasSizeLessThan(300);
    }

    @Test
    void receiptWithoutAQuorumIsNotAccepted() throws Exception {
        setLie(
                0,
                Response.Receipts.class,
                honest -> new Response.Receipts(removeSignature(honest.certified()), honest.runs()));
        append("a");
        assertThat(shard.getTexts()).containsExactly("a");
        assertThat(shard.appendTargets.getLast()).isNotZero();
    }

    @Test
    void receiptForAnotherIndexIsNotAccepted() throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("other"));
        setLie(
                0,
                Response.Receipts.class,
                honest -> new Response.Receipts(
                        honest.certified(),
                        List.of(new IncludedRun(
                                0, 0, 1, honest.runs().getFirst().proof()))));
        assertThat(append("a").getIndex()).isEqualTo(1);
    }

    @Test
    void withheldReceiptDoesNotDuplicateTheEntry() throws Exception {
        setLie(0, Response.Receipts.class, _ -> null);
        append("a");
        append("a");
        assertThat(shard.getTexts()).containsExactly("a", "a");
    }

    @Test
    void staleProducerStateDoesNotMergeARepeatedEntry() throws Exception {
        shard.addEntries(firstProducer, createEntries("same"));
        setLie(0, Response.ProducerEnd.class, _ -> new Response.ProducerEnd(ProducerState.INITIAL));
        assertThat(append("same").getIndex()).isEqualTo(1);
    }

    @Test
    void inventedProducerStateIsOutvoted() throws Exception {
        setLie(0, Response.ProducerEnd.class, _ -> new Response.ProducerEnd(new ProducerState(7, Hash.ZERO)));
        assertThat(append("a").getSequence()).isZero();
    }

    @Test
    void conflictThatProvesNothingDoesNotRenumber() throws Exception {
        shard.addEntries(OTHER_PRODUCER, createEntries("other"));
        // The entry's own leaf, then another producer's leaf with the same sequence number.
        setLie(0, Response.Receipts.class, _ -> new Response.Conflict(shard.createReceipt(1)));
        append("a");
        client = shard.openClient(ClientOptions.DEFAULT);
        setLie(0, Response.Receipts.class, _ -> new Response.Conflict(shard.createReceipt(0)));
        append("b");
        assertThat(shard.getTexts()).containsExactly("other", "a", "b");
    }

    @Test
    void conflictWithAForgedLeafDoesNotRenumber() throws Exception {
        setLie(0, Response.Receipts.class, _ -> {
            Receipt real = shard.createReceipt(0);
            return new Response.Conflict(new Receipt(
                    0, new Leaf(firstProducer, 0, Hash.ZERO, Hash.ZERO, Bytes.EMPTY), real.proof(), real.certified()));
        });
        append("a");
        assertThat(shard.getTexts()).containsExactly("a");
    }

    @Test
    void leafBeforeTheSessionNonceIsNoConflict() throws Exception {
        shard.addEntries(firstProducer, createEntries("earlier"));
        setLie(0, Response.Receipts.class, _ -> new Response.Conflict(shard.createReceipt(0)));
        append("a");
        assertThat(shard.getTexts()).containsExactly("earlier", "a");
    }

    @Test
    void identicalEntryOfAnotherProcessIsNoRetryEvenIfANodeOmitsTheNonce() throws Exception {
        setLie(0, Response.ProducerEnd.class, _ -> new Response.ProducerEnd(ProducerState.INITIAL));
        client.prepareAppends().get();
        shard.addEntries(firstProducer, createEntries("same"));
        assertThat(append("same").getIndex()).isEqualTo(1);
    }

    /** See journal/copied-process-merges-identical-entries.md. */
    @Test
    @ExpectedFailure(message = "(?s).*index after the copy's entry.*")
    void identicalEntryOfACopyOfABusyProcessIsNoRetry() throws Exception {
        for (int member = 0; member < MockShard.MEMBER_COUNT; member++) {
            // The first entry has no receipt until the second is signed.
            setLie(
                    member,
                    Response.Receipts.class,
                    receipts -> receipts.runs().stream().anyMatch(run -> run.firstSequence() + run.entryCount() > 1)
                            ? receipts
                            : null);
        }
        var _ = client.append(createEntry("before the copy"));
        TestNetwork.waitUntil("the first entry is in the log", () -> !shard.entries.isEmpty());
        shard.addEntries(firstProducer, createEntries("same"));
        CompletableFuture<SavedEntry> second = client.append(createEntry("same"));

        assertThat(second.get().getIndex()).as("index after the copy's entry").isEqualTo(2);
    }

    @Test
    void identicalEntryOfACopyOfAnIdleProcessIsNoRetry() throws Exception {
        append("before the copy");
        shard.addEntries(firstProducer, createEntries("same"));
        assertThat(append("same").getIndex()).isEqualTo(2);
    }

    @Test
    void provenConflictRenumbersTheEntry() throws Exception {
        client.prepareAppends().get();
        shard.addEntries(firstProducer, createEntries("late entry of the previous process"));
        assertThat(append("a").getSequence()).isEqualTo(1);
        assertThat(shard.entries).hasSize(2);
    }

    @Test
    void clientReturnsToItsHomeNode() throws Exception {
        shard.refusals.put(0, Optional.of(RefusalReason.UNAVAILABLE));
        append("a");
        assertThat(shard.appendTargets.getLast()).isNotZero();
        shard.refusals.clear();
        TestNetwork.waitUntil("the home node gets a bundle", () -> {
            append("b");
            Thread.sleep(100);
            return shard.appendTargets.getLast() == 0;
        });
    }

    @Test
    void clientStaysAtHomeWhileTheShardIsPaused() throws Exception {
        shard.refusals.put(0, Optional.empty());
        CompletableFuture<SavedEntry> result = client.append(createEntry("a"));
        TestNetwork.waitUntil("the home node gets the bundle", () -> !shard.appendTargets.isEmpty());
        Thread.sleep(3000);
        assertThat(shard.appendTargets).containsExactly(0);

        // The home node's claim is unproven, so the client does leave in the end.
        assertThat(result.get().getIndex()).isZero();
    }

    @Test
    void entriesStayUnsignedWhileNoNodeTakesAppends() throws Exception {
        client = shard.openClient(SHORT_TIMEOUT);
        client.prepareAppends().get();
        setRefusalOnAllNodes(Optional.of(RefusalReason.UNAVAILABLE));
        Set<Integer> probedMembers = ConcurrentHashMap.newKeySet();
        IntStream.range(0, MockShard.MEMBER_COUNT)
                .forEach(member -> setLie(member, NodeStatus.class, status -> {
                    probedMembers.add(member);
                    return status;
                }));
        var _ = client.append(createEntry("a"));
        TestNetwork.waitUntil(
                "the client has received two refusals and probes all nodes",
                () -> probedMembers.size() == MockShard.MEMBER_COUNT);

        AppendException failure = awaitFailure(client.append(createEntry("b")));

        assertThat(failure.mayBeSaved()).isFalse();
        assertThat(shard.appendTargets).hasSize(2);
        shard.refusals.remove(3);
        TestNetwork.waitUntil(
                "the signed entry is saved", () -> shard.getTexts().equals(List.of("a")));
    }

    @Test
    void unavailableNodeIsLeftAfterOneAnswerEvenInALongOutage() throws Exception {
        client.prepareAppends().get();
        List<Integer> askedMembers = new CopyOnWriteArrayList<>();
        IntStream.range(0, MockShard.MEMBER_COUNT)
                .forEach(member -> setLie(member, NodeStatus.class, status -> {
                    askedMembers.add(member);
                    return status;
                }));
        setRefusalOnAllNodes(Optional.of(RefusalReason.UNAVAILABLE));

        var _ = client.append(createEntry("a"));
        TestNetwork.waitUntil("ten statuses were requested", () -> askedMembers.size() >= 10);

        assertThat(IntStream.range(1, 10)).noneMatch(i -> askedMembers.get(i).equals(askedMembers.get(i - 1)));
    }

    @Test
    void nodeThatWithholdsItsStatusIsLeft() throws Exception {
        client.prepareAppends().get();
        setRefusalOnAllNodes(Optional.of(RefusalReason.UNAVAILABLE));
        CompletableFuture<SavedEntry> result = client.append(createEntry("a"));
        TestNetwork.waitUntil("two nodes have refused", () -> shard.appendTargets.size() >= 2);
        CountDownLatch withheld = new CountDownLatch(1);
        setLie(0, NodeStatus.class, _ -> {
            withheld.countDown();
            return null;
        });
        withheld.await();

        shard.refusals.clear();

        assertThat(result.get().getIndex()).isZero();
        assertThat(shard.appendTargets.getLast()).isNotZero();
    }

    @Test
    void slowNodeKeepsItsBundlesUntilAnotherNodeAnswers() throws Exception {
        client.prepareAppends().get();
        for (int member = 1; member < MockShard.MEMBER_COUNT; member++) {
            shard.freezeMember(member);
        }
        // Without a status nothing explains the wait, so the node counts as stalled after 2 s.
        setLie(0, NodeStatus.class, _ -> new Response.Refusal(RefusalReason.UNAVAILABLE, "test"));
        shard.receiptDelayMillis = 3000;

        append("a");

        assertThat(shard.appendTargets).containsExactly(0);
    }

    @Test
    void overloadIsRetried() throws Exception {
        setRefusalOnAllNodes(Optional.of(RefusalReason.OVERLOADED));
        CompletableFuture<SavedEntry> result = client.append(createEntry("a"));
        TestNetwork.waitUntil("the bundle is sent again", () -> shard.appendTargets.size() > 2);
        shard.refusals.clear();
        assertThat(result.get().getIndex()).isZero();
        assertThat(shard.entries).hasSize(1);
    }

    @Test
    void rejectionNeedsMoreThanTheFaultLimit() throws Exception {
        shard.refusals.put(0, Optional.of(RefusalReason.FORBIDDEN));
        append("a");
        setRefusalOnAllNodes(Optional.of(RefusalReason.FORBIDDEN));
        assertThat(awaitFailure(client.append(createEntry("b"))).getReason()).isEqualTo(Reason.REJECTED);
    }

    @Test
    void timeoutAfterSendingSaysThatTheEntryMayBeSaved() throws Exception {
        client = shard.openClient(SHORT_TIMEOUT);
        client.prepareAppends().get();
        setRefusalOnAllNodes(Optional.empty());
        AppendException failure = awaitFailure(client.append(createEntry("a")));
        assertThat(failure.getReason()).isEqualTo(Reason.TIMEOUT);
        assertThat(failure.mayBeSaved()).isTrue();
        shard.refusals.clear();
        TestNetwork.waitUntil("the entry is saved", () -> shard.getTexts().equals(List.of("a")));
    }

    @Test
    void timeoutBeforeSigningSaysThatTheEntryIsNotSaved() throws Exception {
        client = shard.openClient(SHORT_TIMEOUT);
        for (int member = 1; member < MockShard.MEMBER_COUNT; member++) {
            setLie(
                    member,
                    Response.ProducerEnd.class,
                    _ -> new Response.Refusal(RefusalReason.UNAVAILABLE, "no quorum"));
        }
        AppendException failure = awaitFailure(client.append(createEntry("a")));
        assertThat(failure.mayBeSaved()).isFalse();
        assertThat(failure).hasMessageContaining("no quorum");
        shard.lies.clear();
        append("b");
        assertThat(shard.getTexts()).containsExactly("b");
    }

    @Test
    void entryThatWouldTimeOutBeforeItsReceiptIsNeverSent() throws Exception {
        client = shard.openClient(ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(4)));
        client.prepareAppends().get();
        // The client learns that a receipt takes a second.
        shard.receiptDelayMillis = 1000;
        for (int count = 0; count < 12; count++) {
            var _ = client.append(createEntry("earlier"));
            Thread.sleep(100);
        }
        append("earlier");

        // A refused entry of this size fills the send window.
        setRefusalOnAllNodes(Optional.of(RefusalReason.OVERLOADED));
        int bundleCount = shard.appendTargets.size();
        var _ = client.append(createEntry("x".repeat(Limits.MAX_ENTRY_BYTES)));
        TestNetwork.waitUntil("the bundle is sent again", () -> shard.appendTargets.size() > bundleCount + 1);
        CompletableFuture<SavedEntry> expiring = client.append(createEntry("expiring"));
        // The window opens after 3 s, which leaves less than twice the time that a receipt takes.
        Thread.sleep(2000);
        shard.refusals.clear();

        AppendException failure = awaitFailure(expiring);
        assertThat(failure.getReason()).isEqualTo(Reason.TIMEOUT);
        assertThat(failure.mayBeSaved()).isFalse();
        shard.receiptDelayMillis = 0;
        append("later");
        assertThat(shard.getTexts()).doesNotContain("expiring");
    }

    @Test
    void fullBufferRefusesWithoutLosingEarlierEntries() throws Exception {
        client = shard.openClient(ClientOptions.DEFAULT.withMaxBufferedBytes(Limits.MAX_SUBMITTED_BUNDLE_BYTES));
        setRefusalOnAllNodes(Optional.of(RefusalReason.OVERLOADED));
        Entry largest = createEntry("x".repeat(Limits.MAX_ENTRY_BYTES));
        CompletableFuture<SavedEntry> first = client.append(largest);
        AppendException failure = awaitFailure(client.append(largest, Duration.ZERO));
        assertThat(failure.getReason()).isEqualTo(Reason.OVERLOADED);
        assertThat(failure.mayBeSaved()).isFalse();
        shard.refusals.clear();
        assertThat(client.append(largest).get().getIndex()).isEqualTo(1);
        assertThat(first.get().getIndex()).isZero();
    }

    @Test
    void clientsOfOneConfigurationTakeDifferentStreams() throws Exception {
        AuditLogClient first = client;
        assertThat(append("a").getProducer()).isEqualTo(firstProducer);
        client = shard.openClient(ClientOptions.DEFAULT);
        assertThat(append("a").getProducer().stream()).isEqualTo((firstProducer.stream() + 1) % 120);
        first.close();
        client = shard.openClient(ClientOptions.DEFAULT);
        assertThat(append("a").getProducerState().nextSequence()).isEqualTo(2);
    }

    @Test
    void explicitResubmissionReturnsTheOriginalIndexes() throws Exception {
        ProducerStream stream = client.lockStream(ProducerStream.FIRST_RESERVED_STREAM);
        shard.addEntries(stream.getId(), createEntries("a", "b"));
        shard.addEntries(OTHER_PRODUCER, createEntries("other"));
        Producer producer = stream.openProducer(0, ProducerState.INITIAL);
        List<CompletableFuture<SavedEntry>> results = new ArrayList<>();
        for (Entry entry : createEntries("a", "b", "c")) {
            results.add(producer.append(results.size(), entry));
        }
        assertThat(results).extracting(result -> result.join().getIndex()).containsExactly(0L, 1L, 3L);
        assertThatThrownBy(() -> producer.append(7, createEntry("d"))).hasMessage("sequence is 7; expected 3");
    }

    @Test
    void explicitSequenceWithOtherBytesFails() throws Exception {
        shard.addEntries(firstProducer, createEntries("a", "b"));
        Producer producer = client.lockStream(firstProducer.stream()).openProducer(0, ProducerState.INITIAL);
        CompletableFuture<SavedEntry> same = producer.append(0, createEntry("a"));
        AppendException failure = awaitFailure(producer.append(1, createEntry("different")));
        assertThat(same.get().getIndex()).isZero();
        assertThat(failure.getReason()).isEqualTo(Reason.CONFLICT);
        assertThat(failure.mayBeSaved()).isFalse();
    }

    @Test
    void clientThatReachesNoNodeReadsTheConfigurationsAgain() throws Exception {
        client.prepareAppends().get();
        for (int member = 1; member < MockShard.MEMBER_COUNT; member++) {
            shard.freezeMember(member);
        }
        shard.moveMember(0);
        GenesisFile.write(shard.getConfigFile().resolveSibling("genesis.json"), shard.chain);

        assertThat(append("a").getIndex()).isZero();
    }

    @Test
    void newEpochIsLearnedVerifiedAndKept() throws Exception {
        shard.chain = shard.network.createSuccessor(shard.chain.getNewest().members(), List.of());
        Configuration forged = new Configuration(
                1, shard.chain.getGenesisHash(), 1, shard.chain.getNewest().members(), List.of(), List.of());
        setLie(
                0,
                Response.NewConfiguration.class,
                honest -> new Response.NewConfiguration(
                        new SignedConfiguration(forged, honest.configuration().signatures())));
        assertThat(append("a").getCheckpoint().checkpoint().epoch()).isEqualTo(1);
        assertThat(shard.appendTargets.getLast()).isNotZero();
        assertThat(ClientConfig.read(shard.getConfigFile()).getConfigurations().getNewest())
                .isEqualTo(shard.chain.getNewest());
    }

    @Test
    void copiesOfASpoolShareOnlyTheEntriesFromBeforeTheCopy() throws Exception {
        ProducerStream stream = client.lockFreeStream();
        ProducerState copiedState = stream.fetchState(0).get();
        for (int copy = 0; copy < 2; copy++) {
            try (Producer producer = stream.openProducer(0, copiedState)) {
                producer.append(0, createEntry("spooled")).get();
            }
            try (Producer producer = stream.openProducer(0, stream.fetchState(0).get())) {
                producer.append(producer.getNextSequence(), createEntry("new")).get();
            }
        }
        assertThat(shard.getTexts()).containsExactly("spooled", "new", "new");
    }
}
