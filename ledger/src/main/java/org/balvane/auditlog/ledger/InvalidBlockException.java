package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.VerificationException;

/** A block that is not a valid child of the state to which it was applied. The message names the violated rule. */
public final class InvalidBlockException extends VerificationException {
    private static final long serialVersionUID = 1;

    InvalidBlockException(BlockHeader header, VerificationException violation) {
        super(
                "the block at height " + header.height() + " of term " + header.term() + " is invalid: "
                        + violation.getMessage(),
                violation);
    }
}
