package org.balvane.auditlog.gateway.source;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.gateway.GatewayMetrics;
import org.balvane.auditlog.gateway.store.Spool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the syslog listener and the file followers share. */
record SourceContext(
        Spool spool,
        BiFunction<Entry, EntryClass, Entry> sealing,
        Quarantine quarantine,
        RecordBuffers recordBuffers,
        GatewayMetrics metrics,
        LastingProblems problems,
        InodeWatcher inodeWatcher,
        Duration newlineTimeout,
        int shardCount) {
    private static final Logger LOG = LoggerFactory.getLogger(SourceContext.class);
    private static final Duration SEALING_RETRY_DELAY = Duration.ofSeconds(1);

    /** Logs and counts {@code problem}, which must not quote the input. */
    void reportProblem(String source, String problem) {
        metrics.recordSourceProblem(source);
        LOG.error("{}: {}", source, problem);
    }

    /** Seals {@code entry}. While the sealing directory has no usable recipient, it waits, as a lasting problem of {@code source}. */
    private Entry sealEntry(String source, Entry entry, EntryClass entryClass) throws InterruptedException {
        for (boolean hasFailed = false; ; hasFailed = true) {
            try {
                Entry sealed = sealing.apply(entry, entryClass);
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
            var _ = sealing.apply(new Entry(Bytes.EMPTY, Bytes.fromUtf8("probe")), EntryClass.UNDECLARED);
            return Optional.empty();
        } catch (UncheckedIOException e) {
            return Optional.of(describeSealingError(e));
        }
    }

    private static String describeSealingError(UncheckedIOException error) {
        return "cannot seal records: " + error.getMessage();
    }

    /** Seals a source's record. In plaintext, one that starts as a sealed entry does becomes two entries. */
    List<Entry> sealRecord(String source, Bytes key, Bytes data, Function<Entry, EntryClass> classifier)
            throws InterruptedException {
        Entry original = new Entry(key, data);
        Entry entry = sealEntry(source, original, classifier.apply(original));
        if (!Entry.isSealed(data) || !entry.data().equals(data)) {
            return List.of(entry);
        }
        reportProblem(source, "a plaintext record starts as a sealed entry does; its first byte is a separate entry");
        return List.of(
                sealEntry(source, new Entry(key, data.slice(0, 1)), EntryClass.UNDECLARED),
                sealEntry(source, new Entry(key, data.slice(1, data.length() - 1)), EntryClass.UNDECLARED));
    }
}
