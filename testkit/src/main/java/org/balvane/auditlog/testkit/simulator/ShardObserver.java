package org.balvane.auditlog.testkit.simulator;

import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.ledger.LedgerState;

/** Receives the events of every node of one shard, to measure them. */
public interface ShardObserver {
    void onCheckpoint(SimulatedNode node, LedgerState state);

    void onTermChange(SimulatedNode node, TermChange change);
}
