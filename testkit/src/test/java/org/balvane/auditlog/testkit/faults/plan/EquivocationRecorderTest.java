package org.balvane.auditlog.testkit.faults.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.ReplicaHost;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Simulation;
import org.junit.jupiter.api.Test;

final class EquivocationRecorderTest {
    private static final long TIME_MILLIS = 7000;
    private static final Signature SIGNATURE = new Signature(Bytes.wrap(new byte[Signature.LENGTH]));
    private static final Hash FORGED_HASH = new Hash(5, 6, 7, 8);
    private static final BlockHeader HEADER = createHeader();

    private final List<Event> history = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();
    private boolean hasLied = true;
    private final EquivocationRecorder recorder = new EquivocationRecorder(
            HEADER.leader(),
            new FakeHost(),
            signed -> !signed.header().parentHash().equals(FORGED_HASH),
            () -> hasLied,
            history::add);

    private final class FakeHost implements ReplicaHost {
        @Override
        public long getTimeMillis() {
            return 0;
        }

        @Override
        public Bytes generateSecret() {
            return Bytes.wrap(new byte[32]);
        }

        @Override
        public long getWallClockMillis() {
            return TIME_MILLIS;
        }

        @Override
        public void send(MemberSet recipients, Message message) {}

        @Override
        public void schedule(long delayMillis, Runnable callback) {
            timers.add(callback);
        }

        @Override
        public <T> void compute(Supplier<T> task, Consumer<T> callback) {
            throw new UnsupportedOperationException();
        }
    }

    @Test
    void recordsNothingWithoutTwoAuthenticHeaders() {
        sendProposal(HEADER.parentHash(), 4);
        sendProposal(HEADER.parentHash(), 5);
        sendProposal(FORGED_HASH, 6);
        timers.forEach(Runnable::run);
        assertThat(history).isEmpty();
    }

    @Test
    void recordsADefectIfAReplicaEquivocatesWithoutALie() {
        hasLied = false;
        sendProposal(HEADER.parentHash(), 4);
        sendProposal(new Hash(1, 2, 3, 4), 5);
        timers.forEach(Runnable::run);
        assertThat(history).singleElement().isInstanceOf(Event.Defect.class);
    }

    @Test
    void recordsConflictingProposalsOnce() {
        int leader = HEADER.leader();
        sendProposal(HEADER.parentHash(), 4);
        sendProposal(new Hash(1, 2, 3, 4), 5);
        sendProposal(HEADER.parentHash(), 6);
        sendProposal(HEADER.parentHash(), 7); // Nothing is heard from this member.
        List.of(4, 5, 6).forEach(recorder::observeIncoming);
        timers.forEach(Runnable::run);
        assertThat(history)
                .containsExactly(
                        new Event.Fault(leader, FaultKind.EQUIVOCATED, true, List.of(), TIME_MILLIS, TIME_MILLIS),
                        new Event.Fault(leader, FaultKind.EQUIVOCATED, false, List.of(), TIME_MILLIS, TIME_MILLIS),
                        new Event.Equivocation(leader, TIME_MILLIS, List.of(List.of(4, 6), List.of(5))));
    }

    private static BlockHeader createHeader() {
        Simulation simulation = new Simulation(new Settings(1, 4));
        SimulatedShard shard = simulation.getShards().getFirst();
        assertThat(simulation.runUntil(shard::hasNewReceipt, 60_000)).isTrue();
        return shard.getNewestHeader();
    }

    private void sendProposal(Hash parentHash, int recipient) {
        BlockHeader header = new BlockHeader(
                HEADER.origin(),
                HEADER.leadership(),
                HEADER.height(),
                parentHash,
                HEADER.payload(),
                HEADER.summary(),
                HEADER.handover());
        recorder.send(MemberSet.of(recipient), new Proposal(new SignedHeader(header, SIGNATURE), Bytes.EMPTY));
    }
}
