package org.balvane.auditlog.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.balvane.auditlog.checker.proof.Epoch;
import org.balvane.auditlog.checker.verdict.HistoryCheck;
import org.balvane.auditlog.checker.verdict.Promise;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.receipt.SignedNote;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.history.HistoryFile;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.loadgen.HistoryWriter;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.StoreListener;
import org.balvane.auditlog.testkit.faults.disk.DataFiles;
import org.balvane.auditlog.testkit.faults.probe.ReadProbe;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one violation at a time in a correct history and logs of 45 members, and expects exactly its promise to fail. */
final class PromiseTest {
    private static final int MEMBER_COUNT = 45;
    private static final int QUORUM = 31;
    private static final TestCluster CLUSTER = new TestCluster(MEMBER_COUNT, 1);
    private static final long SECOND = 1_000_000;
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
    private final List<Entry> entries = chain.createEntries(4, 40);
    private final List<Event> events = new ArrayList<>();
    private final List<Path> logDirectories = new ArrayList<>();
    private long clockErrorMillis;

    /** Entries 0 to 2 are at heights 2 to 4. Entry i is sent at second i and saved half a second later. */
    @BeforeEach
    void createCorrectRecord() throws IOException {
        GenesisFile.write(directory.resolve("genesis.json"), CLUSTER.chain);
        chain.startTerm(LEADER);
        for (int index = 0; index < 3; index++) {
            appendEntry(index);
            addCheckpoint(index + 2, sign(index + 2, QUORUM));
            events.add(createSaved(index, index));
            writeLog(chain);
        }
        events.add(createRead(0, 3 * SECOND, 0, true, 4, 0));
    }

    @Test
    void correctRecordPassesEveryChecker() throws IOException {
        assertThat(findViolatedPromises()).isEmpty();
    }

    @Test
    void p1CatchesQuorumOf29() throws IOException {
        addCheckpoint(4, sign(4, 29));
        assertThat(findViolatedPromises()).containsExactly(Promise.P1);
    }

    @Test
    void p1CatchesSignaturesOfAnotherCheckpoint() throws IOException {
        addCheckpoint(4, sign(3, QUORUM));
        assertThat(findViolatedPromises()).containsExactly(Promise.P1);
    }

    @Test
    void p2CatchesLostEntry() throws IOException {
        appendEntry(3);
        addCheckpoint(5, sign(5, QUORUM));
        events.add(createSaved(3, 3));
        // The log lacks the receipt's checkpoint too.
        assertThat(findViolatedPromises()).containsExactly(Promise.P2, Promise.P3);
        writeLog(chain);
        assertThat(findViolatedPromises()).isEmpty();
    }

    @Test
    void p2CatchesMovedEntry() throws IOException {
        events.removeAll(List.of(createSaved(1, 1), createSaved(2, 2)));
        events.addAll(List.of(createSaved(2, 1), createSaved(1, 2)));
        assertThat(findViolatedPromises()).containsExactly(Promise.P2);
    }

    @Test
    void p2CatchesTwoReceiptsForOneIndexWithoutLogs() throws IOException {
        logDirectories.clear();
        assertThat(findViolatedPromises()).isEmpty();
        events.add(createSaved(3, 2));
        assertThat(findViolatedPromises()).containsExactly(Promise.P2);
    }

    @Test
    void exactlyOnceCatchesRepeatedEntry() throws IOException {
        appendEntry(0);
        writeLog(chain);
        assertThat(findViolatedPromises()).containsExactly(Promise.EXACTLY_ONCE);
    }

    @Test
    void exactlyOnceCatchesLoggedEntryThatWasReportedAsNotSaved() throws IOException {
        appendEntry(3);
        writeLog(chain);
        events.add(new Event.Unconfirmed(0, 0, SECOND, hashEntry(3), false, "overloaded"));
        assertThat(findViolatedPromises()).containsExactly(Promise.EXACTLY_ONCE);
    }

    @Test
    void p3CatchesForkedLog() throws IOException {
        TestChain fork = new TestChain(CLUSTER, 0);
        fork.startTerm(LEADER + 1);
        fork.appendEntries(1, 40);
        writeLog(fork);
        assertThat(findViolatedPromises()).containsExactly(Promise.P3);
    }

    @Test
    void p3CatchesWrongEntryInAnHonestRead() throws IOException {
        events.add(createRead(7, 3 * SECOND, 0, true, 4, 1));
        assertThat(findViolatedPromises()).containsExactly(Promise.P3);
        addLiar(7);
        assertThat(findViolatedPromises()).isEmpty();
    }

