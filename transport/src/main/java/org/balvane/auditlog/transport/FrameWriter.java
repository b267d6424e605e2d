package org.balvane.auditlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Queue;
import org.balvane.auditlog.format.Bytes;

/** The outbound frames of a connection. A frame is a 32-bit body length, a type byte and the body. */
final class FrameWriter {
    static final int HEADER_LENGTH = 5;

    /** Four full TLS records. */
    private static final int MAX_BATCH_LENGTH = 64 * 1024;

    private record Frame(int type, Bytes body) {}

    private final Queue<Frame> frames = new ArrayDeque<>(4);
    private long queuedBytes;

    /** How much of the first frame's body is written, or -1 if its header is not. */
    private int bodyOffset = -1;

    void add(int type, Bytes body) {
        frames.add(new Frame(type, body));
        queuedBytes += HEADER_LENGTH + body.length();
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    void clear() {
        frames.clear();
        queuedBytes = 0;
        bodyOffset = -1;
    }

    /** Moves the next bytes into one buffer, which may end inside a frame. */
    ByteBuf removeBatch(ByteBufAllocator allocator) {
        int capacity = (int) Math.min(queuedBytes, MAX_BATCH_LENGTH);
        ByteBuf batch = allocator.directBuffer(capacity, capacity);
        for (Frame frame = frames.peek(); frame != null; frame = frames.peek()) {
            Bytes body = frame.body();
            if (bodyOffset < 0) {
                if (batch.writableBytes() < HEADER_LENGTH) {
                    break;
                }
                batch.writeInt(body.length()).writeByte(frame.type());
                bodyOffset = 0;
            }
            int length = Math.min(body.length() - bodyOffset, batch.writableBytes());
            batch.writeBytes(body.array(), body.offset() + bodyOffset, length);
            bodyOffset += length;
            if (bodyOffset < body.length()) {
                break;
            }
            frames.remove();
            bodyOffset = -1;
        }
        queuedBytes -= batch.readableBytes();
        return batch;
    }
}
