package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.gateway.JsonRecords;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The little of FHIR R4 that the gateway needs. IHE BALP forbids rejecting an event for missing a profile. */
final class Fhir {
    static final String MEDIA_TYPE = "application/fhir+json;charset=utf-8";

    private static final String RECEIPT_EXTENSION = "urn:balvane:auditlog:receipt";
    /** A relative or absolute reference, with or without a version. */
    private static final Pattern PATIENT_REFERENCE =
            Pattern.compile("(?:^|/)(Patient/[A-Za-z0-9.-]{1,64})(?:/_history/[^/]+)?$");

    private Fhir() {}

    static JsonNode parseAuditEvent(Bytes data) {
        JsonNode resource = JsonRecords.parse(data);
        if (!resource.path("resourceType").asString("").equals("AuditEvent")) {
            throw new FormatException("expected a JSON object whose resourceType is AuditEvent");
        }
        return resource;
    }

    /** Returns {@code Patient/ID} of the first entity that is a patient, or null. */
    static @Nullable String findPatient(JsonNode event) {
        for (JsonNode entity : event.path("entity")) {
            Matcher reference =
                    PATIENT_REFERENCE.matcher(entity.at("/what/reference").asString(""));
            if (reference.find()) {
                return reference.group(1);
            }
        }
        return null;
    }

    static Reply createSuccess(Reply.Body receiptLine) {
        return Reply.create(HttpResponseStatus.CREATED, MEDIA_TYPE, output -> {
            ByteArrayOutputStream line = new ByteArrayOutputStream();
            receiptLine.writeTo(line);
            ObjectNode outcome = createOutcome("information", "informational", "saved");
            outcome.putArray("extension")
                    .addObject()
                    .put("url", RECEIPT_EXTENSION)
                    .put("valueString", line.toString(StandardCharsets.UTF_8).strip());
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
