package org.balvane.auditlog.client;

import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.format.Entry;
import org.jspecify.annotations.Nullable;

/** An entry without a receipt. */
final class PendingEntry {
    /** The heap that an entry's future and bookkeeping take, so that tiny entries are bounded too. */
    private static final int OVERHEAD_BYTES = 256;

    final Entry entry;
    /** How long the caller prefers waiting to a refusal. */
    final long maxWaitMillis;

    final long createdMillis = Futures.getTimeMillis();
    final CompletableFuture<SavedEntry> future = new CompletableFuture<>();

    /** Set once the entry's proof is verified; {@link #future} completes after those of all earlier entries. */
    @Nullable
    SavedEntry saved;

    PendingEntry(Entry entry, long maxWaitMillis) {
        this.entry = entry;
        this.maxWaitMillis = maxWaitMillis;
    }

    int getBufferedBytes() {
        return entry.getEncodedLength() + OVERHEAD_BYTES;
    }
}
