package org.balvane.auditlog.transport;

import org.balvane.auditlog.format.Bytes;

/** The events of one established connection. Every method runs on the endpoint's event loop. */
public interface ConnectionHandler {
    /**
     * Is called once when the first byte of a message, its {@code tag}, arrives. If it returns false, the message is
     * skipped and takes no memory.
     */
    default boolean admitMessage(int channel, int tag, int length) {
        return true;
    }

    /**
     * Receives a message, which the handler may keep. If this throws {@code FormatException}, the connection closes and
     * the peer is told why.
     */
    void onMessage(Connection connection, int channel, Bytes message);

    /** Signals that {@link Connection#isWritable} has become true again. */
    default void onWritable(Connection connection) {}

    /** Is the last call, whichever side closed the connection. It never runs inside a call to the connection. */
    void onClosed(Connection connection, String reason);
}
