package org.balvane.auditlog.loadgen.workload;

import org.balvane.auditlog.format.Entry;

/**
 * An entry that {@code member} must send {@code offsetNanos} after the start of the run.
 *
 * @param isFlood whether it belongs to the extra load that is reported apart from the rest
 */
public record PlannedEntry(long offsetNanos, int member, Entry entry, boolean isFlood) {}
