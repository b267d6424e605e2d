package org.balvane.auditlog.format;

/** A statement by which a member ends some of its own credentials permanently. It is valid in every shard. */
public sealed interface Revocation extends ControlRecord permits ClientRevocation, CertificateRevocation {
    /** Returns whether the member's admin key in {@code committee} has signed it. */
    boolean isAuthentic(Committee committee);

    /** Names what is revoked, for messages. */
    String describeTarget();

    /** Returns the member that has signed it, and whose credential it ends. */
    int getMember();

    PublicKey adminKey();
}
