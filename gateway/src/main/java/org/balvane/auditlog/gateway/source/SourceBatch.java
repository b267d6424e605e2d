package org.balvane.auditlog.gateway.source;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.format.json.UnkeyedNotice;
import org.balvane.auditlog.gateway.RecordRouter;
import org.balvane.auditlog.gateway.RecordRouter.Part;
import org.balvane.auditlog.gateway.RecordRouter.Routing;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.Position;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Records, gap entries and cursors of one source that enter the spool in one atomic write. */
final class SourceBatch {
    private static final Logger LOG = LoggerFactory.getLogger(SourceBatch.class);

    /** Bounds the copies of records for further routing keys, so that a batch fits the smallest spool. */
    private static final long MAX_BYTES = 5 << 20;

    private static final int MAX_ENVELOPE_BYTES = Limits.MAX_SEALED_ENTRY_BYTES - Limits.MAX_ENTRY_BYTES;

    private record Gap(GapNotice notice, String detail) {}

    private final SourceContext context;
    private final String source;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Gap> gaps = new ArrayList<>();
    private final Map<Bytes, Bytes> cursors = new HashMap<>();
    private int recordCount;
    private long byteCount;
    private boolean hasUnkeyedNotices;

    SourceBatch(SourceContext context, String source) {
        this.context = context;
        this.source = source;
    }

    SourceBatch addRecord(Bytes key, Bytes data) throws InterruptedException {
        return addRecord(key, data, RecordRouter.DEFAULT);
    }

    /** Adds an entry for each part of {@code data} and each of its routing keys. {@code key} is that of the source or sender. */
    SourceBatch addRecord(Bytes key, Bytes data, RecordRouter router) throws InterruptedException {
        recordCount++;
        Routing routing = router.routeRecord(
                data,
                router.keyPointer() == null ? MissingNode.getInstance() : parseRecord(data, router.recordPointer()),
                key);
        routing.missingKeys().forEach(this::reportMissingKey);
        long routedBytes = 0;
        boolean hasOversizePart = false;
        for (Part part : routing.parts()) {
            routedBytes += part.computeStoredLength() + (long) part.keys().size() * MAX_ENVELOPE_BYTES;
            hasOversizePart |= part.content().getLength() > Limits.MAX_ENTRY_BYTES;
        }
        if ((routedBytes > data.length() + MAX_ENVELOPE_BYTES && byteCount + routedBytes > MAX_BYTES)
                || hasOversizePart) {
            reportMissingKey(
                    "the copies for a record's routing keys exceed " + MAX_BYTES + " bytes or the limit of an entry");
            addEntry(key, data, EntryClass::classifySourceRecord);
            return this;
        }
        for (Part part : routing.parts()) {
            Bytes content = part.content().data();
            for (Bytes partKey : part.keys()) {
                addEntry(
                        partKey,
                        part.references().getOrDefault(partKey, content),
                        entry -> part.classifyEntry(entry, key));
            }
        }
        return this;
    }

    /** Returns an upper bound of the bytes of the records' entries. */
    long getByteCount() {
        return byteCount;
    }

    private void addEntry(Bytes key, Bytes data, Function<Entry, EntryClass> classifier) throws InterruptedException {
        entries.addAll(context.sealRecord(source, key, data, classifier));
        byteCount += data.length() + MAX_ENVELOPE_BYTES;
    }

    private JsonNode parseRecord(Bytes data, @Nullable JsonPointer recordPointer) {
        try {
            JsonNode root = JsonRecords.parse(data);
            JsonNode content = recordPointer == null ? root : root.at(recordPointer);
            return recordPointer != null && content.isString()
                    ? JsonRecords.parse(JsonRecords.encodeKey(content.asString()))
                    : content;
        } catch (FormatException e) {
            reportMissingKey("key_pointer needs JSON: " + e.getMessage());
            return MissingNode.getInstance();
        }
    }

    /** One notice in each shard qualifies a lookup's verdict for the whole batch. */
    private void reportMissingKey(String cause) {
        if (!hasUnkeyedNotices) {
            hasUnkeyedNotices = true;
            context.reportProblem(source, cause + "; the record is saved without some of its routing keys");
            entries.addAll(UnkeyedNotice.createEntries(context.shardCount()));
        }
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
        CompletableFuture<List<Position>> positions = recordCount == 0
                ? context.spool().putReserved(entries, cursors, idempotency)
                : context.spool().put(entries, cursors, idempotency);
        context.metrics().recordSourceRecords(source, recordCount);
        for (Gap gap : gaps) {
            context.metrics().recordGap(gap.notice());
            LOG.warn("Gap in {} ({})", gap.notice(), gap.detail());
        }
        return positions;
    }
}
