package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.format.Hash;

/** Identifies something that a node can request. {@code height} is that of the block, or the first of a range. */
record ItemKey(Kind kind, long height, Hash hash) {
    static final ItemKey SNAPSHOT = new ItemKey(Kind.SNAPSHOT, 0, Hash.ZERO);

    enum Kind {
        HEADER,
        RANGE,
        PAYLOAD,
        SNAPSHOT
    }

    static ItemKey ofHeader(BlockKey block) {
        return new ItemKey(Kind.HEADER, block.height(), block.hash());
    }

    static ItemKey ofPayload(BlockKey block) {
        return new ItemKey(Kind.PAYLOAD, block.height(), block.hash());
    }

    static ItemKey ofRange(long firstHeight) {
        return new ItemKey(Kind.RANGE, firstHeight, Hash.ZERO);
    }
}
