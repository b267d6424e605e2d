package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.receipt.Receipt;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The little of FHIR R4 that the gateway needs. IHE BALP forbids rejecting an event for missing a profile. */
final class Fhir {
    static final String MEDIA_TYPE = "application/fhir+json;charset=utf-8";

    private static final String RECEIPT_EXTENSION = "urn:balvane:auditlog:receipt";

    private Fhir() {}

    static JsonNode parseAuditEvent(Bytes data) {
        JsonNode resource = JsonRecords.parse(data);
        if (!resource.path("resourceType").asString("").equals("AuditEvent")) {
            throw new FormatException("expected a JSON object whose resourceType is AuditEvent");
        }
        return resource;
    }

    /** Returns whether {@code value} is an AuditEvent or holds one at any depth, as a Bundle or a shipper's envelope does. */
    static boolean holdsAuditEvents(JsonNode value) {
        return value.findValues("resourceType").stream()
                .anyMatch(type -> type.asString("").equals("AuditEvent"));
    }

    static Reply createSuccess(List<Receipt> receipts, ReceiptWriter receiptWriter) {
        return Reply.create(HttpResponseStatus.CREATED, MEDIA_TYPE, output -> {
            ObjectNode outcome = createOutcome("information", "informational", "saved");
            ArrayNode extensions = outcome.putArray("extension");
            for (Receipt receipt : receipts) {
                ByteArrayOutputStream line = new ByteArrayOutputStream();
                receiptWriter.writeLine(receipt, line);
                extensions
                        .addObject()
                        .put("url", RECEIPT_EXTENSION)
                        .put(
                                "valueString",
                                line.toString(StandardCharsets.UTF_8).strip());
            }
            output.write((outcome + "\n").getBytes(StandardCharsets.UTF_8));
        });
    }

    static Reply createError(HttpResponseStatus status, String detail) {
        String code = switch (status.code()) {
            case 401 -> "login";
            case 403 -> "forbidden";
            case 404 -> "not-found";
            case 405, 415 -> "not-supported";
            case 413 -> "too-long";
            case 429 -> "throttled";
            case 503 -> "transient";
            default -> "invalid";
        };
        return Reply.createText(status, MEDIA_TYPE, createOutcome("error", code, detail) + "\n");
    }

    private static ObjectNode createOutcome(String severity, String code, String diagnostics) {
        ObjectNode outcome = JsonNodeFactory.instance.objectNode().put("resourceType", "OperationOutcome");
        outcome.putArray("issue")
                .addObject()
                .put("severity", severity)
                .put("code", code)
                .put("diagnostics", diagnostics);
        return outcome;
    }
}
