package org.balvane.auditlog.consensus.lanes;

import org.balvane.auditlog.consensus.message.BundleDigest;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.MemberSet;

/** A bundle in the {@link LaneStore}, and what this node knows about it. */
final class StoredBundle {
    final LaneBundle content;
    final long storedMillis;

    /** The lanes that have carried it, each of which pays for it with credit. */
    MemberSet lanes = MemberSet.EMPTY;

    /** Whether the log may still take it. */
    boolean isPending = true;

    /** At a leader: the peers that have acknowledged it. */
    MemberSet holders = MemberSet.EMPTY;

    /** The nodes that have offered it. This node is among them once it has verified the signature. */
    MemberSet offerers = MemberSet.EMPTY;

    /** Whether an honest node has offered it, so that a leader must name it. */
    boolean isDemanded;

    /** At a leader: when the peers were last asked whether they hold it. */
    long queriedMillis = Context.NEVER;

    /** In this node's own lane: when its broadcast ends. This node, as the leader, does not name it earlier. */
    long broadcastMillis;

    /** In this node's own lane: when the leader is next reminded of it. */
    long reminderMillis;

    /** In this node's own lane: whether a reminder is unanswered. Each one allows the leader to ask for one repetition. */
    boolean isReminded;

    StoredBundle(LaneBundle content, long storedMillis) {
        this.content = content;
        this.storedMillis = storedMillis;
    }

    BundleDigest getDigest() {
        return content.digest();
    }

    /** Returns the heap that it occupies, which is the unit of credit. */
    long getWeight() {
        return content.bundle().estimateRetainedBytes();
    }
}
