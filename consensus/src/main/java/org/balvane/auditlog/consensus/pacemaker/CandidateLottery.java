package org.balvane.auditlog.consensus.pacemaker;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.balvane.auditlog.consensus.message.LotteryTicket;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.Convictions;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.FailedRun;
import org.balvane.auditlog.consensus.timing.TimeoutFunction;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.ledger.LedgerRule;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * Selects the next candidate at random after a verdict and while terms fail, because f faulty members can be neighbors in any order that
 * is known in advance (journal/fourteen-stalling-leaders-miss-p8.md). The lowest output of a verifiable random function
 * wins. The tickets for a term travel during the one before, so they delay no election.
 *
 * <p>Nodes that disagree on the winner lose one term. Safety does not depend on who is a candidate.
 */
public final class CandidateLottery {
    /** A complaint that has not ended the term by then has missed the log. */
    private static final long VERDICT_TIMEOUT_MILLIS = 5000;

    /** The ring passes this many faulty candidates within P8's time for certain, which a lottery does not. */
    private static final int MAX_RING_FAULT_LIMIT = 4;

    private static final Comparator<LotteryTicket> TICKET_ORDER = Comparator.<LotteryTicket>comparingLong(
                    ticket -> ticket.output().value())
            .thenComparingInt(LotteryTicket::member);

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final Convictions convictions;
    private final Timeouts timeouts;

    /** The verified tickets for the term after {@link #term} that were the lowest when they came, and this node's own. */
    private final NavigableSet<LotteryTicket> tickets = new TreeSet<>(TICKET_ORDER);

    private MemberSet participants = MemberSet.EMPTY;
    private int epoch;
    private long term;
    private boolean isCancelled;

    /** When this node last saw a verdict on this term, or a complaint that causes one. */
    private long verdictMillis = Context.NEVER;

    private int winner = -1;
    private @Nullable LotteryTicket sentTicket;
    private long sentMillis = Context.NEVER;

    public CandidateLottery(
            Context context,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            Convictions convictions,
            Timeouts timeouts) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.convictions = convictions;
        this.timeouts = timeouts;
        // A restart continues in the stored term, without a term change.
        epoch = votes.get().epoch();
        term = votes.getTerm();
    }

    /** Returns the candidate of the current term, or -1 if the ring decides. */
    public int getWinner() {
        return winner;
    }

    public void onTermChange() {
        boolean isDecided = votes.isCurrent(epoch, term + 1) && isOpen() && hasHonestParticipant();
        LotteryTicket lowest = isDecided ? findLowestTicket() : null;
        winner = lowest == null ? -1 : lowest.member();
        epoch = context.getEpoch();
        term = votes.getTerm();
        isCancelled = false;
        verdictMillis = Context.NEVER;
        clearTickets();
    }

    /** Leaves the next candidate to the ring, because the current term has lasted, unless a verdict ends it. */
    void cancel() {
        isCancelled = true;
    }

    /** Opens the lottery as soon as a complaint arrives, so that lost tickets are relayed before the handover. */
    public void onReport(Report report) {
        LedgerState root = tree.getRoot();
        if (root.getHeader().term() == term
                && report.isComplaintAbout(root.getHeader().leadership())
                && root.acceptsComplaint(report.observer())) {
            verdictMillis = context.getTimeMillis();
        }
    }

    public void onTicket(int sender, LotteryTicket ticket) {
        if (!isHeld() || ticket.epoch() != epoch || ticket.term() != term + 1) {
            return;
        }
        participants = participants.with(sender);
        LotteryTicket lowest = findLowestTicket();
        if (!isEligible(ticket.member()) || (lowest != null && TICKET_ORDER.compare(ticket, lowest) >= 0)) {
            return;
        }
        if (context.getCommittee().isVrfOutputOf(ticket.member(), createInput(), ticket.output())) {
            tickets.add(ticket);
        } else {
            context.reject(sender, "invalid lottery ticket of member " + ticket.member() + " for term " + (term + 1));
        }
    }

    /** Joins the lottery once a verdict ends the term or failed terms have wasted a slack, as seen by this node or by some honest peer. */
    public void advance() {
        BlockHeader tip = tree.getTipState(term).getHeader();
        if (tip.handover() == Handover.VERDICT
                && tip.term() == term
                && tree.getRoot().isActive(LedgerRule.COMPLAINTS)) {
            verdictMillis = context.getTimeMillis();
        }
        FailedRun run = timeouts.getRun();
        boolean isFailing = run.stalledMillis() >= TimeoutFunction.FULL_SLACK_MILLIS
                // The ring also reaches members that are not eligible, which may be the only honest ones left.
                && run.termCount() <= context.getCommittee().getFaultLimit();
        if ((hasVerdict() || isFailing || hasHonestParticipant())
                && isHeld()
                && isOpen()
                && context.canVote()
                && !participants.contains(context.self)) {
            participants = participants.with(context.self);
            tickets.add(new LotteryTicket(
                    epoch, term + 1, context.self, context.getSigner().evaluateVrf(createInput())));
            broadcastLowestTicket();
        }
    }

    /** Relays a lower ticket, so that neither a lost message nor a ticket that only some peers got splits the votes. */
    public void tick() {
        if (isOpen()
                && participants.contains(context.self)
                && (!Objects.equals(findLowestTicket(), sentTicket)
                        || context.getTimeMillis() - sentMillis >= timeouts.getRetransmissionMillis())) {
            broadcastLowestTicket();
        }
    }

    /** Also precedes each suspicion, so that a node that leaves the term knows the lowest tickets of a quorum. */
    void broadcastLowestTicket() {
        sentTicket = isOpen() && participants.contains(context.self) ? findLowestTicket() : null;
        sentMillis = context.getTimeMillis();
        if (sentTicket != null) {
            context.broadcast(sentTicket);
        }
    }

    private boolean isOpen() {
        return !isCancelled || hasVerdict();
    }

    private boolean hasVerdict() {
        return context.getTimeMillis() - verdictMillis < VERDICT_TIMEOUT_MILLIS;
    }

    private boolean isHeld() {
        return votes.isCurrent(epoch, term) && context.getCommittee().getFaultLimit() > MAX_RING_FAULT_LIMIT;
    }

    private boolean hasHonestParticipant() {
        return participants.size() > context.getCommittee().getFaultLimit();
    }

    private @Nullable LotteryTicket findLowestTicket() {
        return tickets.stream()
                .filter(ticket -> isEligible(ticket.member()))
                .findFirst()
                .orElse(null);
    }

    private boolean isEligible(int member) {
        BlockHeader newest = head.getHeader();
        return context.getCommittee().isVoter(member)
                && member != newest.leader()
                && newest.summary().eligible().contains(member)
                && !convictions.isConvicted(member);
    }

    /** The configuration's hash covers all keys, so a member cannot choose one for its tickets alone. */
    private Bytes createInput() {
        return Domain.LOTTERY_TICKET
                .createEncoder(context.getOrigin())
                .write(context.getCommittee().configuration().computeHash())
                .writeI64(term + 1)
                .toBytes();
    }

    private void clearTickets() {
        tickets.clear();
        participants = MemberSet.EMPTY;
        sentTicket = null;
    }
}
