package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.time.Duration;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.gateway.GatewayFiles;
import org.balvane.auditlog.gateway.GatewayMetrics;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.balvane.auditlog.gateway.Supervisor;
import org.balvane.auditlog.gateway.store.Spool;
import org.balvane.auditlog.gateway.store.StoreGaps;
import org.jspecify.annotations.Nullable;

/** Starts and stops the syslog listener and the file followers. */
public final class Sources {
    /** A buffered record needs disk space for its parts and for its copy in the quarantine too. */
    private static final int BUFFER_SPACE_DIVISOR = 3;

    private final DirectoryWatcher directoryWatcher;
    private final SourceContext context;
    private final @Nullable SyslogListener syslogListener;

    public Sources(
            GatewayFiles files, Spool spool, long previousWriteMillis, GatewayMetrics metrics, Supervisor supervisor)
            throws IOException, InterruptedException {
        GatewaySettings settings = files.settings();
        context = new SourceContext(
                spool,
                files::sealEntry,
                new Quarantine(files.getDataDirectory().resolve("rejected"), settings.spoolBytes()),
                new RecordBuffers(
                        files.getDataDirectory(),
                        () -> Math.min(settings.spoolBytes(), spool.getFreeDiskBytes() / BUFFER_SPACE_DIVISOR)),
                metrics,
                new LastingProblems(files.getDataDirectory(), metrics),
                new InodeWatcher(supervisor, System::nanoTime),
                Duration.ofSeconds(settings.newlineTimeoutSeconds()),
                files.client().getConfigurations().getNewest().shardCount());
        directoryWatcher = new DirectoryWatcher(supervisor);
        // An alert must also see a gap that was appended just before a crash.
        CursorKind.LAST_GAP.scanRows(
                spool,
                (_, value) ->
                        metrics.setLastGap(Json.parse(value.readRaw(value.getRemainingLength()), GapNotice.class)));
        syslogListener = files.syslogTls() == null
                ? null
                : new SyslogListener(settings.syslog(), files.syslogTls(), context, supervisor);
        for (FileSource source : settings.files()) {
            FileFollower follower =
                    new FileFollower(files.file(), source, context, directoryWatcher, previousWriteMillis);
            supervisor.start("files-" + source.name(), follower::followForever);
            supervisor.start("stalls-" + source.name(), follower::reportStallsForever);
        }
        // From here on, a crash is a period in which the sources were not watched.
        spool.flush();
        supervisor.start("source-problems", context.problems()::reportForever);
    }

    public LastingProblems getProblems() {
        return context.problems();
    }

    /** Appends a gap entry about the data directory. Nothing tells since when it applies, so the period starts at 0. */
    public void reportStoreGap(StoreGaps.PendingGap gap) throws InterruptedException {
        new SourceBatch(context, "gateway")
                .addGap(gap.cause(), 0, gap.detail())
                .deleteCursor(gap.cursorName())
                .submit();
    }

    /** Makes durable what syslog senders have sent. */
    public void drain() throws IOException, InterruptedException {
        if (syslogListener != null) {
            syslogListener.drain();
        }
        context.spool().flush();
    }
}
