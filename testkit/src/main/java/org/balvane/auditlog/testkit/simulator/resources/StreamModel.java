package org.balvane.auditlog.testkit.simulator.resources;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import org.balvane.auditlog.testkit.simulator.EventLoop;
import org.balvane.auditlog.testkit.simulator.resources.FrameQueue.Slice;
import org.balvane.auditlog.testkit.simulator.resources.StreamWindow.SendState;
import org.balvane.auditlog.transport.Scheduling;

/**
 * One direction of a TCP connection: paced, limited by a window, retransmitted and delivered in order. Acknowledgements
 * use the reverse route's bandwidth and wait in its queues; their loss has no effect, since they are cumulative.
 */
final class StreamModel {
    private static final int SEGMENT_BYTES = PacketTrain.MAX_PACKET_BYTES - PacketTrain.TCP_HEADER_BYTES;
    private static final int MAX_TRAIN_PACKET_COUNT = 44;
    private static final int TRAINS_PER_WINDOW = 4;
    private static final int RECEIVE_WINDOW_BYTES = 6 << 20;
    private static final long MIN_RETRANSMISSION_TIMEOUT_MILLIS = 200;

    /** The transport replaces a connection that is silent for longer than this backoff allows. */
    private static final int MAX_BACKOFF_EXPONENT = 3;

    /** Consecutive bytes of the stream, first sent as one train. */
    private static final class Range {
        final List<Slice> slices;
        final int length;
        final PacketTrain packets;
        int missingCount;
        int timeoutCount;

        Range(List<Slice> slices) {
            this.slices = slices;
            length = slices.stream().mapToInt(Slice::length).sum();
            packets = PacketTrain.split(length, PacketTrain.TCP_HEADER_BYTES);
            missingCount = packets.packetCount();
        }
    }

    private final Route route;
    private final EventLoop loop;
    private final FrameQueue frames;
    private final StreamWindow window = new StreamWindow();
    private final Deque<Range> undelivered = new ArrayDeque<>(1);
    private final Queue<Range> retransmissions = new ArrayDeque<>(1);
    private long inFlightBytes;
    private long unreadBytes;
    private double nextSendMillis;
    private boolean isSendScheduled;
    private long newestArrivalSentMillis;

    StreamModel(Route route) {
        this.route = route;
        loop = route.model.loop;
        frames = new FrameQueue(route.model.getCounters());
    }

    void send(EncodedMessage message, long maxQueuedBytes, Scheduling scheduling) {
        frames.add(message, maxQueuedBytes, scheduling, loop.getTimeMillis());
        scheduleSend();
    }

    void dropExpiredMessages() {
        frames.dropExpiredMessages(loop.getTimeMillis());
    }

    private boolean canSend() {
        return inFlightBytes < window.getWindowBytes()
                && (!retransmissions.isEmpty() || (!frames.isEmpty() && unreadBytes < RECEIVE_WINDOW_BYTES))
                && route.areProcessesRunning();
    }

    private void scheduleSend() {
        if (!isSendScheduled && canSend()) {
            isSendScheduled = true;
            loop.schedule((long) nextSendMillis - loop.getTimeMillis(), () -> {
                isSendScheduled = false;
                if (canSend()) {
                    transmitRange(retransmissions.isEmpty() ? createRange() : retransmissions.remove());
                    scheduleSend();
                }
            });
        }
    }

    private Range createRange() {
        int packetCount =
                Math.clamp(window.getWindowBytes() / TRAINS_PER_WINDOW / SEGMENT_BYTES, 2, MAX_TRAIN_PACKET_COUNT);
        Range range = new Range(frames.removeSlices(packetCount * SEGMENT_BYTES));
        undelivered.add(range);
        unreadBytes += range.length;
        route.sender.processor.chargeEventLoop(ProcessorCosts.getSendMillis(range.packets));
        return range;
    }

    private void transmitRange(Range range) {
        long nowMillis = loop.getTimeMillis();
        PacketTrain train = range.packets.withPacketCount(range.missingCount);
        for (Slice slice : range.slices) {
            route.model.recordWireBytes(
                    slice.message().getType(), (double) train.getWireBytes() * slice.length() / range.length);
        }
        inFlightBytes += train.getWireBytes();
        nextSendMillis = Math.max(nextSendMillis, (double) nowMillis) + window.getPacingMillis(train.getWireBytes());
        SendState state = window.getSendState(nowMillis, inFlightBytes < window.getWindowBytes());
        route.transmit(train, arrived -> {
            range.missingCount -= arrived.packetCount();
            if (arrived.packetCount() > 0) {
                newestArrivalSentMillis = nowMillis;
                deliverRanges();
            }
            PacketTrain acknowledgements =
                    new PacketTrain(Math.ceilDiv(arrived.packetCount(), 2), PacketTrain.TCP_HEADER_BYTES);
            route.model.recordWireBytes("tcp-ack", (double) acknowledgements.getWireBytes());
            Route reverse = route.recipient.getPeer(route.sender).route();
            reverse.transmit(acknowledgements, _ -> readAcknowledgement(range, state, arrived));
        });
    }

    private void readAcknowledgement(Range range, SendState state, PacketTrain arrived) {
        if (arrived.packetCount() > 0) {
            inFlightBytes -= arrived.getWireBytes();
            window.recordDelivery(state, arrived.getWireBytes(), loop.getTimeMillis());
            scheduleSend();
        }
        if (range.missingCount > 0) {
            loop.schedule(computeLossDetectionMillis(range, state), () -> {
                inFlightBytes -=
                        range.packets.withPacketCount(range.missingCount).getWireBytes();
                retransmissions.add(range);
                scheduleSend();
            });
        }
    }

    /** A later packet reveals a loss within the reordering window. Otherwise a tail loss probe does, then timeouts. */
    private long computeLossDetectionMillis(Range range, SendState state) {
        long roundTripMillis = loop.getTimeMillis() - state.sentMillis();
        if (newestArrivalSentMillis >= state.sentMillis()) {
            return 1 + roundTripMillis / 4;
        }
        int exponent = Math.min(range.timeoutCount++ - 1, MAX_BACKOFF_EXPONENT);
        return exponent < 0 ? 2 + roundTripMillis : MIN_RETRANSMISSION_TIMEOUT_MILLIS << exponent;
    }

    private void deliverRanges() {
        while (!undelivered.isEmpty() && undelivered.element().missingCount == 0) {
            Range range = undelivered.remove();
            route.recipient.host.execute(() -> {
                unreadBytes -= range.length;
                route.recipient.processor.chargeEventLoop(ProcessorCosts.getReceiveMillis(range.packets));
                range.slices.stream().filter(Slice::isLast).forEach(slice -> route.deliver(slice.message()));
                scheduleSend();
            });
        }
    }
}
