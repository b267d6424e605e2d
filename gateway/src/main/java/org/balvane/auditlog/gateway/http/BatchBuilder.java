package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.gateway.RecordRouter.Part;
import org.balvane.auditlog.gateway.RecordRouter.Routing;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.jspecify.annotations.Nullable;

/** Turns the routed records of one request into entries, within the limits of an entry, a request and the gateway's memory. */
final class BatchBuilder {
    /** The objects and the envelope of one entry. */
    static final int ENTRY_OVERHEAD_BYTES = 1024;

    /** What sealing and the routing key add to an entry in the spool, for a typical number of recipients. */
    private static final int ENVELOPE_BYTES = 512;

    /** Bounds the tree of an oversize record. */
    static final int MAX_TOKEN_COUNT = 1 << 20;

    private static final int TREE_BYTES_PER_TOKEN = 128;

    private final Call call;
    private final BatchProblems problems;
    private final boolean isPlaintext;
    private final boolean savesUnkeyed;
    private final List<KeyedRecord> records = new ArrayList<>();
    private final BitSet unkeyedIndexes = new BitSet();
    private long remainingBytes;
    private long reservedTreeBytes;
    private int entryCount;

    /**
     * Creates a builder for a body of {@code bodyLength} bytes.
     *
     * @param isOpaque whether the request takes any bytes, so that a key in them that cannot be stored is no reason to refuse it
     */
    BatchBuilder(Call call, BatchProblems problems, Batch.StorageLimits limits, int bodyLength, boolean isOpaque) {
        this.call = call;
        this.problems = problems;
        this.isPlaintext = limits.isPlaintext();
        this.savesUnkeyed = isOpaque || problems.savesInvalid();
        this.remainingBytes = limits.maxBytes() - bodyLength;
    }

    Batch build() {
        return new Batch(
                records,
                problems.getCount(),
                problems.getFirstProblem(),
                unkeyedIndexes.isEmpty()
                        ? List.of()
                        : unkeyedIndexes.stream().mapToObj(records::get).toList());
    }

    /** Reserves the memory for parsing an oversize record. Only the trees of one record are alive at a time. */
    void reserveTree(long tokenCount) {
        long addedBytes = Math.max(0, Math.min(tokenCount, MAX_TOKEN_COUNT) * TREE_BYTES_PER_TOKEN - reservedTreeBytes);
        call.reservation().add(addedBytes);
        reservedTreeBytes += addedBytes;
    }

    /** Reports that the next record has a routing key under which it cannot be stored. */
    void reportMissingKey(String cause) {
        if (savesUnkeyed) {
            problems.countProblem(cause);
        } else {
            problems.reportProblem(cause);
        }
        markUnkeyed();
    }

    /** Records that the next record may have a routing key under which it is not stored. */
    void markUnkeyed() {
        unkeyedIndexes.set(records.size());
    }

    /** Adds the parts of {@code record}. A non-null {@code identity} of the record identifies those that have no id of their own. */
    void addRecord(Bytes record, Routing routing, @Nullable Idempotency identity) {
        RecordIdentities receivedIdentities = new RecordIdentities(
                call.caller(), record, identity, routing.parts().size());
        routing.missingKeys().forEach(this::reportMissingKey);
        Idempotency partIdentity = identity;
        for (Part part : routing.parts()) {
            if (part.content().slices().size() > 1) {
                call.reservation().add(part.content().getLength());
                remainingBytes -= part.content().getLength();
            }
            Bytes data = part.content().data();
            if (partIdentity != null && routing.parts().size() > 1) {
                partIdentity = partIdentity.computeSuccessor(data);
            }
            List<Bytes> keys = limitKeys(data, part);
            boolean isWhole = keys.size() == part.keys().size() && data.length() <= Limits.MAX_ENTRY_BYTES;
            addSlices(
                    data,
                    keys,
                    part.references(),
                    isWhole
                            ? entry -> part.classifyEntry(entry, Bytes.fromUtf8(call.caller()))
                            : EntryClass::classifyRecord,
                    Objects.requireNonNullElseGet(part.senderKey(), call::getDefaultKey),
                    part.content().id() == null ? partIdentity : Idempotency.computeForRecord(call.caller(), data),
                    receivedIdentities.identifyPart(part.content()));
        }
    }

    /** Unless that refuses the request, a record whose copies do not fit keeps only its first key, so that it is saved. */
    private List<Bytes> limitKeys(Bytes data, Part part) {
        List<Bytes> keys = part.keys();
        if (!savesUnkeyed || keys.size() < 2) {
            return keys;
        }
        long copyCount = (keys.size() - 1L) * Math.ceilDiv(data.length(), Limits.MAX_ENTRY_BYTES);
        long copiedBytes = part.computeStoredLength() - data.length() + copyCount * ENVELOPE_BYTES;
        if (copiedBytes > remainingBytes || entryCount - records.size() + copyCount > Batch.MAX_ENTRY_COUNT) {
            reportMissingKey("the copies for the record's " + keys.size()
                    + " routing keys exceed the limits of a request, so it is stored only under the first");
            return keys.subList(0, 1);
        }
        remainingBytes -= copiedBytes;
        return keys;
    }

    /** Adds {@code data}, as consecutive slices if it cannot be one entry. */
    private void addSlices(
            Bytes data,
            List<Bytes> keys,
            Map<Bytes, Bytes> references,
            Function<Entry, EntryClass> classifier,
            Bytes hashedKey,
            @Nullable Idempotency identity,
            @Nullable Idempotency receivedIdentity) {
        if (data.length() > Limits.MAX_ENTRY_BYTES) {
            problems.reportProblem(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, RecordReader.describeOversize(data.length()));
        }
        Idempotency sliceIdentity = identity;
        for (int start = 0; start < data.length(); ) {
            Bytes slice = data.slice(start, Math.min(Limits.MAX_ENTRY_BYTES, data.length() - start));
            if (isPlaintext && Entry.isSealed(slice)) {
                problems.reportProblem(Appender.SEALED_PREFIX_PROBLEM);
                slice = slice.slice(0, 1);
            }
            // Padding inside a long record can make one of its parts look like an event, so that part is cut again.
            while (slice.length() < data.length()
                    && !EventExtractor.extractEvents(slice).events().isEmpty()
                    && EventExtractor.extractEvents(data).events().isEmpty()) {
                slice = slice.slice(0, slice.length() / 2);
            }
            if (start > 0 && sliceIdentity != null) {
                sliceIdentity = sliceIdentity.computeSuccessor(slice);
            }
            addSlice(KeyedRecord.create(slice, keys, hashedKey, sliceIdentity)
                    // The slices of two stored forms do not correspond.
                    .withReceivedIdentity(slice.length() == data.length() ? receivedIdentity : null)
                    .withReferences(references)
                    .withClassifier(classifier));
            start += slice.length();
        }
    }

    private void addSlice(KeyedRecord record) {
        entryCount += record.entries().size();
        if ((savesUnkeyed ? records.size() + 1 : entryCount) > Batch.MAX_ENTRY_COUNT) {
            throw problems.createError(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "the limit of a batch is " + Batch.MAX_ENTRY_COUNT + " records"
                            + (savesUnkeyed ? "" : ", counted once for each routing key"));
        }
        call.reservation().add((long) ENTRY_OVERHEAD_BYTES * record.entries().size());
        remainingBytes -= ENVELOPE_BYTES;
        records.add(record);
    }
}
