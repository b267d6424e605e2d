package org.balvane.auditlog.gateway.store;

import java.util.concurrent.atomic.AtomicBoolean;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.jspecify.annotations.Nullable;

/**
 * How far a {@link ShardQueue} is saved, and the numbering of its remaining entries.
 *
 * @param state the producer's state before the entry at {@code next}
 */
record Progress(Position next, ProducerId producer, ProducerState state) implements Encodable {
    private static final String KEY_NAME = "progress";

    /** Returns the progress once the entry at {@code position} is saved as {@code leaf}. */
    static Progress createAfter(Position position, Leaf leaf) {
        return new Progress(
                new Position(position.spool(), position.shard(), position.number() + 1),
                leaf.producer(),
                new ProducerState(leaf.sequence() + 1, leaf.computeHash()));
    }

    /** Returns null until the queue has had a numbering. */
    static @Nullable Progress find(Database database, int spool, int shard) {
        Bytes stored = database.find(Table.DEFAULT, encodeKey(KEY_NAME, spool, shard));
        return stored == null ? null : Decoder.decode(stored, Progress::readFrom);
    }

    static boolean isAnyStored(Database database) {
        Bytes prefix = new Encoder().writeString(KEY_NAME).toBytes();
        AtomicBoolean isFound = new AtomicBoolean();
        database.scan(Table.DEFAULT, prefix, (key, _) -> {
            isFound.set(key.startsWith(prefix));
            return false;
        });
        return isFound.get();
    }

    /** Returns the key of the {@link Position} at which the stored numbering ends. It is absent while that numbering is in use. */
    static Bytes encodeEndKey(int spool, int shard) {
        return encodeKey("numbering-end", spool, shard);
    }

    /** Returns the key of the {@link StoreTag}. It is absent until a session has had one. */
    static Bytes encodeTagKey(int spool, int shard) {
        return encodeKey("store-tag", spool, shard);
    }

    /** Returns the key of the identifier of the author that appends under the stored numbering. Earlier releases stored none. */
    static Bytes encodeAuthorKey(int spool, int shard) {
        return encodeKey("numbering-author", spool, shard);
    }

    /** Returns the key of the {@link ProducerState} at which this store stopped using {@code producer}. */
    static Bytes encodeFinalStateKey(ProducerId producer, int shard) {
        return new Encoder()
                .writeString("final-state")
                .write(producer)
                .writeU16(shard)
                .toBytes();
    }

    static Bytes encodeKey(String name, int spool, int shard) {
        return new Encoder(16).writeString(name).writeU8(spool).writeU16(shard).toBytes();
    }

    static Progress readFrom(Decoder decoder) {
        return new Progress(Position.readFrom(decoder), ProducerId.readFrom(decoder), ProducerState.readFrom(decoder));
    }

    void putInto(Database.Batch batch) {
        batch.put(Table.DEFAULT, encodeKey(KEY_NAME, next.spool(), next.shard()), encode());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(next).write(producer).write(state);
    }
}
