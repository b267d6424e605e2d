package org.balvane.auditlog.consensus.mempool;

import java.util.List;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.ledger.LedgerState;

/** The bundles from which a leader fills its blocks. */
public interface BundleSource {
    /** Returns whether a selection could yield something. */
    boolean hasWork();

    /** Returns the memory that the bundles occupy. */
    long getQueuedBytes();

    /** Selects about {@code byteLimit} bytes that continue {@code tip}, fairly among the members. */
    List<BundlePool.Run> select(LedgerState tip, long byteLimit);

    /** Is called after each block and at each tick of a term that this node leads. */
    void prune(LedgerState tip);

    /** Drops a run that the ledger has refused. */
    void removeProducer(ProducerId id, int sender);

    /** Drops the bundles of a sender that has forged one. */
    void removeSender(int sender);

    /** Forgets what belongs to the term that has ended. */
    void clear();
}
