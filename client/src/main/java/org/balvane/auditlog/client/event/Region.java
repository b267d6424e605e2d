package org.balvane.auditlog.client.event;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/** A slice of a record that holds one or more events. */
sealed interface Region {
    Bytes data();

    record FhirEvent(Bytes data) implements Region {}

    record AtnaMessage(Bytes data) implements Region {}

    /** A JSON string, whose value is {@code text}. The {@code regions} are slices of {@code text}. */
    record WrappedText(Bytes data, Bytes text, List<Region> regions) implements Region {}

    record Bundle(Bytes data, @Nullable String selfUrl, List<BundleEntry> entries) implements Region {}

    /**
     * One element of {@code Bundle.entry}.
     *
     * @param relativeUrl {@code TYPE/ID} of the resource, with an empty id if it has none
     * @param regions those inside {@code data}
     */
    record BundleEntry(
            Bytes data, @Nullable String fullUrl, @Nullable Bytes resource, String relativeUrl, List<Region> regions) {
        /** Returns whether the resource itself is an event or a Bundle of events, and the entry holds no other. */
        boolean isRegion() {
            return regions.size() == 1
                    && resource != null
                    && regions.getFirst().data().offset() == resource.offset();
        }

        boolean isEvent() {
            return isRegion() && regions.getFirst() instanceof FhirEvent;
        }
    }
}
