package org.balvane.auditlog.gateway.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.jspecify.annotations.Nullable;

/** The positions of the entries that a spool has taken under each {@link Idempotency}. Only {@link #readRow} is thread-safe. */
final class RequestTable {
    /** {@code createdMillis} is the Unix time at which the spool took the entries, or 0 in a row of a release before 0.5.0. */
    record Row(Hash contentHash, List<Position> positions, long createdMillis) implements Encodable {
        static Row readFrom(Decoder decoder) {
            return new Row(
                    decoder.readHash(),
                    decoder.readList("position", Integer.MAX_VALUE, Position::readFrom),
                    decoder.getRemainingLength() == 0 ? 0 : decoder.readI64());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(contentHash).writeList(positions).writeI64(createdMillis);
        }
    }

    private final Database database;
    /** By key hash, what the batch in progress has read or added. The database does not have the added rows yet. */
    private final Map<Hash, Optional<Row>> batchRows = new HashMap<>();

    RequestTable(Database database) {
        this.database = database;
    }

    /** Reads the database, which lacks the rows of the batch in progress. */
    @Nullable
    Row readRow(Idempotency idempotency) {
        Bytes stored =
                database.findUnlikely(Table.REQUESTS, idempotency.keyHash().toBytes());
        return stored == null ? null : Decoder.decode(stored, Row::readFrom);
    }

    /** Returns the value of {@link Idempotency#createValue}, or null. */
    static @Nullable Hash findValue(Database database, Hash keyHash) {
        Bytes stored = database.findUnlikely(Table.REQUESTS, keyHash.toBytes());
        return stored == null ? null : new Decoder(stored).readHash();
    }

    @Nullable
    Row findRow(Idempotency idempotency) {
        Row row = findOwnRow(idempotency);
        if (row != null) {
            return row;
        }
        for (Idempotency fallback : listOpenFallbacks(idempotency, Set.of())) {
            Row fallbackRow = findOwnRow(fallback);
            if (fallbackRow != null) {
                return new Row(idempotency.contentHash(), fallbackRow.positions(), fallbackRow.createdMillis());
            }
        }
        return null;
    }

    /**
     * Returns whether {@code idempotency} will have no row once the identities with {@code plannedKeys} are added, and adds to them the
     * keys that {@link #addRow} or {@link #claimRow} will store for it.
     */
    boolean planRow(Idempotency idempotency, Set<Hash> plannedKeys) {
        if (hasKey(idempotency, plannedKeys)) {
            return false;
        }
        boolean isNew = true;
        for (Idempotency fallback : listOpenFallbacks(idempotency, plannedKeys)) {
            isNew &= !hasKey(fallback, plannedKeys);
        }
        if (isNew || !idempotency.aliases().isEmpty()) {
            plannedKeys.add(idempotency.keyHash());
            idempotency.aliases().forEach(alias -> plannedKeys.add(alias.keyHash()));
        }
        return isNew;
    }

    /** A record that was stored without its server is the event of one server only. An alias shows that another has claimed it. */
    private List<Idempotency> listOpenFallbacks(Idempotency idempotency, Set<Hash> plannedKeys) {
        for (Idempotency alias : idempotency.aliases()) {
            if (hasKey(alias, plannedKeys)) {
                return List.of();
            }
        }
        return idempotency.fallbacks();
    }

    private boolean hasKey(Idempotency idempotency, Set<Hash> plannedKeys) {
        return plannedKeys.contains(idempotency.keyHash()) || findOwnRow(idempotency) != null;
    }

    private @Nullable Row findOwnRow(Idempotency idempotency) {
        return batchRows
                .computeIfAbsent(idempotency.keyHash(), _ -> Optional.ofNullable(readRow(idempotency)))
                .orElse(null);
    }

    void addRow(Database.Batch batch, Idempotency idempotency, List<Position> positions) {
        putRow(batch, idempotency, positions, System.currentTimeMillis());
    }

    /** Must follow each use of {@code row}, the result of {@link #findRow}. */
    void claimRow(Database.Batch batch, Idempotency idempotency, Row row) {
        if (!idempotency.aliases().isEmpty() && findOwnRow(idempotency) == null) {
            putRow(batch, idempotency, row.positions(), row.createdMillis());
        }
    }

    private void putRow(Database.Batch batch, Idempotency idempotency, List<Position> positions, long createdMillis) {
        Row row = new Row(idempotency.contentHash(), positions, createdMillis);
        batchRows.put(idempotency.keyHash(), Optional.of(row));
        batch.put(Table.REQUESTS, idempotency.keyHash().toBytes(), row.encode());
        for (Idempotency alias : idempotency.aliases()) {
            if (findOwnRow(alias) == null) {
                putRow(batch, alias, positions, createdMillis);
            }
        }
    }

    /** Must follow the write of each batch. */
    void finishBatch() {
        batchRows.clear();
    }
}
