package org.balvane.auditlog.loadgen.history;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/** Records events as JSON Lines. Thread-safe. A write error is thrown by {@link #close}. */
public final class HistoryWriter implements AutoCloseable {
    private final long originNanos = System.nanoTime();
    private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final Set<String> checkpointIds = ConcurrentHashMap.newKeySet();
    private final OutputStream output;
    private @Nullable IOException failure;

    public HistoryWriter(Path file, Hash genesisHash) throws IOException {
        output = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16);
        write(new Event.Start(Domain.FORMAT_VERSION, genesisHash.toString()));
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
        byte[] line = Json.formatLine(event);
        synchronized (this) {
            try {
                output.write(line);
                output.write('\n');
            } catch (IOException e) {
                failure = e;
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        output.close();
        if (failure != null) {
            throw failure;
        }
    }
}
