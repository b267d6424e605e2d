package org.balvane.auditlog.transport;

import java.util.concurrent.atomic.AtomicLongArray;

/** The monotonic counters of one endpoint. Any thread may read them. */
public final class Counters {
    /** What is counted. */
    public enum Counter {
        STREAM_SENT_BYTES("Frame bytes written to TLS connections"),
        STREAM_RECEIVED_BYTES("Frame bytes read from TLS connections"),
        DROPPED_MESSAGES("Messages not sent because the peer was disconnected or its queue was full"),
        DROPPED_BYTES("Bytes of the dropped messages"),
        MALFORMED_MESSAGES("Received frames and messages that could not be decoded"),
        REJECTED_CONNECTIONS("Incoming connections that failed authentication or exceeded a limit"),
        REPLACED_CONNECTIONS("Connections to peers that were replaced while still open"),
        THROTTLED_READS("Times that reading was paused because a peer exceeded its frame rate");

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
