package org.balvane.auditlog.transport;

/** Decides on a connection whose peer is authenticated. It runs on the event loop, and may already send. */
@FunctionalInterface
public interface Acceptor {
    /** Returns the handler of {@code connection}, or throws to close it and tell the peer why. */
    ConnectionHandler accept(Connection connection) throws RejectedConnectionException;
}
