package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.gateway.GatewayMetrics;
import org.balvane.auditlog.gateway.store.Spool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the syslog listener and the file followers share. */
record SourceContext(
        Spool spool,
        UnaryOperator<Entry> sealing,
        Quarantine quarantine,
        GatewayMetrics metrics,
        LastingProblems problems,
        InodeWatcher inodeWatcher,
        Duration newlineTimeout) {
    private static final Logger LOG = LoggerFactory.getLogger(SourceContext.class);
    private static final Duration SEALING_RETRY_DELAY = Duration.ofSeconds(1);

    /** Logs and counts {@code problem}, which must not quote the input. */
    void reportProblem(String source, String problem) {
        metrics.recordSourceProblem(source);
        LOG.error("{}: {}", source, problem);
    }

    /** Seals {@code entry}. While the sealing directory has no usable recipient, it waits, as a lasting problem of {@code source}. */
    Entry sealEntry(String source, Entry entry) throws InterruptedException {
        for (boolean hasFailed = false; ; hasFailed = true) {
            try {
                Entry sealed = sealing.apply(entry);
                if (hasFailed) {
                    problems.setProblems(source, "sealing", Set.of());
                }
                return sealed;
            } catch (UncheckedIOException e) {
                problems.setProblems(source, "sealing", Set.of(describeSealingError(e)));
                Thread.sleep(SEALING_RETRY_DELAY);
            }
        }
    }

    /** Returns why {@link #sealEntry} would wait. */
    Optional<String> findSealingProblem() {
        try {
            var _ = sealing.apply(new Entry(Bytes.EMPTY, Bytes.fromUtf8("probe")));
            return Optional.empty();
        } catch (UncheckedIOException e) {
            return Optional.of(describeSealingError(e));
        }
    }

    private static String describeSealingError(UncheckedIOException error) {
        return "cannot seal records: " + error.getMessage();
    }

    /** Quarantines a record that is over the entry limit, and returns the notice to append in its place. */
    Bytes replaceOversize(String source, String location, InputStream record) throws IOException, InterruptedException {
        Quarantine.Notice notice = quarantine.store(location, record);
        reportProblem(
                source,
                location + ": " + RecordReader.describeOversize(notice.length()) + ". Its SHA-256 is appended, and "
                        + (notice.kept()
                                ? "it is kept in " + quarantine.getFile(notice.sha256())
                                : "the quarantine is too full to keep it"));
        new SourceBatch(this, source)
                .addGap(Cause.RECORD_TOO_LARGE, System.currentTimeMillis(), location)
                .submit();
        return Bytes.fromUtf8(Json.format(notice));
    }
}
