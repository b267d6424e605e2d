package org.balvane.auditlog.format;

import java.util.Comparator;

/** Names a block. Locks and checkpoints are ordered by (epoch, term, height). */
public record BlockId(int epoch, long term, long height, Hash hash) implements Encodable {
    public static final Comparator<BlockId> ORDER = BlockId::compareSlots;

    public static BlockId readFrom(Decoder decoder) {
        return new BlockId(decoder.readU32(), decoder.readU64(), decoder.readU64(), decoder.readHash());
    }

    public boolean isAfter(BlockId other) {
        return compareSlots(this, other) > 0;
    }

    /** Returns the bytes that a prepare vote for this block signs. */
    public Bytes getPrepareMessage(Origin origin) {
        return Domain.PREPARE.createEncoder(origin).write(this).toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU32(epoch).writeI64(term).writeI64(height).write(hash);
    }

    /** A chain of comparators would make several megamorphic calls, and this runs many times for each vote. */
    private static int compareSlots(BlockId left, BlockId right) {
        if (left.epoch != right.epoch) {
            return Integer.compare(left.epoch, right.epoch);
        }
        return left.term != right.term ? Long.compare(left.term, right.term) : Long.compare(left.height, right.height);
    }
}
