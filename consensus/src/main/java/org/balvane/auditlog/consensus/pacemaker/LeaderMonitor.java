package org.balvane.auditlog.consensus.pacemaker;

import java.util.EnumSet;
import java.util.Set;
import org.balvane.auditlog.consensus.mempool.InclusionTimers;
import org.balvane.auditlog.consensus.message.Complaint;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.consensus.message.TermEndCause;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.recovery.Recovery;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.BlockValidator;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.Convictions;
import org.balvane.auditlog.consensus.safety.Elector;
import org.balvane.auditlog.consensus.safety.TermKeeper;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.sync.StatusExchange;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Election;
import org.jspecify.annotations.Nullable;

/** Decides when this node suspects the current term. A suspicion binds nothing: the node keeps voting. */
public final class LeaderMonitor {
    private static final long PROGRESS_TIMEOUT_MILLIS = 1200;
    private static final long ELECTION_TIMEOUT_MILLIS = 500;
    private static final long TERM_START_TIMEOUT_MILLIS = 700;

    /** The proof of the term, the term votes and the election. */
    private static final int ELECTION_HOP_COUNT = 3;

    /** The block leaves with the election; the relay of its chunks and the prepare votes follow. */
    private static final int SECOND_BLOCK_HOP_COUNT = ELECTION_HOP_COUNT + 2;

    private static final Set<TermEndCause> TIMEOUT_CAUSES = EnumSet.of(
            TermEndCause.NO_ELECTION,
            TermEndCause.TERM_START_NOT_CHECKPOINTED,
            TermEndCause.NO_PROGRESS,
            TermEndCause.CENSORSHIP);

    /** A term that cannot elect anyone must end, with the full stretch, within the 10 s allowed for resuming. */
    private static final int MAX_DOUBLING_COUNT = 3;

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final HealthClock health;
    private final TimeoutScale scale;
    private final TermKeeper terms;
    private final Elector elector;
    private final Recovery recovery;
    private final Convictions convictions;
    private final BlockValidator validator;
    private final InclusionTimers inclusion;
    private final StatusExchange status;
    private long sentMillis = Context.NEVER;

    /** The term of the newest checkpoint when this node entered the current term. */
    private long enteredHeadTerm;

