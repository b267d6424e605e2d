package org.balvane.auditlog.format;

/**
 * The type tag of a signed or hashed structure. Its encoding starts with the format version, which also separates it
 * from a checkpoint's text. The ordinal is the tag, so constants may only be appended.
 */
public enum Domain {
    CONFIGURATION,
    CLIENT_CERTIFICATE,
    BUNDLE,
    PAYLOAD,
    HEADER,
    PREPARE,
    TERM_VOTE,
    SUSPICION,
    REPORT,
    LEDGER_STATE,
    LEDGER_UPGRADE,
    CLIENT_REVOCATION,
    SUCCESSOR_ENDORSEMENT,
    SUCCESSOR_CONFIRMATION,
    LOTTERY_TICKET;

    public static final int FORMAT_VERSION = 1;

    /** Returns an encoder that holds the version and this tag. */
    public Encoder createEncoder() {
        return new Encoder(320).writeU8(FORMAT_VERSION).writeEnum(this);
    }

    public Encoder createEncoder(Origin origin) {
        return createEncoder().write(origin);
    }
}
