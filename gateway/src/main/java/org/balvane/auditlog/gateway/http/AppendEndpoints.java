package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.receipt.Receipt;
import tools.jackson.databind.JsonNode;

/** The endpoints that append. Each checks its whole request before it appends anything. */
public final class AppendEndpoints {
    /** One receipt as an object, in the OperationOutcome and in the response buffer. */
    private static final int FHIR_RECEIPT_BYTES = 24 * 1024;

    private final Appender appender;
    private final ReceiptWriter receiptWriter;

    public AppendEndpoints(Appender appender, ReceiptWriter receiptWriter) {
        this.appender = appender;
        this.receiptWriter = receiptWriter;
    }

    CompletableFuture<Reply> appendEntry(Call call) {
        return appender.appendOrReplay(call, version -> appendEntry(call, version));
    }

    private CompletableFuture<Reply> appendEntry(Call call, ParserVersion version) {
        Bytes data = checkEntryLength(call.decodeBody());
        return appender.appendRecord(call, KeyedRecord.create(data, List.of(), call.getDefaultKey(), null), version)
                .thenApply(List::getFirst)
                .thenApply(receipt -> receiptWriter
                        .createReply(HttpResponseStatus.CREATED, receipt)
                        .withHeader(
                                HttpHeaderNames.LOCATION,
                                "/v1/shards/" + receipt.getShard() + "/entries/" + receipt.index()));
    }

    CompletableFuture<Reply> appendAuditEvent(Call call) {
        return appender.appendOrReplay(call, version -> appendAuditEvent(call, version));
    }

    private CompletableFuture<Reply> appendAuditEvent(Call call, ParserVersion version) {
        KeyedRecord record = readAuditEvent(call, version);
        call.reservation().add((record.entries().size() - 1L) * FHIR_RECEIPT_BYTES);
        return appender.appendRecord(call, record, version).thenApply(receipts -> {
            Receipt first = receipts.getFirst();
            return Fhir.createSuccess(receipts, receiptWriter)
                    .withHeader(HttpHeaderNames.LOCATION, "/fhir/AuditEvent/" + first.getShard() + "-" + first.index());
        });
    }

    CompletableFuture<Reply> appendBatch(Call call) {
        return appender.appendOrReplay(call, version -> appendBatch(call, version));
    }

    private CompletableFuture<Reply> appendBatch(Call call, ParserVersion version) {
        BatchParser.Batch batch = BatchParser.parse(call, version, appender.getStorageLimits(), appender::isStored);
        return appender.appendBatch(call, batch, version).thenApply(receipts -> {
            Reply reply = receiptWriter.createListReply(receipts);
            return batch.problemCount() == 0
                    ? reply
                    : reply.withHeader(
                            InputProblemLog.HEADER,
                            InputProblemLog.toPrintable(batch.problemCount() + "; first: " + batch.firstProblem()));
        });
    }

    private static KeyedRecord readAuditEvent(Call call, ParserVersion version) {
        if (call.headers().contains("If-None-Exist")) {
            throw new FormatException("If-None-Exist is not supported, because it needs a FHIR search; send "
                    + Appender.IDEMPOTENCY_KEY + " to make a retry safe");
        }
        Bytes data = checkEntryLength(call.decodeText());
        JsonNode event = Fhir.parseAuditEvent(data);
        List<Bytes> keys = new ArrayList<>(FhirPatients.findKeys(event, version).stream()
                .map(JsonRecords::encodeKey)
                .toList());
        Bytes hashedKey = call.findRoutingKey();
        if (hashedKey == null) {
            hashedKey = Bytes.fromUtf8(FhirPatients.findFirstEntityKey(event).orElse(call.caller()));
        } else {
            keys.addFirst(hashedKey);
        }
        return KeyedRecord.create(data, keys, hashedKey, null);
    }

    private static Bytes checkEntryLength(Bytes body) {
        if (body.length() > Limits.MAX_ENTRY_BYTES) {
            throw new HttpError(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, RecordReader.describeOversize(body.length()));
        }
        return body;
    }
}
