package org.balvane.auditlog.client.event;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * What the sender supplied with an event, without any byte that the extractor generates. With the event's own bytes it identifies a
 * retry, so it must not change when the stored form does.
 *
 * @param server the FHIR server of the event, or null
 * @param slices the Bundle entries that the event refers to, or the whole record if the event has an envelope
 */
public record EventContext(@Nullable String server, List<Bytes> slices) {
    public static final EventContext NONE = new EventContext(null, List.of());
}
