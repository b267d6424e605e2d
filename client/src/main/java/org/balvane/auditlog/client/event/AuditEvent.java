package org.balvane.auditlog.client.event;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * One event of a record.
 *
 * @param slices the consecutive parts of {@link #data}. The events of a Bundle share the slices of the resources that they refer to
 * @param resource the event without any envelope or Bundle around it
 * @param bundleSlices those of the one-event Bundle that states its server and holds what it refers to; empty if it needs none
 * @param id the FHIR resource's own id, or null
 * @param time when it happened, or null if it does not say
 * @param recordedTime when its source recorded it, or null if it does not say
 * @param patients distinct, in the order in which the event names them
 * @param decodedText its base64 queries and details, decoded and a line each, in which a reader can search for further names
 * @param context what was received beside {@code resource}
 */
public record AuditEvent(
        List<Bytes> slices,
        Bytes resource,
        List<Bytes> bundleSlices,
        @Nullable String id,
        @Nullable TimeSpan time,
        @Nullable TimeSpan recordedTime,
        List<PatientId> patients,
        String decodedText,
        EventContext context) {
    /** Creates a part of a record that is no event. */
    public AuditEvent(List<Bytes> slices, Bytes resource, List<PatientId> patients) {
        this(slices, resource, List.of(), null, null, null, patients, "", EventContext.NONE);
    }

    /** Returns a record that holds no other event, and from which the extractor reads the same id, time and patients. */
    public Bytes data() {
        return joinSlices(slices);
    }

    /** Returns the length of {@link #data} without building it. */
    public long getLength() {
        return computeLength(slices);
    }

    AuditEvent withSlices(List<Bytes> newSlices) {
        return new AuditEvent(
                newSlices, resource, bundleSlices, id, time, recordedTime, patients, decodedText, context);
    }

    AuditEvent withContext(EventContext newContext) {
        return new AuditEvent(
                slices, resource, bundleSlices, id, time, recordedTime, patients, decodedText, newContext);
    }

    static Bytes joinSlices(List<Bytes> slices) {
        if (slices.size() == 1) {
            return slices.getFirst();
        }
        Encoder data = new Encoder(Math.toIntExact(computeLength(slices)));
        slices.forEach(data::writeRaw);
        return data.toBytes();
    }

    private static long computeLength(List<Bytes> slices) {
        return slices.size() == 1
                ? slices.getFirst().length()
                : slices.stream().mapToLong(Bytes::length).sum();
    }
}
