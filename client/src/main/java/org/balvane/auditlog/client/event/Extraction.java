package org.balvane.auditlog.client.event;

import java.util.List;

/**
 * What {@link EventExtractor} has read from one record. Unless {@code events} is empty, a writer may store them and {@code remainders}
 * instead of the record.
 *
 * @param events empty if the record is no audit event
 * @param remainders each resource of a Bundle that no event refers to. They have neither an id nor a time
 * @param mentions the events that other text or JSON of the record contains. Anybody who can make a program log a text can write one,
 *     so it is never a key, a time or a match, and only shows which answers may be incomplete
 * @param isComplete false if the record has an event or mention that is malformed, truncated, over a limit or in an unsupported format,
 *     and so may name further patients
 */
public record Extraction(
        List<AuditEvent> events, List<AuditEvent> remainders, List<AuditEvent> mentions, boolean isComplete) {}
