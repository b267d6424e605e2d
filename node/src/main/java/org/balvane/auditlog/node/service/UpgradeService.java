package org.balvane.auditlog.node.service;

import java.io.IOException;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.Release;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.ReleaseStatus;
import org.balvane.auditlog.transport.api.Response;

/** Reports the node's release, and takes its operator's consent to a ledger version. Confined to the event loop. */
final class UpgradeService {
    private final ServedReplica replica;
    private final ServiceHost host;
    private final WorkQueue writes;

    UpgradeService(ServedReplica replica, ServiceHost host) {
        this.replica = replica;
        this.host = host;
        this.writes = new WorkQueue(host.loop(), host.blockingExecutor(), 1);
    }

    ReleaseStatus getReleaseStatus() {
        return new ReleaseStatus(
                Release.NAME,
                LedgerVersion.NEWEST,
                replica.getState().getVersion(),
                host.consentFile().getConsent());
    }

    void setConsent(ClientSession session, long requestId, UpgradeConsent consent) {
        session.requireOwnOperator("consent to an upgrade");
        // A later release would take such a consent for its own version.
        if (consent.version() > LedgerVersion.NEWEST) {
            throw new RefusalException(
                    RefusalReason.INVALID,
                    "the consent is to ledger version " + consent.version() + "; release " + Release.NAME
                            + " implements up to " + LedgerVersion.NEWEST);
        }
        writes.submit(
                session,
                () -> writeConsent(consent),
                response -> session.respond(requestId, response),
                refusal -> session.respond(requestId, refusal));
    }

    private Response writeConsent(UpgradeConsent consent) {
        try {
            host.consentFile().writeConsent(consent);
            return new Response.Accepted();
        } catch (IOException e) {
            throw new RefusalException(RefusalReason.UNAVAILABLE, "the node cannot store the consent: " + e);
        }
    }
}
