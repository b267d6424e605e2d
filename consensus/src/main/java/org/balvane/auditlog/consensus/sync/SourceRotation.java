package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.format.MemberSet;

/** Asks every holder of one item once before any twice, so that a peer that does not answer costs one attempt per round. */
final class SourceRotation {
    private MemberSet askedPeers = MemberSet.EMPTY;
    private MemberSet roundPeers = MemberSet.EMPTY;

    /** Chooses among the usable {@code holders} as {@link Peers#chooseSource} does. */
    int chooseSource(Peers peers, MemberSet holders) {
        MemberSet candidates = holders.intersect(peers.getUsable());
        if (candidates.subtract(roundPeers).isEmpty()) {
            roundPeers = roundPeers.subtract(candidates);
        }
        return peers.chooseSource(candidates.subtract(roundPeers));
    }

    void recordRequest(int peer) {
        askedPeers = askedPeers.with(peer);
        roundPeers = roundPeers.with(peer);
    }

    boolean hasAsked(int peer) {
        return askedPeers.contains(peer);
    }

    void clear() {
        askedPeers = MemberSet.EMPTY;
        roundPeers = MemberSet.EMPTY;
    }
}
