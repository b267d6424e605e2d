package org.balvane.auditlog.consensus.leader;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.balvane.auditlog.consensus.dissemination.Dissemination;
import org.balvane.auditlog.consensus.mempool.BundlePool;
import org.balvane.auditlog.consensus.mempool.RecordPool;
import org.balvane.auditlog.consensus.runtime.Alarm;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.BlockValidator;
import org.balvane.auditlog.consensus.safety.HeaderRegistry;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** The leader's part: cuts one chain of blocks in a term that this boot has won, and sends them. */
public final class Proposer {
    private final Context context;
    private final Timeouts timeouts;
    private final Dissemination dissemination;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final HeaderRegistry headers;
    private final BlockValidator validator;
    private final BundlePool pool;
    private final RecordPool records;
    private final BooleanSupplier isRestarting;
    private final BlockSchedule schedule;
    private final Alarm alarm;

    /** The state after the newest block of this term. Only one block per height is ever assembled, on top of it. */
    private @Nullable LedgerState tip;

    private boolean assembling;
    private long termStartMillis;
    private long cutMillis = Context.NEVER;
    private Handover requestedHandover = Handover.NONE;

    public Proposer(
            Context context,
            Timeouts timeouts,
            Dissemination dissemination,
            BlockTree tree,
            VoteJournal votes,
            HeaderRegistry headers,
            BlockValidator validator,
            BundlePool pool,
            RecordPool records,
            BooleanSupplier isRestarting,
            BlockSchedule schedule) {
        this.context = context;
        this.timeouts = timeouts;
        this.dissemination = dissemination;
        this.tree = tree;
        this.votes = votes;
        this.headers = headers;
        this.validator = validator;
        this.pool = pool;
        this.records = records;
        this.isRestarting = isRestarting;
        this.schedule = schedule;
        this.alarm = new Alarm(context);
    }

    public boolean isLeader() {
        Election election = votes.getElection();
        return election != null
                && election.candidacy().candidate() == context.self
                && election.candidacy().bootId() == context.config.bootId()
                && context.canVote();
    }

    public boolean requestHandover(Handover cause) {
        if (isLeader() && !isResigning()) {
            requestedHandover = cause;
            context.markChanged();
        }
        return isLeader();
    }

    /** A request to resign outlives a term that ended with {@code handover} ROLLBACK, because this node leads the next. */
    public void onTermChange(Handover handover) {
        tip = null;
        assembling = false;
        if (handover != Handover.ROLLBACK || !isResigning()) {
            requestedHandover = Handover.NONE;
        }
        pool.clear();
    }

    public void tick() {
        if (tip != null) {
            pool.prune(tip);
        }
    }

    public void advance() {
        Election election = votes.getElection();
        if (election == null || assembling || tree.isFrozen() || !isLeader()) {
            return;
        }
        if (tip == null) {
            startTerm(election);
        } else if (tip.getHeader().handover() == Handover.NONE && !tip.isEpochClosed()) {
            extendTerm(tip);
        }
    }

    private long getIdleIntervalMillis() {
        return Math.clamp(
                Timeouts.getMaxBlockIntervalMillis(cutMillis - termStartMillis),
                Context.TICK_MILLIS,
                timeouts.getIdleIntervalMillis());
    }

    /** The schedule rests on block times from before this term, which followers do not grant a new leader. */
    private long getUrgentIntervalMillis(LedgerState parent) {
        long intervalMillis = schedule.getIntervalMillis(parent.getHeader(), pool.getQueuedBytes());
        long termAgeMillis = cutMillis - termStartMillis;
        return termAgeMillis < LedgerState.WINDOW_MILLIS
                ? Math.min(
                        intervalMillis,
                        Math.max(Context.TICK_MILLIS, Timeouts.getMaxBlockIntervalMillis(termAgeMillis)))
                : intervalMillis;
    }

    private boolean isResigning() {
        return requestedHandover != Handover.NONE && requestedHandover != Handover.ROLLBACK;
    }

