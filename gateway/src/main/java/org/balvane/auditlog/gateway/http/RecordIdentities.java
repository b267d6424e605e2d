package org.balvane.auditlog.gateway.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.balvane.auditlog.client.event.AuditEvent;
import org.balvane.auditlog.client.event.EventContext;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.jspecify.annotations.Nullable;

/** Identifies the parts of one record by the bytes that were received, whatever the form in which they are stored. */
final class RecordIdentities {
    private final String caller;
    private final Bytes record;
    private final @Nullable Idempotency recordIdentity;
    private final int partCount;
    private final Map<Hash, Integer> occurrencesByHash = new HashMap<>();

    /** {@code recordIdentity} is null unless {@code record} as a whole has an id. */
    RecordIdentities(String caller, Bytes record, @Nullable Idempotency recordIdentity, int partCount) {
        this.caller = caller;
        this.record = record;
        this.recordIdentity = recordIdentity;
        this.partCount = partCount;
    }

    /** Returns the identity of the next part, or null if neither it nor the record has an id. */
    @Nullable
    Idempotency identifyPart(AuditEvent part) {
        if (part.id() != null) {
            return identifyEvent(part);
        }
        if (recordIdentity == null || partCount == 1) {
            return recordIdentity;
        }
        Hash hash = Hash.compute(encodeReceived(part));
        return recordIdentity.computeSuccessor(new Encoder()
                .write(hash)
                .writeU32(occurrencesByHash.merge(hash, 1, Integer::sum))
                .toBytes());
    }

    private Idempotency identifyEvent(AuditEvent event) {
        boolean hasContext = !event.context().equals(EventContext.NONE);
        // The same bytes are one event with and without a stated server, in either order, and two with different
        // servers.
        Idempotency bare = Idempotency.computeForRecord(caller, event.resource());
        Idempotency ofAnyServer = bare.computeSuccessor(Bytes.EMPTY);
        boolean hasOnlyServer = hasContext && event.context().slices().isEmpty();
        List<Idempotency> fallbacks = new ArrayList<>(2);
        if (hasOnlyServer || !hasContext) {
            fallbacks.add(hasOnlyServer ? bare : ofAnyServer);
        }
        if (partCount == 1 && record.length() != event.resource().length()) {
            fallbacks.add(Idempotency.computeForRecord(caller, record));
        }
        return (hasContext ? Idempotency.computeForRecord(caller, encodeReceived(event)) : bare)
                .withAlternatives(fallbacks, hasOnlyServer ? List.of(ofAnyServer) : List.of());
    }

    private static Bytes encodeReceived(AuditEvent part) {
        Encoder encoder = new Encoder()
                .write(Hash.compute(part.resource()))
                .write(Bytes.fromUtf8(Objects.requireNonNullElse(part.context().server(), "")));
        part.context().slices().forEach(slice -> encoder.write(Hash.compute(slice)));
        return encoder.toBytes();
    }
}
