package org.balvane.auditlog.format;

import java.util.Arrays;
import java.util.Random;

/** Random damage to a valid encoding, for fuzz tests. */
public final class Mutations {
    private static final byte[] BOUNDARY_VALUES = {0, 1, 0x7f, (byte) 0x80, (byte) 0xff};

    private Mutations() {}

    /** Applies one to three of: truncation, insertion, deletion, a flipped bit, a run of a boundary value. */
    public static Bytes mutate(Bytes input, Random random) {
        byte[] bytes = input.toByteArray();
        for (int count = random.nextInt(1, 4); count > 0 && bytes.length > 0; count--) {
            int offset = random.nextInt(bytes.length);
            switch (random.nextInt(8)) {
                case 0 -> bytes = Arrays.copyOf(bytes, offset);
                case 1 -> {
                    bytes = Arrays.copyOf(bytes, bytes.length + 1);
                    System.arraycopy(bytes, offset, bytes, offset + 1, bytes.length - offset - 1);
                }
                case 2 -> {
                    System.arraycopy(bytes, offset + 1, bytes, offset, bytes.length - offset - 1);
                    bytes = Arrays.copyOf(bytes, bytes.length - 1);
                }
                case 3, 4, 5 -> bytes[offset] ^= (byte) (1 << random.nextInt(8));
                default ->
                    Arrays.fill(
                            bytes,
                            offset,
                            Math.min(bytes.length, offset + random.nextInt(1, 5)),
                            BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]);
            }
        }
        return Bytes.wrap(bytes);
    }
}
