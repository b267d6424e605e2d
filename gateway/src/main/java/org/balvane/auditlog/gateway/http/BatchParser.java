package org.balvane.auditlog.gateway.http;

import java.util.List;
import java.util.function.Predicate;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.gateway.RecordRouter;
import org.balvane.auditlog.gateway.RecordRouter.Routing;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.NullNode;

/** Applies the parameters of {@code /v1/batches} to each record of one request. */
final class BatchParser {
    /**
     * What the gateway contributes to the parsing of one caller's request.
     *
     * @param fhirServer the caller's {@code fhir_base}, or null
     * @param isStored reads from the disk whether the spool has taken an entry
     */
    record Context(Batch.StorageLimits limits, @Nullable String fhirServer, Predicate<Idempotency> isStored) {}

    private final Call call;
    private final ParserVersion version;
    private final Predicate<Idempotency> isStored;
    private final @Nullable JsonPointer idPointer;
    private final @Nullable JsonPointer recordPointer;
    private final @Nullable String fhirServer;
    private final RecordRouter router;
    private final BatchProblems problems;
    private final BatchBuilder builder;

    private BatchParser(Call call, ParserVersion version, Context context, int bodyLength, boolean isJson) {
        this.call = call;
        this.version = version;
        this.fhirServer = context.fhirServer();
        this.isStored = context.isStored();
        this.idPointer = findPointer(call, "id_pointer", isJson);
        this.recordPointer = findPointer(call, "record_pointer", isJson);
        this.router =
                RecordRouter.create(findPointer(call, "key_pointer", isJson), recordPointer, context.fhirServer());
        this.problems = new BatchProblems(call);
        this.builder = new BatchBuilder(call, problems, context.limits(), bodyLength, !isJson);
    }

    static Batch parse(Call call, ParserVersion version, Context context) {
        if (version == ParserVersion.SINGLE_KEY) {
            return new Batch(SingleKeyBatchParser.parseRecords(call), 0, "", List.of());
        }
        BatchSplitter.Format format = BatchSplitter.Format.parse(call.getMediaType());
        // Splitting an archive or compressed data at newline bytes would damage it, so on_invalid does not apply.
        Bytes body = call.decodeText();
        BatchParser parser = new BatchParser(call, version, context, body.length(), format.isJson());
        new BatchSplitter(parser.problems, format.isJson() ? parser::readJsonRecord : parser::readTextRecord)
                .splitBody(body, format);
        return parser.builder.build();
    }

    private static @Nullable JsonPointer findPointer(Call call, String name, boolean isJson) {
        String text = call.findParameter(name);
        if (text != null && (!text.startsWith("/") || !isJson)) {
            throw new FormatException(
                    name + " is '" + text + "'; expected a JSON Pointer such as /patient/id, and a JSON body");
        }
        return text == null ? null : JsonPointer.compile(text);
    }

    /** Reads a record that is not JSON, or is malformed. */
    private void readTextRecord(Bytes data) {
        if (data.length() > Limits.MAX_ENTRY_BYTES) {
            builder.reserveTree(data.length());
        }
        builder.addRecord(
                data,
                routeRecord(data, MissingNode.getInstance(), version),
                idPointer != null && JsonRecords.hasIdBeforeError(data, idPointer)
                        ? Idempotency.computeForRecord(call.caller(), data)
                        : null);
    }

    private void readJsonRecord(Bytes data) {
        JsonNode root;
        try {
            root = parseRecord(data);
        } catch (FormatException e) {
            // The length of an oversize record is its one problem.
            if (data.length() <= Limits.MAX_ENTRY_BYTES) {
                problems.reportProblem(e);
            }
            builder.markUnkeyed();
            readTextRecord(data);
            return;
        }
        if (root.isMissingNode()) {
            return;
        }
        JsonNode value = recordPointer == null ? root : parseWrappedRecord(data, root.at(recordPointer));
        Routing routing = routeRecord(data, value, version);
        Idempotency identity = identifyRecord(data, root, routing);
        if (identity != null && !isUnchanged(routing, data)) {
            routing = selectRouting(routing, routeRecord(data, value, ParserVersion.UNSPLIT), identity);
        } else if (identity != null
                && routing.parts().getFirst().content().patients().isEmpty()
                && EntryClass.mayHoldEvent(data)) {
            Routing earlier = routeRecord(data, value, ParserVersion.MENTIONS_AS_EVENTS);
            routing = isWhollyStored(earlier, identity) ? earlier : routing;
        }
        if (router.keyPointer() != null
                && routing.missingKeys().isEmpty()
                && routing.parts().stream().allMatch(part -> part.keys().isEmpty())) {
            problems.reportProblem("key_pointer " + router.keyPointer()
                    + " selects no key; correct it, or send Routing-Key for records without one");
        }
        builder.addRecord(data, routing, identity);
    }

