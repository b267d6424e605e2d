package org.balvane.auditlog.loadgen;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.HistoryFile;
import org.jspecify.annotations.Nullable;

/** Buffers the events of a load generator. Thread-safe. A write error is thrown by {@link #close}. */
public final class HistoryWriter implements AutoCloseable {
    private final long originNanos;
    private final long originMicros;
    private final Set<String> checkpointIds = ConcurrentHashMap.newKeySet();
    private final HistoryFile output;
    private volatile @Nullable IOException failure;

    public HistoryWriter(Path file, Hash genesisHash) throws IOException {
        output = new HistoryFile(new BufferedOutputStream(Files.newOutputStream(file), 1 << 16));
        originMicros = HistoryFile.readWallClockMicros();
        originNanos = System.nanoTime();
        write(new Event.Start(Event.Start.VERSION, genesisHash.toString()));
    }

    /** Converts a value of {@link System#nanoTime} to the history's clock, which never steps during a recording. */
    public long toMicros(long nanoTime) {
        return originMicros + Math.floorDiv(nanoTime - originNanos, 1000);
    }

    public long readClockMicros() {
        return toMicros(System.nanoTime());
    }

    /** Records {@code certified} unless its checkpoint is recorded already, and returns its id. */
    public String writeCheckpoint(CertifiedCheckpoint certified) {
        String id =
                Long.toHexString(Hash.compute(certified.checkpoint().encode()).word0());
        if (checkpointIds.add(id)) {
            write(new Event.Certificate(id, certified.encode().toBase64()));
        }
        return id;
    }

    public void write(Event event) {
        try {
            output.writeEvent(event);
        } catch (UncheckedIOException e) {
            failure = e.getCause();
        }
    }

    @Override
    public void close() throws IOException {
        output.close();
        if (failure != null) {
            throw failure;
        }
    }
}
