package org.balvane.auditlog.storage;

import java.util.function.IntPredicate;
import org.balvane.auditlog.format.Hash;

/** One table of a segment's index, in memory or in a file. */
public interface LongList {
    int size();

    long get(int index);

    default Hash getHash(int row) {
        return new Hash(get(4 * row), get(4 * row + 1), get(4 * row + 2), get(4 * row + 3));
    }

    /** Returns the first row below {@code rowCount} that satisfies a monotonic {@code predicate}, or {@code rowCount}. */
    static int findFirstRow(int rowCount, IntPredicate predicate) {
        int low = 0;
        int high = rowCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
