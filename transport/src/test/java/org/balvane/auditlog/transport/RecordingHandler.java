package org.balvane.auditlog.transport;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.balvane.auditlog.format.Bytes;

/** Records the events of a connection. */
public final class RecordingHandler implements ConnectionHandler {
    public final BlockingQueue<Bytes> messages = new LinkedBlockingQueue<>();
    public final BlockingQueue<String> closeReasons = new LinkedBlockingQueue<>();
    public final BlockingQueue<Connection> writableSignals = new LinkedBlockingQueue<>();

    @Override
    public void onMessage(Connection connection, int channel, Bytes message) {
        messages.add(message);
    }

    @Override
    public void onWritable(Connection connection) {
        writableSignals.add(connection);
    }

    @Override
    public void onClosed(Connection connection, String reason) {
        closeReasons.add(reason);
    }
}
