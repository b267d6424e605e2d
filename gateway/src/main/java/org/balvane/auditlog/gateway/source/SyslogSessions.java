package org.balvane.auditlog.gateway.source;

import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.source.SyslogSession.State;

/**
 * Requests a gap entry for each period in which a syslog sender may have lost messages. That period starts with the connection, because
 * messages wait in socket buffers for any time. It ends with the sender's next connection, because a write to a dead connection
 * succeeds. Sessions are stored, so both hold across a restart. No method waits for room in the spool. Thread-safe.
 */
final class SyslogSessions {
    /** The documented sender detects a dead connection within 65 s, also when it is idle. */
    private static final Duration RESUME_TIMEOUT = Duration.ofMinutes(2);

    /** Bounds the sessions in each of the states {@code BROKEN} and {@code HANDSHAKE_FAILED}, since a sender may never reconnect. */
    private static final int MAX_ENDED_COUNT = 4096;

    private final SourceContext context;
    private final PendingGaps gaps;
    private final NavigableMap<Long, SyslogSession> sessions = new TreeMap<>();
    private long nextNumber;

    SyslogSessions(SourceContext context, PendingGaps gaps) throws InterruptedException {
        this.context = context;
        this.gaps = gaps;
        CursorKind.SYSLOG_SESSION.scanRows(context.spool(), SyslogListener.SOURCE, (_, value) -> {
            SyslogSession session = SyslogSession.readFrom(value);
            sessions.put(session.number, session);
        });
        nextNumber = sessions.isEmpty() ? 0 : sessions.lastKey() + 1;
        for (SyslogSession session : List.copyOf(sessions.values())) {
            if (session.state == State.UNRELIABLE) {
                markBroken(
                        session, Cause.NOT_WATCHING, "a restart ended the connection of " + session.describeSender());
            } else if (session.state == State.RESUMABLE) {
                session.state = State.SUSPENDED;
            }
        }
    }

    synchronized SyslogSession openSession(InetAddress address, String subject, long startMillis)
            throws InterruptedException {
        SyslogSession session =
                new SyslogSession(nextNumber++, address.getHostAddress(), subject, State.UNRELIABLE, startMillis);
        storeSession(session);
        return session;
    }

    synchronized void recordRelpStart(SyslogSession session) throws InterruptedException {
        session.state = State.RESUMABLE;
        storeSession(session);
    }

    /** Records a message that is about to be spooled. {@code state} is the open state that its prefixes imply. */
    synchronized void recordMessage(SyslogSession session, State state, String processId) throws InterruptedException {
        // The least reliable message determines the state.
        State newState = session.hasResolvedPredecessors && session.state.compareTo(state) < 0 ? session.state : state;
        String newProcessId = session.processId.isEmpty() ? processId : session.processId;
        if (newState != session.state || !newProcessId.equals(session.processId)) {
            session.state = newState;
            session.processId = newProcessId;
            storeSession(session);
        }
        if (!session.hasResolvedPredecessors && (state != State.RESUMABLE || !processId.isEmpty())) {
            session.hasResolvedPredecessors = true;
            resolvePredecessors(session);
        }
    }

    /** Records an end that shows that the gateway has read every message, and that the sender repeats none. */
    synchronized void recordCleanEnd(SyslogSession session) throws InterruptedException {
        deleteSession(session);
    }

    synchronized void recordUncleanEnd(SyslogSession session, String detail) throws InterruptedException {
        if (session.state == State.UNRELIABLE) {
            markBroken(session, Cause.CONNECTION_BROKEN, detail);
        } else if (session.state == State.RESUMABLE) {
            session.state = State.SUSPENDED;
            session.suspensionNanos = System.nanoTime();
        }
    }

    /** In TLS 1.3, and in a resumed TLS 1.2 session, a sender writes before the gateway has accepted it. So does one of refused plain syslog. */
    synchronized void recordFailedHandshake(InetAddress address, String subject, Cause cause, long startMillis)
            throws InterruptedException {
        SyslogSession attempt =
                new SyslogSession(nextNumber++, address.getHostAddress(), subject, State.HANDSHAKE_FAILED, startMillis);
        attempt.cause = cause;
        List<SyslogSession> earlier = selectSessions(
                other -> other.state == State.HANDSHAKE_FAILED && other.cause == cause && other.hasSameSender(attempt));
        SyslogSession session = earlier.isEmpty() ? attempt : earlier.getFirst();
        long nowMillis = System.currentTimeMillis();
        gaps.requestRateLimitedGap(
                cause,
                Math.min(session.fromMillis, startMillis),
                "a connection of " + session.describeSender() + " failed or was refused");
        session.fromMillis = nowMillis;
        if (earlier.isEmpty()) {
            storeEndedSession(session);
        }
    }

