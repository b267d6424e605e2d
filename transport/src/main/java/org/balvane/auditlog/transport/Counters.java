package org.balvane.auditlog.transport;

import java.util.concurrent.atomic.AtomicLongArray;

/** The monotonic counters of one endpoint. Any thread may read them. */
public final class Counters {
    /** What is counted. */
    public enum Counter {
        STREAM_SENT_BYTES("Frame bytes written to TLS connections"),
        STREAM_RECEIVED_BYTES("Frame bytes read from TLS connections"),
        DROPPED_MESSAGES("Messages not sent because the peer was disconnected or its queue was full or stalled"),
        DROPPED_BYTES("Bytes of the dropped messages"),
        MALFORMED_MESSAGES("Received frames and messages that could not be decoded"),
        REJECTED_CONNECTIONS("Incoming connections that failed authentication or exceeded a limit"),
        REPLACED_CONNECTIONS("Connections to peers that were replaced while still open"),
        THROTTLED_READS("Times that reading was paused because a peer exceeded its frame rate"),
        DEFERRED_MESSAGES(
                "Times that a message waited for a later turn because its sender had used its share of loop time"),
        FILTERED_MESSAGES("Received messages that were discarded undecoded because this node did not expect them"),
        DATAGRAM_SENT_BYTES("UDP payload bytes sent, parity included"),
        DATAGRAM_RECEIVED_BYTES("UDP payload bytes received"),
        PARITY_SENT_BYTES("UDP payload bytes sent as parity"),
        REPAIRED_BATCHES("Received batches of messages that were rebuilt from parity"),
        LOST_BATCHES("Sent batches of messages that the peer did not receive"),
        REJECTED_DATAGRAMS("Received datagrams that were malformed, unauthenticated or over the peer's rate limit"),
        FALLBACK_MESSAGES("Messages for the datagram path that were sent over TCP"),
        BREAKER_TRIPS("Times that the datagram path to a peer was closed as silent or congested");

        private final String description;

        Counter(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }
    }

    private final AtomicLongArray values = new AtomicLongArray(Counter.values().length);

    @SuppressWarnings("EnumOrdinal")
    public void add(Counter counter, long amount) {
        values.addAndGet(counter.ordinal(), amount);
    }

    @SuppressWarnings("EnumOrdinal")
    public long get(Counter counter) {
        return values.get(counter.ordinal());
    }
}
