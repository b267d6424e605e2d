package org.balvane.auditlog.consensus.mempool;

import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Bundle;

/** A bundle that waits for the log, at a home node or at the leader. */
final class QueuedBundle {
    final Bundle bundle;
    final long queuedMillis;

    /** When a home node last sent it to the current leader. */
    long sentMillis = Context.NEVER;

    long firstSentMillis = Long.MAX_VALUE;

    QueuedBundle(Bundle bundle, long queuedMillis) {
        this.bundle = bundle;
        this.queuedMillis = queuedMillis;
    }

    long getWeight() {
        return computeWeight(bundle);
    }

    /** Returns the memory that {@code bundle} holds: its bytes and the objects of its entries. */
    static long computeWeight(Bundle bundle) {
        return 256 + bundle.getEncodedLength() + 128L * bundle.getEntries().size();
    }
}
