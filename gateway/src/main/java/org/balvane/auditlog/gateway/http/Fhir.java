package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.balvane.auditlog.client.event.AuditEvent;
import org.balvane.auditlog.client.event.EventExtractor;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.receipt.Receipt;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The little of FHIR R4 that the gateway needs. IHE BALP forbids rejecting an event for missing a profile. */
final class Fhir {
    static final String MEDIA_TYPE = "application/fhir+json;charset=utf-8";

    static final String CONDITIONAL_CREATE_PROBLEM =
            "is not supported, because it needs a search before each append; give the event an id, or send "
                    + Appender.IDEMPOTENCY_KEY + ", to make a retry safe";

    private static final String RECEIPT_EXTENSION = "urn:balvane:auditlog:receipt";

    private Fhir() {}

    /** Returns the {@code resourceType} of the well-formed JSON {@code data}, or the empty string. */
    static String readResourceType(Bytes data) {
        return readText(data, "resourceType");
    }

    /** Returns the value of the property {@code name} of {@code object}, or the empty string unless it is a scalar. */
    static String readText(@Nullable Bytes object, String name) {
        Bytes value = object == null ? null : JsonRecords.findProperty(object, name);
        return value == null
                        || MalformedJsonSplitter.startsWith(value, '{')
                        || MalformedJsonSplitter.startsWith(value, '[')
                ? ""
                : JsonRecords.parse(value).asString("");
    }

    /** A line that starts with a tab continues another record, so readers would not take {@code body} for an event. */
    static Bytes stripIndentation(Bytes body) {
        int length = 0;
        boolean hasTab = false;
        for (; length < body.length() && " \t".indexOf(body.array()[body.offset() + length]) >= 0; length++) {
            hasTab |= body.array()[body.offset() + length] == '\t';
        }
        return hasTab ? body.slice(length, body.length() - length) : body;
    }

    /** Returns the only event of the stored {@code data}, without a Bundle or envelope around it, or null unless it is FHIR's. */
    static @Nullable Bytes findAuditEvent(Bytes data) {
        List<AuditEvent> events = EventExtractor.extractEvents(data).events();
        if (events.size() != 1
                || !MalformedJsonSplitter.startsWith(events.getFirst().resource(), '{')) {
            return null;
        }
        Bytes resource = events.getFirst().resource();
        // An event that was posted alone keeps the white space and byte order mark around it.
        return data.toUtf8().replaceFirst("^\\uFEFF", "").strip().equals(resource.toUtf8()) ? data : resource;
    }

    /** Returns the reference to the event with {@code receipt}, relative to the base of the FHIR API. */
    static String formatLocation(Receipt receipt) {
        return "AuditEvent/" + receipt.getShard() + "-" + receipt.index();
    }

    static Reply createSuccess(List<Receipt> receipts, ReceiptWriter receiptWriter) {
        return Reply.create(
                        HttpResponseStatus.CREATED,
                        MEDIA_TYPE,
                        output -> output.write((createSuccessOutcome(receipts, receiptWriter) + "\n")
                                .getBytes(StandardCharsets.UTF_8)))
                .withHeader(HttpHeaderNames.LOCATION, "/fhir/" + formatLocation(receipts.getFirst()));
    }

    static ObjectNode createSuccessOutcome(List<Receipt> receipts, ReceiptWriter receiptWriter) {
        ObjectNode outcome = createOutcome("information", "informational", "saved");
        ArrayNode extensions = outcome.putArray("extension");
        for (Receipt receipt : receipts) {
            extensions.addObject().put("url", RECEIPT_EXTENSION).put("valueString", receiptWriter.formatJson(receipt));
        }
        return outcome;
    }

    static Reply createError(HttpResponseStatus status, String detail) {
        return Reply.createText(status, MEDIA_TYPE, createErrorOutcome(status, detail) + "\n");
    }

    static ObjectNode createErrorOutcome(HttpResponseStatus status, String detail) {
        String code = switch (status.code()) {
            case 401 -> "login";
            case 403 -> "forbidden";
            case 404, 410 -> "not-found";
            case 405, 415 -> "not-supported";
            case 413 -> "too-long";
            case 429 -> "throttled";
            case 503 -> "transient";
            default -> "invalid";
        };
        return createOutcome("error", code, detail);
    }

    static ObjectNode createOutcome(String severity, String code, String diagnostics) {
        ObjectNode outcome = JsonNodeFactory.instance.objectNode().put("resourceType", "OperationOutcome");
        outcome.putArray("issue")
                .addObject()
                .put("severity", severity)
                .put("code", code)
                .put("diagnostics", diagnostics);
        return outcome;
    }
}
