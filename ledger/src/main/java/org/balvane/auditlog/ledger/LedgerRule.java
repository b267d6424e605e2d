package org.balvane.auditlog.ledger;

/**
 * The rules, messages and stored formats that ledger version 1 lacks. Stored logs are replayed with them, so a released rule never changes: add a
 * constant with the next version, and raise {@code LedgerVersion.NEWEST}.
 */
public enum LedgerRule {
    /** A client has a quota of streams, and no more than that count toward its member's limit. */
    STREAM_QUOTA(2),
    /** A member revokes its own clients without a quorum. */
    CLIENT_REVOCATION(2),
    /** A suspension that did not exclude a leader at its election does not exclude it while it leads. */
    LEADER_SUSPENSION_EXEMPTION(2),
    /** Reports may carry round trips, by which a remote leader may hand over to a central member. Only old logs use it. */
    CENTRAL_LEADERS(3, 3),
    /** A bundle's previous leaf hash may end in a nonce, which tells the entries of two processes apart. */
    SESSION_NONCES(3),
    /** A configuration may have an extension. */
    CONFIGURATION_EXTENSION(4),
    /** Commit votes carry encrypted checkpoint signatures. The log is the same without it. */
    SIGNATURE_ESCROW(4),
    /** A member revokes the TLS certificates of its operator and nodes. */
    CERTIFICATE_REVOCATION(4),
    /** The state names the members that have reported on a window after the first. */
    REPORTED_MEMBERS(4),
    /** Members certify the key indexes of ranges, and their custody of coded ones. */
    CERTIFIED_RANGES(4),
    /** A successor may change the voters, after it has been pending. */
    MEMBER_CHANGES(4),
    /** One member's report that calls the leader slow ends the term, within that member's {@link ComplaintBudget}. */
    COMPLAINTS(4);

    private final int firstVersion;
    private final int lastVersion;

    LedgerRule(int firstVersion) {
        this(firstVersion, Integer.MAX_VALUE);
    }

    LedgerRule(int firstVersion, int lastVersion) {
        this.firstVersion = firstVersion;
        this.lastVersion = lastVersion;
    }

    public boolean isActiveIn(int version) {
        return version >= firstVersion && version <= lastVersion;
    }
}
