package org.balvane.auditlog.format;

/** Well-formed data whose signatures, proofs or hashes do not verify. */
public class VerificationException extends Exception {
    private static final long serialVersionUID = 1;

    public VerificationException(String message) {
        super(message);
    }

    public VerificationException(String message, Throwable cause) {
        super(message, cause);
    }
}
