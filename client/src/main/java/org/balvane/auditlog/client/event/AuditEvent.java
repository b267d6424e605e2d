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
 * @param id the FHIR resource's own id, or null
 * @param time when it happened, or null if it does not say
 * @param patients distinct, in the order in which the event names them
 * @param decodedText its base64 queries and details, decoded and a line each, in which a reader can search for further names
 * @param context what was received beside {@code resource}
 */
public record AuditEvent(
        List<Bytes> slices,
        Bytes resource,
        @Nullable String id,
        @Nullable TimeSpan time,
        List<PatientId> patients,
        String decodedText,
        EventContext context) {
    /** Creates a part of a record that is no event. */
    public AuditEvent(List<Bytes> slices, Bytes resource, List<PatientId> patients) {
        this(slices, resource, null, null, patients, "", EventContext.NONE);
    }

    /** Returns a record that holds no other event, and from which the extractor reads the same id, time and patients. */
    public Bytes data() {
        if (slices.size() == 1) {
            return slices.getFirst();
        }
        Encoder data = new Encoder(Math.toIntExact(getLength()));
        slices.forEach(data::writeRaw);
        return data.toBytes();
    }

    /** Returns the length of {@link #data} without building it. */
    public long getLength() {
        return slices.size() == 1
                ? slices.getFirst().length()
                : slices.stream().mapToLong(Bytes::length).sum();
    }
}
