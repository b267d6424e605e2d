package org.balvane.auditlog.gateway.store;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.gateway.store.Database.Table;

/**
 * Identifies requests that nothing but their content identifies. A request takes over the identity of an equal one that has ended
 * without a success. Each identity yields at most one success, so every success has entries of its own. Thread-safe.
 */
public final class UnansweredRequests {
    /** No other cursor name starts with its first byte. */
    private static final Bytes NAME_PREFIX = Bytes.fromUtf8("unanswered");

    private final Database database;
    private final BiFunction<Bytes, Bytes, CompletableFuture<Void>> putCursor;
    private final Set<Bytes> claimedNames = new HashSet<>();

    UnansweredRequests(Database database, BiFunction<Bytes, Bytes, CompletableFuture<Void>> putCursor) {
        this.database = database;
        this.putCursor = putCursor;
    }

    /** The exclusive use of one identity, until exactly one call of {@link #retire} or {@link #release}. */
    public final class Claim {
        private final Bytes name;

        private Claim(Bytes name) {
            this.name = name;
        }

        public Idempotency getIdempotency() {
            Hash hash = Hash.compute(name);
            return new Idempotency(hash, hash, hash);
        }

        /** Completes once no later request can get this identity. That must precede a successful response. */
        public CompletableFuture<Void> retire() {
            return putCursor.apply(name, Bytes.EMPTY).thenRun(this::release);
        }

        /** Leaves the identity to a retry. */
        public void release() {
            synchronized (UnansweredRequests.this) {
                claimedNames.remove(name);
            }
        }
    }

    /** Claims an identity for a request of {@code caller} with {@code contentHash}. It reads the disk. */
    public synchronized Claim claimIdentity(String caller, Hash contentHash) {
        Bytes prefix = new Encoder()
                .writeRaw(NAME_PREFIX)
                .writeString(caller)
                .write(contentHash)
                .toBytes();
        List<Bytes> names = new ArrayList<>();
        database.scan(Table.CURSORS, prefix, (name, _) -> name.startsWith(prefix) && names.add(name));
        names.removeIf(claimedNames::contains);
        if (names.isEmpty()) {
            names.add(new Encoder()
                    .writeRaw(prefix)
                    .writeString(UUID.randomUUID().toString())
                    .toBytes());
            // It is written before the request's entries, and so survives whenever they do.
            var _ = putCursor.apply(names.getFirst(), NAME_PREFIX);
        }
        claimedNames.add(names.getFirst());
        return new Claim(names.getFirst());
    }
}
