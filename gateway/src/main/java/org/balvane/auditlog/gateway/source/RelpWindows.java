package org.balvane.auditlog.gateway.source;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the messages that a RELP sender repeats because their acknowledgements did not reach it. Transaction numbers
 * start again in each session, so a message is known by its bytes: each session stores the fingerprints of its last messages,
 * atomically with them, and deletes them when it closes in order. Thread-safe.
 */
final class RelpWindows {
    /** The most unacknowledged messages that a sender may have. The default of rsyslog is 128. */
    private static final int MAX_WINDOW_LENGTH = 1024;

    private static final int PAGE_LENGTH = 32;
    private static final int RING_LENGTH = MAX_WINDOW_LENGTH + PAGE_LENGTH;
    private static final int MAX_BROKEN_SESSION_COUNT = 4096;
    /** A header whose time has at least milliseconds, so that equal bytes mean the same event. */
    private static final Pattern PRECISE_HEADER =
            Pattern.compile("<\\d{1,3}>(1 )?\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d\\.\\d{3}");

    private static final int PRECISE_HEADER_LENGTH = 32;

    /** The sessions of one certificate subject. Its lock is held from the comparison of a message until it is queued. */
    private record Sender(String subject, ReentrantLock lock, Set<Session> sessions) {}

    final class Session {
        private final Sender sender;
        private final long id;
        private final long[] fingerprints = new long[RING_LENGTH];
        private final long startMillis = System.currentTimeMillis();
        /** The largest long while the session is open. */
        private volatile long endMillis = Long.MAX_VALUE;

        private int nextIndex;
        /** Repeated messages come first in a session. */
        private boolean isResuming = true;
        /** If the sender has left this session for a newer one, this many messages may still arrive on both. */
        private int overlapCount;

        private boolean hasGapEntry;

        private Session(String subject, long id) {
            this.sender = senders.computeIfAbsent(
                    subject, _ -> new Sender(subject, new ReentrantLock(true), ConcurrentHashMap.newKeySet()));
            this.id = id;
        }

        /** Queues {@code message} for the spool, unless {@code fingerprint} shows that it is a repetition. */
        void submitMessage(Bytes key, Bytes message, long fingerprint) throws InterruptedException {
            SourceBatch batch = new SourceBatch(context, SyslogListener.SOURCE);
            sender.lock().lock();
            try {
                boolean isRepeated = false;
                if (isResuming || overlapCount > 0) {
                    boolean isPrecise = hasPreciseTime(message);
                    isRepeated = (isResuming || isPrecise) && isInOtherSession(fingerprint, isPrecise);
                    if (isRepeated && !isPrecise && !hasGapEntry) {
                        batch.addGap(
                                Cause.ASSUMED_DUPLICATE,
                                startMillis,
                                sender.subject() + " repeated a message without a precise time");
                        hasGapEntry = true;
                    }
                    isResuming &= isRepeated;
                    overlapCount = Math.max(0, overlapCount - 1);
                }
                if (!isRepeated) {
                    batch.addRecord(key, message);
                }
                addFingerprint(batch, fingerprint);
                batch.submit();
            } finally {
                sender.lock().unlock();
            }
        }

        /** Forgets the session, whose sender repeats none of its messages. */
        void deleteWindow() throws InterruptedException {
            sender.sessions().remove(this);
            SourceBatch batch = new SourceBatch(context, SyslogListener.SOURCE);
            for (int start = 0; start < RING_LENGTH && fingerprints[start] != 0; start += PAGE_LENGTH) {
                batch.deleteCursor(encodePageName(start));
            }
            batch.submit();
        }

        /** Keeps the window for the sender's next session. */
        void markBroken() throws InterruptedException {
            endMillis = System.currentTimeMillis();
            Session obsolete = fingerprints[0] == 0 ? this : addBrokenSession(this);
            if (obsolete != null) {
                obsolete.deleteWindow();
            }
        }

        /** Equal messages are counted, so that a session may bring more of them than were saved. */
        private boolean isInOtherSession(long fingerprint, boolean includesOpenSessions) {
            int ownCount = countFingerprint(fingerprint);
            return sender.sessions().stream()
                    .filter(other -> other.endMillis != Long.MAX_VALUE || includesOpenSessions)
                    .filter(other -> isResuming || other.endMillis >= startMillis)
                    .anyMatch(other -> other.countFingerprint(fingerprint) > ownCount);
        }

        private int countFingerprint(long fingerprint) {
            int count = 0;
            for (long stored : fingerprints) {
                count += stored == fingerprint ? 1 : 0;
            }
            return count;
        }

        private void addFingerprint(SourceBatch batch, long fingerprint) {
            fingerprints[nextIndex] = fingerprint;
            int start = nextIndex - nextIndex % PAGE_LENGTH;
            Encoder page = new Encoder(PAGE_LENGTH * Long.BYTES);
            Arrays.stream(fingerprints, start, nextIndex + 1).forEach(page::writeI64);
            batch.putCursor(encodePageName(start), page.toBytes());
            nextIndex = (nextIndex + 1) % RING_LENGTH;
        }

        private Bytes encodePageName(int start) {
            return CursorKind.RELP_WINDOW
                    .startName(sender.subject())
                    .writeI64(id)
                    .writeU16(start)
                    .toBytes();
        }
    }

    private final SourceContext context;
    private final Map<String, Sender> senders = new ConcurrentHashMap<>();
    private final Deque<Session> brokenSessions = new ArrayDeque<>();
    private final AtomicLong lastId = new AtomicLong();

    RelpWindows(SourceContext context) {
        this.context = context;
        Map<Long, Session> sessionsById = new TreeMap<>();
        CursorKind.RELP_WINDOW.scanRows(context.spool(), (name, page) -> {
            String subject = name.readString("subject", Integer.MAX_VALUE);
            Session session = sessionsById.computeIfAbsent(name.readI64(), id -> new Session(subject, id));
            for (int index = name.readU16(); page.getRemainingLength() > 0; index++) {
                session.fingerprints[index] = page.readI64();
            }
        });
        for (Session session : sessionsById.values()) {
            session.endMillis = 0;
            session.sender.sessions().add(session);
            brokenSessions.add(session);
            lastId.set(session.id);
        }
    }

    Session openSession(String subject) {
        Session session = new Session(subject, lastId.incrementAndGet());
        session.sender.lock().lock();
        try {
            session.sender.sessions().add(session);
            session.sender.sessions().forEach(other -> other.overlapCount = MAX_WINDOW_LENGTH);
        } finally {
            session.sender.lock().unlock();
        }
        return session;
    }

    /** Returns the session that no longer fits, or null. */
    private synchronized @Nullable Session addBrokenSession(Session session) {
        brokenSessions.add(session);
        return brokenSessions.size() > MAX_BROKEN_SESSION_COUNT ? brokenSessions.remove() : null;
    }

    private static boolean hasPreciseTime(Bytes message) {
        return PRECISE_HEADER
                .matcher(new String(
                        message.array(),
                        message.offset(),
                        Math.min(message.length(), PRECISE_HEADER_LENGTH),
                        StandardCharsets.ISO_8859_1))
                .lookingAt();
    }
}
