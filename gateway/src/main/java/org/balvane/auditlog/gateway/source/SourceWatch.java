package org.balvane.auditlog.gateway.source;

import java.time.Duration;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.json.GapNotice.Cause;

/** Stores when a source was last watched, and appends a gap entry for each period in which it was not. Thread-safe. */
final class SourceWatch {
    private static final Duration STORE_INTERVAL = Duration.ofSeconds(5);
    /** A running gateway that has not looked at a source for this long was paused, or could not list the directory. */
    static final Duration MAX_INTERVAL = Duration.ofSeconds(30);

    private final SourceContext context;
    private final String source;
    private final Bytes cursorName;
    private long firstMillis;
    private long lastMillis;
    private boolean isAfterStartup = true;

    /** {@code type} tells the syslog listener from a file source of the same name. */
    SourceWatch(SourceContext context, String source, String type) {
        this.context = context;
        this.source = source;
        cursorName = CursorKind.WATCH.startName(source).writeString(type).toBytes();
        CursorKind.scanPrefix(context.spool(), cursorName, (_, value) -> {
            firstMillis = value.readI64();
            lastMillis = value.readI64();
        });
    }

    /** Returns when this data directory first watched the source, or 0 if it never did. */
    synchronized long getFirstMillis() {
        return firstMillis;
    }

    /** Starts a source that this data directory never watched, and dates it from {@code sinceMillis} at the latest. */
    synchronized void recordFirstWatch(long sinceMillis) throws InterruptedException {
        lastMillis = System.currentTimeMillis();
        firstMillis = Math.clamp(sinceMillis, 1, lastMillis);
        storeTimes(new SourceBatch(context, source));
    }

    /** Returns whether it appended a gap entry. */
    synchronized boolean recordWatching() throws InterruptedException {
        long nowMillis = System.currentTimeMillis();
        if (!isAfterStartup && Math.abs(nowMillis - lastMillis) < STORE_INTERVAL.toMillis()) {
            return false;
        }
        SourceBatch batch = new SourceBatch(context, source);
        boolean hasGap = firstMillis != 0 && (isAfterStartup || nowMillis - lastMillis > MAX_INTERVAL.toMillis());
        if (firstMillis == 0) {
            firstMillis = nowMillis;
        } else if (hasGap) {
            batch.addGap(Cause.NOT_WATCHING, lastMillis, isAfterStartup ? "a restart" : "an interruption");
        }
        lastMillis = nowMillis;
        storeTimes(batch);
        return hasGap;
    }

    private void storeTimes(SourceBatch batch) throws InterruptedException {
        isAfterStartup = false;
        batch.putCursor(
                        cursorName,
                        new Encoder().writeI64(firstMillis).writeI64(lastMillis).toBytes())
                .submit();
    }
}
