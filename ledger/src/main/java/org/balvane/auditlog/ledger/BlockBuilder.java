package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.VerificationException;

/**
 * Assembles a valid child of one state from records and bundles whose signatures the caller has verified. A term-start
 * block takes its {@link Election} first and no bundles. Records precede bundles, and nothing follows a {@link
 * SignedConfiguration}. Not thread-safe.
 */
public final class BlockBuilder {
    private static final int EMPTY_PAYLOAD_LENGTH = Payload.EMPTY.encode().length();

    private final Transition transition;
    private int payloadLength = EMPTY_PAYLOAD_LENGTH;

    /** @throws IllegalArgumentException if no block of {@code leadership} may follow {@code parent} */
    public BlockBuilder(LedgerState parent, Leadership leadership) {
        try {
            transition = new Transition(parent, leadership, Validation.TRUSTED);
        } catch (VerificationException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** Adds {@code record}, or returns false and changes nothing if it is inadmissible or exceeds a limit. */
    public boolean tryAdd(ControlRecord record) {
        return tryAdd(ControlRecord.CODEC.encode(record).length(), () -> transition.addRecord(record));
    }

    /**
     * Adds {@code bundle}, which must start exactly at {@link #getProducerState}, or returns false and changes nothing
     * if it is inadmissible or exceeds a limit.
     */
    public boolean tryAdd(Bundle bundle) {
        return tryAdd(bundle.getEncodedLength(), () -> transition.addBundle(bundle));
    }

    /** Returns the end of the producer's sequence after the bundles added so far. */
    public ProducerState getProducerState(ProducerId producer) {
        return transition.getProducerState(producer);
    }

    /** Returns the encoded length of the payload so far. */
    public int getPayloadLength() {
        return payloadLength;
    }

    public int getEntryCount() {
        return transition.getEntryCount();
    }

    /**
     * Returns the block so far. Its flag is {@code requested}, unless the rules force VERDICT, CONFIGURATION, or, for a
     * block of a closed epoch, a ROLLBACK too early in the term or a REMOTE without a central successor, NONE.
     *
     * @throws IllegalArgumentException if {@code requested} is VERDICT or CONFIGURATION
     * @throws IllegalStateException if a term-start block has no election
     */
    public Draft build(Handover requested) {
        if (Transition.isReserved(requested)) {
            throw new IllegalArgumentException("requested is " + requested + ", which only the rules can set");
        }
        try {
            Transition.Result result = transition.computeResult(requested);
            return new Draft(transition.toPayload(), result.summary(), result.handover());
        } catch (VerificationException e) {
            throw new IllegalStateException(e.getMessage(), e);
        }
    }

    private interface Addition {
        void run() throws VerificationException;
    }

    private boolean tryAdd(int encodedLength, Addition addition) {
        if (encodedLength > Limits.MAX_PAYLOAD_BYTES - payloadLength) {
            return false;
        }
        try {
            addition.run();
        } catch (VerificationException _) {
            return false;
        }
        payloadLength += encodedLength;
        return true;
    }
}
