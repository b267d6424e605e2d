package org.balvane.auditlog.transport.tls;

import org.balvane.auditlog.format.ClientId;

/** Who holds a certificate, as established by {@link TrustStore#authenticate}. */
public sealed interface Identity {
    /** The node that {@code member} runs in {@code shard}. */
    record Node(int member, int shard) implements Identity {}

    /** A producer or reader of a member. */
    record Client(ClientId id) implements Identity {}

    /** An administrator of {@code member}'s nodes. */
    record Operator(int member) implements Identity {}

    /** A reader that the configuration lists under {@code name}. */
    record Auditor(String name) implements Identity {}
}
