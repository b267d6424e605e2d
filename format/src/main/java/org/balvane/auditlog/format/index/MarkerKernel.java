package org.balvane.auditlog.format.index;

import java.nio.charset.StandardCharsets;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;
import org.balvane.auditlog.format.VectorWarmup;

/** The filter of {@link MarkerSearch} in vector instructions. It is fast only once C2 has compiled it. */
final class MarkerKernel {
    private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;
    static final int STRIPE_BYTES = SPECIES.length();

    private MarkerKernel() {}

    /** Blocks until the kernel is compiled. Returns false if it will never be fast. */
    static boolean runUntilCompiled() {
        byte[] array = new byte[1024];
        // The compiled code must have both exits, or the first marker would deoptimize it.
        byte[] marked = "Aud".repeat(STRIPE_BYTES).getBytes(StandardCharsets.US_ASCII);
        return VectorWarmup.runUntilCompiled(
                () -> MarkerSearch.hasMarker(array, 0, array.length, array.length),
                () -> skipStripes(array, 0, array.length - 2),
                () -> {
                    for (int count = 0; count < 10; count++) {
                        skipStripes(marked, 0, marked.length - 2);
                        skipStripes(array, 0, count * STRIPE_BYTES);
                    }
                });
    }

    /**
     * Returns the offset of the first stripe from {@code start} on in which the first three bytes of a marker begin, or that extends beyond
     * {@code end}. It reads two bytes after each stripe.
     */
    static int skipStripes(byte[] array, int start, int end) {
        int offset = start;
        for (; offset + STRIPE_BYTES <= end; offset += STRIPE_BYTES) {
            ByteVector first = ByteVector.fromArray(SPECIES, array, offset);
            ByteVector third = ByteVector.fromArray(SPECIES, array, offset + 2);
            if (first.eq((byte) 'A')
                    .and(third.eq((byte) 'd'))
                    .or(first.eq((byte) '\\').and(third.eq((byte) '0')))
                    .and(ByteVector.fromArray(SPECIES, array, offset + 1).eq((byte) 'u'))
                    .anyTrue()) {
                break;
            }
        }
        return offset;
    }
}
