package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.RecordRouter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The endpoints that append. Each checks its whole request before it appends anything. */
public final class AppendEndpoints {
    /** One receipt as an object, in the OperationOutcome and in the response buffer. */
    private static final int FHIR_RECEIPT_BYTES = 24 * 1024;

    private final Appender appender;
    private final ReceiptWriter receiptWriter;
    private final DisclosureWriter disclosureWriter;

    public AppendEndpoints(Appender appender, ReceiptWriter receiptWriter, DisclosureWriter disclosureWriter) {
        this.disclosureWriter = disclosureWriter;
        this.appender = appender;
        this.receiptWriter = receiptWriter;
    }

    CompletableFuture<Reply> appendEntry(Call call) {
        return appender.appendOrReplay(
                call, version -> appendEntry(call, version), (receipts, _) -> createEntryReply(call, receipts.next()));
    }

    private CompletableFuture<Reply> appendEntry(Call call, ParserVersion version) {
        var _ = DisclosureWriter.isRequested(call);
        Bytes data = checkEntryLength(call.decodeBody());
        Batch batch = version.splitsRecords()
                ? routeBody(call, data, true, version)
                : new Batch(List.of(KeyedRecord.create(data, List.of(), call.getDefaultKey(), null)), 0, "", List.of());
        CompletableFuture<Receipt> result =
                batch.records().size() == 1 && batch.unkeyedRecords().isEmpty()
                        ? appender.appendRecord(call, batch.records().getFirst(), version)
                                .thenApply(List::getFirst)
                        : appender.appendBatch(call, batch, version).thenApply(Iterator::next);
        return result.thenCompose(receipt -> createEntryReply(call, receipt))
                .thenApply(reply -> addProblems(reply, batch));
    }

    private CompletableFuture<Reply> createEntryReply(Call call, Receipt receipt) {
        CompletableFuture<Reply> reply = DisclosureWriter.isRequested(call)
                ? disclosureWriter.createReply(call, HttpResponseStatus.CREATED, receipt)
                : CompletableFuture.completedFuture(receiptWriter.createReply(HttpResponseStatus.CREATED, receipt));
        return reply.thenApply(created -> created.withHeader(
                HttpHeaderNames.LOCATION, "/v1/shards/" + receipt.getShard() + "/entries/" + receipt.index()));
    }

    CompletableFuture<Reply> appendAuditEvent(Call call) {
        return appender.appendOrReplay(call, version -> appendAuditEvent(call, version), (receipts, count) -> {
            call.reservation().add((count - 1L) * FHIR_RECEIPT_BYTES);
            return CompletableFuture.completedFuture(
                    Fhir.createSuccess(Appender.collectReceipts(receipts), receiptWriter));
        });
    }

    private CompletableFuture<Reply> appendAuditEvent(Call call, ParserVersion version) {
        if (call.headers().contains("If-None-Exist")) {
            throw new FormatException("If-None-Exist " + Fhir.CONDITIONAL_CREATE_PROBLEM);
        }
        Bytes data = checkEntryLength(Fhir.stripIndentation(call.decodeText()));
        JsonRecords.countTokens(data);
        if (!Fhir.readResourceType(data).equals("AuditEvent")) {
            throw new FormatException(
                    "expected a JSON object whose resourceType is AuditEvent; post a Bundle to /fhir");
        }
        KeyedRecord record = version.splitsRecords()
                ? routeBody(call, data, false, version).records().getFirst()
                : routeAsEarlierRelease(call, data);
        call.reservation().add((record.entries().size() - 1L) * FHIR_RECEIPT_BYTES);
        return appender.appendRecord(call, record, version)
                .thenApply(receipts -> Fhir.createSuccess(receipts, receiptWriter));
    }

    CompletableFuture<Reply> appendFhirBatch(Call call) {
        FhirBatch request = new FhirBatch(call, appender.createParserContext(call), ParserVersion.CURRENT);
        return appender.appendOrReplay(
                call,
                version -> appender.appendBatch(
                                call,
                                version == ParserVersion.MENTIONS_AS_EVENTS
                                        ? new FhirBatch(call, appender.createParserContext(call), version).getBatch()
                                        : request.getBatch(),
                                version)
                        .thenApply(receipts -> request.createReply(receipts, receiptWriter)),
                (receipts, count) -> {
                    if (count != request.countReceipts()) {
                        throw new HttpError(
                                HttpResponseStatus.UNPROCESSABLE_ENTITY,
                                "another release took " + count + " events of this request, and this one accepts "
                                        + request.countReceipts() + "; nothing more was appended",
                                true);
                    }
                    return CompletableFuture.completedFuture(request.createReply(receipts, receiptWriter));
                });
    }

    CompletableFuture<Reply> appendBatch(Call call) {
        return appender.appendOrReplay(
                call, version -> appendBatch(call, version), (receipts, _) -> createBatchReply(call, receipts));
    }

    private CompletableFuture<Reply> appendBatch(Call call, ParserVersion version) {
        var _ = DisclosureWriter.isRequested(call);
        Batch batch = BatchParser.parse(call, version, appender.createParserContext(call));
        return appender.appendBatch(call, batch, version)
                .thenCompose(receipts -> createBatchReply(call, receipts))
                .thenApply(reply -> addProblems(reply, batch));
    }

    private CompletableFuture<Reply> createBatchReply(Call call, Iterator<Receipt> receipts) {
        return DisclosureWriter.isRequested(call)
                ? disclosureWriter.createListReply(call, receipts)
                : CompletableFuture.completedFuture(receiptWriter.createListReply(receipts));
    }

    private static Reply addProblems(Reply reply, Batch batch) {
        return batch.problemCount() == 0
                ? reply
                : reply.withHeader(
                        InputProblemLog.HEADER,
                        InputProblemLog.toPrintable(batch.problemCount() + "; first: " + batch.firstProblem()));
    }

    /** Routes a body that is one record. {@link BatchBuilder} describes {@code isOpaque}. */
    private Batch routeBody(Call call, Bytes data, boolean isOpaque, ParserVersion version) {
        BatchParser.Context context = appender.createParserContext(call);
        BatchBuilder builder =
                new BatchBuilder(call, new BatchProblems(call), context.limits(), data.length(), isOpaque);
        builder.addRecord(
                data,
                new RecordRouter(record -> version.extractEvents(record, context.fhirServer()), null)
                        .routeRecord(data, MissingNode.getInstance(), call.findRoutingKey()),
                null);
        return builder.build();
    }

    private static KeyedRecord routeAsEarlierRelease(Call call, Bytes data) {
        JsonNode event = JsonRecords.parse(data);
        Bytes headerKey = call.findRoutingKey();
        List<Bytes> keys = new RecordRouter(record -> EarlierPatientKeys.extractEvents(record, event), null)
                .routeRecord(data, event, headerKey)
                .parts()
                .getFirst()
                .keys();
        Bytes hashedKey = Objects.requireNonNullElseGet(
                headerKey,
                () -> Bytes.fromUtf8(
                        EarlierPatientKeys.findFirstEntityKey(event).orElse(call.caller())));
        return KeyedRecord.create(data, keys, hashedKey, null);
    }

    private static Bytes checkEntryLength(Bytes body) {
        if (body.length() > Limits.MAX_ENTRY_BYTES) {
            throw new HttpError(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, RecordReader.describeOversize(body.length()));
        }
        Entry.checkLength(body.length());
        return body;
    }
}
