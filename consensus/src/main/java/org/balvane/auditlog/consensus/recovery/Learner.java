package org.balvane.auditlog.consensus.recovery;

import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Readiness;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.ledger.LedgerState;

/** Makes the newcomers of a pending configuration peers of this node. As one of them, states its readiness in each scoring window. */
public final class Learner {
    private final Context context;
    private final Timeouts timeouts;
    private final ProgressTracker progress;
    private final BlockTree tree;
    private long checkedMillis = Context.NEVER;

    public Learner(Context context, Timeouts timeouts, ProgressTracker progress, BlockTree tree) {
        this.context = context;
        this.timeouts = timeouts;
        this.progress = progress;
        this.tree = tree;
    }

    public void tick() {
        LedgerState root = tree.getRoot();
        SignedConfiguration pending = root.getPendingConfiguration();
        if (pending == null) {
            return;
        }
        context.addGuests(root.getLearners());
        if (!root.getLearners().contains(context.self)
                || !context.isRecovered()
                || progress.classify(tree.getRootHeight()) == PeerState.CATCHING_UP
                || context.getTimeMillis() - checkedMillis < timeouts.getRetransmissionMillis()) {
            return;
        }
        checkedMillis = context.getTimeMillis();
        Signer signer = context.findSigner(pending.configuration());
        if (signer != null) {
            Readiness readiness = Readiness.sign(
                    context.getOrigin(),
                    context.self,
                    pending.configuration().epoch(),
                    root.getHeader().summary().window(),
                    signer);
            if (root.isAdmissible(readiness)) {
                context.broadcast(new RecordOffer(readiness));
            }
        }
    }
}
