package org.balvane.auditlog.gateway.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import org.balvane.auditlog.format.Bytes;

/** A line is text if it is UTF-8, or has no control characters and so may be in a legacy encoding. */
final class TextBodies {
    /** Besides white space: NUL, which a writer's crash leaves in text, and ESC, which starts a color or a shift. */
    private static final String TEXT_CONTROL_CHARACTERS = "\0\t\n\f\r\033";

    /** Text formats use one or two as delimiters, as FIX and HL7's MLLP do. */
    private static final int MAX_DISTINCT_CONTROL_COUNT = 2;

    private TextBodies() {}

    static boolean isUtf8(Bytes bytes) {
        return ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes.asByteBuffer()), StandardCharsets.UTF_8);
    }

    /** Returns whether most of {@code body} is in lines that are not text. A damaged line among others is a record to keep. */
    static boolean isBinary(Bytes body) {
        long binaryLength = 0;
        int lineStart = 0;
        BitSet controlValues = new BitSet();
        boolean hasControlCharacter = false;
        for (int i = skipPrintableBytes(body, 0); i < body.length(); i = skipPrintableBytes(body, i + 1)) {
            int value = Byte.toUnsignedInt(body.array()[body.offset() + i]);
            if (value < ' ' && TEXT_CONTROL_CHARACTERS.indexOf(value) < 0) {
                hasControlCharacter = true;
                controlValues.set(value);
            }
            if (value == '\n' || i == body.length() - 1) {
                if (hasControlCharacter && !isUtf8(body.slice(lineStart, i + 1 - lineStart))) {
                    binaryLength += i + 1 - lineStart;
                }
                lineStart = i + 1;
                hasControlCharacter = false;
            }
        }
        return controlValues.cardinality() > MAX_DISTINCT_CONTROL_COUNT && 2 * binaryLength > body.length();
    }

    /** Returns the first index from {@code firstIndex} on that has a control character or the last byte. */
    private static int skipPrintableBytes(Bytes body, int firstIndex) {
        byte[] array = body.array();
        int lastOffset = body.offset() + body.length() - 1;
        int offset = body.offset() + firstIndex;
        while (offset < lastOffset && Byte.toUnsignedInt(array[offset]) >= ' ') {
            offset++;
        }
        return offset - body.offset();
    }
}
