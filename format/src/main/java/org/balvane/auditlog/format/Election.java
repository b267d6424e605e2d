package org.balvane.auditlog.format;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A quorum's term votes for one candidacy: the first record of a term-start block.
 *
 * @param votes in ascending voter order
 * @param highestLock certifies the parent of the term-start block; it is from an earlier term and at or above every
 *     vote's lock. Null if no voter has a lock, and then the parent is the last block of the previous epoch, or genesis
 */
public record Election(
        Candidacy candidacy, List<TermVote> votes, @Nullable PrepareCertificate highestLock) implements ControlRecord {
    public static Election readFrom(Decoder decoder) {
        return new Election(
                Candidacy.readFrom(decoder),
                decoder.readList("term vote", Limits.MAX_MEMBER_COUNT, TermVote::readFrom),
                decoder.readNullable(PrepareCertificate::readFrom));
    }

    public void verify(Committee committee) throws VerificationException {
        committee.verifyScope(committee.origin(), candidacy.epoch());
        if (votes.size() < committee.getQuorum() || !committee.isVoter(candidacy.candidate())) {
            throw new VerificationException("member " + candidacy.candidate() + " has " + votes.size()
                    + " term votes; expected at least " + committee.getQuorum());
        }
        int previousVoter = -1;
        for (TermVote vote : votes) {
            if (vote.voter() <= previousVoter || !vote.isAuthentic(committee, candidacy)) {
                throw new VerificationException(
                        "the term vote of member " + vote.voter() + " is repeated, out of order or invalid");
            }
            if (vote.lock() != null && (highestLock == null || vote.lock().isAfter(highestLock.block()))) {
                throw new VerificationException(
                        "the lock of member " + vote.voter() + " is above the election's highest lock");
            }
            previousVoter = vote.voter();
        }
        if (highestLock != null) {
            if (highestLock.block().term() >= candidacy.term()) {
                throw new VerificationException("the highest lock has term "
                        + highestLock.block().term() + "; expected less than " + candidacy.term());
            }
            highestLock.verify(committee);
        }
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(candidacy).writeList(votes).writeNullable(highestLock);
    }
}
