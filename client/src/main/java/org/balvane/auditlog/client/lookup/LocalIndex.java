package org.balvane.auditlog.client.lookup;

import java.io.IOException;
import java.util.List;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/** An index for one query that the reader has built from entries that it verified, so a verdict may rest on it. Thread-safe. */
public interface LocalIndex {
    /** {@code indexes} are ascending, and include each entry from {@code firstIndex} on that can be a match or an omission. */
    record Selection(long firstIndex, List<Long> indexes) {}

    /** Returns the entries of the tree of {@code head} to read, or null if a scan is faster. */
    @Nullable
    Selection selectEntries(CertifiedCheckpoint head) throws IOException, VerificationException, InterruptedException;
}