    /** Requests gap entries for the suspended sessions whose process has not reconnected within {@link #RESUME_TIMEOUT}. */
    synchronized void expireSuspendedSessions() throws InterruptedException {
        for (SyslogSession session : selectSessions(other -> other.state == State.SUSPENDED
                && System.nanoTime() - other.suspensionNanos > RESUME_TIMEOUT.toNanos())) {
            // The process may have reconnected before the gateway saw the end of this session.
            List<SyslogSession> successors = selectSessions(other ->
                    other.state == State.RESUMABLE && other.number > session.number && other.hasSameProcess(session));
            if (successors.isEmpty()) {
                markBroken(
                        session,
                        Cause.CONNECTION_BROKEN,
                        session.describeSender() + " has not resumed its RELP session");
            } else {
                resumeSession(session, successors.getLast());
            }
        }
    }

    private void resolvePredecessors(SyslogSession session) throws InterruptedException {
        for (SyslogSession failure : selectSessions(other -> other.state == State.HANDSHAKE_FAILED
                && other.address.equals(session.address)
                && (other.subject.isEmpty() || other.subject.equals(session.subject)))) {
            closePeriod(failure);
        }
        List<SyslogSession> ownSessions =
                selectSessions(other -> other.number != session.number && other.hasSameProcess(session));
        for (SyslogSession predecessor : ownSessions) {
            if (predecessor.hasEnded()) {
                resumeSession(predecessor, session);
            }
        }
        // A sender may have several connections, so each new one replaces only one.
        List<SyslogSession> predecessors = selectSessions(other -> other.hasEnded() && other.hasSameSender(session));
        if (ownSessions.isEmpty() && !predecessors.isEmpty()) {
            closePeriod(predecessors.getFirst());
        }
    }

    /** {@code successor} repeats the unacknowledged messages of {@code predecessor}, so it inherits their period. */
    private void resumeSession(SyslogSession predecessor, SyslogSession successor) throws InterruptedException {
        successor.fromMillis = Math.min(successor.fromMillis, predecessor.fromMillis);
        storeSession(successor);
        deleteSession(predecessor);
    }

    private void closePeriod(SyslogSession session) throws InterruptedException {
        gaps.requestGap(
                session.cause, session.fromMillis, session.describeSender() + " has replaced a failed connection");
        deleteSession(session);
    }

    private void markBroken(SyslogSession session, Cause cause, String detail) throws InterruptedException {
        long nowMillis = System.currentTimeMillis();
        gaps.requestGap(cause, session.fromMillis, detail);
        if (!session.hasResolvedPredecessors
                && !selectSessions(other -> other.state == State.BROKEN && other.hasSameSender(session))
                        .isEmpty()) {
            // A failed attempt to replace a broken connection, whose period is still open.
            deleteSession(session);
            return;
        }
        session.state = State.BROKEN;
        session.cause = cause;
        session.fromMillis = nowMillis;
        storeEndedSession(session);
    }

    private void storeEndedSession(SyslogSession session) throws InterruptedException {
        storeSession(session);
        List<SyslogSession> ended = selectSessions(other -> other.state == session.state);
        if (ended.size() > MAX_ENDED_COUNT) {
            deleteSession(ended.getFirst());
        }
    }

    private List<SyslogSession> selectSessions(Predicate<SyslogSession> predicate) {
        return sessions.values().stream().filter(predicate).toList();
    }

    private void storeSession(SyslogSession session) throws InterruptedException {
        sessions.put(session.number, session);
        writeCursor(session, session.encode());
    }

    private void deleteSession(SyslogSession session) throws InterruptedException {
        if (sessions.remove(session.number) != null) {
            writeCursor(session, Bytes.EMPTY);
        }
    }

    private void writeCursor(SyslogSession session, Bytes value) throws InterruptedException {
        new SourceBatch(context, SyslogListener.SOURCE)
                .putCursor(
                        CursorKind.SYSLOG_SESSION
                                .startName(SyslogListener.SOURCE)
                                .writeI64(session.number)
                                .toBytes(),
                        value)
                .submit();
    }
}
