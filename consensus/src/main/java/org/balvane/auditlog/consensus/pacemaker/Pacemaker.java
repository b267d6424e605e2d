package org.balvane.auditlog.consensus.pacemaker;

import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.consensus.mempool.InclusionTimers;
import org.balvane.auditlog.consensus.message.Complaint;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.consensus.message.TermEndCause;
import org.balvane.auditlog.consensus.progress.Debouncer;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.recovery.Recovery;
import org.balvane.auditlog.consensus.runtime.Alarm;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.BlockValidator;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.Convictions;
import org.balvane.auditlog.consensus.safety.Elector;
import org.balvane.auditlog.consensus.safety.TermKeeper;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.sync.StatusExchange;
import org.balvane.auditlog.consensus.timing.Deadline;
import org.balvane.auditlog.consensus.timing.FailedRun;
import org.balvane.auditlog.consensus.timing.LoadMeter;
import org.balvane.auditlog.consensus.timing.TimeoutFunction;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;

/** Decides when this node suspects the current term. A suspicion binds nothing: the node keeps voting. */
public final class Pacemaker {
    /** How long a node that cannot time the leader waits before it joins f + 1 suspicions. */
    private static final long JOIN_TIMEOUT_MILLIS = 2000;

    /** A term that lasts this long ends a {@link FailedRun}. */
    private static final long STABLE_TERM_MILLIS = 5000;

    /** What the current term has to achieve next. */
    private enum State {
        /** A leader. */
        ELECTING,
        /** A checkpoint, or a second block that 2f + 1 nodes hold, after which voting needs no leader. */
        STARTING,
        /** Its next commit. */
        RUNNING
    }

    private final Context context;
    private final Peers peers;
    private final ProgressTracker progress;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final HealthClock health;
    private final Timeouts timeouts;
    private final LoadMeter loadMeter;
    private final TermKeeper terms;
    private final Elector elector;
    private final CandidateLottery lottery;
    private final Recovery recovery;
    private final Convictions convictions;
    private final BlockValidator validator;
    private final InclusionTimers inclusion;
    private final StatusExchange status;
    private final Alarm silenceAlarm;
    private final Debouncer blockedDeposal = new Debouncer(JOIN_TIMEOUT_MILLIS);
    private State state = State.ELECTING;
    private long committedHeight;

    // On the health clock.
    private long enteredMillis;
    private long startedMillis;

    private long backlogTimeoutMillis;
    private long backlogStartMillis;
    private long progressMillis;
    private long committedMillis;
    private long leaderHeardMillis;

    /** As of {@link #leaderHeardMillis}. The last checkpoints of a failed leader come late, and would hide the load. */
    private boolean wasShardBusy;

    private long sentMillis = Context.NEVER;

    public Pacemaker(
            Context context,
            Peers peers,
            ProgressTracker progress,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            HealthClock health,
            Timeouts timeouts,
            LoadMeter loadMeter,
            TermKeeper terms,
            Elector elector,
            CandidateLottery lottery,
            Recovery recovery,
            Convictions convictions,
            BlockValidator validator,
            InclusionTimers inclusion,
            StatusExchange status) {
        this.context = context;

        this.peers = peers;
        this.progress = progress;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.health = health;
        this.timeouts = timeouts;
        this.loadMeter = loadMeter;
        this.terms = terms;
        this.elector = elector;
        this.lottery = lottery;
        this.recovery = recovery;
        this.convictions = convictions;
        this.validator = validator;
        this.inclusion = inclusion;
        this.status = status;
        this.silenceAlarm = new Alarm(context);
    }

    public void onTermChange(TermChange change) {
        long now = health.getMillis();
        FailedRun run = timeouts.getRun();
        long stalledMillis = Math.max(now - Math.max(progressMillis, getResumedMillis()), inclusion.getOverdueMillis());
        if (change.handover() == Handover.NONE
                || inclusion.getOverdueMillis() > 0
                || stalledMillis > TimeoutFunction.FULL_SLACK_MILLIS / 2) {

            timeouts.setRun(new FailedRun(run.termCount() + 1, run.stalledMillis() + stalledMillis));
        }
        state = State.ELECTING;
        enteredMillis = now;
        progressMillis = now;
    }

    public void tick() {
        blockedDeposal.update(isBlockingDeposal());
    }

