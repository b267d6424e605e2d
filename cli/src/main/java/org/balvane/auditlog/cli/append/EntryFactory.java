package org.balvane.auditlog.cli.append;

import java.util.List;
import java.util.stream.Gatherers;
import org.balvane.auditlog.client.seal.ReplaySealer;
import org.balvane.auditlog.client.seal.SealingSession;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/**
 * Turns the records of an append into entries with one {@code key}. Thread-safe.
 *
 * @param sealer null for plaintext
 */
record EntryFactory(Bytes key, @Nullable ReplaySealer sealer) {
    private static final int THREAD_COUNT = 8;
    private static final int CHUNK_ENTRY_COUNT = 64;

    /** It omits the record, which can be a thousand times longer than its sealed {@code entry}. */
    record Prepared(Entry entry, @Nullable SealingSession session, long digest, long lineNumber, long endPosition) {}

    Prepared prepareEntry(AppendInput.Item item) {
        Entry entry = new Entry(key, item.data());
        SealingSession session = sealer == null ? null : sealer.getSession(item.ordinal());
        return new Prepared(
                session == null ? entry : session.seal(entry, item.ordinal()),
                session,
                computeDigest(item),
                item.lineNumber(),
                item.endPosition());
    }

    List<Prepared> prepareEntries(List<AppendInput.Item> items) {
        return items.stream()
                .gather(Gatherers.windowFixed(CHUNK_ENTRY_COUNT))
                .gather(Gatherers.mapConcurrent(
                        THREAD_COUNT,
                        chunk -> chunk.stream().map(this::prepareEntry).toList()))
                .flatMap(List::stream)
                .toList();
    }

    long computeDigest(AppendInput.Item item) {
        return InputJournal.computeDigest(key, item.data());
    }

    /** Returns the entry of {@code prepared} in the session that {@code ordinal} has now, which a renumbering may have changed. */
    Entry updateEntry(Prepared prepared, long ordinal) {
        SealingSession earlier = prepared.session();
        if (sealer == null || earlier == null || earlier.equals(sealer.getSession(ordinal))) {
            return prepared.entry();
        }
        try {
            return sealer.getSession(ordinal).seal(earlier.open(prepared.entry().data()), ordinal);
        } catch (VerificationException e) {
            throw new IllegalStateException("record " + ordinal + " does not open in its session", e);
        }
    }
}
