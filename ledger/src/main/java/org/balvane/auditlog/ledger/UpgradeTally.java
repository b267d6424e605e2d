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
 * Collects the members' offers to activate one ledger version in one epoch. An offer announces that its sender runs a release with the version, and
 * that its operator consents. With the sender's signature it is also a vote.
 *
 * <p>Activation stops the nodes of older releases. If time could replace a member's consent, f liars and q - f honest members could exclude the other
 * honest ones, and then halt the shard. So a member votes only once each voter consents or is waived by its operator. Not thread-safe.
 */
public final class UpgradeTally {
    /** Offers are repeated in every window. An older one may come from a node that has since rolled back or withdrawn its consent. */
    static final int OFFER_LIFETIME_WINDOW_COUNT = 2;

    private final Committee committee;
    private final LedgerUpgrade announcement;
    private final Bytes message;
    private final Map<Integer, Signature> votes = new HashMap<>();
    private final Map<Integer, Long> offerWindowsByMember = new HashMap<>();

    public UpgradeTally(Committee committee, int version) {
        this.committee = committee;
        this.announcement = new LedgerUpgrade(committee.getEpoch(), version, MemberSignatures.EMPTY);
        this.message = announcement.getSignedMessage(committee.origin());
    }

    public boolean isFor(int epoch, int version) {
        return epoch == announcement.epoch() && version == announcement.version();
    }

    /** Counts the {@code offer} that {@code sender} made while {@code window} was open, unless it is for another epoch or version. An offer of the active version withdraws the earlier ones. */
    public void addOffer(int sender, LedgerUpgrade offer, long window) throws VerificationException {
        if (isFor(offer.epoch(), offer.version() + 1)) {
            offerWindowsByMember.remove(sender);
            votes.remove(sender);
        }
        if (!isFor(offer.epoch(), offer.version())) {
            return;
        }
        Signature vote = offer.signatures().toMap().get(sender);
        if (vote != null && !votes.containsKey(sender)) {
            if (!committee.isSignedBy(sender, message, vote)) {
                throw new VerificationException("the vote of member " + sender + " for ledger version "
                        + offer.version() + " has an invalid signature");
            }
            votes.put(sender, vote);
        }
        offerWindowsByMember.put(sender, window);
    }

    /** Returns and counts the offer of member {@code self}, which does not wait for {@code waivedMembers}. */
    public LedgerUpgrade createOffer(int self, Signer signer, MemberSet waivedMembers, long window) {
        for (int member :
                committee.configuration().getVoters().subtract(waivedMembers).without(self)) {
            Long offerWindow = offerWindowsByMember.get(member);
            if (offerWindow == null || window - offerWindow > OFFER_LIFETIME_WINDOW_COUNT) {
                return announcement;
            }
        }
        Signature vote = votes.computeIfAbsent(self, _ -> signer.sign(message));
        return announcement.withSignatures(MemberSignatures.of(Map.of(self, vote)));
    }

    /** Returns the record for the log, or null without a quorum of votes. */
    public @Nullable LedgerUpgrade findCertifiedUpgrade() {
        return votes.size() < committee.getQuorum() ? null : announcement.withSignatures(MemberSignatures.of(votes));
    }
}