    @Test
    void p4CatchesAlteredSegment() throws IOException {
        writeLog(chain);
        new DataFiles(logDirectories.getLast(), directory.resolve("backup")).flipBit();
        assertThat(findViolatedPromises()).containsExactly(Promise.P4);
    }

    @Test
    void p5CatchesReadWithoutConfirmation() throws IOException {
        events.add(createRead(0, 2 * SECOND, 0, true, 3, 0));
        events.add(createRead(0, 3 * SECOND, 2, false, 3, 0));
        assertThat(findViolatedPromises()).isEmpty();
        events.add(createRead(0, 2 * SECOND + SECOND / 2 + 1, 0, true, 3, 0));
        assertThat(findViolatedPromises()).containsExactly(Promise.P5);
        clockErrorMillis = 1;
        assertThat(findViolatedPromises()).isEmpty();
    }

    @Test
    void p5CatchesReadBehindThePresentedReceipt() throws IOException {
        events.add(createRead(0, 2 * SECOND, 3, false, 3, 0));
        assertThat(findViolatedPromises()).containsExactly(Promise.P5);
    }

    @Test
    void p6CatchesEquivocationWithoutProof() throws IOException {
        addLiar(9);
        events.add(new Event.ExpectedBan(9));
        assertThat(findViolatedPromises()).containsExactly(Promise.P6);
        convictMember(9);
        assertThat(findViolatedPromises()).isEmpty();
    }

    @Test
    void p6CatchesBanOfAnHonestMember() throws IOException {
        convictMember(9);
        assertThat(findViolatedPromises()).containsExactly(Promise.P6);
    }

    @ParameterizedTest
    @CsvSource({"8, true, false", "9, true, true", "8, false, true"})
    void p6CatchesBannedLeaderAndLiftedBan(int nextLeader, boolean isStillBanned, boolean isViolation)
            throws IOException {
        addLiar(9);
        convictMember(9);
        Block valid = chain.startTerm(8);
        LedgerSummary old = valid.header().summary();
        BlockHeader header = new BlockHeader(
                chain.getOrigin(),
                new Leadership(0, 2, nextLeader, 0, chain.getHeight()),
                chain.getHeight(),
                valid.header().parentHash(),
                valid.header().payload(),
                new LedgerSummary(
                        old.treeSize(),
                        old.treeRoot(),
                        old.stateHash(),
                        old.timeMillis(),
                        old.window(),
                        old.eligible(),
                        isStillBanned ? old.banned() : MemberSet.EMPTY),
                Handover.NONE);
        List<Block> blocks = new ArrayList<>(chain.getBlocks());
        blocks.set(
                blocks.size() - 1,
                Block.parse(
                        SignedHeader.sign(header, CLUSTER.signingKeys.get(nextLeader)),
                        valid.payload().encode()));
        writeLog(chain, blocks);
        assertThat(findViolatedPromises()).isEqualTo(isViolation ? Set.of(Promise.P6) : Set.of());
    }

    @ParameterizedTest
    @CsvSource({"0, 31, false", "0, 30, true", "1, 45, true"})
    void p7CatchesReceiptWhoseSignersWereNotConnected(int sideStart, int sideEnd, boolean isViolation)
            throws IOException {
        addPartition(sideStart, sideEnd, 900, 1900);
        assertThat(findViolatedPromises()).isEqualTo(isViolation ? Set.of(Promise.P7) : Set.of());
    }

    @Test
    void p7CatchesDefaultReadFromTheSmallSide() throws IOException {
        addPartition(0, QUORUM, 3000, 5000);
        events.add(createRead(40, 4 * SECOND, 0, true, 4, 0));
        assertThat(findViolatedPromises()).containsExactly(Promise.P7);
    }

    /** Member 40 is on the small side, but its client reaches the quorum. The end of the fault does not restart the 10 s. */
    @ParameterizedTest
    @CsvSource({"0, 30, 16000, false", "0, 31, 16000, true", "0, 31, 10000, true", "40, 31, 16000, true"})
    void p8CatchesQuorumThatDoesNotResume(int member, int sideSize, long healMillis, boolean isViolation)
            throws IOException {
        addPartition(0, sideSize, 4000, healMillis);
        addWait(member, 5 * SECOND, 16 * SECOND);
        assertThat(findViolatedPromises()).isEqualTo(isViolation ? Set.of(Promise.P8) : Set.of());
    }

