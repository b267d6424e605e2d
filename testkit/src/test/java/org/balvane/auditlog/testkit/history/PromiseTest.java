package org.balvane.auditlog.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.loadgen.history.Event;
import org.balvane.auditlog.loadgen.history.HistoryWriter;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.StoreListener;
import org.balvane.auditlog.testkit.faults.disk.DataFiles;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants one violation at a time in a correct record of 45 members, and expects exactly its checker to object. */
final class PromiseTest {
    private static final TestCluster CLUSTER = new TestCluster(45, 1);
    private static final long SECOND = Duration.ofSeconds(1).toNanos() / 1000;
    private static final int LEADER = 3;

    private static final StoreListener LISTENER = new StoreListener() {
        @Override
        public void onFailure(IOException failure) {
            throw new AssertionError(failure);
        }

        @Override
        public void onDamage(String description) {
            throw new AssertionError(description);
        }
    };

    @TempDir
    private Path directory;

    private final TestChain chain = new TestChain(CLUSTER, 0);
    private final List<Event> events = new ArrayList<>();
    private final List<NodeLog> logs = new ArrayList<>();
    private final ReferenceLog reference = new ReferenceLog();

    /** Entries 0 to 2 are at heights 2 to 4. Entry i is sent at second i and saved half a second later. */
    @BeforeEach
    void createCorrectRecord() {
        chain.startTerm(LEADER);
        for (int index = 0; index < 3; index++) {
            chain.appendEntries(1, 40);
        }
        chain.getBlocks().forEach(reference::addBlock);
        logs.add(createLog(0, chain.getBlocks()));
        logs.add(createLog(1, chain.getBlocks().subList(0, 2)));
        events.add(createConditions(0, 45));
        for (int index = 0; index < 3; index++) {
            events.add(createSaved(index, addCheckpoint(index + 2, 31), index * SECOND + SECOND / 2));
        }
        events.add(createRead(0, 3 * SECOND, 0, true, 4));
    }

    @Test
    void correctRecordPassesEveryChecker() throws IOException {
        assertThat(findViolatedPromises()).isEmpty();
    }

    @Test
    void p1CatchesQuorumOf29() throws IOException {
        addCheckpoint(4, 29);
        assertThat(findViolatedPromises()).containsExactly(Promise.P1);
    }

    @Test
    void p1CatchesSignaturesOfAnotherCheckpoint() throws IOException {
        addCheckpoint("4", getCheckpoint(4), chain.certify(3).signatures());
        assertThat(findViolatedPromises()).containsExactly(Promise.P1);
    }

    @Test
    void p2CatchesLostEntry() throws IOException {
        reference.entryHashes.removeLast();
        assertThat(findViolatedPromises()).containsExactly(Promise.P2);
    }

    @Test
    void p2CatchesMovedEntry() throws IOException {
        reference.entryHashes.add(1, Hash.ZERO);
        assertThat(findViolatedPromises()).containsExactly(Promise.P2);
    }

    @Test
    void p2CatchesRepeatedEntry() throws IOException {
        reference.entryHashes.add(reference.entryHashes.getFirst());
        assertThat(findViolatedPromises()).containsExactly(Promise.P2);
    }

    @Test
    void p2CatchesLoggedEntryThatWasReportedAsNotSaved() throws IOException {
        reference.entryHashes.add(Hash.ZERO);
        events.add(new Event.Unconfirmed(0, 0, SECOND, Hash.ZERO.toString(), false, "overloaded"));
        assertThat(findViolatedPromises()).containsExactly(Promise.P2);
    }

    @Test
    void p3CatchesForkedLog() throws IOException {
        TestChain fork = new TestChain(CLUSTER, 0);
        fork.startTerm(LEADER + 1);
        logs.add(createLog(2, fork.getBlocks()));
        assertThat(findViolatedPromises()).containsExactly(Promise.P3);
    }

