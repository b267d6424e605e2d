package org.balvane.auditlog.client.lookup;

import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.format.VerificationException;

/** Verified entries of one shard, from nodes or from an archive. */
public interface PageSource {
    /** Entries at most this far apart are fetched in one page. */
    int MAX_PAGE_SPAN = 256;

    int TYPICAL_ENTRY_BYTES = 1024;

    /** Returns at least the entry at {@code index}, which is below the tree size, and about {@code maxBytes} in all. */
    List<LogEntry> readPage(long index, int maxBytes) throws IOException, VerificationException, InterruptedException;

    /** Returns the page that starts at the lowest of {@code indexes}, and includes the nearby ones if their size is typical. */
    default List<LogEntry> readFirstPage(NavigableSet<Long> indexes)
            throws IOException, VerificationException, InterruptedException {
        long index = indexes.first();
        return readPage(index, (int) (indexes.headSet(index + MAX_PAGE_SPAN).last() - index) * TYPICAL_ENTRY_BYTES);
    }
}
