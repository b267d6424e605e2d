package org.balvane.auditlog.transport;

import java.util.LinkedHashMap;

/**
 * Bounds the memory of the incomplete frames of a group of connections. Over the limit, the connection with the oldest
 * incomplete frame is closed: an honest sender completes its frames, so that one is stalled or hostile.
 */
final class ReassemblyBudget {
    private final LinkedHashMap<Connection, Integer> capacities = new LinkedHashMap<>();
    private final long maxBytes;
    private long usedBytes;

    ReassemblyBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void charge(Connection connection, int capacity) {
        Integer previous = capacities.put(connection, capacity);
        usedBytes += capacity - (previous == null ? 0 : previous);
        while (usedBytes > maxBytes) {
            Connection oldest = capacities.firstEntry().getKey();
            release(oldest);
            oldest.close("incomplete frames exceed " + maxBytes + " bytes, and this connection holds the oldest");
        }
    }

    void release(Connection connection) {
        Integer capacity = capacities.remove(connection);
        if (capacity != null) {
            usedBytes -= capacity;
        }
    }
}