    @Test
    void p3CatchesWrongEntryInAnHonestRead() throws IOException {
        events.add(new Event.Read(7, 0, 3 * SECOND, 3 * SECOND, 0, true, "4", 1, List.of(Hash.ZERO.toString())));
        assertThat(findViolatedPromises()).containsExactly(Promise.P3);
        events.add(new Event.Liar(7));
        assertThat(findViolatedPromises()).isEmpty();
    }

    @Test
    void p4CatchesAlteredSegment() throws IOException {
        Path data = directory.resolve("data");
        LogStore.initialize(data, chain.getOrigin(), 2);
        try (LogStore store = LogStore.open(data, chain.getOrigin(), 2, LogStore.DEFAULT_SEGMENT_BYTES, LISTENER)) {
            chain.getBlocks().forEach(block -> store.writeBlock(block, () -> {}));
            store.commit(chain.certify(4), () -> chain.createSnapshot(4));
        }
        logs.add(NodeLog.read(2, data, CLUSTER.chain));
        assertThat(logs.getLast().getHeight()).isEqualTo(4);
        assertThat(findViolatedPromises()).isEmpty();

        new DataFiles(data).flipBit();
        logs.add(NodeLog.read(2, data, CLUSTER.chain));
        assertThat(findViolatedPromises()).containsExactly(Promise.P4);
    }

    @Test
    void p5CatchesReadWithoutConfirmation() throws IOException {
        events.add(createRead(0, 2 * SECOND, 0, true, 3));
        events.add(createRead(0, 3 * SECOND, 2, false, 3));
        assertThat(findViolatedPromises()).isEmpty();
        events.add(createRead(0, 3 * SECOND, 0, true, 3));
        assertThat(findViolatedPromises()).containsExactly(Promise.P5);
    }

    @Test
    void p5CatchesReadBehindThePresentedReceipt() throws IOException {
        events.add(createRead(0, 0, 3, false, 3));
        assertThat(findViolatedPromises()).containsExactly(Promise.P5);
    }

    @Test
    void p6CatchesEquivocationWithoutProof() throws IOException {
        events.addAll(List.of(new Event.Liar(9), new Event.Equivocation(9)));
        assertThat(findViolatedPromises()).containsExactly(Promise.P6);
        reference.addBlock(chain.appendRecords(List.of(chain.createEvidence(9))));
        assertThat(findViolatedPromises()).isEmpty();
    }

    @Test
    void p6CatchesBanOfAnHonestMember() throws IOException {
        reference.addBlock(chain.appendRecords(List.of(chain.createEvidence(9))));
        assertThat(findViolatedPromises()).containsExactly(Promise.P6);
    }

    @Test
    void p6CatchesBannedLeader() throws IOException {
        events.add(new Event.Liar(LEADER));
        reference.headers.replaceAll(header -> {
            LedgerSummary old = header.summary();
            LedgerSummary summary = new LedgerSummary(
                    old.treeSize(),
                    old.treeRoot(),
                    old.stateHash(),
                    old.timeMillis(),
                    old.window(),
                    old.eligible(),
                    MemberSet.of(LEADER));
            return new BlockHeader(
                    header.origin(),
                    header.leadership(),
                    header.height(),
                    header.parentHash(),
                    header.payload(),
                    summary,
                    header.handover());
        });
        assertThat(findViolatedPromises()).containsExactly(Promise.P6);
    }

    @Test
    void p7CatchesReceiptFromSideOf30() throws IOException {
        events.addAll(List.of(createConditions(SECOND, 31), createConditions(2 * SECOND, 45)));
        assertThat(findViolatedPromises()).isEmpty();
        events.add(createConditions(SECOND, 30));
        assertThat(findViolatedPromises()).containsExactly(Promise.P7);
    }

    @Test
    void p7CatchesDefaultReadFromTheSmallSide() throws IOException {
        events.addAll(List.of(
                createConditions(3 * SECOND, 31),
                createRead(40, 4 * SECOND, 0, true, 4),
                createConditions(5 * SECOND, 45)));
        assertThat(findViolatedPromises()).containsExactly(Promise.P7);
    }

