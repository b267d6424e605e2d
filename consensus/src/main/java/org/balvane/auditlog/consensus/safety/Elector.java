package org.balvane.auditlog.consensus.safety;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Candidacy;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.TermVote;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LeaderRing;
import org.jspecify.annotations.Nullable;

/** Casts this node's term vote, and assembles an election from the votes that it receives as a candidate. */
public final class Elector {
    private final Context context;
    private final PeerClaims peers;
    private final BlockTree tree;
    private final BiConsumer<BlockId, Integer> lockRequester;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final TermKeeper terms;
    private final Convictions convictions;
    private final BooleanSupplier isInRecoveredTerm;
    private final IntSupplier lotteryWinner;
    private LeaderRing ring;
    private final Map<Integer, TermVote> receivedVotes = new TreeMap<>();

    /** The verified certificates of the received votes' locks, except some that are below {@link #highestLock}. */
    private final Map<BlockId, PrepareCertificate> certificates = new HashMap<>();

    /** The highest received lock whose block this node holds. A vote with a higher lock does not count yet. */
    private @Nullable PrepareCertificate highestLock;

    private @Nullable Ballot ballot;

    public Elector(
            Context context,
            PeerClaims peers,
            BlockTree tree,
            BiConsumer<BlockId, Integer> lockRequester,
            VoteJournal votes,
            CertifiedHead head,
            TermKeeper terms,
            Convictions convictions,
            BooleanSupplier isInRecoveredTerm,
            IntSupplier lotteryWinner) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.lockRequester = lockRequester;
        this.votes = votes;
        this.head = head;
        this.terms = terms;
        this.convictions = convictions;
        this.isInRecoveredTerm = isInRecoveredTerm;
        this.lotteryWinner = lotteryWinner;
        this.ring = new LeaderRing(context.getOrigin(), context.getCommittee().getVoters());
    }

    /** Returns the term's leader or expected leader, or -1 if this node lacks the proof of a term that it knows has begun. */
    public int getCandidate() {
        if (votes.getElection() != null) {
            return votes.getLeader();
        }
        if (ballot != null) {
            return ballot.candidacy().candidate();
        }
        if (head.getHeader().term() >= votes.getTerm()) {
            return -1;
        }
        int winner = lotteryWinner.getAsInt();
        return winner >= 0 ? winner : getRing().getCandidate(head.getHeader(), votes.getTerm());
    }

    public void onTermChange() {
        receivedVotes.clear();
        certificates.clear();
        highestLock = null;
        ballot = null;
    }

    public void advance() {
        if (votes.getElection() != null || !context.canVote() || !votes.isTermDurable()) {
            return;
        }
        if (ballot == null && !isInRecoveredTerm.getAsBoolean()) {
            castVote();
        }
        receivedVotes.values().forEach(this::obtainLock);
        List<TermVote> coveredVotes =
                receivedVotes.values().stream().filter(this::isCovered).toList();
        if (coveredVotes.size() >= context.getQuorum()) {
            TermProof proof = new TermProof.Elected(new Election(getOwnCandidacy(), coveredVotes, highestLock));
            context.broadcast(new TermAnnouncement(proof));
            terms.adopt(proof);
        }
    }

    public void resendVote() {
        if (ballot != null && votes.getElection() == null) {
            context.send(ballot.candidacy().candidate(), ballot);
        }
    }

    public void onBallot(int sender, Ballot received) {
        TermVote vote = received.vote();
        if (votes.getElection() != null
                || !received.candidacy().equals(getOwnCandidacy())
                || receivedVotes.containsKey(sender)) {
            return;
        }
        boolean hasNewLock = !isCovered(vote) && !certificates.containsKey(vote.lock());
        if (context.verify(sender, () -> verifyBallot(sender, received, hasNewLock))) {
            receivedVotes.put(sender, vote);
            if (hasNewLock) {
                certificates.put(vote.lock(), received.lock());
            }
            context.markChanged();
        }
    }

    private void obtainLock(TermVote vote) {
        if (isCovered(vote)) {
            return;
        }
        PrepareCertificate lock = Objects.requireNonNull(certificates.get(vote.lock()));
        if (tree.tryObtainLock(lock.block(), lock.signatures().signers(), votes.getTerm())) {
            highestLock = lock;
        } else {
            lockRequester.accept(lock.block(), vote.voter());
        }
    }

    private boolean isCovered(TermVote vote) {
        return vote.lock() == null || (highestLock != null && !vote.lock().isAfter(highestLock.block()));
    }

    private void verifyBallot(int sender, Ballot received, boolean hasNewLock) throws VerificationException {
        if (received.vote().voter() != sender
                || !received.vote().isAuthentic(context.getCommittee(), received.candidacy())) {
            throw new VerificationException("invalid term vote in term " + votes.getTerm());
        }
        if (hasNewLock) {
            PrepareCertificate lock = received.lock();
            if (lock == null
                    || !lock.block().equals(received.vote().lock())
                    || lock.block().term() >= votes.getTerm()) {
                throw new VerificationException(
                        "a term vote in term " + votes.getTerm() + " lacks an earlier term's certificate for its lock");
            }
            lock.verify(context.getCommittee());
        }
    }

    private void castVote() {
        int candidate = getCandidate();
        Long bootId = candidate < 0 ? null : peers.findBootId(candidate);
        PrepareCertificate lock = votes.get().lock();
        // A lock of this term shows that its election is over.
        if (bootId == null
                || convictions.isConvicted(candidate)
                || (lock != null && lock.block().term() >= votes.getTerm())) {
            return;
        }
        Candidacy candidacy = new Candidacy(context.getEpoch(), votes.getTerm(), candidate, bootId);
        ballot = new Ballot(
                candidacy,
                TermVote.sign(
                        context.getOrigin(),
                        candidacy,
                        context.self,
                        lock == null ? null : lock.block(),
                        context.getSigner()),
                lock);
        if (candidate == context.self) {
            onBallot(context.self, ballot);
        } else {
            context.send(candidate, ballot);
        }
    }

    private Candidacy getOwnCandidacy() {
        return new Candidacy(context.getEpoch(), votes.getTerm(), context.self, context.config.bootId());
    }

    private LeaderRing getRing() {
        MemberSet voters = context.getCommittee().getVoters();
        if (!ring.getVoters().equals(voters)) {
            ring = new LeaderRing(context.getOrigin(), voters);
        }
        return ring;
    }
}
