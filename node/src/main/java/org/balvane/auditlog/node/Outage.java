package org.balvane.auditlog.node;

import java.io.IOException;

/** Why a node has no running replica, and therefore signs nothing. */
record Outage(boolean isStorageFailure, String reason) {
    static final Outage STARTING = new Outage(false, "the node is starting");
    static final Outage STOPPING = new Outage(false, "the node is stopping");

    static Outage fromFailure(Throwable cause) {
        return cause instanceof IOException
                ? new Outage(true, "storage failed: " + cause.getMessage())
                : new Outage(false, "internal error: " + cause);
    }
}
