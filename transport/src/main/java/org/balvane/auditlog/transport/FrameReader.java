package org.balvane.auditlog.transport;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/** Reassembles the frames of {@link FrameWriter}, copying each body once into an array of its own. */
final class FrameReader {
    /** A declared length alone allocates no more than this; the array then grows with the bytes that arrive. */
    private static final int MAX_INITIAL_CAPACITY = 512 * 1024;

    private static final byte[] NO_BODY = new byte[0];

    /** Decides from the first byte of a frame's body whether the body is buffered or skipped. */
    interface Filter {
        boolean shouldRead(int type, int firstByte, int length);
    }

    private final Filter filter;
    private long header;
    private int headerOffset;
    private byte[] body = NO_BODY;
    private int bodyOffset;
    private boolean isSkipping;

    FrameReader(Filter filter) {
        this.filter = filter;
    }

    /** Consumes {@code input} up to the end of a frame. Returns its body, or null if it is skipped or the input ends first. */
    @Nullable
    Bytes readFrame(ByteBuf input, int maxLength) {
        for (; headerOffset < FrameWriter.HEADER_LENGTH; headerOffset++) {
            if (!input.isReadable()) {
                return null;
            }
            header = (headerOffset == 0 ? 0 : header << 8) | input.readUnsignedByte();
        }

        int length = FormatException.checkRange("frame length", header >>> 8, 0, maxLength);
        int count = Math.min(length - bodyOffset, input.readableBytes());
        if (bodyOffset == 0 && count > 0) {
            isSkipping = !filter.shouldRead(getType(), input.getUnsignedByte(input.readerIndex()), length);
        }
        if (isSkipping) {
            input.skipBytes(count);
        } else {
            if (bodyOffset + count > body.length) {
                body = Arrays.copyOf(body, Math.min(length, Math.max(MAX_INITIAL_CAPACITY, 4 * (bodyOffset + count))));
            }
            input.readBytes(body, bodyOffset, count);
        }
        bodyOffset += count;
        if (bodyOffset < length) {
            return null;
        }

        Bytes frame = isSkipping ? null : Bytes.wrap(body);
        clear();
        return frame;
    }

    /** Returns the type of the frame that {@link #readFrame} has just returned. */
    int getType() {
        return (int) header & 0xff;
    }

    /** Returns the memory held for an incomplete frame. */
    int getCapacity() {
        return body.length;
    }

    void clear() {
        headerOffset = 0;
        body = NO_BODY;
        bodyOffset = 0;
        isSkipping = false;
    }
}
