package org.balvane.auditlog.testkit.faults.probe;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.api.Envelope;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * Requests to one node, without the retries, failover and verification of the client library, which would hide the
 * node's own mistakes. Thread-safe.
 */
final class NodeClient implements ConnectionHandler {
    private final Endpoint endpoint;
    private final NodeId node;

    // Confined to the endpoint's event loop.
    private final Map<Long, CompletableFuture<Response>> calls = new HashMap<>();
    private @Nullable CompletableFuture<Connection> connection;
    private long lastRequestId;

    NodeClient(Endpoint endpoint, NodeId node) {
        this.endpoint = endpoint;
        this.node = node;
    }

    /** Connects if necessary. A refusal is a normal result. */
    CompletableFuture<Response> call(Request request, Duration timeout) {
        return CompletableFuture.completedFuture(this)
                .thenComposeAsync(NodeClient::connect, endpoint.getEventLoop())
                .thenComposeAsync(established -> send(established, request), endpoint.getEventLoop())
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void onMessage(Connection source, int channel, Bytes frame) {
        Envelope<Response> envelope = Envelope.decode(frame, Response.CODEC);
        CompletableFuture<Response> call = calls.remove(envelope.requestId());
        if (call != null) {
            call.complete(envelope.message());
        }
    }

    @Override
    public void onClosed(Connection source, String reason) {
        connection = null;
        List<CompletableFuture<Response>> failed = List.copyOf(calls.values());
        calls.clear();
        failed.forEach(call -> call.completeExceptionally(new IOException(reason)));
    }

    private CompletableFuture<Connection> connect() {
        if (connection == null || connection.isCompletedExceptionally()) {
            connection = endpoint.connect(node.member(), node.shard(), this);
        }
        return connection;
    }

    private CompletableFuture<Response> send(Connection established, Request request) {
        if (!established.isOpen()) {
            return CompletableFuture.failedFuture(new IOException("the connection is closed"));
        }
        CompletableFuture<Response> response = new CompletableFuture<>();
        calls.put(++lastRequestId, response);
        established.send(new Envelope<>(lastRequestId, request).encode(Request.CODEC));
        return response;
    }
}
