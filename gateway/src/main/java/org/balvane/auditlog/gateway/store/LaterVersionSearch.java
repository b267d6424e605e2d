package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.PrunedException;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/**
 * Tells a restored store from one that has exchanged producers with another gateway. Both find unknown entries of their producers.
 *
 * @param stored the progress of the store under its earlier producer
 * @param tag null if the store's sessions had none so far
 */
record LaterVersionSearch(
        AuditLogClient client,
        int shard,
        Progress stored,
        @Nullable StoreTag tag) {
    /** The queue delivers nothing during the search. */
    private static final long MAX_ENTRY_COUNT = 1_000_000;

    /**
     * Returns whether a later version of the store may have appended as its earlier producer or as {@code currentProducer}.
     *
     * @param firstIndex the index after the store's last entry, before which no later version can have appended
     */
    boolean mayHaveLaterVersion(ProducerId currentProducer, long firstIndex)
            throws IOException, VerificationException, InterruptedException {
        if (client.fetchCheckpoint(shard).checkpoint().treeSize() - firstIndex > MAX_ENTRY_COUNT) {
            return true;
        }
        Map<ProducerId, Hash> lastLeafHashes = new HashMap<>();
        try (LogReader reader = client.read(shard, ReadOptions.from(firstIndex))) {
            for (List<LogEntry> page = reader.readNext(); !page.isEmpty(); page = reader.readNext()) {
                for (LogEntry entry : page) {
                    Leaf leaf = entry.getLeaf();
                    if (!leaf.producer().equals(currentProducer)
                            && !leaf.producer().equals(stored.producer())) {
                        continue;
                    }
                    boolean continuesSeenSession =
                            leaf.previousLeafHash().equals(lastLeafHashes.put(leaf.producer(), leaf.computeHash()));
                    if (!continuesSeenSession && mayBeOwnSession(leaf)) {
                        return true;
                    }
                }
            }
            return false;
        } catch (PrunedException _) {
            return true;
        }
    }

    private boolean mayBeOwnSession(Leaf leaf) {
        return tag == null
                || tag.isTagOf(leaf)
                || leaf.previousLeafHash().equals(stored.state().lastLeafHash());
    }
}
