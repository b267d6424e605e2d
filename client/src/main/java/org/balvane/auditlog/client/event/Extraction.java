package org.balvane.auditlog.client.event;

import java.util.List;

/**
 * What {@link EventExtractor} has read from one record.
 *
 * @param events empty if the record is no audit event
 * @param remainders what the record holds besides the data of {@code events}: each resource of a Bundle that no event refers to,
 *     and the envelope around several events, with {@code null} in their positions. They have neither an id nor a time
 * @param isComplete false if the record has an event that is malformed, truncated, over a limit or in an unsupported format, and
 *     so may name further patients
 */
public record Extraction(List<AuditEvent> events, List<AuditEvent> remainders, boolean isComplete) {
    static final Extraction EMPTY = new Extraction(List.of(), List.of(), true);
}
