package org.balvane.auditlog.consensus.safety;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.consensus.message.Complaint;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.consensus.message.TermEndCause;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.Signature;
import org.jspecify.annotations.Nullable;

/** Moves the node to higher terms and epochs, on proof only, and collects the suspicions that make such proofs. */
public final class TermKeeper {
    private static final int HISTORY_LENGTH = 16;

    private final Context context;
    private final PeerClaims peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final IntConsumer onPeerAhead;
    private final Runnable onTermChange;

    /** Each member's newest suspicion of the current term. */
    private final Map<Integer, Suspicion> suspicions = new TreeMap<>();

    private final Deque<TermChange> history = new ArrayDeque<>();

    public TermKeeper(
            Context context,
            PeerClaims peers,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            IntConsumer onPeerAhead,
            Runnable onTermChange) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.head = head;

        this.onPeerAhead = onPeerAhead;
        this.onTermChange = onTermChange;
    }

    public List<TermChange> getHistory() {
        return List.copyOf(history);
    }

    public @Nullable Suspicion findSuspicion(int member) {
        return suspicions.get(member);
    }

    /** Returns how many members have suspected the current term, in any scoring window. */
    public int getSuspicionCount() {
        return suspicions.size();
    }

    public long countSuspicions(Complaint complaint) {
        return suspicions.values().stream()
                .filter(suspicion -> suspicion.complaint().equals(complaint))
                .count();
    }

    public void advance() {
        CertifiedHeader newest = head.get();
        if (newest != null
                && newest.header().epoch() == context.getEpoch()
                && newest.header().term() >= votes.getTerm()
                && TermProof.HandedOver.isStartedBy(newest.header())) {
            adopt(new TermProof.HandedOver(newest));
        }
    }

    /** Returns false if the proof is invalid. */
    public boolean onProof(int sender, TermProof proof) {
        boolean isNew = proof.getTerm() > votes.getTerm()
                || (proof.getTerm() == votes.getTerm()
                        && proof instanceof TermProof.Elected
                        && votes.getElection() == null);
        if (proof.getEpoch() > context.getEpoch()) {
            onPeerAhead.accept(sender);
        } else if (proof.getEpoch() == context.getEpoch() && isNew) {
            if (!context.verify(sender, () -> proof.verify(context.getCommittee()))) {
                return false;
            }
            adopt(proof);
        }
        return true;
    }

    /** Counts a suspicion from {@code sender}, which may be this node. */
    public void onSuspicion(int sender, Suspicion suspicion) {
        Complaint complaint = suspicion.complaint();
        if (!votes.isCurrent(complaint.epoch(), complaint.term())) {
            if (votes.isBehind(complaint.epoch(), complaint.term())) {
                onPeerAhead.accept(sender);
            }
            return;
        }
        Suspicion previous = suspicions.get(sender);
        if (previous != null && previous.complaint().window() >= complaint.window()) {
            return;
        }
        if (sender != context.self
                && (!peers.tryServe(sender, 0)
                        || !context.getCommittee()
                                .isSignedBy(
                                        sender,
                                        complaint.getSignedMessage(context.getOrigin()),
                                        suspicion.signature()))) {
            return;
        }
        suspicions.put(sender, suspicion);
        Map<Integer, Signature> signatures = new TreeMap<>();
        suspicions.forEach((member, other) -> {
            if (other.complaint().equals(complaint)) {
                signatures.put(member, other.signature());
            }
        });
        if (signatures.size() >= context.getQuorum()) {
            adopt(new TermProof.Deposed(complaint, MemberSignatures.of(signatures)));
        }
    }

    /** Adopts a verified proof of a higher term, or the election of the current one. */
    public void adopt(TermProof proof) {
        if (proof.getTerm() > votes.getTerm()) {
            enter(
                    votes.get().withProof(proof),
                    proof instanceof TermProof.HandedOver handover
                            ? handover.lastBlock().header().handover()
                            : Handover.NONE);
        } else {
            votes.update(votes.get().withProof(proof));
        }
        if (proof instanceof TermProof.Elected elected) {

            PrepareCertificate parent = elected.election().highestLock();
            if (parent != null) {
                tree.trackRequired(
                        BlockKey.of(parent.block()), parent.signatures().signers(), votes.getTerm());
            }
        } else {
            // Liars may have completed the proof for this node alone.
            context.broadcast(new TermAnnouncement(proof));
        }
        if (proof instanceof TermProof.HandedOver handover) {
            head.accept(handover.lastBlock());
        }
    }

    /** Enters a {@code term} that a quorum of admin keys has determined, unless this node has reached it. */
    public void enterWithoutProof(long term) {
        if (votes.getTerm() < term) {
            enter(votes.get().withTerm(term), Handover.CONFIGURATION);
        }
    }

    /** Enters the epoch of the committee, which {@code checkpoint} activated. */
    public void enterEpoch(CertifiedHeader checkpoint) {
        if (votes.get().epoch() < context.getEpoch()) {
            enter(votes.get().withEpoch(context.getEpoch(), checkpoint), Handover.CONFIGURATION);
        }
    }

    private void enter(VoteState state, Handover handover) {
        TermChange change = new TermChange(
                votes.getTerm(),
                votes.getLeader(),
                state.term(),
                handover != Handover.NONE ? TermEndCause.HANDOVER : findCommonCause(),
                handover,
                context.getWallClockMillis());
        history.add(change);
        if (history.size() > HISTORY_LENGTH) {
            history.removeFirst();
        }
        votes.update(state);
        suspicions.clear();

        onTermChange.run();
        context.listener.onTermChange(change);
    }

    private TermEndCause findCommonCause() {
        List<TermEndCause> causes =
                suspicions.values().stream().map(Suspicion::cause).toList();
        return causes.stream()
                .max(Comparator.comparingInt(cause -> Collections.frequency(causes, cause)))
                .orElse(TermEndCause.UNKNOWN);
    }
}
