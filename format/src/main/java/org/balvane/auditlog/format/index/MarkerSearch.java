package org.balvane.auditlog.format.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.DeferredKernel;

/**
 * Gives the result of {@link EntryClass#mayHoldEvent} for the Latin-1 text of some bytes, without decoding them. Nodes run it on
 * every plaintext entry before they vote, so a filter skips most bytes, and no input costs more than a few comparisons per byte.
 */
final class MarkerSearch {
    private static final Bytes EVENT_MARKER = Bytes.fromUtf8("AuditEvent");
    private static final Bytes MESSAGE_MARKER = Bytes.fromUtf8("AuditMessage");
    private static final int ESCAPE_LENGTH = 5;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final long ONES = 0x0101010101010101L;
    private static final int SCALAR_STRIPE_BYTES = 32;

    @SuppressWarnings(
            "UnnecessaryLambda") // A method reference would load the kernel before the Vector API is available.
    private static final DeferredKernel KERNEL = new DeferredKernel("marker", () -> MarkerKernel.runUntilCompiled());

    private MarkerSearch() {}

    static boolean hasMarker(Bytes data) {
        return hasMarker(data, KERNEL.isReadyFor(data.length()));
    }

    static boolean hasMarker(Bytes data, boolean usesKernel) {
        byte[] array = data.array();
        int dataEnd = data.offset() + data.length();
        int end = dataEnd - ESCAPE_LENGTH + 1;
        int stripeBytes = usesKernel ? MarkerKernel.STRIPE_BYTES : SCALAR_STRIPE_BYTES;
        if (end - data.offset() < stripeBytes) {
            return hasMarker(array, data.offset(), end, dataEnd);
        }
        for (int start = data.offset(); start < end; ) {
            // The last stripe overlaps the one before it.
            start = Math.min(start, end - stripeBytes);
            start = usesKernel ? MarkerKernel.skipStripes(array, start, end) : skipStripes(array, start, end);
            if (start + stripeBytes <= end) {
                if (hasMarker(array, start, start + stripeBytes, dataEnd)) {
                    return true;
                }
                start += stripeBytes;
            }
        }
        return false;
    }

    /** Returns whether a marker begins from {@code start} to before {@code end}, and ends by {@code dataEnd}. */
    static boolean hasMarker(byte[] array, int start, int end, int dataEnd) {
        for (int offset = start; offset < Math.min(end, dataEnd - ESCAPE_LENGTH + 1); offset++) {
            if (array[offset + 1] == 'u' && isMarker(array, offset, dataEnd)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isMarker(byte[] array, int offset, int dataEnd) {
        if (array[offset] == 'A' && array[offset + 2] == 'd') {
            Bytes rest = Bytes.wrap(array, offset, dataEnd - offset);
            return rest.startsWith(EVENT_MARKER) || rest.startsWith(MESSAGE_MARKER);
        }
        return array[offset] == '\\'
                && array[offset + 2] == '0'
                && array[offset + 3] == '0'
                && array[offset + 4] >= '4'
                && array[offset + 4] <= '7';
    }

    /** Like {@link MarkerKernel#skipStripes}, with a coarser filter. */
    private static int skipStripes(byte[] array, int start, int end) {
        int offset = start;
        while (offset + SCALAR_STRIPE_BYTES <= end
                && (findPairs(array, offset)
                                | findPairs(array, offset + 8)
                                | findPairs(array, offset + 16)
                                | findPairs(array, offset + 24))
                        == 0) {
            offset += SCALAR_STRIPE_BYTES;
        }
        return offset;
    }

    /** Returns 0 only if none of 8 bytes from {@code offset} on is an 'A' or a backslash before a 'u'. Both have 0x40 under the mask 0xe2. */
    private static long findPairs(byte[] array, int offset) {
        long word = (((long) WORDS.get(array, offset) & 0xe2e2e2e2e2e2e2e2L) ^ (ONES * 0x40))
                | ((long) WORDS.get(array, offset + 1) ^ (ONES * 'u'));
        return (word - ONES) & ~word & (ONES << 7);
    }
}
