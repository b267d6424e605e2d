package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.time.Duration;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.gateway.GatewayFiles;
import org.balvane.auditlog.gateway.GatewayMetrics;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.balvane.auditlog.gateway.Supervisor;
import org.balvane.auditlog.gateway.store.Database;
import org.balvane.auditlog.gateway.store.ForeignEntrySearch;
import org.balvane.auditlog.gateway.store.Spool;
import org.jspecify.annotations.Nullable;

/** Starts and stops the syslog listener and the file followers. */
public final class Sources {
    /** A buffered record needs disk space for its parts and for its copy in the quarantine too. */
    private static final int BUFFER_SPACE_DIVISOR = 3;

    private final DirectoryWatcher directoryWatcher;
    private final SourceContext context;
    private final @Nullable SyslogListener syslogListener;

    public Sources(
            GatewayFiles files,
            Spool spool,
            long previousWriteMillis,
            ForeignEntrySearch foreignEntries,
            GatewayMetrics metrics,
            Supervisor supervisor)
            throws IOException, InterruptedException {
        GatewaySettings settings = files.settings();
        context = new SourceContext(
                spool,
                files.sealing(),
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
        ContinuityCheck continuity = new ContinuityCheck(context, foreignEntries);
        supervisor.start("continuity", continuity::checkForever);
        syslogListener = files.syslogTls() == null
                ? null
                : new SyslogListener(settings.syslog(), files.syslogTls(), context, continuity, supervisor);
        for (FileSource source : settings.files()) {
            continuity.addKey(source.name(), Bytes.fromUtf8(source.name()));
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

    /** Appends a gap entry for what a lost data directory held. Nothing tells since when, so the period starts at 0. */
    public void reportLostStore() throws InterruptedException {
        new SourceBatch(context, "gateway")
                .addGap(Cause.STORE_LOST, 0, "spooled entries may be lost, and saved records may be saved again")
                .deleteCursor(Database.DISCONTINUITY_CURSOR)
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