    public void advance() {
        updateState();
        TermEndCause cause = context.canVote() && votes.isTermDurable() ? findCause() : null;
        if (cause == null) {
            return;
        }
        Complaint complaint = createComplaint();
        Suspicion suspicion = terms.findSuspicion(context.self);
        if (suspicion == null || !suspicion.complaint().equals(complaint)) {
            suspicion = new Suspicion(
                    complaint, cause, context.getSigner().sign(complaint.getSignedMessage(context.getOrigin())));
        } else if (context.getTimeMillis() - sentMillis < 2 * timeouts.getRetransmissionMillis()) {
            return;
        }
        sentMillis = context.getTimeMillis();
        // Peers answer the status with their newest checkpoint, so that suspicions converge on one window.
        status.probeSome();
        lottery.broadcastLowestTicket();
        context.broadcast(suspicion);
        terms.onSuspicion(context.self, suspicion);
    }

    /**
     * A deposal may need every honest node, so one whose own disk, processors or lag suspend its timers relies on f + 1
     * peers. Other nodes must not: the faulty members and one lossy link would depose any leader.
     */
    private boolean isBlockingDeposal() {
        return terms.countSuspicions(createComplaint()) > context.getCommittee().getFaultLimit()
                && (timeouts.isOwnWorkSlow() || inclusion.isBehind());
    }

    /** A backlog that has just been worked off must not expire the wait that it caused, so within one wait this never falls. */
    private long updateBacklogTimeoutMillis() {
        // A header travels with its chunk, so a block with the largest entry may be under way unseen.
        backlogTimeoutMillis = Math.max(
                backlogStartMillis == progressMillis ? backlogTimeoutMillis : 0,
                getTimeoutMillis(Math.max(Limits.MAX_ENTRY_BYTES, timeouts.getInFlightBytes())));
        backlogStartMillis = progressMillis;
        return backlogTimeoutMillis;
    }

    /** Silence is only counted while this node could have heard the leader. */
    private boolean hasFallenSilent(int leader) {
        long timeoutMillis = timeouts.getSilenceMillis() + (wasShardBusy ? 0 : ProgressTracker.SILENCE_MILLIS);
        long remainingMillis = timeoutMillis - progress.getSilenceMillis(leader);
        if (remainingMillis > 0 && remainingMillis < Context.TICK_MILLIS) {
            silenceAlarm.setNoLaterThan(context.getTimeMillis() + remainingMillis);
        }
        return remainingMillis <= 0
                && health.getMillis() - Math.max(leaderHeardMillis, getResumedMillis())
                        >= timeoutMillis - 2 * Context.TICK_MILLIS;
    }

    private void updateState() {
        if (votes.getLeader() < 0 || progress.getSilenceMillis(votes.getLeader()) <= Context.TICK_MILLIS) {
            leaderHeardMillis = health.getMillis();
            wasShardBusy = timeouts.isShardBusy();
        }
        if (state == State.ELECTING && votes.getElection() != null) {
            state = State.STARTING;
        }
        if (state == State.STARTING) {
            BlockHeader held = tree.getPreparedState(votes.getTerm()).getHeader();
            // Under strict timeouts, a checkpoint of the term-start block alone earns no second timeout.
            boolean isEstablished = head.isTermEstablished()
                    && !(timeouts.areTimeoutsStrict() && head.getHeader().isTermStart());
            if (isEstablished || (votes.isCurrent(held.epoch(), held.term()) && !held.isTermStart())) {
                state = State.RUNNING;
                startedMillis = health.getMillis();
                progressMillis = health.getMillis();
            }
        }
        if (tree.getCommittedHeight() > committedHeight) {
            committedHeight = tree.getCommittedHeight();
            committedMillis = health.getMillis();
        }
        // The leader's part ends with the commit, so a checkpoint counts only as far as its signatures were late.
        long advancedMillis = Math.max(committedMillis, head.getAdvancedHealthMillis() - timeouts.getSigningMillis());
        if (state == State.RUNNING && advancedMillis > progressMillis) {
            progressMillis = advancedMillis;
            if (progressMillis - enteredMillis >= STABLE_TERM_MILLIS) {
                timeouts.setRun(FailedRun.NONE);
                lottery.cancel();
            }
        }
    }

