package org.balvane.auditlog.client;

import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.Request;
import org.jspecify.annotations.Nullable;

/**
 * An idle connection to a near node, so that a producer changes nodes without a handshake. Distance matters, because TCP
 * needs several round trips for the backlog. Confined to the shard's event loop.
 */
final class Standby {
    /**
     * A producer dials only once it has had receipts for this long, without a gap as long. Short commands and thousands of light producers
     * would otherwise multiply their handshakes.
     */
    private static final long DIAL_INTERVAL_MILLIS = 1_000;

    /** The node with the shortest round trip of this many dials is kept. Each is a race of several nodes. */
    private static final int COMPARED_DIAL_COUNT = 5;

    private final ShardContext shard;
    private @Nullable NodeConnection connection;
    private long roundTripMillis;
    private long nextDialMillis;
    private long progressMillis = Futures.getTimeMillis() - DIAL_INTERVAL_MILLIS;
    private int dialCount;
    private boolean isDialing;
    private boolean isClosed;

    Standby(ShardContext shard) {
        this.shard = shard;
    }

    /** Returns the connection, unless it has closed or its node is now avoided. */
    @Nullable
    NodeConnection findConnection() {
        if (connection != null && (!connection.isOpen() || shard.getSelector().isAvoided(connection.getMember()))) {
            discardConnection();
        }
        return connection;
    }

    /** Like {@link #findConnection}, and the caller becomes its owner. */
    @Nullable
    NodeConnection takeConnection() {
        NodeConnection taken = findConnection();
        connection = null;
        dialCount = 0;
        return taken;
    }

    /** Takes a receipt of {@code activeMember}, and looks for a node, or a nearer one, if a dial is due. */
    void maintainConnection(int activeMember) {
        long now = Futures.getTimeMillis();
        if (now - progressMillis >= DIAL_INTERVAL_MILLIS) {
            nextDialMillis = now + DIAL_INTERVAL_MILLIS;
        }
        progressMillis = now;
        if (now >= nextDialMillis && (findConnection() == null || dialCount < COMPARED_DIAL_COUNT)) {
            dialOther(activeMember, false);
        }
    }

    /** With {@code isReplacement}, the new connection is kept even if the present one is nearer. */
    void dialOther(int activeMember, boolean isReplacement) {
        // In a connection storm every bundle is late, and other producers have no connection at all.
        if (isDialing || isClosed || shard.hasWaitingDials()) {
            return;
        }
        isDialing = true;
        dialCount++;
        nextDialMillis = Futures.getTimeMillis() + DIAL_INTERVAL_MILLIS;
        MemberSet excluded =
                MemberSet.of(activeMember).with(connection == null ? activeMember : connection.getMember());
        shard.handle(
                shard.getSelector()
                        .connectToOther(excluded.with(shard.getSelector().getHome())),
                opened -> measureRoundTrip(opened, isReplacement),
                _ -> isDialing = false);
    }

    /** The duration of the handshake would not do: it is mostly processor time. */
    private void measureRoundTrip(NodeConnection opened, boolean isReplacement) {
        long sentMillis = Futures.getTimeMillis();
        shard.handle(
                opened.call(new Request.GetStatus(), NodeStatus.class),
                status -> {
                    isDialing = false;
                    long measuredMillis = Futures.getTimeMillis() - sentMillis;
                    if (isClosed
                            || !status.available()
                            || (!isReplacement && findConnection() != null && roundTripMillis <= measuredMillis)) {
                        opened.close();
                        return;
                    }
                    if (connection != null) {
                        connection.close();
                    }
                    connection = opened;
                    roundTripMillis = measuredMillis;
                },
                _ -> {
                    isDialing = false;
                    opened.close();
                });
    }

    private void discardConnection() {
        if (connection != null) {
            connection.close();
        }
        connection = null;
        dialCount = 0;
    }

    void close() {
        isClosed = true;
        discardConnection();
    }
}
