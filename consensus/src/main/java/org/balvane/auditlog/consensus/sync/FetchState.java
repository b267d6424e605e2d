package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.MemberSet;

/** The requests for one block. */
final class FetchState {
    /** The peers that answered that they cannot serve it. */
    MemberSet lackingPeers = MemberSet.EMPTY;

    /** The peers that were asked for it in this term because their lock covers it. */
    MemberSet askedLockHolders = MemberSet.EMPTY;

    /** The peer that was last asked for the header or payload, or -1 once it has answered. */
    int source = -1;

    /** When {@link #source} was asked. */
    long requestedMillis = Context.NEVER;

    long hedgedMillis = Context.NEVER;

    final SourceRotation rotation = new SourceRotation();

    long retryMillis = Context.NEVER;

    int attemptCount;

    /** When the whole payload was first requested, until it has arrived, and from which peer. */
    long pulledMillis = Context.NEVER;

    int firstPulledPeer = -1;

    void resetFetch() {
        source = -1;
        retryMillis = Context.NEVER;
        attemptCount = 0;
        rotation.clear();
    }
}
