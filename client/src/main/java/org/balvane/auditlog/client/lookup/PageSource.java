package org.balvane.auditlog.client.lookup;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.balvane.auditlog.client.KeyLookup;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.format.VerificationException;

/** Verified entries of one shard, from nodes or from an archive. */
public interface PageSource {
    /** Entries at most this far apart are fetched in one page. */
    int MAX_PAGE_SPAN = 256;

    int TYPICAL_ENTRY_BYTES = 1024;

    /** Returns at least the entry at {@code index}, which is below the tree size, and about {@code maxBytes} in all. */
    List<LogEntry> readPage(long index, int maxBytes) throws IOException, VerificationException, InterruptedException;

    /** Passes the entries at {@code indexes} to {@code sink} in order, a page at a time. */
    default void readEntries(Collection<Long> indexes, KeyLookup.Sink sink)
            throws IOException, VerificationException, InterruptedException {
        TreeSet<Long> pending = new TreeSet<>(indexes);
        while (!pending.isEmpty()) {
            long index = pending.first();
            int span = (int) (pending.headSet(index + MAX_PAGE_SPAN).last() - index);
            sink.accept(readPage(index, span * TYPICAL_ENTRY_BYTES).stream()
                    .filter(entry -> pending.remove(entry.getIndex()))
                    .toList());
        }
    }
}
