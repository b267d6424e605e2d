package org.balvane.auditlog.cli.membership;

import org.balvane.auditlog.client.ShardStatus;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.ledger.LedgerRule;
import org.jspecify.annotations.Nullable;

/** What {@code successor} needs of a shard's ledger version. A shard that lacks it would stay an epoch behind the others. */
record VersionRequirement(Configuration previous, Configuration successor) {
    /** Returns false if any shard that has activated {@code previous} can activate the successor. */
    boolean needsNewRule() {
        return previous.extension().isEmpty()
                && (!successor.extension().isEmpty() || successor.getSlotCount() > previous.getSlotCount());
    }

    /** Returns why the shard of {@code status} may be unable to activate the successor, or null. */
    @Nullable
    String findProblem(ShardStatus status) {
        Integer version = status.findLedgerVersion(previous.getFaultLimit());
        if (!needsNewRule() || (version != null && LedgerRule.CONFIGURATION_EXTENSION.isActiveIn(version))) {
            return null;
        }
        return "shard " + status.shard()
                + (version == null ? " reports no ledger version" : " is at ledger version " + version)
                + ", and settings and other members need version 4; every member must run 'auditlog upgrade activate' first";
    }
}
