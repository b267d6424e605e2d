package org.balvane.auditlog.consensus.progress;

/** How well a node keeps up with its shard, judged by the age of the oldest checkpoint that it has not reached. */
public enum PeerState {
    CURRENT,
    /** It trails by more than the repair of a lost block explains. */
    LAGGING,
    /** It is so far behind that new blocks are of no use to it. */
    CATCHING_UP,
    UNREACHABLE
}
