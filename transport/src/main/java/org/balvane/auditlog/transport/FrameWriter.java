package org.balvane.auditlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.transport.Counters.Counter;
import org.jspecify.annotations.Nullable;

/** The outbound frames of a connection. A frame is a 32-bit body length, a type byte and the body. */
final class FrameWriter {
    static final int HEADER_LENGTH = 5;

    /** Four full TLS records. */
    private static final int MAX_BATCH_LENGTH = 64 * 1024;

    /** The heap of a queued frame beside its bytes: its objects, and the spare capacity of an encoder's first array. */
    static final int FRAME_OVERHEAD_BYTES = 384;

    private record Frame(int type, Bytes body, long expiryMillis) {}

    private final Queue<Frame> foreground = new ArrayDeque<>(4);
    private final Queue<Frame> background = new ArrayDeque<>(0);
    private long queuedBytes;

    /** The foreground bytes minus the background bytes written while both queues held frames. */
    private long foregroundLead;

    /** The sum of the ticks so far, which stands still while the process is paused. */
    private long timeMillis;

    /** The frame whose header and first {@link #bodyOffset} bytes are written. */
    private @Nullable Frame current;

    private int bodyOffset;

    void add(int type, Bytes body, Scheduling scheduling) {
        (scheduling.isBackground() ? background : foreground)
                .add(new Frame(type, body, timeMillis + scheduling.timeoutMillis()));
        queuedBytes += HEADER_LENGTH + body.length();
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Returns the queued bytes plus the overhead of each frame, which dominates in a queue of short ones. */
    long getQueueWeight() {
        return queuedBytes + (long) FRAME_OVERHEAD_BYTES * (foreground.size() + background.size());
    }

    /** Returns the heap of the queue. The written part of the current frame stays in memory with the rest. */
    long getHeldBytes() {
        return getQueueWeight() + (current == null ? 0 : bodyOffset);
    }

    void clear() {
        foreground.clear();
        background.clear();
        current = null;
        queuedBytes = 0;
    }

    /** Advances by one tick, and drops the frames that have expired. */
    void advanceTick(Counters counters) {
        timeMillis += Endpoint.TICK_MILLIS;
        if (queuedBytes == 0) {
            return;
        }
        Predicate<Frame> isExpired = frame -> frame.expiryMillis() < timeMillis;
        for (Queue<Frame> frames : List.of(foreground, background)) {
            for (Frame frame : frames.stream().filter(isExpired).toList()) {
                queuedBytes -= HEADER_LENGTH + frame.body().length();
                counters.add(Counter.DROPPED_MESSAGES, 1);
                counters.add(Counter.DROPPED_BYTES, frame.body().length());
            }
            frames.removeIf(isExpired);
        }
    }

    /** Moves the next bytes into one buffer, which may end inside a frame. */
    ByteBuf removeBatch(ByteBufAllocator allocator) {
        int capacity = (int) Math.min(queuedBytes, MAX_BATCH_LENGTH);
        ByteBuf batch = allocator.directBuffer(capacity, capacity);
        while (batch.writableBytes() >= (current == null ? HEADER_LENGTH : 1)) {
            if (current == null) {
                current = removeNextFrame();
                batch.writeInt(current.body().length()).writeByte(current.type());
                bodyOffset = 0;
            }
            Bytes body = current.body();
            int length = Math.min(body.length() - bodyOffset, batch.writableBytes());
            batch.writeBytes(body.array(), body.offset() + bodyOffset, length);
            bodyOffset += length;
            if (bodyOffset == body.length()) {
                current = null;
            }
        }
        queuedBytes -= batch.readableBytes();
        return batch;
    }

    private Frame removeNextFrame() {
        if (foreground.isEmpty() || background.isEmpty()) {
            foregroundLead = 0;
            return (foreground.isEmpty() ? background : foreground).remove();
        }
        boolean isForegroundNext = foregroundLead <= 0;
        Frame frame = (isForegroundNext ? foreground : background).remove();
        foregroundLead +=
                (isForegroundNext ? 1L : -1L) * (HEADER_LENGTH + frame.body().length());
        return frame;
    }
}
