package org.balvane.auditlog.transport;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the incomplete frames of a group of connections. Over the limit, the connection with the oldest
 * incomplete frame is closed: an honest sender completes its frames, so that one is stalled or hostile.
 */
final class ReassemblyBudget {
    private final LinkedHashMap<Connection, Integer> capacities = new LinkedHashMap<>();
    private final long maxBytes;
    private final @Nullable Total total;
    private long usedBytes;

    /** Bounds the sum of several budgets. Over the limit, the one that holds the most loses its oldest frame. */
    static final class Total {
        private final List<ReassemblyBudget> budgets = new ArrayList<>();
        private final long maxBytes;
        private long usedBytes;

        Total(long maxBytes) {
            this.maxBytes = maxBytes;
        }

        ReassemblyBudget createBudget(long maxBudgetBytes) {
            budgets.add(new ReassemblyBudget(maxBudgetBytes, this));
            return budgets.getLast();
        }

        private void enforceLimit() {
            while (usedBytes > maxBytes) {
                Collections.max(budgets, Comparator.comparingLong(budget -> budget.usedBytes))
                        .closeOldestConnection(maxBytes);
            }
        }
    }

    ReassemblyBudget(long maxBytes) {
        this(maxBytes, null);
    }

    private ReassemblyBudget(long maxBytes, @Nullable Total total) {
        this.maxBytes = maxBytes;
        this.total = total;
    }

    void charge(Connection connection, int capacity) {
        Integer previous = capacities.put(connection, capacity);
        addBytes(capacity - (previous == null ? 0 : previous));
        while (usedBytes > maxBytes) {
            closeOldestConnection(maxBytes);
        }
        if (total != null) {
            total.enforceLimit();
        }
    }

    void release(Connection connection) {
        Integer capacity = capacities.remove(connection);
        if (capacity != null) {
            addBytes(-capacity);
        }
    }

    private void addBytes(long byteCount) {
        usedBytes += byteCount;
        if (total != null) {
            total.usedBytes += byteCount;
        }
    }

    private void closeOldestConnection(long limitBytes) {
        Connection oldest = capacities.firstEntry().getKey();
        release(oldest);
        oldest.close("incomplete frames exceed " + limitBytes + " bytes, and this connection holds the oldest");
    }
}
