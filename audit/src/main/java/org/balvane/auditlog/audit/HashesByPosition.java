package org.balvane.auditlog.audit;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.security.SecureRandom;
import org.balvane.auditlog.format.Hash;

/**
 * Remembers the hash at each position as a 64-bit fingerprint under a random key, so that nobody can prepare a collision. It is an
 * open-addressing table outside the heap, of 21 to 43 bytes per position. Confined to one thread.
 */
final class HashesByPosition implements AutoCloseable {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int INITIAL_SLOT_COUNT = 256;

    private final long[] multipliers = RANDOM.longs(5).map(word -> word | 1).toArray();
    private Arena arena = Arena.ofConfined();

    /** Pairs of the complement of a position, which is 0 in a free slot, and a fingerprint. */
    private MemorySegment slots = arena.allocate(JAVA_LONG, 2L * INITIAL_SLOT_COUNT);

    private long slotCount = INITIAL_SLOT_COUNT;
    private long usedCount;

    /** Returns false if the non-negative {@code position} already has another hash. */
    boolean tryPut(long position, Hash hash) {
        if (4 * usedCount >= 3 * slotCount) {
            growTable();
        }
        return tryPutFingerprint(
                ~position,
                multipliers[0] * hash.word0()
                        + multipliers[1] * hash.word1()
                        + multipliers[2] * hash.word2()
                        + multipliers[3] * hash.word3());
    }

    @Override
    public void close() {
        arena.close();
    }

    private boolean tryPutFingerprint(long key, long fingerprint) {
        long mixed = key * multipliers[4];
        long firstSlot = Math.unsignedMultiplyHigh((mixed ^ (mixed >>> 32)) * multipliers[4], slotCount);
        for (long slot = firstSlot; ; slot = (slot + 1) & (slotCount - 1)) {
            long storedKey = slots.getAtIndex(JAVA_LONG, 2 * slot);
            if (storedKey == key) {
                return slots.getAtIndex(JAVA_LONG, 2 * slot + 1) == fingerprint;
            }
            if (storedKey == 0) {
                slots.setAtIndex(JAVA_LONG, 2 * slot, key);
                slots.setAtIndex(JAVA_LONG, 2 * slot + 1, fingerprint);
                usedCount++;
                return true;
            }
        }
    }

    @SuppressWarnings("MustBeClosedChecker") // The next growth or close() closes the new arena.
    private void growTable() {
        MemorySegment oldSlots = slots;
        long oldSlotCount = slotCount;
        try (Arena _ = arena) {
            arena = Arena.ofConfined();
            slotCount *= 2;
            slots = arena.allocate(JAVA_LONG, 2 * slotCount);
            usedCount = 0;
            for (long slot = 0; slot < oldSlotCount; slot++) {
                long key = oldSlots.getAtIndex(JAVA_LONG, 2 * slot);
                if (key != 0) {
                    tryPutFingerprint(key, oldSlots.getAtIndex(JAVA_LONG, 2 * slot + 1));
                }
            }
        }
    }
}
