package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.Position;

/**
 * A source's record over the entry limit. Its parts are spooled as they are read, under a routing key of their own, so that no length
 * needs more memory than one part, and no reader of the source's key takes a part for a record.
 *
 * @param notice the data of the entry that stands for the record under the source's key
 * @param hash that of the record's bytes
 * @param lastPart has the position of the last part once all are durable
 */
record OversizeRecord(Bytes notice, Hash hash, CompletableFuture<Position> lastPart) {
    private static final String KEY_PREFIX = "auditlog:parts:";
    /** A lost or restored store spools a record again, and its parts must not join the earlier ones. */
    private static final String PROCESS_ID = UUID.randomUUID().toString();

    private record Notice(
            int version,
            String auditlogNotice,
            String location,
            long length,
            String sha256,
            boolean kept,
            String partsKey) {}

    /** Reads {@code record} to its end. Calls of one process with the same {@code identity} and bytes spool each part only once. */
    static OversizeRecord spoolParts(
            SourceContext context, String source, String location, Bytes identity, InputStream record)
            throws IOException, InterruptedException {
        Bytes part = readPart(record);
        Hash recordId = Hash.compute(new Encoder()
                .writeString(PROCESS_ID)
                .writeString(source)
                .write(identity)
                .write(part)
                .toBytes());
        Bytes key = Bytes.fromUtf8(KEY_PREFIX + recordId);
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
                lastPart = context.spool().putOnce(context.sealRecord(source, key, part), idempotency);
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
