package org.balvane.auditlog.gateway.source;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.json.GapNotice.Cause;

/** One syslog connection, for as long as it can lose messages. Only {@link SyslogSessions} changes it, under its lock. */
final class SyslogSession implements Encodable {
    /** The ordinal is stored. */
    enum State {
        /** Open. If it breaks, messages may be lost or repeated. */
        UNRELIABLE,
        /** Open RELP session. Its unacknowledged messages last as long as the sender's process. */
        RESUMABLE,
        /** A {@link #RESUMABLE} session has ended uncleanly, and its process may still reconnect. */
        SUSPENDED,
        /** It has a gap entry, but its sender may write to it until it reconnects. */
        BROKEN,
        /** Like {@link #BROKEN}, for all failed handshakes of a sender with one cause. */
        HANDSHAKE_FAILED
    }

    final long number;
    final String address;
    /** Empty if no trusted authority has certified one. */
    final String subject;

    State state;
    /** The cause of its gap entries, once it has ended. */
    Cause cause = Cause.CONNECTION_BROKEN;
    /** The start of the period that no gap entry covers. */
    long fromMillis;
    /** Empty if unknown. */
    String processId = "";

    boolean hasResolvedPredecessors;
    /** When it was suspended, or the gateway started. */
    long suspensionNanos = System.nanoTime();

    SyslogSession(long number, String address, String subject, State state, long fromMillis) {
        this.number = number;
        this.address = address;
        this.subject = subject;
        this.state = state;
        this.fromMillis = fromMillis;
    }

    static SyslogSession readFrom(Decoder decoder) {
        SyslogSession session = new SyslogSession(
                decoder.readI64(),
                decoder.readString("address", Integer.MAX_VALUE),
                decoder.readString("subject", Integer.MAX_VALUE),
                decoder.readEnum(State.class),
                decoder.readI64());
        session.cause = Cause.valueOf(decoder.readString("cause", Integer.MAX_VALUE));
        session.processId = decoder.readString("process id", Integer.MAX_VALUE);
        session.hasResolvedPredecessors = true;
        return session;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(number)
                .writeString(address)
                .writeString(subject)
                .writeEnum(state)
                .writeI64(fromMillis)
                .writeString(cause.name())
                .writeString(processId);
    }

    boolean hasEnded() {
        return state == State.SUSPENDED || state == State.BROKEN;
    }

    boolean hasSameSender(SyslogSession other) {
        return address.equals(other.address) && subject.equals(other.subject);
    }

    boolean hasSameProcess(SyslogSession other) {
        return !processId.isEmpty() && processId.equals(other.processId) && subject.equals(other.subject);
    }

    String describeSender() {
        return (subject.isEmpty() ? "a sender" : subject) + " at " + address;
    }
}
