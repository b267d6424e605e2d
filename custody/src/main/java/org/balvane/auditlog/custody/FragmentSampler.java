package org.balvane.auditlog.custody;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.storage.Pacer;

/**
 * Reads a random sample of the held files before the node claims them for a change of the voters, since it has found most of them only by
 * their names. A damaged file starts a new sample. Not thread-safe.
 */
final class FragmentSampler {
    /** Finds the damage of a tenth of the files with a probability above 99%. */
    private static final int SAMPLE_COUNT = 48;

    private static final int BYTES_PER_SECOND = 64 << 20;

    private final RangeStore store;
    private final Pacer pacer = new Pacer(BYTES_PER_SECOND);
    private final Deque<Long> remainingNumbers = new ArrayDeque<>();
    private int sampledEpoch = -1;

    FragmentSampler(RangeStore store) {
        this.store = store;
    }

    /** Reads one file. Returns false, and reads none, once a whole sample for the pending {@code epoch} was intact. */
    boolean scrubNextFile(int epoch) throws IOException, InterruptedException {
        if (sampledEpoch != epoch) {
            long firstNumber = store.getExpired().rangeCount();
            long endNumber = store.getHeldCount();
            remainingNumbers.clear();
            ThreadLocalRandom.current()
                    .longs(firstNumber, endNumber)
                    .distinct()
                    .limit(Math.min(SAMPLE_COUNT, endNumber - firstNumber))
                    .forEach(remainingNumbers::add);
            sampledEpoch = epoch;
        }
        if (remainingNumbers.isEmpty()) {
            return false;
        }
        Custody custody = store.getCatalog().read(remainingNumbers.getFirst());
        if (store.isHeld(custody.range().number())
                && !store.isLost(custody.range())
                && !store.scrub(custody, pacer::pace)) {
            sampledEpoch = -1;
        }
        remainingNumbers.removeFirst();
        return true;
    }
}