    @Test
    void p8CatchesOneMemberThatWaitsWhileOthersAreServed() throws IOException {
        addWait(7, SECOND, 12 * SECOND);
        assertThat(findViolatedPromises()).containsExactly(Promise.P8);
        addLiar(7);
        assertThat(findViolatedPromises()).isEmpty();
    }

    private Set<Promise> findViolatedPromises() throws IOException {
        Path file = directory.resolve("history.jsonl");
        try (HistoryWriter writer = new HistoryWriter(file, CLUSTER.chain.getGenesisHash())) {
            events.forEach(writer::write);
        }
        Epoch genesis = Epoch.readGenesis(directory.resolve("genesis.json"));

        return new HistoryCheck(genesis, 0, HistoryFile.readFile(file, _ -> true), logDirectories, clockErrorMillis)
                .getFindings()
                .getViolatedPromises();
    }

    private void writeLog(TestChain source) throws IOException {
        writeLog(source, source.getBlocks());
    }

    private void writeLog(TestChain source, List<Block> blocks) throws IOException {
        int member = logDirectories.size();
        Path data = directory.resolve("data-" + member);
        logDirectories.add(data);
        LogStore.initialize(data, source.getOrigin(), member);
        BlockHeader last = blocks.getLast().header();
        try (LogStore store =
                LogStore.open(data, source.getOrigin(), member, LogStore.DEFAULT_SEGMENT_BYTES, LISTENER)) {
            blocks.forEach(block -> store.writeBlock(block, () -> {}));
            store.commit(
                    new CertifiedHeader(last, CLUSTER.sign(last.toCheckpoint().getSignedMessage(), QUORUM)),
                    () -> source.createSnapshot(source.getHeight()));
        }
    }

    private void appendEntry(int number) {
        chain.appendEntries(new ProducerId(0, 0, 0), List.of(entries.get(number)));
    }

    private void convictMember(int member) throws IOException {
        chain.appendRecords(List.of(chain.createEvidence(member)));
        writeLog(chain);
    }

    private String hashEntry(int number) {
        return Hash.compute(entries.get(number).data()).toString();
    }

    private Checkpoint getCheckpoint(int height) {
        return chain.getBlock(height).header().toCheckpoint();
    }

    private MemberSignatures sign(int height, int signerCount) {
        return CLUSTER.sign(getCheckpoint(height).getSignedMessage(), signerCount);
    }

    private void addCheckpoint(int height, MemberSignatures signatures) {
        events.add(new Event.Certificate(
                Integer.toString(height),
                new CertifiedCheckpoint(getCheckpoint(height), signatures)
                        .encode()
                        .toBase64()));
    }

    private void addLiar(int member) {
        events.add(new Event.Fault(member, FaultKind.LYING, true, List.of(), 0, 0));
    }

    /** Splits the members from {@code sideStart} to before {@code sideEnd} from the others. */
    private void addPartition(int sideStart, int sideEnd, long startMillis, long endMillis) {
        List<Integer> side = IntStream.range(sideStart, sideEnd).boxed().toList();
        IntStream.range(0, MEMBER_COUNT)
                .filter(member -> !side.contains(member))
                .forEach(member -> {
                    events.add(new Event.Fault(member, FaultKind.BLOCKED, true, side, startMillis, startMillis));
                    events.add(new Event.Fault(member, FaultKind.BLOCKED, false, List.of(), endMillis, endMillis));
                });
    }

    /** Adds an append of {@code member} that gets no receipt, and a read that extends the history to {@code endUs}. */
    private void addWait(int member, long sentUs, long endUs) {
        events.add(new Event.Unconfirmed(member, 0, sentUs, hashEntry(3), true, "timeout"));
        events.add(new Event.FailedRead(0, 0, 0, endUs, endUs, "timeout"));
    }

    private Event createSaved(int entryNumber, int index) {
        return new Event.Saved(
                0,
                0,
                index * SECOND,
                index * SECOND + SECOND / 2,
                hashEntry(entryNumber),
                index,
                Integer.toString(index + 2),
                null);
    }

    /** Returns a read that got entry 0 at {@code index}. */
    private Event createRead(int node, long timeUs, long presentedSize, boolean isConfirmed, int height, int index) {
        String note =
                SignedNote.format(new CertifiedCheckpoint(getCheckpoint(height), sign(height, QUORUM)), CLUSTER.chain);
        return new Event.Read(
                node,
                0,
                node,
                timeUs,
                timeUs + 1,
                isConfirmed,
                presentedSize,
                note,
                index,
                1,
                ReadProbe.computeDigest(entries.subList(0, 1)),
                false);
    }
}