    private @Nullable TermEndCause findCause() {
        Election election = votes.getElection();
        int candidate = elector.getCandidate();
        if (election == null && recovery.isInRecoveredTerm() && !canWinWithoutOwnVote(candidate)) {
            return TermEndCause.NO_LEADER;
        }
        if (candidate >= 0 && convictions.isConvicted(candidate)) {
            return TermEndCause.EQUIVOCATION;
        }
        if (validator.hasInvalidBlock(context.getEpoch(), votes.getTerm())) {
            return TermEndCause.INVALID_BLOCK;
        }
        boolean isPeer = candidate >= 0 && candidate != context.self;
        boolean isSilent = isPeer && !progress.isReachable(candidate);
        if (election == null) {
            boolean isCandidateSilent =
                    isSilent || (isPeer && progress.getSilenceMillis(candidate) >= timeouts.getSilenceMillis());
            if (isCandidateSilent && health.isRunning()) {
                return TermEndCause.CANDIDATE_SILENT;
            }
            if ((isPeer && terms.findSuspicion(candidate) != null) || isTooFarBehindToLead(candidate)) {
                return TermEndCause.CANDIDATE_UNAVAILABLE;
            }
        } else if (peers.hasRestartedSince(candidate, election.candidacy().bootId())) {
            return TermEndCause.LEADER_RESTARTED;
        } else if (isPeer && health.isRunning() && (progress.isDisconnected(candidate) || hasFallenSilent(candidate))) {
            return TermEndCause.NO_PROGRESS;
        } else if (isSilent && 2 * terms.countSuspicions(createComplaint()) > context.getVoterCount()) {
            // The health clock of a starved node runs slowly, and a minimal quorum would wait for it to notice a crash.
            return TermEndCause.NO_PROGRESS;
        }
        if (blockedDeposal.isSet() && isBlockingDeposal()) {
            return TermEndCause.NO_PROGRESS;
        }
        // A backlog explains late checkpoints, but not a leader that sends no message at all.
        if (!hasExpired(getTimeoutMillis(0)) || (!isSilent && !hasExpired(updateBacklogTimeoutMillis()))) {
            return state == State.RUNNING && inclusion.hasExpiredTimer() ? TermEndCause.CENSORSHIP : null;
        }
        return switch (state) {
            case ELECTING -> TermEndCause.NO_ELECTION;
            case STARTING -> TermEndCause.TERM_START_NOT_CHECKPOINTED;
            case RUNNING -> TermEndCause.NO_PROGRESS;
        };
    }

    /**
     * A candidate must fetch every block up to the highest lock before it wins. One that lags declines, and its peers act for one that is
     * too far behind to know it or to vote. After f + 1 failed terms any candidate gets its timeout (journal/restarts-under-load.md).
     */
    private boolean isTooFarBehindToLead(int candidate) {
        if (candidate < 0
                || timeouts.getRun().termCount() > context.getCommittee().getFaultLimit()) {
            return false;
        }
        return candidate == context.self
                ? progress.classify(tree.getRootHeight()) != PeerState.CURRENT
                : progress.getPeers(PeerState.CATCHING_UP).contains(candidate);
    }

    /** A node casts no term vote in the term that it has recovered, but the others' votes name its new boot. */
    private boolean canWinWithoutOwnVote(int candidate) {
        return candidate == context.self
                && progress.getReachable().size() - terms.getSuspicionCount() >= context.getQuorum();
    }

    private long getTimeoutMillis(long payloadBytes) {
        return Math.min(
                Timeouts.MAX_TIMEOUT_MILLIS,
                switch (state) {
                    case ELECTING -> timeouts.getMillis(Deadline.ELECTION, payloadBytes);
                    case STARTING -> timeouts.getMillis(Deadline.TERM_START, payloadBytes);
                    case RUNNING ->
                        Timeouts.getMaxBlockIntervalMillis(progressMillis - startedMillis)
                                + loadMeter.getLoad().leaderQueueMillis()
                                + (isVotingOpen()
                                        ? timeouts.getUnshortenedMillis(Deadline.CHECKPOINT, payloadBytes)
                                        : timeouts.getMillis(Deadline.CHECKPOINT, payloadBytes));
                });
    }

    /** Returns whether 2f + 1 nodes hold a block that lacks its checkpoint. The remaining rounds do not depend on the leader. */
    private boolean isVotingOpen() {
        return tree.getPreparedState(votes.getTerm()).getHeader().height() > head.getHeight();
    }

    private boolean hasExpired(long timeoutMillis) {
        return health.getMillis() - Math.max(progressMillis, getResumedMillis()) >= timeoutMillis;
    }

    /** Returns when this node last became able to see progress. */
    private long getResumedMillis() {
        return Math.max(health.getRejoinedMillis(), recovery.getRecoveredHealthMillis());
    }

    private Complaint createComplaint() {
        return new Complaint(
                context.getEpoch(), votes.getTerm(), head.getHeader().summary().window());
    }
}
