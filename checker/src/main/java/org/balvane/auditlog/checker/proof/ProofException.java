package org.balvane.auditlog.checker.proof;

/** Bytes that break a rule of docs/formats.md. */
public final class ProofException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ProofException(String message) {
        super(message);
    }

    public static void requireTrue(boolean condition, String failureMessage) {
        if (!condition) {
            throw new ProofException(failureMessage);
        }
    }
}
