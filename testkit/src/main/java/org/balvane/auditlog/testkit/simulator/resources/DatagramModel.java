package org.balvane.auditlog.testkit.simulator.resources;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.datagram.DatagramMessage;
import org.balvane.auditlog.transport.datagram.DatagramSession;
import org.balvane.auditlog.transport.datagram.Feedback;
import org.balvane.auditlog.transport.datagram.FeedbackTimer;
import org.balvane.auditlog.transport.datagram.FragmentHeader;
import org.balvane.auditlog.transport.datagram.PathMonitor;
import org.balvane.auditlog.transport.datagram.PeerLimits;
import org.balvane.auditlog.transport.datagram.Protection;
import org.balvane.auditlog.transport.mesh.TrafficPolicy;

/**
 * A {@link DatagramSession} that counts fragments instead of encrypting and coding them. The window, the loss estimate
 * and the circuit breaker are the production {@link PathMonitor}.
 */
public final class DatagramModel {
    private static final int PROBE_LENGTH = PacketTrain.MAX_PACKET_BYTES - PacketTrain.UDP_HEADER_BYTES;

    private record PendingMessage(EncodedMessage encoded, DatagramMessage datagram) {}

    private record Batch(
            int number, int dataCount, Feedback feedback, List<PendingMessage> messages, boolean isProbe) {}

    private final Route route;
    private final PeerLimits limits;
    private final PathMonitor path;
    private final FeedbackTimer feedbackTimer;
    private List<PendingMessage> pendingMessages = new ArrayList<>();
    private int pendingLength;
    private boolean isFlushScheduled;
    private int sentBatchCount;
    private int sentFragmentCount;
    private Feedback received = Feedback.NONE;
    private int receivedFragmentCount;

    DatagramModel(Route route) {
        this.route = route;
        limits = PeerLimits.compute(route.model.memberCount - 1, 0);
        feedbackTimer = new FeedbackTimer(route.model.loop::getTimeMillis);
        path = new PathMonitor(this::retransmitMessage, route.model.getCounters(), route.model.loop::getTimeMillis);
    }

    /** Returns the data fragments of a batch whose messages have {@code contentBytes} in total. */
    public static PacketTrain splitBatch(int contentBytes) {
        return PacketTrain.split(
                DatagramSession.BATCH_OVERHEAD + contentBytes, PacketTrain.UDP_HEADER_BYTES + FragmentHeader.LENGTH);
    }

    /** Queues {@code message}, or returns false if it must use a stream. */
    boolean trySend(EncodedMessage message, Protection protection) {
        DatagramMessage datagram = new DatagramMessage(0, message.body(), protection);
        int length = datagram.getEncodedLength();
        if (length > DatagramSession.MAX_CONTENT_LENGTH
                || !path.admitBytes((long) pendingLength + length, path.getWindowBytes(limits, protection))) {
            route.model.getCounters().add(Counter.FALLBACK_MESSAGES, 1);
            return false;
        }
        if (DatagramSession.needsNewBatch(pendingLength, length)) {
            flushMessages();
        }
        pendingMessages.add(new PendingMessage(message, datagram));
        pendingLength += length;
        scheduleFlush();
        return true;
    }

    void advanceTick() {
        if (path.advanceTick()) {
            PacketTrain copies = new PacketTrain(2, PacketTrain.MAX_PACKET_BYTES);
            route.model.recordWireBytes("probe", (double) copies.getWireBytes());
            transmitBatch(new Batch(++sentBatchCount, 1, received, List.of(), true), copies);
            path.recordBatch(new PathMonitor.SentBatch(sentBatchCount, 0, sentFragmentCount, PROBE_LENGTH, List.of()));
        }
        if (feedbackTimer.advanceTick()) {
            scheduleFlush();
        }
    }

    PathMonitor getPath() {
        return path;
    }

    /** Sends a batch after the tasks that the event loop has queued; without messages it carries only feedback. */
    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            route.sender.scheduleFlush(route.recipient, () -> {
                isFlushScheduled = false;
                flushMessages();
            });
        }
    }

    private void flushMessages() {
        if (!path.isOpen()) {
            pendingMessages.forEach(message -> retransmitMessage(message.datagram()));
            pendingMessages.clear();
            pendingLength = 0;
        }
        Protection protection = Protection.NONE;
        List<DatagramMessage> reliableMessages = new ArrayList<>(0);
        for (PendingMessage message : pendingMessages) {
            Protection required = message.datagram().protection();
            protection = required.compareTo(protection) > 0 ? required : protection;
            if (required == Protection.RELIABLE) {
                reliableMessages.add(message.datagram());
            }
        }
        PacketTrain data = splitBatch(pendingLength);
        int parityCount = protection.computeParityCount(data.packetCount(), route.sender.uplinkLoss.getLossRate(path));
        PacketTrain train = data.withPacketCount(data.packetCount() + parityCount);
        recordWireBytes((double) train.getWireBytes());
        route.model.recordOperations("batches", 1);
        route.model.recordOperations("packets", train.packetCount());
        route.model.recordOperations("messages", pendingMessages.size());
        transmitBatch(new Batch(++sentBatchCount, data.packetCount(), received, pendingMessages, false), train);
        if (pendingLength > 0) {
            int batchLength = DatagramSession.BATCH_OVERHEAD + pendingLength;
            path.recordBatch(new PathMonitor.SentBatch(
                    sentBatchCount, batchLength, sentFragmentCount - parityCount, 0, reliableMessages));
        }
        pendingMessages = new ArrayList<>(2);
        pendingLength = 0;
    }

    private void recordWireBytes(double wireBytes) {
        if (pendingMessages.isEmpty()) {
            route.model.recordWireBytes("feedback", wireBytes);
        }
        for (PendingMessage message : pendingMessages) {
            route.model.recordWireBytes(
                    message.encoded().getType(), wireBytes * message.datagram().getEncodedLength() / pendingLength);
        }
    }

    private void transmitBatch(Batch batch, PacketTrain train) {
        sentFragmentCount += train.packetCount();
        feedbackTimer.recordFeedbackSent();
        route.sender.processor.chargeEventLoop(ProcessorCosts.getSendMillis(train));
        DatagramModel remote = route.recipient.getPeer(route.sender).datagrams();
        route.transmit(
                train,
                arrived -> route.recipient.receiveDatagrams(arrived, () -> {
                    if (remote.acceptBatch(batch, arrived.packetCount())) {
                        batch.messages().forEach(message -> route.deliver(message.encoded()));
                    }
                }));
    }

    /** Records the arrival of {@code fragmentCount} fragments, and returns whether they rebuild {@code batch}. */
    private boolean acceptBatch(Batch batch, int fragmentCount) {
        int countAtCompletion = receivedFragmentCount + batch.dataCount();
        receivedFragmentCount += fragmentCount;
        if (fragmentCount < batch.dataCount() || !received.isFresh(batch.number())) {
            return false;
        }
        received = received.withBatch(batch.number(), countAtCompletion);
        path.readFeedback(batch.feedback());
        int length = 0;
        for (PendingMessage message : batch.messages()) {
            length += message.datagram().getEncodedLength();
        }
        if (batch.isProbe() || (length > 0 && feedbackTimer.recordBatch(length))) {
            scheduleFlush();
        }
        return true;
    }

    private void retransmitMessage(DatagramMessage message) {
        route.model.getCounters().add(Counter.FALLBACK_MESSAGES, 1);
        route.sender.sendOnStream(
                route.recipient,
                TrafficPolicy.getFallbackClass(message.protection()),
                new EncodedMessage(Message.CODEC.decode(message.body()), message.body()));
    }
}
