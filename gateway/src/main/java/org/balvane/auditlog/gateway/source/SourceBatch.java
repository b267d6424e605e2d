package org.balvane.auditlog.gateway.source;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.Position;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records, gap entries and cursors of one source that enter the spool in one atomic write. */
final class SourceBatch {
    private static final Logger LOG = LoggerFactory.getLogger(SourceBatch.class);

    private record Gap(GapNotice notice, String detail) {}

    private final SourceContext context;
    private final String source;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Gap> gaps = new ArrayList<>();
    private final Map<Bytes, Bytes> cursors = new HashMap<>();

    SourceBatch(SourceContext context, String source) {
        this.context = context;
        this.source = source;
    }

    SourceBatch addRecord(Bytes key, Bytes data) throws InterruptedException {
        entries.addAll(context.sealRecord(source, key, data));
        return this;
    }

    /** Adds a gap entry from {@code fromMillis} until now. {@code detail} goes to the gateway's own log only. */
    SourceBatch addGap(Cause cause, long fromMillis, String detail) {
        GapNotice notice = GapNotice.create(source, cause, fromMillis);
        Entry entry = notice.toEntry();
        gaps.add(new Gap(notice, detail));
        entries.add(entry);
        return putCursor(
                CursorKind.LAST_GAP
                        .startName(source)
                        .writeString(cause.getLabel())
                        .toBytes(),
                entry.data());
    }

    SourceBatch putCursor(Bytes name, Bytes cursor) {
        cursors.put(name, cursor);
        return this;
    }

    SourceBatch deleteCursor(Bytes name) {
        return putCursor(name, Bytes.EMPTY);
    }

    /** Waits for room in the spool, but not for the disk. A batch without records may use the spool's reserve. */
    void submit() throws InterruptedException {
        if (!entries.isEmpty() || !cursors.isEmpty()) {
            var _ = submitOnce(null);
        }
    }

    /**
     * Like {@link #submit}, but drops the batch if one with the same {@code idempotency} was submitted before. The result has the
     * positions of the entries, or of the earlier batch's, once they are durable.
     */
    CompletableFuture<List<Position>> submitOnce(@Nullable Idempotency idempotency) throws InterruptedException {
        CompletableFuture<List<Position>> positions = entries.size() == gaps.size()
                ? context.spool().putReserved(entries, cursors, idempotency)
                : context.spool().put(entries, cursors, idempotency);
        context.metrics().recordSourceRecords(source, entries.size() - gaps.size());
        for (Gap gap : gaps) {
            context.metrics().recordGap(gap.notice());
            LOG.warn("Gap in {} ({})", gap.notice(), gap.detail());
        }
        return positions;
    }
}
