package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * A source's record over the entry limit. Its parts are spooled one by one, under a routing key of their own, so that no length
 * needs more memory than one part, and no reader of the source's key takes a part for a record.
 *
 * @param notice the data of the entry that stands for the record under the source's key
 * @param hash that of the record's bytes
 * @param lastPart has the position of the last part once all are durable
 */
record OversizeRecord(Bytes notice, Hash hash, CompletableFuture<Position> lastPart) {
    private static final String KEY_PREFIX = "auditlog:parts:";

    private record Notice(
            int version,
            String auditlogNotice,
            String location,
            long length,
            String sha256,
            boolean kept,
            String partsKey) {}

    /**
     * Reads {@code record} to its end. Calls with the same {@code source}, {@code identity} and bytes spool each part only once, also
     * across restarts, unless the record exceeds the room of the {@link RecordBuffers}.
     */
    static OversizeRecord spoolParts(
            SourceContext context, String source, String location, Bytes identity, InputStream record)
            throws IOException, InterruptedException {
        try (RecordBuffers.Buffer buffer = context.recordBuffers().openBuffer()) {
            InputStream content = buffer.readRecord(record);
            Bytes key = assignKey(context, source, identity, buffer.findHash());
            return spoolPartsUnderKey(context, source, location, key, content);
        }
    }

    /** The key is random, because a lost or restored store spools a record again, and those parts must not join the earlier ones. */
    private static Bytes assignKey(SourceContext context, String source, Bytes identity, @Nullable Hash hash) {
        Bytes newKey = Bytes.fromUtf8(KEY_PREFIX + UUID.randomUUID());
        if (hash == null) {
            return newKey;
        }
        Bytes name = CursorKind.PARTS_KEY
                .startName(source)
                .write(identity)
                .write(hash)
                .toBytes();
        return context.spool().loadOrCreateCursor(name, newKey);
    }

    private static OversizeRecord spoolPartsUnderKey(
            SourceContext context, String source, String location, Bytes key, InputStream record)
            throws IOException, InterruptedException {
        Bytes part = readPart(record);
        Idempotency idempotency = Idempotency.computeForRecord(KEY_PREFIX, key);
        MessageDigest digest = Hash.createDigest();
        CompletableFuture<Position> lastPart;
        long length = 0;
        try (Quarantine.RecordWriter copy = context.quarantine().openWriter()) {
            do {
                digest.update(part.asByteBuffer());
                length += part.length();
                copy.writeBytes(part);
                idempotency = idempotency.computeSuccessor(part);
                lastPart = context.spool()
                        .putOnce(context.sealRecord(source, key, part, EntryClass::classifySourceRecord), idempotency);
                part = readPart(record);
            } while (part.length() > 0);
            Hash hash = Hash.fromBytes(Bytes.wrap(digest.digest()));
            Notice notice = new Notice(
                    Domain.FORMAT_VERSION,
                    Cause.RECORD_TOO_LARGE.getLabel(),
                    location,
                    length,
                    hash.toString(),
                    copy.tryCommit(hash.toString()),
                    key.toUtf8());
            context.reportProblem(
                    source,
                    location + ": " + RecordReader.describeOversize(length) + ". Its parts are appended under the key "
                            + notice.partsKey());
            new SourceBatch(context, source)
                    .addGap(Cause.RECORD_TOO_LARGE, System.currentTimeMillis(), location)
                    .submit();
            return new OversizeRecord(Bytes.fromUtf8(Json.format(notice)), hash, lastPart);
        }
    }

    private static Bytes readPart(InputStream record) throws IOException {
        return Bytes.wrap(record.readNBytes(Limits.MAX_ENTRY_BYTES));
    }
}
