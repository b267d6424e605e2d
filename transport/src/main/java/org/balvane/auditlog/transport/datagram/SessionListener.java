package org.balvane.auditlog.transport.datagram;

import org.balvane.auditlog.format.Bytes;

/** The events of a {@link DatagramSession}. */
public interface SessionListener {
    /** Receives an authenticated message, at most once. {@code body} is valid only during the call. */
    void onDatagramMessage(int channel, Bytes body);

    /** Returns whether so many received messages are unprocessed that further batches must be treated as lost. */
    boolean isBacklogged();

    /** Takes back an accepted message that must now travel by another path. The peer may have received it already. */
    void retransmitMessage(DatagramMessage message);
}
