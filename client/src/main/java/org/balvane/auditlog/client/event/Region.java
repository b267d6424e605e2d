package org.balvane.auditlog.client.event;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/** A slice of a record that holds one or more events. */
sealed interface Region {
    Bytes data();

    record FhirEvent(Bytes data) implements Region {}

    record AtnaMessage(Bytes data) implements Region {}

    /** A JSON string, in which a log shipper has wrapped {@code text}. The {@code regions} are slices of {@code text}. */
    record WrappedText(Bytes data, Bytes text, List<Region> regions) implements Region {}

    record Bundle(Bytes data, @Nullable String selfUrl, List<BundleEntry> entries) implements Region {}

    /**
     * One element of {@code Bundle.entry}.
     *
     * @param relativeUrl {@code TYPE/ID} of the resource, with an empty id if it has none
     * @param regions those inside {@code data}
     */
    record BundleEntry(
            Bytes data, @Nullable String fullUrl, @Nullable Bytes resource, String relativeUrl, List<Region> regions) {}
}
