package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.VerificationException;

/** The newest entries of {@code producer} in the log of {@code shard}, up to {@code endSequence}, exclusive. */
record ProducerHistory(AuditLogClient client, int shard, ProducerId producer, long endSequence) {
    private static final int FIRST_WINDOW_ENTRY_COUNT = 1024;

    /**
     * Passes the entries from {@code firstSequence} on to {@code visitor}, until it returns false. Nodes have no index
     * by producer, so it reads ever longer suffixes of the log.
     */
    void visitEntries(long firstSequence, Predicate<LogEntry> visitor)
            throws IOException, VerificationException, InterruptedException {
        if (firstSequence >= endSequence) {
            return;
        }
        long firstIndex = client.fetchCheckpoint(shard).checkpoint().treeSize();
        for (long window = FIRST_WINDOW_ENTRY_COUNT; firstIndex > 0; window *= 4) {
            firstIndex = Math.max(0, firstIndex - window);
            if (visitSuffix(firstIndex, firstSequence, visitor)) {
                return;
            }
        }
    }

    /** Returns false, having visited nothing, if the entry of {@code firstSequence} is before {@code firstIndex}. */
    private boolean visitSuffix(long firstIndex, long firstSequence, Predicate<LogEntry> visitor)
            throws IOException, VerificationException, InterruptedException {
        long nextSequence = firstSequence;
        try (LogReader reader = client.read(shard, ReadOptions.from(firstIndex))) {
            for (List<LogEntry> page = reader.readNext(); !page.isEmpty(); page = reader.readNext()) {
                for (LogEntry entry : page) {
                    if (entry.getLeaf().producer().equals(producer)
                            && entry.getLeaf().sequence() == nextSequence
                            && (!visitor.test(entry) || ++nextSequence == endSequence)) {
                        return true;
                    }
                }
            }
        }
        return nextSequence > firstSequence;
    }
}
