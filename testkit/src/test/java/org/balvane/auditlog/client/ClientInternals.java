package org.balvane.auditlog.client;

import java.util.concurrent.Callable;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.Request;

/** Gives tests in other packages the package-private state of a client. */
public final class ClientInternals {
    private ClientInternals() {}

    /** Returns the member to whose node a producer of {@code client} has moved last in {@code shard}, or -1. */
    public static int getLastAppendMember(AuditLogClient client, int shard) {
        return client.getLastAppendMember(shard);
    }

    /** Connects to the node of {@code member} until {@code client} closes. Each call of the result requests its status. */
    public static Callable<NodeStatus> openStatusRequest(AuditLogClient client, int shard, int member)
            throws Exception {
        NodeConnection connection = client.getShard(shard).connect(member).get();
        return () -> connection.call(new Request.GetStatus(), NodeStatus.class).get();
    }
}
