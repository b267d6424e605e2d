package org.balvane.auditlog.node;

/** Ends a replica that has followed blocks which a disaster recovery has not kept. It is no fault of the node. */
final class LostBranchException extends Exception {
    private static final long serialVersionUID = 1;

    LostBranchException() {
        super("the node is leaving a branch of the log that a disaster recovery has not kept");
    }
}
