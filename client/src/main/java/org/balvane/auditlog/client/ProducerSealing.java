package org.balvane.auditlog.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.client.AppendException.Reason;
import org.balvane.auditlog.client.seal.AutomaticSealing;
import org.balvane.auditlog.client.seal.ReplaySealer;
import org.balvane.auditlog.client.seal.Sealer;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.jspecify.annotations.Nullable;

/** Seals the entries of one {@link Producer} by sequence number. Its sessions are in a file, so that a replay has the same bytes. */
final class ProducerSealing {
    private final ShardContext shard;
    private final ProducerId producer;
    private final AutomaticSealing keys;
    private final Path lockDirectory;
    private final long startSequence;

    /** Null until an entry is sealed, which a caller with sealed entries never causes. */
    private volatile @Nullable ReplaySealer sessions;

    private volatile @Nullable CompletableFuture<ProducerState> endQuery;

    ProducerSealing(
            ShardContext shard, ProducerId producer, AutomaticSealing keys, Path lockDirectory, long startSequence) {
        this.shard = shard;
        this.producer = producer;
        this.keys = keys;
        this.lockDirectory = lockDirectory;
        this.startSequence = startSequence;
    }

    Entry sealEntry(long sequence, Entry entry) throws AppendException, InterruptedException {
        try {
            ReplaySealer loaded = loadSessions();
            loaded.followRecipients(sequence, this::fetchSavedEnd);
            return loaded.getSession(sequence).seal(entry, sequence);
        } catch (UnavailableException e) {
            throw new AppendException(Reason.TIMEOUT, true, String.valueOf(e.getMessage()));
        } catch (IOException e) {
            throw AppendException.createUnsealable(e, true);
        }
    }

    /** Returns the error for a conflict at {@code sequence} that may be with another sealing of the same entry, or else null. */
    @Nullable
    AppendException explainConflict(long sequence) {
        ReplaySealer loaded = sessions;
        try {
            if (loaded != null && loaded.revertSessions(sequence)) {
                return new AppendException(
                        Reason.CLOSED,
                        true,
                        "sequence " + sequence + " may be saved as it was sealed for earlier recipients; open the"
                                + " producer again at its stored state");
            }
        } catch (IOException e) {
            return new AppendException(Reason.CLOSED, true, "cannot store the sealing sessions: " + e.getMessage());
        }
        return loaded == null || !loaded.mayPrecedeSessions(sequence)
                ? null
                : new AppendException(
                        Reason.CONFLICT,
                        true,
                        "the log holds other bytes at or before sequence " + sequence + " of producer " + producer
                                + ". They may be the same entry, if it was submitted as plaintext, with another tag"
                                + " secret or with another state directory than " + lockDirectory);
    }

    private synchronized ReplaySealer loadSessions() throws IOException {
        ReplaySealer loaded = sessions;
        if (loaded == null) {
            Sealer sealer = keys.getSealer();
            Path file = lockDirectory.resolve("stream-%d-shard-%d-%s.sessions"
                    .formatted(producer.stream(), shard.getShard(), sealer.computeId()));
            try {
                loaded = new ReplaySealer(sealer, Files.exists(file) ? Files.readString(file) : "", text -> {
                    AtomicFiles.writePrivate(file, text);
                    AtomicFiles.copyOwner(lockDirectory, file);
                });
            } catch (FormatException | NumberFormatException e) {
                throw new IOException(file + ": " + e.getMessage(), e);
            }
            loaded.forgetSessions(startSequence);
            sessions = loaded;
        }
        return loaded;
    }

    /** The event loop must not wait, so a callback that appends fails until the answer has arrived. */
    private long fetchSavedEnd() throws IOException, InterruptedException {
        CompletableFuture<ProducerState> query = endQuery;
        if (query == null || query.isCompletedExceptionally()) {
            query = ProducerStateQuery.fetchEnd(shard, producer);
            endQuery = query;
        }
        try {
            return Futures.await(query, shard.getLoop().inEventLoop() ? 0 : shard.getTimeoutMillis())
                    .nextSequence();
        } catch (VerificationException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }
}
