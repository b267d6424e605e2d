package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.store.ForeignEntrySearch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends a gap entry if another data directory has saved records of a file source or sender that is new to this one. That directory's
 * spool may be lost, and its records may repeat. Thread-safe.
 */
final class ContinuityCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ContinuityCheck.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Bytes PENDING = Bytes.fromUtf8("pending");
    private static final Bytes CHECKED = Bytes.fromUtf8("checked");

    private record Origin(String source, Bytes key) {
        Bytes encodeCursorName() {
            return CursorKind.CONTINUITY.startName(source).writeRaw(key).toBytes();
        }
    }

    private final SourceContext context;
    private final ForeignEntrySearch search;
    private final Set<Origin> knownOrigins = ConcurrentHashMap.newKeySet();
    private final BlockingQueue<Origin> pendingOrigins = new LinkedBlockingQueue<>();

    ContinuityCheck(SourceContext context, ForeignEntrySearch search) {
        this.context = context;
        this.search = search;
        CursorKind.CONTINUITY.scanRows(context.spool(), (name, value) -> {
            Origin origin = new Origin(
                    name.readString("source", Limits.MAX_KEY_BYTES), name.readRaw(name.getRemainingLength()));
            knownOrigins.add(origin);
            if (value.readRaw(value.getRemainingLength()).equals(PENDING)) {
                pendingOrigins.add(origin);
            }
        });
    }

    /** Schedules the only check of routing key {@code key}. It survives a restart, because it needs the cluster. */
    void addKey(String source, Bytes key) throws InterruptedException {
        Origin origin = new Origin(source, key);
        if (knownOrigins.add(origin)) {
            new SourceBatch(context, source)
                    .putCursor(origin.encodeCursorName(), PENDING)
                    .submit();
            pendingOrigins.add(origin);
        }
    }

    void checkForever() throws InterruptedException {
        while (true) {
            Origin origin = pendingOrigins.take();
            try {
                SourceBatch batch = new SourceBatch(context, origin.source());
                if (search.hasForeignEntry(origin.key())) {
                    batch.addGap(
                            Cause.STORE_LOST,
                            0,
                            "another data directory has saved records of "
                                    + origin.key().toUtf8());
                }
                batch.putCursor(origin.encodeCursorName(), CHECKED).submit();
                LOG.info("{}: searched the log for records of another data directory", origin.source());
            } catch (IOException | VerificationException | FormatException e) {
                LOG.debug("Cannot yet search the log for earlier records of {}", origin.source(), e);
                pendingOrigins.add(origin);
                Thread.sleep(RETRY_DELAY);
            }
        }
    }
}
