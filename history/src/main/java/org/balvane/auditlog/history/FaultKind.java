package org.balvane.auditlog.history;

public enum FaultKind {
    /** The member has no node process. */
    DOWN,
    PAUSED,
    /** Its nodes were launched and do not listen yet. */
    STARTING,
    /** Its disks were wiped or restored, and its nodes are not ready yet. */
    RECOVERING,
    LYING,
    /** Its node sent conflicting proposals. The fault ends at once. */
    EQUIVOCATED,
    /** Packets to and from the fault's peers are dropped. A later fault of this kind replaces the peers. */
    BLOCKED,
    /** Its link drops packets in one direction. */
    BAD_LINK,
    /** Its link is narrow, or has an extra delay. */
    SLOW_LINK,
    FULL_DISK,
    SLOW_DISK,
    /** A second machine has its disk, keys and address. */
    CLONED,
    CLIENT_DOWN
}