    public LeaderMonitor(
            Context context,
            Peers peers,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            HealthClock health,
            TimeoutScale scale,
            TermKeeper terms,
            Elector elector,
            Recovery recovery,
            Convictions convictions,
            BlockValidator validator,
            InclusionTimers inclusion,
            StatusExchange status) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.health = health;
        this.scale = scale;
        this.terms = terms;
        this.elector = elector;
        this.recovery = recovery;
        this.convictions = convictions;
        this.validator = validator;
        this.inclusion = inclusion;
        this.status = status;
        this.enteredHeadTerm = head.getHeader().term();
    }

    public void onTermChange() {
        enteredHeadTerm = head.getHeader().term();
    }

    public void advance() {
        TermEndCause cause = context.canVote() && votes.isTermDurable() ? findCause() : null;
        if (cause == null) {
            return;
        }
        if (TIMEOUT_CAUSES.contains(cause)) {
            scale.recordTimeout();
        }
        Complaint complaint = createComplaint();
        Suspicion suspicion = terms.findSuspicion(context.self);
        if (suspicion == null || !suspicion.complaint().equals(complaint)) {
            suspicion = new Suspicion(
                    complaint, cause, context.getSigner().sign(complaint.getSignedMessage(context.getOrigin())));
        } else if (context.getTimeMillis() - sentMillis < 2 * StatusExchange.INTERVAL_MILLIS) {
            return;
        }
        sentMillis = context.getTimeMillis();
        // Peers answer the status with their newest checkpoint, so that suspicions converge on one window.
        context.broadcast(status.createStatus());
        context.broadcast(suspicion);
        terms.onSuspicion(context.self, suspicion);
    }

    private @Nullable TermEndCause findCause() {
        Election election = votes.getElection();
        int candidate = elector.getCandidate();
        scale.recordCandidate(candidate, terms.getSuspicionCount());
        if (election == null && recovery.isInRecoveredTerm()) {
            return TermEndCause.NO_LEADER;
        }
        if (candidate >= 0 && convictions.isConvicted(candidate)) {
            return TermEndCause.EQUIVOCATION;
        }
        if (validator.hasInvalidBlock(context.getEpoch(), votes.getTerm())) {
            return TermEndCause.INVALID_BLOCK;
        }
        if (election == null) {
            return findCandidateCause(candidate);
        }
        if (peers.get(candidate).hasRestartedSince(election.candidacy().bootId())) {
            return TermEndCause.LEADER_RESTARTED;
        }
        if (isSilenceConfirmed()) {
            return TermEndCause.NO_PROGRESS;
        }
        if (!head.isTermEstablished()) {
            return isTermStartOverdue(terms.getElectedHealthMillis(), TERM_START_TIMEOUT_MILLIS)
                            || isSecondBlockOverdue()
                    ? TermEndCause.TERM_START_NOT_CHECKPOINTED
                    : null;
        }
        long timeoutMillis = Math.min(
                extendTimeout(PROGRESS_TIMEOUT_MILLIS, head.getHeader().term()), scale.getProgressDeadlineMillis());
        if (hasExpired(head.getAdvancedHealthMillis(), timeoutMillis) || isSecondBlockOverdue()) {
            return TermEndCause.NO_PROGRESS;
        }
        return inclusion.hasExpiredTimer() ? TermEndCause.CENSORSHIP : null;
    }

    private @Nullable TermEndCause findCandidateCause(int candidate) {
        if (candidate >= 0 && candidate != context.self) {
            if (health.isRunning() && !peers.getReachable().contains(candidate)) {
                return TermEndCause.CANDIDATE_SILENT;
            }
            if (terms.findSuspicion(candidate) != null) {
                return TermEndCause.CANDIDATE_UNAVAILABLE;
            }
        }
        return isTermStartOverdue(terms.getEnteredHealthMillis(), ELECTION_TIMEOUT_MILLIS)
                        || hasExpired(terms.getEnteredHealthMillis(), scale.limit(Long.MAX_VALUE, ELECTION_HOP_COUNT))
                ? TermEndCause.NO_ELECTION
                : null;
    }

    /** A late checkpoint of an earlier term lowers the doubling, and the shorter timeout then counts from that checkpoint. */
    private boolean isTermStartOverdue(long startHealthMillis, long timeoutMillis) {
        return hasExpired(startHealthMillis, extendTimeout(timeoutMillis, enteredHeadTerm))
                || hasExpired(
                        Math.max(startHealthMillis, head.getAdvancedHealthMillis()),
                        extendTimeout(timeoutMillis, head.getHeader().term()));
    }

    /** The first block carries no entries, so after a stall the deadlines cover the second. Voting then needs no leader. */
    private boolean isSecondBlockOverdue() {
        BlockHeader prepared = tree.getPreparedState(votes.getTerm()).getHeader();
        return (prepared.isTermStart() || !votes.isCurrent(prepared.epoch(), prepared.term()))
                && scale.isAfterStall()
                && (isTermStartOverdue(terms.getElectedHealthMillis(), TERM_START_TIMEOUT_MILLIS)
                        || hasExpired(
                                terms.getEnteredHealthMillis(), scale.limit(Long.MAX_VALUE, SECOND_BLOCK_HOP_COUNT)));
    }

    /** Timeouts double after each f + 1 failed terms in a row, which must have included an honest candidate. */
    private long extendTimeout(long timeoutMillis, long checkpointTerm) {
        long failedTermCount = Math.max(0, votes.getTerm() - checkpointTerm - 1);
        long doublingCount =
                Math.min(failedTermCount / (context.getCommittee().getFaultLimit() + 1), MAX_DOUBLING_COUNT);
        // A slow quorum explains late checkpoints, but not a leader that sends no message at all.
        return isLeaderSilent()
                ? timeoutMillis << doublingCount
                : (timeoutMillis << Math.max(doublingCount, scale.getMinDoublingCount())) + scale.getStretchMillis();
    }

    private boolean isLeaderSilent() {
        int leader = elector.getCandidate();
        return leader >= 0 && leader != context.self && !peers.isReachable(leader);
    }

    /** The health clock of a starved node runs slowly, and a bare quorum would wait for it to notice a crash. */
    private boolean isSilenceConfirmed() {
        return isLeaderSilent()
                && 2 * terms.countSuspicions(createComplaint())
                        > context.getCommittee().getMemberCount();
    }

    private Complaint createComplaint() {
        return new Complaint(
                context.getEpoch(), votes.getTerm(), head.getHeader().summary().window());
    }

    private boolean hasExpired(long startHealthMillis, long timeoutMillis) {
        long startMillis =
                Math.max(startHealthMillis, Math.max(health.getRejoinedMillis(), recovery.getRecoveredHealthMillis()));
        return health.getMillis() - startMillis >= timeoutMillis;
    }
}
