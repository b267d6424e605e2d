package org.balvane.auditlog.client.event;

import java.util.List;

/**
 * What {@link EventExtractor} has read from one record.
 *
 * @param events empty if the record is no audit event
 * @param remainders what the record holds besides the data of {@code events}: each resource of a Bundle that no event refers to,
 *     and the envelope around several events, with {@code null} in their positions. They have neither an id nor a time
 * @param isSplittable whether a writer may store {@code events} and {@code remainders} instead of the record. It is false if the
 *     record only quotes events, as a logged SQL statement may, since splitting would scatter its own content
 * @param isComplete false if the record has an event that is malformed, truncated, over a limit or in an unsupported format, and
 *     so may name further patients
 */
public record Extraction(
        List<AuditEvent> events, List<AuditEvent> remainders, boolean isSplittable, boolean isComplete) {
    /** Creates the result for a record that consists of {@code events}. */
    public Extraction(List<AuditEvent> events, boolean isComplete) {
        this(events, List.of(), true, isComplete);
    }
}