    /** Returns a missing node for white space. If no pointer needs the tree of {@code data}, returns a null node instead. */
    private JsonNode parseRecord(Bytes data) {
        if (router.keyPointer() != null
                || idPointer != null
                || recordPointer != null
                || version != ParserVersion.CURRENT) {
            return parseTree(data, 0);
        }
        long tokenCount = JsonRecords.countTokens(data);
        if (data.length() > Limits.MAX_ENTRY_BYTES) {
            builder.reserveTree(tokenCount);
        }
        return tokenCount == 0 ? MissingNode.getInstance() : NullNode.getInstance();
    }

    /** The tree of an oversize record that wraps {@code text} has {@code outerTokenCount} tokens. */
    private JsonNode parseTree(Bytes text, long outerTokenCount) {
        if (text.length() > Limits.MAX_ENTRY_BYTES || outerTokenCount > 0) {
            long tokenCount = outerTokenCount + JsonRecords.countTokens(text);
            FormatException.checkRange("token count", tokenCount, 0, BatchBuilder.MAX_TOKEN_COUNT);
            builder.reserveTree(tokenCount);
        }
        return JsonRecords.parse(text);
    }

    /** Returns the object at {@code record_pointer}, or the value whose JSON text is the string there, or else a missing node. */
    private JsonNode parseWrappedRecord(Bytes data, JsonNode text) {
        if (text.isObject()) {
            return text;
        }
        if (!text.isString()) {
            builder.reportMissingKey("record_pointer " + recordPointer + " selects no string or object");
            return MissingNode.getInstance();
        }
        if (router.keyPointer() == null && version.splitsRecords()) {
            return MissingNode.getInstance();
        }
        try {
            return parseTree(
                    JsonRecords.encodeKey(text.asString()),
                    data.length() > Limits.MAX_ENTRY_BYTES ? JsonRecords.countTokens(data) : 0);
        } catch (FormatException e) {
            builder.reportMissingKey("the string at record_pointer " + recordPointer + ": " + e.getMessage());
            return MissingNode.getInstance();
        }
    }

    private Routing routeRecord(Bytes data, JsonNode value, ParserVersion routingVersion) {
        RecordRouter selected = routingVersion == ParserVersion.CURRENT
                ? router
                : new RecordRouter(
                        record -> routingVersion.splitsRecords()
                                ? routingVersion.extractEvents(record, fhirServer)
                                : EarlierPatientKeys.extractEvents(record, value),
                        router.keyPointer());
        return selected.routeRecord(data, value, call.findRoutingKey());
    }

    private static boolean isUnchanged(Routing routing, Bytes data) {
        return routing.parts().size() == 1
                && routing.parts().getFirst().content().getLength() == data.length();
    }

    /** A record that release 71dec37a has stored whole gets its receipt, instead of being stored again in parts. */
    private Routing selectRouting(Routing current, Routing earlier, Idempotency identity) {
        List<Bytes> keys = earlier.parts().getFirst().keys();
        return isStored.test(identity.computeForKey(keys.isEmpty() ? call.getDefaultKey() : keys.getFirst()))
                ? earlier
                : current;
    }

    /** Returns whether every entry of {@code routing} is known, so that it only selects receipts and appends no mention as an event. */
    private boolean isWhollyStored(Routing routing, Idempotency recordIdentity) {
        Idempotency chained = recordIdentity;
        for (RecordRouter.Part part : routing.parts()) {
            if (part.content().getLength() > Limits.MAX_ENTRY_BYTES) {
                return false;
            }
            Bytes content = part.content().data();
            chained = routing.parts().size() == 1 ? chained : chained.computeSuccessor(content);
            Idempotency identity =
                    part.content().id() == null ? chained : Idempotency.computeForRecord(call.caller(), content);
            List<Bytes> keys = part.keys().isEmpty() ? List.of(call.getDefaultKey()) : part.keys();
            if (!keys.stream().map(identity::computeForKey).allMatch(isStored)) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Idempotency identifyRecord(Bytes data, JsonNode root, Routing routing) {
        if (idPointer == null) {
            return null;
        }
        JsonNode id = root.at(idPointer);
        if (id.isNumber() || (id.isString() && !id.asString().isEmpty())) {
            return Idempotency.computeForRecord(call.caller(), data);
        }
        if (!call.headers().contains(Appender.IDEMPOTENCY_KEY)
                && routing.parts().stream().anyMatch(part -> part.content().id() == null)) {
            problems.reportProblem("id_pointer " + idPointer + " selects no string or number");
        }
        return null;
    }
}
