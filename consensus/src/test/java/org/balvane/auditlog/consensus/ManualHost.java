package org.balvane.auditlog.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.TestReports;
import org.jspecify.annotations.Nullable;

/** A host and a disk on a clock that the test advances. The disk keeps nothing. */
public final class ManualHost implements ReplicaHost, ReplicaStore, ReplicaListener {
    private record Event(long dueMillis, long sequence, Runnable callback) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueMillis).thenComparingLong(Event::sequence));
    private final BiConsumer<MemberSet, Message> network;
    private long timeMillis;
    private long nextSequence;
    private long diskStallEndMillis;

    public ManualHost(BiConsumer<MemberSet, Message> network) {
        this.network = network;
    }

    public void runFor(long durationMillis) {
        long endMillis = timeMillis + durationMillis;
        while (!events.isEmpty() && events.element().dueMillis() <= endMillis) {
            Event event = events.remove();
            timeMillis = Math.max(timeMillis, event.dueMillis());
            event.callback().run();
        }
        timeMillis = endMillis;
    }

    /** Advances the clock without running any event. */
    public void pauseProcess(long durationMillis) {
        timeMillis += durationMillis;
    }

    public void stallDisk(long durationMillis) {
        diskStallEndMillis = timeMillis + durationMillis;
    }

    @Override
    public long getTimeMillis() {
        return timeMillis;
    }

    @Override
    public long getWallClockMillis() {
        return TestReports.START_MILLIS + timeMillis;
    }

    @Override
    public void send(MemberSet recipients, Message message) {
        schedule(0, () -> network.accept(recipients, message));
    }

    @Override
    public Bytes generateSecret() {
        return Bytes.wrap(new byte[32]);
    }

    @Override
    public void schedule(long delayMillis, Runnable callback) {
        events.add(new Event(timeMillis + delayMillis, nextSequence++, callback));
    }

    @Override
    public <T> void compute(Supplier<T> task, Consumer<T> callback) {
        schedule(0, () -> callback.accept(task.get()));
    }

    @Override
    public void writeBlock(Block block, Runnable onDurable) {
        syncDisk(onDurable);
    }

    @Override
    public void writeVoteState(Bytes voteState, Runnable onDurable) {
        syncDisk(onDurable);
    }

    @Override
    public void writeRetainedHeaders(RetainedHeaders headers, Runnable onDurable) {
        syncDisk(onDurable);
    }

    @Override
    public void commit(List<Block> blocks, CertifiedHeader certified, Supplier<Snapshot> snapshot) {}

    @Override
    public void installSnapshot(Snapshot snapshot, Runnable onDurable) {
        syncDisk(onDurable);
    }

    @Override
    public void readBlock(long height, Consumer<@Nullable Block> callback) {
        schedule(0, () -> callback.accept(null));
    }

    @Override
    public void readSignedHeader(long height, Consumer<@Nullable SignedHeader> callback) {
        schedule(0, () -> callback.accept(null));
    }

    @Override
    public void readHeaders(long firstHeight, int blockCount, Consumer<@Nullable CertifiedRange> callback) {
        schedule(0, () -> callback.accept(null));
    }

    @Override
    public void onCheckpoint(List<Block> blocks, CertifiedHeader certified, LedgerState state) {}

    @Override
    public void onEvidence(Evidence evidence) {}

    @Override
    public void onConfigurations(ConfigurationChain configurations) {}

    @Override
    public void onTermChange(TermChange change) {}

    @Override
    public void onWarning(Warning warning, int member, String detail) {}

    private void syncDisk(Runnable onDurable) {
        schedule(Math.max(0, diskStallEndMillis - timeMillis), onDurable);
    }
}
