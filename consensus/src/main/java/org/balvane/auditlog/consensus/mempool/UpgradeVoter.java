package org.balvane.auditlog.consensus.mempool;

import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.format.LedgerUpgrade;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.ledger.UpgradeTally;
import org.jspecify.annotations.Nullable;

/** While the shard is below the ledger version to which the operator consents, offers the next version to all peers once per scoring window. */
final class UpgradeVoter {
    private final Context context;
    private final BlockTree tree;

    /** Null without consent to a next version. */
    private @Nullable UpgradeTally tally;

    private @Nullable LedgerUpgrade sentOffer;
    private long offeredWindow = -1;

    UpgradeVoter(Context context, BlockTree tree) {
        this.context = context;
        this.tree = tree;
    }

    void onOffer(int sender, LedgerUpgrade offer) {
        UpgradeTally current = tally;
        if (current != null) {
            context.verify(sender, () -> current.addOffer(sender, offer, getWindow()));
        }
    }

    /** Tells the peers at once of a withdrawn consent, which they would otherwise count until the last offer is old. */
    void tick() {
        LedgerUpgrade offer = sentOffer;
        if (offer != null && context.config.upgradeConsent().get().version() < offer.version()) {
            tally = null;
            sentOffer = null;
            context.broadcast(
                    new RecordOffer(new LedgerUpgrade(offer.epoch(), offer.version() - 1, MemberSignatures.EMPTY)));
        }
    }

    void onCheckpoint() {
        int nextVersion = tree.getRoot().getVersion() + 1;
        UpgradeConsent consent = context.config.upgradeConsent().get();
        if (nextVersion > Math.min(consent.version(), LedgerVersion.NEWEST) || !context.canVote()) {
            tally = null;
            return;
        }
        if (tally == null || !tally.isFor(context.getEpoch(), nextVersion)) {
            tally = new UpgradeTally(context.getCommittee(), nextVersion);
        }
        LedgerUpgrade offer =
                tally.createOffer(context.self, context.getSigner(), consent.waivedMembers(), getWindow());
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
