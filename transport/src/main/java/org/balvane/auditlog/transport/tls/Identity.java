package org.balvane.auditlog.transport.tls;

import org.balvane.auditlog.format.ClientId;

/** Who holds a certificate, as established by {@link TrustStore#authenticate}. */
public sealed interface Identity {
    /** Returns a value that is equal for the identities that share limits: all clients of one member or auditor. */
    default Object getLimitKey() {
        return switch (this) {
            case Client client -> client.id().member();
            case Operator operator -> operator.member();
            case Auditor auditor -> auditor.name();
            case Node node -> node;
        };
    }

    /** The node that {@code member} runs in {@code shard}. */
    record Node(int member, int shard) implements Identity {}

    /** A producer or reader of a member. */
    record Client(ClientId id) implements Identity {}

    /** An administrator of {@code member}'s nodes. */
    record Operator(int member) implements Identity {}

    /** A reader that the configuration lists under {@code name}. */
    record Auditor(String name) implements Identity {}
}
