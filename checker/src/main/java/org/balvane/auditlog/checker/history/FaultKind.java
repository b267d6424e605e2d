package org.balvane.auditlog.checker.history;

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
    CLIENT_DOWN
}
