package org.balvane.auditlog.client;

import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/**
 * An idle connection to a near node, so that a producer changes nodes without a handshake. Distance matters, because TCP
 * needs several round trips for the backlog. Confined to the shard's event loop.
 */
final class Standby {
    /** Also the delay of the first dial, which a short command therefore never makes. */
    private static final long DIAL_INTERVAL_MILLIS = 1_000;

    /** The fastest of this many dials is kept. Each is a race of several nodes. */
    private static final int COMPARED_DIAL_COUNT = 5;

    private final ShardContext shard;
    private @Nullable NodeConnection connection;
    private long dialedMillis = Futures.getTimeMillis();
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

    /** Looks for a node, or a nearer one, if a dial is due. */
    void maintainConnection(int activeMember) {
        if (Futures.getTimeMillis() - dialedMillis >= DIAL_INTERVAL_MILLIS
                && (findConnection() == null || dialCount < COMPARED_DIAL_COUNT)) {
            dialOther(activeMember, false);
        }
    }

    /** With {@code isReplacement}, the new connection is kept even if the present one is nearer. */
    void dialOther(int activeMember, boolean isReplacement) {
        if (isDialing || isClosed) {
            return;
        }
        isDialing = true;
        dialCount++;
        dialedMillis = Futures.getTimeMillis();
        MemberSet excluded =
                MemberSet.of(activeMember).with(connection == null ? activeMember : connection.getMember());
        shard.handle(
                shard.getSelector()
                        .connectToOther(excluded.with(shard.getSelector().getHome())),
                opened -> {
                    isDialing = false;
                    if (isReplacement) {
                        discardConnection();
                    }
                    keepNearer(opened);
                },
                _ -> isDialing = false);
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

    /** Keeps the nearer of {@code opened} and the present connection, and closes the other. */
    private void keepNearer(NodeConnection opened) {
        NodeConnection present = findConnection();
        if (isClosed || (present != null && present.getHandshakeMillis() <= opened.getHandshakeMillis())) {
            opened.close();
            return;
        }
        connection = opened;
        if (present != null) {
            present.close();
        }
    }
}
