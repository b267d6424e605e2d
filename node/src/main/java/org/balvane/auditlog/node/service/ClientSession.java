package org.balvane.auditlog.node.service;

import java.security.cert.CertificateParsingException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.RejectedConnectionException;
import org.balvane.auditlog.transport.api.Envelope;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.tls.AdminKeyExtension;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. It stops reading requests while the client has too many outstanding or does not read its
 * responses, which bounds the memory that one connection can take. Confined to the event loop.
 */
final class ClientSession {
    private static final int MAX_OPEN_REQUEST_COUNT = 4;

    private final Connection connection;
    private final ServiceHost host;
    private final ResponseBudget responseBudget;
    private final @Nullable PublicKey adminKey;

    /** The responses that wait behind configurations. */
    private final Queue<Bytes> pendingFrames = new ArrayDeque<>(0);

    private long pendingBytes;
    private int knownEpoch = Integer.MAX_VALUE;
    private int openRequestCount;
    private boolean appendQueueFull;

    ClientSession(Connection connection, ServiceHost host, ResponseBudget responseBudget)
            throws RejectedConnectionException {
        this.connection = connection;
        this.host = host;
        this.responseBudget = responseBudget;
        try {
            this.adminKey = AdminKeyExtension.findKey(connection.getPeerCertificate());
        } catch (CertificateParsingException e) {
            throw new RejectedConnectionException(String.valueOf(e.getMessage()));
        }
    }

    /** Returns the admin key that the client's TLS certificate names, or null. */
    @Nullable
    PublicKey getAdminKey() {
        return adminKey;
    }

    Identity getPeer() {
        return connection.getPeer();
    }

    /** Refuses {@code action} unless the peer is an operator of the node's own member. */
    void requireOwnOperator(String action) {
        if (!getPeer().equals(new Identity.Operator(host.member()))) {
            throw new RefusalException(
                    RefusalReason.FORBIDDEN,
                    "only an operator of member " + host.member() + " may " + action + "; the caller is " + getPeer());
        }
    }

    boolean isOpen() {
        return connection.isOpen();
    }

    /** Returns whether responses wait in this process because the socket's buffer is full. */
    boolean hasQueuedResponses() {
        return connection.getQueuedBytes() > 0;
    }

    long getHeldBytes() {
        return isOpen() ? connection.getHeldBytes() + pendingBytes : 0;
    }

    void watchConfigurations(int clientEpoch) {
        knownEpoch = clientEpoch;
    }

    /** Counts a request until {@link #respond} or {@link #endRequest} is called for it. */
    void beginRequest() {
        openRequestCount++;
    }

    /** Ends a request that has no direct response. */
    void endRequest() {
        openRequestCount--;
    }

    void respond(long requestId, Response response) {
        respond(encode(requestId, response));
    }

    void respond(Bytes frame) {
        endRequest();
        send(frame);
    }

    /** Sends a message about appends, which are not counted as requests. */
    void notifyClient(long requestId, Response response) {
        send(encode(requestId, response));
    }

    void setAppendQueueFull(boolean full) {
        appendQueueFull = full;
        updateFlowControl();
    }

    void onWritable() {
        sendPendingFrames();
    }

    void updateFlowControl() {
        if (appendQueueFull || openRequestCount >= MAX_OPEN_REQUEST_COUNT || !connection.isWritable()) {
            connection.pauseReading();
        } else {
            connection.resumeReading();
        }
    }

    void close(String reason) {
        connection.close(reason);
    }

    /** Any thread may call this. */
    Bytes encode(long requestId, Response response) {
        if (response instanceof Response.Refusal refusal) {
            host.onRefusal().accept(refusal.reason());
        }
        return new Envelope<>(requestId, response).encode(Response.CODEC);
    }

    private void send(Bytes frame) {
        pendingFrames.add(frame);
        pendingBytes += frame.array().length;
        sendPendingFrames();
        if (!pendingFrames.isEmpty()) {
            responseBudget.recordResponse(this, frame.array().length);
        }
    }

    /** The configurations that the client lacks go first, and only as fast as it reads: together they can exceed any budget. */
    private void sendPendingFrames() {
        ConfigurationChain chain = host.configurations().get();
        while (!pendingFrames.isEmpty() && knownEpoch < chain.getEpoch() && connection.isWritable()) {
            queueFrame(encode(
                    Envelope.NO_REQUEST,
                    new Response.NewConfiguration(chain.getSuccessors().get(knownEpoch++))));
        }
        while (!pendingFrames.isEmpty() && (knownEpoch >= chain.getEpoch() || !isOpen())) {
            pendingBytes -= pendingFrames.element().array().length;
            queueFrame(pendingFrames.remove());
        }
        updateFlowControl();
    }

    private void queueFrame(Bytes frame) {
        long previousBytes = connection.getQueuedBytes();
        connection.send(frame);
        responseBudget.recordResponse(this, Math.max(frame.length(), connection.getQueuedBytes() - previousBytes));
    }
}
