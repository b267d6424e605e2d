package org.balvane.auditlog.ledger;

import java.util.HashMap;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.LedgerUpgrade;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/**
 * Collects the members' offers to activate one ledger version in one epoch. An offer without a signature announces that
 * its sender's release implements the version. An offer with the sender's signature is also its vote. Not thread-safe.
 */
public final class UpgradeTally {
    /** Activation stops the nodes of older releases, so a quorum waits this long for the other members. */
    static final int GRACE_WINDOW_COUNT = MemberReputation.DAY_WINDOW_COUNT;

    private final Committee committee;
    private final LedgerUpgrade announcement;
    private final Bytes message;
    private final Map<Integer, Signature> votes = new HashMap<>();
    private MemberSet announcers = MemberSet.EMPTY;
    private long graceEndWindow = Long.MAX_VALUE;

    public UpgradeTally(Committee committee, int version) {
        this.committee = committee;
        this.announcement = new LedgerUpgrade(committee.getEpoch(), version, MemberSignatures.EMPTY);
        this.message = announcement.getSignedMessage(committee.origin());
    }

    /** Returns the window from which this node signs without the other members, or {@link Long#MAX_VALUE} until a quorum has announced. */
    public long getGraceEndWindow() {
        return graceEndWindow;
    }

    /** Continues a grace period that began before a restart or in an earlier epoch. */
    public void resumeGracePeriod(long endWindow) {
        graceEndWindow = Math.min(graceEndWindow, endWindow);
    }

    public boolean isFor(int epoch, int version) {
        return epoch == announcement.epoch() && version == announcement.version();
    }

    /** Counts the {@code offer} that {@code sender} made while {@code window} was open, unless it is for another epoch or version. */
    public void addOffer(int sender, LedgerUpgrade offer, long window) throws VerificationException {
        if (!isFor(offer.epoch(), offer.version()) || votes.containsKey(sender)) {
            return;
        }
        Signature vote = offer.signatures().toMap().get(sender);
        if (vote != null) {
            if (!committee.isSignedBy(sender, message, vote)) {
                throw new VerificationException("the vote of member " + sender + " for ledger version "
                        + offer.version() + " has an invalid signature");
            }
            votes.put(sender, vote);
        }
        addAnnouncer(sender, window);
    }

    /** Returns and counts the offer of member {@code self}. Over f votes show that an honest member has waited already. */
    public LedgerUpgrade createOffer(int self, Signer signer, long window) {
        addAnnouncer(self, window);
        if (announcers.size() < committee.getMemberCount()
                && window < graceEndWindow
                && votes.size() <= committee.getFaultLimit()) {
            return announcement;
        }
        Signature vote = votes.computeIfAbsent(self, _ -> signer.sign(message));
        return announcement.withSignatures(MemberSignatures.of(Map.of(self, vote)));
    }

    /** Returns the record for the log, or null without a quorum of votes. */
    public @Nullable LedgerUpgrade findCertifiedUpgrade() {
        return votes.size() < committee.getQuorum() ? null : announcement.withSignatures(MemberSignatures.of(votes));
    }

    private void addAnnouncer(int member, long window) {
        announcers = announcers.with(member);
        if (announcers.size() >= committee.getQuorum()) {
            graceEndWindow = Math.min(graceEndWindow, window + GRACE_WINDOW_COUNT);
        }
    }
}