    @Test
    void p8CatchesQuorumThatDoesNotResume() throws IOException {
        events.add(new Event.Unconfirmed(0, 0, 5 * SECOND, Hash.ZERO.toString(), true, "timeout"));
        events.addAll(List.of(createConditions(4 * SECOND, 30), createConditions(16 * SECOND, 45)));
        assertThat(findViolatedPromises()).isEmpty();
        events.add(createConditions(4 * SECOND, 31));
        assertThat(findViolatedPromises()).containsExactly(Promise.P8);
    }

    @Test
    void p8CatchesOneMemberThatWaitsWhileOthersAreServed() throws IOException {
        events.add(new Event.Unconfirmed(7, 0, SECOND, Hash.ZERO.toString(), true, "timeout"));
        events.add(createConditions(12 * SECOND, 45));
        assertThat(findViolatedPromises()).containsExactly(Promise.P8);
        events.add(new Event.Liar(7));
        assertThat(findViolatedPromises()).isEmpty();
    }

    @Test
    void p8CatchesWaitThatSpansTheEndOfAFault() throws IOException {
        events.add(new Event.Unconfirmed(0, 0, 5 * SECOND, Hash.ZERO.toString(), true, "timeout"));
        events.addAll(List.of(
                createConditions(4 * SECOND, 31),
                createConditions(10 * SECOND, 45),
                createConditions(16 * SECOND, 45)));
        assertThat(findViolatedPromises()).containsExactly(Promise.P8);
    }

    private List<Promise> findViolatedPromises() throws IOException {
        Path file = directory.resolve("history.jsonl");
        try (HistoryWriter writer = new HistoryWriter(file, CLUSTER.chain.getGenesisHash())) {
            events.forEach(writer::write);
        }
        ShardRecord record =
                new ShardRecord(CLUSTER.chain, 0, History.read(List.of(file), CLUSTER.chain, 0), logs, reference, 0);
        return Arrays.stream(Promise.values())
                .filter(promise -> promise.check(record).hasViolations())
                .toList();
    }

    private Checkpoint getCheckpoint(int height) {
        return chain.getBlock(height).header().toCheckpoint();
    }

    private String addCheckpoint(int height, int signerCount) {
        Checkpoint checkpoint = getCheckpoint(height);
        return addCheckpoint(
                Integer.toString(height), checkpoint, CLUSTER.sign(checkpoint.getSignedMessage(), signerCount));
    }

    private String addCheckpoint(String id, Checkpoint checkpoint, MemberSignatures signatures) {
        events.add(new Event.Certificate(
                id, new CertifiedCheckpoint(checkpoint, signatures).encode().toBase64()));
        return id;
    }

    private Event createSaved(int index, String checkpoint, long completedUs) {
        return new Event.Saved(0, 0, index * SECOND, completedUs, reference.findEntryHash(index), index, checkpoint);
    }

    private Event createRead(int node, long timeUs, long presentedTreeSize, boolean confirmed, int height) {
        return new Event.Read(
                node,
                0,
                timeUs,
                timeUs + 1,
                presentedTreeSize,
                confirmed,
                Integer.toString(height),
                0,
                List.of(reference.findEntryHash(0)));
    }

    /** Splits off the members from {@code largerSideSize}. */
    private static Event createConditions(long timeUs, int largerSideSize) {
        List<Integer> larger = IntStream.range(0, largerSideSize).boxed().toList();
        return new Event.Conditions(
                0,
                timeUs,
                List.of(larger, IntStream.range(largerSideSize, 45).boxed().toList()),
                larger,
                "split");
    }

    private NodeLog createLog(int member, List<Block> blocks) {
        NavigableMap<Long, BlockHeader> headers = new TreeMap<>();
        blocks.forEach(block -> headers.put(block.header().height(), block.header()));
        return new NodeLog(member, directory, List.of(), headers);
    }
}
