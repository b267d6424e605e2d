package org.balvane.auditlog.node.service;

import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.transport.api.RefusalReason;

/** What the sessions of one {@link ClientService} share. */
record ServiceContext(
        ServedReplica replica,
        LogHistory history,
        Origin origin,
        WorkQueue verifications,
        WorkQueue lookups,
        AppendBudget appendBudget) {
    private static final int VERIFICATION_CONCURRENCY = 2;

    ServiceContext(ServedReplica replica, LogHistory history, ServiceHost host) {
        this(
                replica,
                history,
                replica.getState().getHeader().origin(),
                new WorkQueue(host.loop(), host.computeExecutor(), VERIFICATION_CONCURRENCY),
                new WorkQueue(host.loop(), host.blockingExecutor(), 1),
                new AppendBudget(host.member()));
    }

    /** Returns the checkpoint of a recovered replica, and refuses otherwise. */
    CertifiedHeader requireCheckpoint() {
        CertifiedHeader checkpoint = replica.getCheckpoint();
        if (!replica.isRecovered() || checkpoint == null) {
            throw new RefusalException(
                    RefusalReason.RECOVERING, "the node has not caught up with a quorum since it started");
        }
        return checkpoint;
    }
}
