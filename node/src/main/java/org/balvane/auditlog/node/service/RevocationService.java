package org.balvane.auditlog.node.service;

import java.time.Instant;
import java.util.Set;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;

/** Takes the revocations that members sign, and enforces those that the log holds, and admin key rotations. Confined to the event loop. */
final class RevocationService {
    /** Long enough for most requests of a revoked client to get their refusal first. */
    private static final long CLOSE_INTERVAL_TICK_COUNT = 2000 / ClientService.TICK_MILLIS;

    private final ServiceContext context;
    private final RetiredAdminKeys retiredKeys = new RetiredAdminKeys();
    private long tickCount;

    RevocationService(ServiceContext context) {
        this.context = context;
    }

    /** Bypasses {@link RecordAdmission}, whose one submission per member the client to be revoked could occupy. */
    void submitRevocation(ClientSession session, long requestId, Revocation revocation) {
        context.requireCheckpoint();
        LedgerState state = context.replica().getState();
        if (state.isInEffect(revocation)) {
            session.respond(requestId, new Response.Accepted());
            return;
        }
        context.verifications()
                .submit(
                        session,
                        () -> verifyRevocation(revocation, state),
                        verified -> {
                            context.replica().submitRecord(verified);
                            session.respond(
                                    requestId,
                                    new Response.Refusal(
                                            RefusalReason.BEHIND, "the log does not hold the revocation yet"));
                        },
                        refusal -> session.respond(requestId, refusal));
    }

    /** Refuses a revoked client, except for the requests that precede an append or confirm a revocation. */
    void checkAccess(ClientSession session, Request request) {
        if (request instanceof Request.WatchConfigurations
                || request instanceof Request.GetStatus
                || request instanceof Request.GetHistoryStatus
                || request instanceof Request.GetRelease
                || request instanceof Request.GetCustodyStatus
                || request instanceof Request.GetVoteDelays
                || request instanceof Request.GetProducerState
                || request instanceof Request.GetSessionStart
                || request instanceof Request.SubmitRevocation) {
            return;
        }
        String reason = findDenialReason(session);
        // The ceremony of a disaster recovery runs on lost disks.
        if (reason == null
                && !(request instanceof Request.Append
                        || request instanceof Request.PutCeremonyFile
                        || request instanceof Request.GetCeremonyFile)) {
            reason = findReadDenialReason(session);
        }
        if (reason != null) {
            throw new RefusalException(RefusalReason.FORBIDDEN, reason);
        }
    }

    /** Is called on every tick, and keeps revoked clients from holding their member's connections. */
    void closeRevokedSessions(Set<ClientSession> sessions) {
        if (++tickCount % CLOSE_INTERVAL_TICK_COUNT != 0) {
            return;
        }
        for (ClientSession session : sessions) {
            String reason = findDenialReason(session);
            if (reason != null) {
                session.close(reason);
            }
        }
    }

    private @Nullable String findDenialReason(ClientSession session) {
        if (!(session.getPeer() instanceof Identity.Client(ClientId client))) {
            return null;
        }
        LedgerState state = context.replica().getState();
        if (state.isRevokedByMember(client)) {
            return client + " is revoked";
        }
        return session.getAdminKey() != null
                        && retiredKeys
                                .getKeys(state.getConfigurations(), client.member())
                                .contains(session.getAdminKey())
                ? "the credential of " + client + " has ended with the rotation of its member's admin key"
                : null;
    }

    /** A certificate that names no admin key may predate a rotation, unless its client has appended under the current key. */
    private @Nullable String findReadDenialReason(ClientSession session) {
        LedgerState state = context.replica().getState();
        return session.getPeer() instanceof Identity.Client(ClientId client)
                        && session.getAdminKey() == null
                        && state.findClientKey(client) == null
                        && !retiredKeys
                                .getKeys(state.getConfigurations(), client.member())
                                .isEmpty()
                ? "the TLS certificate of " + client
                        + " names no admin key, and that client has not appended to this shard since its member rotated that key; issue a new credential"
                : null;
    }

    private static Revocation verifyRevocation(Revocation revocation, LedgerState state) {
        if (revocation instanceof CertificateRevocation ofCertificates) {
            Instant cutoff = Instant.ofEpochSecond(ofCertificates.cutoffSeconds());
            if (cutoff.isAfter(Instant.now())) {
                throw new RefusalException(
                        RefusalReason.INVALID,
                        "the cutoff is " + cutoff
                                + ", so no certificate would be valid before then; correct the signer's clock");
            }
        }
        String violation = state.findViolation(revocation);
        if (violation != null) {
            throw new RefusalException(RefusalReason.INVALID, violation);
        }
        if (!state.isAuthentic(revocation)) {
            throw new RefusalException(
                    RefusalReason.INVALID,
                    "the revocation of " + revocation.describeTarget() + " has an invalid signature");
        }
        return revocation;
    }
}
