package org.balvane.auditlog.testkit.simulator.resources;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.balvane.auditlog.transport.Counters;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.Scheduling;

/** The unsent messages of a connection: two bounded queues with timeouts, then the socket's buffer, which is FIFO. */
final class FrameQueue {
    /** The kernel's limit on unsent bytes and the channel's high water mark. */
    private static final int SOCKET_BUFFER_BYTES = (256 + 128) * 1024;

    /** The frame header, and the header and tag of a TLS record. */
    private static final int FRAME_OVERHEAD_BYTES = 5 + 22;

    /** Consecutive bytes of one message; {@code isLast} if they end it. */
    record Slice(EncodedMessage message, int length, boolean isLast) {}

    private record Frame(EncodedMessage message, long expiryMillis) {
        int getLength() {
            return FRAME_OVERHEAD_BYTES + message.body().length();
        }
    }

    private final Counters counters;
    private final Queue<Frame> foreground = new ArrayDeque<>(1);
    private final Queue<Frame> background = new ArrayDeque<>(1);
    private final Queue<Frame> socket = new ArrayDeque<>(1);
    private long queuedBytes;
    private long socketBytes;
    private long foregroundLeadBytes;
    private int headOffset;

    FrameQueue(Counters counters) {
        this.counters = counters;
    }

    boolean isEmpty() {
        return socket.isEmpty();
    }

    void add(EncodedMessage message, long maxQueuedBytes, Scheduling scheduling, long nowMillis) {
        if (queuedBytes + Math.max(0, socketBytes - SOCKET_BUFFER_BYTES) >= maxQueuedBytes) {
            counters.add(Counter.DROPPED_MESSAGES, 1);
            return;
        }
        Frame frame = new Frame(message, nowMillis + scheduling.timeoutMillis());
        (scheduling.isBackground() ? background : foreground).add(frame);
        queuedBytes += frame.getLength();
        fillSocket();
    }

    void dropExpiredMessages(long nowMillis) {
        for (Queue<Frame> frames : List.of(foreground, background)) {
            frames.removeIf(frame -> {
                boolean isExpired = frame.expiryMillis() < nowMillis;
                if (isExpired) {
                    queuedBytes -= frame.getLength();
                    counters.add(Counter.DROPPED_MESSAGES, 1);
                }
                return isExpired;
            });
        }
    }

    /** Removes the next bytes of the stream, at most {@code maxBytes}. */
    List<Slice> removeSlices(int maxBytes) {
        List<Slice> slices = new ArrayList<>(1);
        int remainingBytes = maxBytes;
        while (remainingBytes > 0 && !socket.isEmpty()) {
            Frame head = socket.element();
            int length = Math.min(remainingBytes, head.getLength() - headOffset);
            remainingBytes -= length;
            socketBytes -= length;
            headOffset = (headOffset + length) % head.getLength();
            slices.add(new Slice(head.message(), length, headOffset == 0));
            if (headOffset == 0) {
                socket.remove();
            }
        }
        fillSocket();
        return slices;
    }

    private void fillSocket() {
        while (queuedBytes > 0 && socketBytes < SOCKET_BUFFER_BYTES) {
            boolean isContended = !foreground.isEmpty() && !background.isEmpty();
            boolean isForeground = isContended ? foregroundLeadBytes <= 0 : background.isEmpty();
            Frame frame = (isForeground ? foreground : background).remove();
            int length = frame.getLength();
            foregroundLeadBytes = isContended ? foregroundLeadBytes + (isForeground ? length : -length) : 0;
            queuedBytes -= length;
            socketBytes += length;
            socket.add(frame);
        }
    }
}