    private void startTerm(Election election) {
        termStartMillis = context.getTimeMillis();
        schedule.onTermStart();
        LedgerState parent = election.highestLock() == null
                ? tree.getRoot()
                : tree.findState(BlockKey.of(election.highestLock().block()));
        boolean isEpochStart = tree.getRootHeight() == 0 || tree.getRoot().isEpochClosed();
        if (parent != null && (election.highestLock() != null || isEpochStart)) {
            assemble(
                    parent,
                    election.candidacy().toLeadership(parent.getHeader().height() + 1),
                    List.of(election),
                    List.of(),
                    Handover.NONE);
        }
    }

    private void extendTerm(LedgerState parent) {
        // Followers judge a new leader by its second block.
        boolean isRequired =
                requestedHandover != Handover.NONE || parent.getHeader().isTermStart();
        boolean isUrgent = pool.hasWork() || isRequired;
        long dueMillis = cutMillis + (isUrgent ? getUrgentIntervalMillis(parent) : getIdleIntervalMillis());
        if (!isRequired) {
            dueMillis = Math.max(
                    dueMillis,
                    schedule.getSendableMillis(cutMillis, parent.getHeader().payload()));
        }
        // Entries wait from the last block of a term to the second of the next, so neither waits for its interval.
        boolean isImmediate =
                requestedHandover != Handover.NONE || (parent.getHeader().isTermStart() && pool.hasWork());
        if (context.getTimeMillis() < dueMillis && !isImmediate) {
            alarm.setNoLaterThan(dueMillis);
            return;
        }
        Leadership leadership = parent.getHeader().leadership();
        long byteLimit = schedule.getByteLimit(parent, leadership.startHeight());
        if (byteLimit == 0 && !isRequired) {
            return;
        }
        // Entries take the log time of their block, and there is none until the first scoring window closes.
        boolean hasLogTime = parent.getHeader().summary().window() > 0;
        List<BundlePool.Run> runs =
                hasLogTime && !isRestarting.getAsBoolean() ? pool.select(parent, byteLimit) : List.of();
        if (!runs.isEmpty() || isRequired || context.getTimeMillis() - cutMillis >= getIdleIntervalMillis()) {
            assemble(parent, leadership, records.select(parent), runs, requestedHandover);
        }
    }

    private void assemble(
            LedgerState parent,
            Leadership leadership,
            List<ControlRecord> selectedRecords,
            List<BundlePool.Run> runs,
            Handover handover) {
        assembling = true;
        schedule.recordBlock(runs.stream().mapToInt(run -> run.bundles().size()).sum());
        cutMillis = context.getTimeMillis();
        BlockAssembly assembly = new BlockAssembly(
                parent,
                leadership,
                context.getCommittee(),
                context.getSigner(),
                selectedRecords,
                runs,
                handover,
                dissemination.createEncoder(parent, leadership));
        context.compute(assembly::assemble, result -> {
            if (votes.isCurrent(leadership.epoch(), leadership.term())) {
                assembling = false;
                propose(result);
            }
        });
    }

    private void propose(BlockAssembly.Result result) {
        Block block = result.block();
        tip = result.state();
        headers.register(block.signedHeader());
        PendingBlock pending = tree.trackProposal(BlockKey.of(result.state().getId()), block.signedHeader());
        dissemination.sendBlock(block, result.encoding(), pending);
        if (pending != null) {

            tree.setBlock(pending, block);
            // Behind a frozen tree or an unwritten parent, the validator writes the block later.
            if (!tree.isFrozen() && tree.findState(BlockKey.ofParent(block.header())) != null) {
                validator.persist(pending, block, result.state());
            }
        }
        result.refusedRuns()
                .forEach(run -> pool.removeProducer(run.bundles().getFirst().getProducer(), run.sender()));
        for (BundlePool.Run run : result.forgedRuns()) {
            pool.removeSender(run.sender());
            context.reject(
                    run.sender(),
                    "forwarded " + run.bundles().getLast() + " has an invalid signature or a key of another shard");
        }
        pool.prune(result.state());
    }
}
