package org.balvane.auditlog.format;

/** The data names an epoch whose configuration the verifier lacks, so it is neither verified nor refuted. */
public final class UnknownEpochException extends VerificationException {
    private static final long serialVersionUID = 1;

    public UnknownEpochException(String message) {
        super(message);
    }
}
