package org.balvane.auditlog.gateway.store;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;

/**
 * How far a {@link ShardQueue} is saved, and the numbering of its remaining entries.
 *
 * @param state the producer's state before the entry at {@code next}
 */
record Progress(Position next, ProducerId producer, ProducerState state) implements Encodable {
    static Bytes encodeKey(int spool, int shard) {
        return encodeKey("progress", spool, shard);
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

    private static Bytes encodeKey(String name, int spool, int shard) {
        return new Encoder(16).writeString(name).writeU8(spool).writeU16(shard).toBytes();
    }

    static Progress readFrom(Decoder decoder) {
        return new Progress(Position.readFrom(decoder), ProducerId.readFrom(decoder), ProducerState.readFrom(decoder));
    }

    void putInto(Database.Batch batch) {
        batch.putLast(encodeKey(next.spool(), next.shard()), this);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(next).write(producer).write(state);
    }
}
