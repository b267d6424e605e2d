package org.balvane.auditlog.consensus;

import java.util.List;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.ledger.LedgerState;

/** Receives a replica's results, on its thread. A method may call the replica back. */
public interface ReplicaListener {
    /** Follows {@link ReplicaStore#commit}. After a snapshot was installed, {@code blocks} is empty. */
    void onCheckpoint(List<Block> blocks, CertifiedHeader certified, LedgerState state);

    /** Reports a verified proof once per start, for the member's other shards. */
    void onEvidence(Evidence evidence);

    /** Reports the configurations that this shard has activated, at start and on every change. */
    void onConfigurations(ConfigurationChain configurations);

    /**
     * Reports, once, that the root or the newest checkpoint is on a branch that a disaster recovery in {@code configurations} has lost. The
     * replica cannot continue. The host moves the blocks that are not retained aside, and starts another.
     */
    default void onLostBranch(ConfigurationChain configurations) {}

    /** Reports, once, that no peer supplies the blocks of a checkpoint beyond a recovery point. The host starts another replica, which lacks it. */
    default void onUnavailableBranch() {}

    void onTermChange(TermChange change);

    void onWarning(Warning warning, int member, String detail);

    default void onStage(AppendStage stage, long durationMillis) {}

    /** Reports the time from hearing of a block until the commit vote of {@code member} arrived. */
    default void onVoteDelay(int member, long delayMillis) {}

    /** Is called at each checkpoint and when votes begin to be lost, when the transport should read the replica's voting peers, vote losses and link state. */
    default void onSendConditions() {}
}
