package org.balvane.auditlog.node.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and verifies the configurations and evidence that clients submit, off the event loop. The clients of one member
 * or auditor have one submission in progress at a time, which bounds their memory and their share of the queue.
 */
final class RecordAdmission {
    private final ServiceContext context;
    private final WorkQueue verifications;
    private final Map<Object, ClientSession> submittersByOwner = new HashMap<>();

    /** Returns the verified record, or empty if the log already has its effect. */
    private interface Verification {
        Optional<ControlRecord> run(LedgerState state) throws VerificationException;
    }

    RecordAdmission(ServiceContext context, ServiceHost host) {
        this.context = context;
        this.verifications = new WorkQueue(host.loop(), host.blockingExecutor(), 1);
    }

    void submitConfiguration(ClientSession session, long requestId, Bytes encodedConfiguration) {
        submitRecord(session, requestId, state -> {
            SignedConfiguration signed = Decoder.decode(encodedConfiguration, SignedConfiguration::readFrom);
            ConfigurationChain active = state.getConfigurations();
            SignedConfiguration pending = state.getPendingConfiguration();
            if (pending != null
                    && signed.configuration().epoch() == pending.configuration().epoch() + 1) {
                // It may release the pending change.
                var _ = active.extendAll(List.of(pending, signed));
                return Optional.of(signed);
            }
            requireEpoch(active, signed.configuration().epoch() - 1);
            if (active.extendAll(List.of(signed)).getEpoch() == active.getEpoch()) {
                return Optional.empty();
            }
            if (pending != null && pending.configuration().equals(signed.configuration())) {
                return Optional.empty();
            }
            String violation = state.findViolation(state.createSuccessorRecord(signed));
            if (violation != null) {
                throw new VerificationException(violation);
            }
            active.checkCapacity(signed.configuration());
            return Optional.of(signed);
        });
    }

    void submitEvidence(ClientSession session, long requestId, Evidence evidence) {
        submitRecord(session, requestId, state -> {
            requireEpoch(state.getConfigurations(), evidence.getEpoch());
            evidence.verify(state.getConfigurations());
            if (state.getHeader().summary().banned().contains(evidence.getAccused())) {
                return Optional.empty();
            }
            if (!state.isAdmissible(evidence)) {
                throw new VerificationException(
                        "member " + evidence.getAccusedName(state.getConfigurations()) + " has been replaced");
            }
            return Optional.of(evidence);
        });
    }

    private void submitRecord(ClientSession session, long requestId, Verification verification) {
        context.requireCheckpoint();
        Object owner = session.getPeer().getLimitKey();
        ClientSession submitter = submittersByOwner.get(owner);
        if (submitter != null && submitter.isOpen()) {
            throw new RefusalException(
                    RefusalReason.OVERLOADED,
                    "the owner of " + session.getPeer() + " has another submission in progress");
        }

        submittersByOwner.put(owner, session);
        LedgerState state = context.replica().getState();
        verifications.submit(
                session,
                () -> runVerification(verification, state),
                record -> {
                    submittersByOwner.remove(owner);
                    record.ifPresent(context.replica()::submitRecord);
                    session.respond(requestId, createResponse(record.orElse(null), state));
                },
                refusal -> {
                    submittersByOwner.remove(owner);
                    session.respond(requestId, refusal);
                });
    }

    /** A node can still lose a record that it holds, so a ban or a pending configuration is confirmed only once it is logged. */
    private static Response createResponse(@Nullable ControlRecord record, LedgerState state) {
        return switch (record) {
            case Evidence _ -> new Response.Refusal(RefusalReason.BEHIND, "the log does not hold the ban yet");
            case SignedConfiguration signed
            when state.getPendingConfiguration() != null
                    || state.createSuccessorRecord(signed) instanceof PendingConfiguration ->
                new Response.Refusal(RefusalReason.BEHIND, "the log does not hold the change yet");
            case null, default -> new Response.Accepted();
        };
    }

    private static Optional<ControlRecord> runVerification(Verification verification, LedgerState state) {
        try {
            return verification.run(state);
        } catch (VerificationException | FormatException e) {
            throw new RefusalException(RefusalReason.INVALID, String.valueOf(e.getMessage()));
        }
    }

    private static void requireEpoch(ConfigurationChain active, int epoch) {
        if (active.getEpoch() < epoch) {
            throw new RefusalException(
                    RefusalReason.BEHIND,
                    "the shard is in epoch " + active.getEpoch() + "; the record requires epoch " + epoch);
        }
    }
}
