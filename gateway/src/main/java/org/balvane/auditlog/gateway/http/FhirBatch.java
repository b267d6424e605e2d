package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.client.event.AuditEvent;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.event.Extraction;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.gateway.RecordRouter;
import org.balvane.auditlog.gateway.RecordRouter.Routing;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One batch or transaction interaction of FHIR, whose entries create AuditEvents. An invalid entry of a batch fails alone, and one of
 * a transaction refuses the request.
 */
final class FhirBatch {
    /**
     * The result of one entry.
     *
     * @param detail the cause of a failure, or empty
     */
    private record Result(HttpResponseStatus status, String detail) {
        static final Result CREATED = new Result(HttpResponseStatus.CREATED, "");

        /** Another resource, which is stored inside the events that refer to it. */
        static final Result INCLUDED = new Result(HttpResponseStatus.OK, "");

        static final Result UNSUPPORTED = new Result(
                HttpResponseStatus.BAD_REQUEST,
                "expected an AuditEvent, or a resource that a valid AuditEvent of the Bundle refers to");
    }

    private final Call call;
    private final String type;
    private final BatchBuilder builder;
    private final List<Result> results = new ArrayList<>();

    FhirBatch(Call call, BatchParser.Context context, ParserVersion version) {
        this.call = call;
        Bytes body = Fhir.stripIndentation(call.decodeText());
        long tokenCount = JsonRecords.countTokens(body);
        type = Fhir.readText(body, "type");
        if (!Fhir.readResourceType(body).equals("Bundle") || (!type.equals("batch") && !type.equals("transaction"))) {
            throw new FormatException(
                    "expected a Bundle whose type is batch or transaction; send any other Bundle to /v1/batches");
        }
        builder = new BatchBuilder(call, new BatchProblems(call), context.limits(), body.length(), false);
        builder.reserveTree(tokenCount);
        Bytes array = JsonRecords.findProperty(body, "entry");
        List<Bytes> entries = array == null ? List.of() : JsonRecords.splitValues(array, Batch.MAX_ENTRY_COUNT + 1);
        FormatException.checkRange("the number of entries", entries.size(), 0, Batch.MAX_ENTRY_COUNT);
        Extraction extraction = version.extractEvents(body, context.fhirServer());
        if (extraction.events().isEmpty() && !extraction.isComplete()) {
            throw new FormatException(
                    "the events of the Bundle cannot be read within the gateway's limits; expected fewer entries or patients");
        }
        readEntries(body, entries, extraction);
        for (int index = 0; index < results.size() && type.equals("transaction"); index++) {
            if (!results.get(index).detail().isEmpty()) {
                throw new HttpError(
                        results.get(index).status(),
                        "entry " + (index + 1) + ": " + results.get(index).detail());
            }
        }
    }

    Batch getBatch() {
        return builder.build();
    }

    /** Returns how many receipts {@link #createReply} takes. */
    int countReceipts() {
        return Collections.frequency(results, Result.CREATED);
    }

    /** {@code receipts} has one element for each record of {@link #getBatch}. */
    Reply createReply(Iterator<Receipt> receipts, ReceiptWriter receiptWriter) {
        return Reply.createStreamed(Fhir.MEDIA_TYPE, output -> {
            String separator = ",\"entry\":[\n";
            output.write(("{\"resourceType\":\"Bundle\",\"type\":\"" + type + "-response\"")
                    .getBytes(StandardCharsets.UTF_8));
            for (Result result : results) {
                ObjectNode response = JsonNodeFactory.instance
                        .objectNode()
                        .put("status", result.status().toString());
                if (result.equals(Result.CREATED)) {
                    Receipt receipt = receipts.next();
                    response.put("location", Fhir.formatLocation(receipt))
                            .set("outcome", Fhir.createSuccessOutcome(List.of(receipt), receiptWriter));
                } else if (!result.detail().isEmpty()) {
                    response.set("outcome", Fhir.createErrorOutcome(result.status(), result.detail()));
                }
                output.write((separator + "{\"response\":" + response + "}").getBytes(StandardCharsets.UTF_8));
                separator = ",\n";
            }
            // FHIR allows no empty array.
            output.write((results.isEmpty() ? "}\n" : "]}\n").getBytes(StandardCharsets.UTF_8));
        });
    }

    /** The extractor returns slices of {@code body}, so their offsets show the entry that each belongs to. */
    private void readEntries(Bytes body, List<Bytes> entries, Extraction extraction) {
        Map<Integer, AuditEvent> eventsByOffset = new HashMap<>();
        extraction.events().stream()
                .filter(event -> isSliceOf(event.resource(), body))
                .forEach(event -> eventsByOffset.put(event.resource().offset(), event));
        Set<Integer> includedOffsets = new HashSet<>();
        for (Bytes entry : entries) {
            Bytes resource = JsonRecords.findProperty(entry, "resource");
            AuditEvent event = resource == null ? null : eventsByOffset.get(resource.offset());
            results.add(
                    event == null
                            ? Result.UNSUPPORTED
                            : addEvent(event, JsonRecords.findProperty(entry, "request"), extraction.isComplete()));
            if (event != null && results.getLast().equals(Result.CREATED)) {
                event.slices().stream()
                        .filter(slice -> isSliceOf(slice, body))
                        .forEach(slice -> includedOffsets.add(slice.offset()));
            }
        }
        for (int index = 0; index < entries.size(); index++) {
            if (results.get(index).equals(Result.UNSUPPORTED)
                    && includedOffsets.contains(entries.get(index).offset())) {
                results.set(index, Result.INCLUDED);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSliceOf(Bytes slice, Bytes body) {
        return slice.array() == body.array();
    }

    private Result addEvent(AuditEvent event, @Nullable Bytes request, boolean isBundleComplete) {
        String method = Fhir.readText(request, "method");
        if (!method.isEmpty() && !method.equals("POST")) {
            return new Result(HttpResponseStatus.BAD_REQUEST, "request.method is not supported; expected POST");
        }
        if (!Fhir.readText(request, "ifNoneExist").isEmpty()) {
            return new Result(HttpResponseStatus.BAD_REQUEST, "request.ifNoneExist " + Fhir.CONDITIONAL_CREATE_PROBLEM);
        }
        if (event.getLength() > Limits.MAX_ENTRY_BYTES) {
            return new Result(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, RecordReader.describeOversize(event.getLength()));
        }
        boolean isComplete =
                isBundleComplete || EventExtractor.extractEvents(event.data()).isComplete();
        Routing routing = new RecordRouter(_ -> new Extraction(List.of(event), List.of(), List.of(), isComplete), null)
                .routeRecord(event.resource(), MissingNode.getInstance(), call.findRoutingKey());
        if (!routing.missingKeys().isEmpty()) {
            return new Result(
                    HttpResponseStatus.BAD_REQUEST, routing.missingKeys().getFirst());
        }
        builder.addRecord(event.resource(), routing, null);
        return Result.CREATED;
    }
}
