package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.Locale;

/** Which resource a case saturates. Links that it does not name are fast. */
enum Variant {
    /** All links are narrow from the start. */
    NARROW,
    /** All links become narrow under a constant load, and later fast again. */
    NARROWED,
    /** The links of f + 1 followers are narrow, so that every quorum includes one. */
    FOLLOWERS,
    /** The leader's link becomes narrow. Its member sends no entries. */
    LEADER,
    /** All processors are slow. */
    PROCESSOR,
    /** All disks are slow. */
    DISK,
    /** Each member's nodes of several shards share one narrow link. */
    SHARED,
    /** All links are narrow, and a bulk TCP flow competes for some followers' uplinks. */
    TCP,
    /** The load rises at once to three times the peak. */
    BURST;

    /** Returns whether the saturation ends because the links become fast again, and not because the load falls. */
    boolean hasTemporaryLimit() {
        return this == NARROWED || this == LEADER;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
