package org.balvane.auditlog.consensus.recovery;

import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.ledger.LedgerState;

/**
 * Withholds the activation of a pending change that would leave the coded history without its margin, which the ledger allows after 7 days. A
 * signed change cannot be withdrawn, so it does activate once a quorum has signed the way out: a further change of the voters, or a recovery.
 */
public final class MarginGuard {
    private final Context context;
    private final BlockTree tree;
    private final BranchSelector branches;

    public MarginGuard(Context context, BlockTree tree, BranchSelector branches) {
        this.context = context;
        this.tree = tree;
        this.branches = branches;
    }

    /** Returns whether {@code record} is the signed successor of the pending configuration, and then keeps it. */
    public boolean acceptSuccessor(int sender, ControlRecord record) {
        LedgerState root = tree.getRoot();
        SignedConfiguration pending = root.getPendingConfiguration();
        if (pending == null
                || !(record instanceof SignedConfiguration successor)
                || successor.configuration().epoch() != pending.configuration().epoch() + 1) {
            return false;
        }
        return branches.getConfigurations().getEpoch() > pending.configuration().epoch()
                || context.verify(
                        sender,
                        () -> branches.addConfigurations(
                                branches.getConfigurations().extendAll(List.of(pending, successor))));
    }

    /** Returns whether this node keeps {@code record} out of the child of {@code parent}. */
    public boolean isRecordWithheld(LedgerState parent, ControlRecord record) {
        return record instanceof SignedConfiguration && parent.findMarginViolation() != null && !isWaived(parent);
    }

    public boolean isBlockWithheld(LedgerState parent, Block block) {
        return parent.getPendingConfiguration() != null
                && block.payload().records().stream().anyMatch(record -> isRecordWithheld(parent, record));
    }

    private boolean isWaived(LedgerState state) {
        ConfigurationChain known = branches.getConfigurations();
        int pendingEpoch = state.getConfigurations().getEpoch() + 1;
        return IntStream.rangeClosed(pendingEpoch + 1, known.getEpoch())
                .mapToObj(known::getConfiguration)
                .anyMatch(later -> !later.getVoters()
                                .equals(known.getConfiguration(pendingEpoch).getVoters())
                        || later.extension().findRecoveryPoint(context.config.shard()) != null);
    }
}
