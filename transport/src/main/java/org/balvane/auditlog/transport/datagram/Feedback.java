package org.balvane.auditlog.transport.datagram;

import java.nio.ByteBuffer;

/**
 * What one side has received. It is that side's replay window, and starts every batch that it sends.
 *
 * @param newestBatch the highest authenticated batch number
 * @param bitmap bit {@code i} is set if batch {@code newestBatch - i} was received
 * @param fragmentCount the received fragments, modulo 2^32
 */
public record Feedback(int newestBatch, long bitmap, int fragmentCount) {
    static final int LENGTH = 16;
    public static final Feedback NONE = new Feedback(0, 0, 0);

    static Feedback readFrom(ByteBuffer input) {
        return new Feedback(input.getInt(), input.getLong(), input.getInt());
    }

    void writeTo(ByteBuffer output) {
        output.putInt(newestBatch).putLong(bitmap).putInt(fragmentCount);
    }

    /** Returns whether {@code batchNumber} is known to have been received. */
    boolean contains(int batchNumber) {
        long age = (long) newestBatch - batchNumber;
        return age >= 0 && age < Long.SIZE && (bitmap >>> age & 1) != 0;
    }

    /** Returns false for a batch that was received, or is too old to tell. */
    public boolean isFresh(int batchNumber) {
        return newestBatch - batchNumber < Long.SIZE && !contains(batchNumber);
    }

    /** Adds a batch for which {@link #isFresh} holds. */
    public Feedback withBatch(int batchNumber, int newFragmentCount) {
        int advance = batchNumber - newestBatch;
        return advance > 0
                ? new Feedback(batchNumber, (advance < Long.SIZE ? bitmap << advance : 0) | 1, newFragmentCount)
                : new Feedback(newestBatch, bitmap | 1L << -advance, newFragmentCount);
    }
}
