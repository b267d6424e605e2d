package org.balvane.auditlog.consensus.mempool;

import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.safety.VoteState;
import org.balvane.auditlog.format.LedgerUpgrade;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.ledger.UpgradeTally;
import org.jspecify.annotations.Nullable;

/** While the shard is below this release's ledger version, offers the next version to all peers once per scoring window. */
final class UpgradeVoter {
    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;

    /** Null if there is no next version. */
    private @Nullable UpgradeTally tally;

    private @Nullable LedgerUpgrade sentOffer;
    private long offeredWindow = -1;

    UpgradeVoter(Context context, BlockTree tree, VoteJournal votes) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
    }

    void onOffer(int sender, LedgerUpgrade offer) {
        UpgradeTally current = tally;
        if (current != null) {
            context.verify(sender, () -> current.addOffer(sender, offer, getWindow()));
        }
    }

    void onCheckpoint() {
        int nextVersion = tree.getRoot().getVersion() + 1;
        // The windows that a node replays while it catches up must not count toward the tally's grace period.
        if (nextVersion > LedgerVersion.NEWEST || !context.canVote()) {
            tally = null;
            return;
        }
        if (tally == null || !tally.isFor(context.getEpoch(), nextVersion)) {
            tally = new UpgradeTally(context.getCommittee(), nextVersion);
        }
        VoteState.UpgradeGrace stored = votes.get().upgradeGrace();
        if (stored != null && stored.ledgerVersion() == nextVersion) {
            tally.resumeGracePeriod(stored.endWindow());
        }
        LedgerUpgrade offer = tally.createOffer(context.self, context.getSigner(), getWindow());
        VoteState.UpgradeGrace grace = new VoteState.UpgradeGrace(nextVersion, tally.getGraceEndWindow());
        if (grace.endWindow() != Long.MAX_VALUE && !grace.equals(stored)) {
            votes.update(votes.get().withUpgradeGrace(grace));
        }
        if (getWindow() > offeredWindow || !offer.equals(sentOffer)) {
            offeredWindow = getWindow();
            sentOffer = offer;
            context.broadcast(new RecordOffer(offer));
        }
    }

    @Nullable
    LedgerUpgrade findCertifiedUpgrade() {
        return tally == null ? null : tally.findCertifiedUpgrade();
    }

    private long getWindow() {
        return tree.getRoot().getHeader().summary().window();
    }
}
