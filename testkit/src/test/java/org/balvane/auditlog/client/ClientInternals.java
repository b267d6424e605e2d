package org.balvane.auditlog.client;

/** Gives tests in other packages the package-private state of a client. */
public final class ClientInternals {
    private ClientInternals() {}

    /** Returns the member to whose node a producer of {@code client} has moved last in {@code shard}, or -1. */
    public static int getLastAppendMember(AuditLogClient client, int shard) {
        return client.getLastAppendMember(shard);
    }
}
