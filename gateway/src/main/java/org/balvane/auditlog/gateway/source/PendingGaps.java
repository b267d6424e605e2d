package org.balvane.auditlog.gateway.source;

import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.json.GapNotice.Cause;

/**
 * The gap entries of the syslog listener that are not in the spool yet. Their start times are stored, so a restart drops none. Requests
 * with one cause are merged. Thread-safe.
 */
final class PendingGaps {
    /** Any host can fail a handshake, so its gap entries are rate-limited. */
    private static final Duration RATE_LIMIT_INTERVAL = Duration.ofMinutes(15);

    private static final int MAX_DETAIL_COUNT = 20;
    private static final long NO_PERIOD = Long.MAX_VALUE;

    private static final class PendingGap {
        final Set<String> details = new LinkedHashSet<>();
        long fromMillis = NO_PERIOD;
        /** Also covers an entry that is being submitted. */
        long storedFromMillis = NO_PERIOD;

        boolean isUrgent;
        long rateLimitEndNanos = System.nanoTime();
    }

    private final SourceContext context;
    private final Map<Cause, PendingGap> gaps = new EnumMap<>(Cause.class);

    PendingGaps(SourceContext context) {
        this.context = context;
        for (Cause cause : Cause.values()) {
            CursorKind.scanPrefix(context.spool(), createCursorName(cause), (_, value) -> {
                PendingGap gap = getGap(cause);
                gap.fromMillis = value.readI64();
                gap.storedFromMillis = gap.fromMillis;
                gap.isUrgent = true;
                gap.details.add("an event before the restart");
            });
        }
    }

    /** Requests a gap entry from {@code fromMillis} until it is submitted. It does not wait for room in the spool. */
    synchronized void requestGap(Cause cause, long fromMillis, String detail) throws InterruptedException {
        requestRateLimitedGap(cause, fromMillis, detail);
        getGap(cause).isUrgent = true;
    }

    synchronized void requestRateLimitedGap(Cause cause, long fromMillis, String detail) throws InterruptedException {
        PendingGap gap = getGap(cause);
        gap.fromMillis = Math.min(gap.fromMillis, fromMillis);
        if (gap.details.size() < MAX_DETAIL_COUNT) {
            gap.details.add(detail);
        }
        if (gap.fromMillis < gap.storedFromMillis) {
            storeGap(cause, gap);
        }
    }

    /** Only one thread may call it. */
    void submitDueGaps() throws InterruptedException {
        for (Cause cause : Cause.values()) {
            SourceBatch batch = new SourceBatch(context, SyslogListener.SOURCE);
            PendingGap gap = getGap(cause);
            synchronized (this) {
                if (gap.fromMillis == NO_PERIOD || (!gap.isUrgent && System.nanoTime() - gap.rateLimitEndNanos < 0)) {
                    continue;
                }
                batch.addGap(cause, gap.fromMillis, String.join("; ", gap.details));
                if (!gap.isUrgent) {
                    gap.rateLimitEndNanos = System.nanoTime() + RATE_LIMIT_INTERVAL.toNanos();
                }
                gap.fromMillis = NO_PERIOD;
                gap.isUrgent = false;
                gap.details.clear();
            }
            batch.submit();
            storeGap(cause, gap);
        }
    }

    private synchronized PendingGap getGap(Cause cause) {
        return gaps.computeIfAbsent(cause, _ -> new PendingGap());
    }

    private synchronized void storeGap(Cause cause, PendingGap gap) throws InterruptedException {
        gap.storedFromMillis = gap.fromMillis;
        new SourceBatch(context, SyslogListener.SOURCE)
                .putCursor(
                        createCursorName(cause),
                        gap.fromMillis == NO_PERIOD
                                ? Bytes.EMPTY
                                : new Encoder().writeI64(gap.fromMillis).toBytes())
                .submit();
    }

    private static Bytes createCursorName(Cause cause) {
        return CursorKind.PENDING_GAP
                .startName(SyslogListener.SOURCE)
                .writeString(cause.getLabel())
                .toBytes();
    }
}
