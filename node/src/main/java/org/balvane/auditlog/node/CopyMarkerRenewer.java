package org.balvane.auditlog.node;

import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.storage.CopyMarker;
import org.balvane.auditlog.storage.LogStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews the {@link CopyMarker} and the generation while a store is open, on its own thread, so that a slow disk delays nothing else. */
final class CopyMarkerRenewer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CopyMarkerRenewer.class);

    /** A snapshot, or a backup that is written in place, is not detected if it was taken less than this before a crash. */
    private static final long INTERVAL_SECONDS = 5;

    private final CopyMarker marker;
    private final LogStore store;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("copy-marker").daemon().factory());
    private boolean hasFailed;

    /** Renews the marker once before it returns. */
    CopyMarkerRenewer(CopyMarker marker, LogStore store) throws IOException {
        this.store = store;
        this.marker = marker;
        marker.renew();
        var _ = executor.scheduleWithFixedDelay(
                this::renewMarker, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** Renews the marker for the last time. The store must still hold the directory's lock. */
    @Override
    public void close() {
        executor.execute(this::renewMarker);
        executor.close();
    }

    private void renewMarker() {
        try {
            marker.renew();
            store.renewGeneration();
            hasFailed = false;
        } catch (IOException | FormatException e) {
            if (!hasFailed) {
                LOG.warn("Cannot renew the copy marker or the generation: {}", e.toString());
            }
            hasFailed = true;
        }
    }
}
