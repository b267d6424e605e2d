package org.balvane.auditlog.transport;

import java.io.IOException;

/** Decides on a connection whose peer is authenticated. It runs on the event loop, and may already send. */
@FunctionalInterface
public interface Acceptor {
    /**
     * Returns the handler of {@code connection}, or throws to close it and tell the peer why: {@link RejectedConnectionException} if a retry would fail too, and a plain {@code IOException} otherwise.
     */
    ConnectionHandler accept(Connection connection) throws IOException;
}
