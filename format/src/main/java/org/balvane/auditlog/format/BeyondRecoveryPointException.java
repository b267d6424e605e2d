package org.balvane.auditlog.format;

/**
 * Validly signed data from before a disaster recovery lies beyond the recovery point. It is lost, unless a later checkpoint proves that the shard
 * kept it.
 */
public final class BeyondRecoveryPointException extends VerificationException {
    private static final long serialVersionUID = 1;

    public BeyondRecoveryPointException(String message) {
        super(message);
    }
}
