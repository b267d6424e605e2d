package org.balvane.auditlog.format;

/**
 * The type tag of a signed or hashed structure. Its encoding starts with the format version, which also separates it
 * from a checkpoint's text.
 */
public enum Domain {
    CONFIGURATION(0),
    CLIENT_CERTIFICATE(1),
    BUNDLE(2),
    PAYLOAD(3),
    HEADER(4),
    PREPARE(5),
    TERM_VOTE(6),
    SUSPICION(7),
    REPORT(8),
    LEDGER_STATE(9),
    LEDGER_UPGRADE(10),
    CLIENT_REVOCATION(11),
    SUCCESSOR_ENDORSEMENT(12),
    SUCCESSOR_CONFIRMATION(13),
    LOTTERY_TICKET(14),
    CERTIFICATE_REVOCATION(15),
    CUSTODY(16),
    RANGE_EXPIRY(17),
    CUSTODY_CLAIM(26),
    READINESS(21);

    public static final int FORMAT_VERSION = 1;

    private final int tag;

    Domain(int tag) {
        this.tag = tag;
    }

    /** Returns an encoder that holds the version and this tag. */
    public Encoder createEncoder() {
        return new Encoder(320).writeU8(FORMAT_VERSION).writeU8(tag);
    }

    public Encoder createEncoder(Origin origin) {
        return createEncoder().write(origin);
    }
}
