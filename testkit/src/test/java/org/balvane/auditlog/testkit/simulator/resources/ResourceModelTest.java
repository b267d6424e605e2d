package org.balvane.auditlog.testkit.simulator.resources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.VoteRequest;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.EventLoop;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.datagram.Protection;
import org.balvane.auditlog.transport.mesh.TrafficClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The models of links, transport and processors, between two processes without replicas. */
final class ResourceModelTest {
    private static final int LINK_MEGABITS = 100;
    private static final double LINK_BYTES_PER_SECOND = 12.5e6;

    private final EventLoop loop = new EventLoop();
    private ResourceModel model;
    private RecordingHost sender;
    private RecordingHost recipient;

    @Test
    void fullQueueDropsSmallPacketsToo() {
        LinkQueue queue = new LinkQueue(new ResourceProfile(8, 20, 70, 0, 1));

        assertThat(queue.enqueue(0, new PacketTrain(30, 1000)).packetCount()).isEqualTo(20);
        assertThat(queue.enqueue(0, new PacketTrain(1, 100)).packetCount()).isZero();
        assertThat(queue.enqueue(5, new PacketTrain(30, 1000)).packetCount()).isEqualTo(5);
        assertThat(queue.getDroppedPacketCount()).isEqualTo(36);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0.02, 0", "0.05, 0", "0.02, 4"})
    void streamFillsTheNarrowerLinkAndKeepsOrder(double lossRate, int narrowMember) {
        connectHosts(lossRate);
        model.setLinkMegabits(MemberSet.of(narrowMember), 16);
        List<Message> sent = new ArrayList<>();
        for (int i = 0; i < 160; i++) {
            EncodedMessage message = createMessage(100_000);
            sent.add(message.message());
            sender.mesh.sendOnStream(recipient.mesh, TrafficClass.FORWARD, message);
        }

        // The messages alone take 8 s at 16 Mbit/s.
        loop.runFor(8000);
        assertThat(recipient.messages).hasSizeBetween(120, 152);
        loop.runFor(4000);
        assertThat(recipient.messages)
                .zipSatisfy(sent, (actual, expected) -> assertThat(actual).isSameAs(expected));
    }

    /** Nine fragments at 2% loss: 16.6% of the batches lack one, and with one parity fragment 1.6% lack two. */
    @ParameterizedTest
    @CsvSource({"NONE, 1600, 1730", "LIGHT, 1945, 1990", "RELIABLE, 2000, 2000"})
    void parityDeterminesTheLossOfMessages(Protection protection, int minCount, int maxCount) {
        connectHosts(0.02);
        for (int i = 0; i < 2000; i++) {
            assertThat(sender.mesh.getPeer(recipient.mesh).datagrams().trySend(createMessage(12_500), protection))
                    .isTrue();
            loop.runFor(10);
        }
        loop.runFor(1000);

        assertThat(recipient.messages).hasSizeBetween(minCount, maxCount);
    }

    @Test
    void overloadTripsTheBreakerAndOverflowsTheSendQueue() {
        connectHosts(0);
        model.setLinkMegabits(MemberSet.of(0), 25);
        loop.repeat(1, () -> sender.mesh.send(recipient.mesh, createMessage(12_500)));
        loop.runFor(5000);

        assertThat(model.getCounters().get(Counter.BREAKER_TRIPS)).isPositive();
        assertThat(model.getCounters().get(Counter.DROPPED_MESSAGES)).isPositive();
    }

    @Test
    void competingFlowAloneFillsItsLink() {
        connectHosts(0.02);
        CompetingFlow flow = model.startCompetingFlow(0);
        loop.runFor(20_000);

        assertThat(flow.getDeliveredBytes() / (20 * LINK_BYTES_PER_SECOND)).isBetween(0.9, 1.0);
    }

    @Test
    void tasksWaitForASlowEventLoop() {
        connectHosts(0);
        sender.processor.setSpeed(0.25);
        long startMillis = loop.getTimeMillis();
        List<Long> delays = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            sender.execute(() -> {
                delays.add(loop.getTimeMillis() - startMillis);
                sender.processor.chargeEventLoop(2.5);
            });
        }
        loop.runFor(100);

        assertThat(delays).containsExactly(0L, 10L, 20L);
    }

    /** Members 0 and 4 are 70 ms apart. Waits until probes have opened the datagram path. */
    private void connectHosts(double lossRate) {
        model = new ResourceModel(
                new ResourceProfile(LINK_MEGABITS, 100, 70, lossRate, 1), 5, loop, new SplittableRandom(1));
        sender = new RecordingHost(0);
        recipient = new RecordingHost(4);
        sender.mesh.getPeer(recipient.mesh);
        loop.runFor(2000);
    }

    private static EncodedMessage createMessage(int length) {
        return new EncodedMessage(new VoteRequest(), Bytes.wrap(new byte[length]));
    }

    private final class RecordingHost implements MeshModel.Host {
        final List<Message> messages = new ArrayList<>();
        final Processor processor = new Processor(model, () -> 0);
        final MeshModel mesh = new MeshModel(model, this, processor, 4);
        private final int member;

        RecordingHost(int member) {
            this.member = member;
        }

        @Override
        public int getMember() {
            return member;
        }

        @Override
        public int getEndpoint() {
            return member;
        }

        @Override
        public boolean isRunning() {
            return true;
        }

        @Override
        public boolean canReach(MeshModel.Host other) {
            return true;
        }

        @Override
        public int getExtraDelayMillis() {
            return 0;
        }

        @Override
        public void execute(Runnable action) {
            processor.execute(action);
        }

        @Override
        public void schedule(long delayMillis, Runnable action) {
            loop.schedule(delayMillis, () -> execute(action));
        }

        @Override
        public void deliver(int from, Message message) {
            messages.add(message);
        }
    }
}
