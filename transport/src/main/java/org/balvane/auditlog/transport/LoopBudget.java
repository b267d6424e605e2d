package org.balvane.auditlog.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.balvane.auditlog.transport.tls.Identity;

/**
 * Divides an event loop's time among the senders of its messages, by deficit round robin over the loop's turns. An
 * account whose debt exceeds the allowance is overdrawn, and its messages wait for a later turn. Each turn repays the
 * overdrawn accounts, together, {@link #QUANTUM_NANOS} plus the time that the turn spent on anything else. They therefore
 * get all idle time and half of a saturated loop, and no rate is fixed (journal/peer-budgets.md). Confined to the loop.
 */
public final class LoopBudget {
    static final long QUANTUM_NANOS = 2_000_000;

    /**
     * Each account's allowance and repayment grow by this multiple of the median peer's time in the last turn. On a slow
     * host all peers are expensive, whereas a faulty minority cannot raise the median above an honest peer's time.
     */
    private static final int MEDIAN_MULTIPLE = 4;

    /** Keeps a turn that was long because the loop was idle or paused from being followed by another long one. */
    private static final long MAX_SHARED_NANOS = 100_000_000;

    /** Reading the thread's processor time is a system call, so it is done at most this often, and after a long task. */
    private static final long SAMPLE_INTERVAL_NANOS = 10_000_000;

    /** Ending a turn costs a timer and a pass over the accounts, so turns are merged until one has this much debt. */
    private static final long TURN_END_DEBT_NANOS = QUANTUM_NANOS / 4;

    private final LongSupplier nanoClock;
    private final LongSupplier processorClock;
    private final Executor nextTurnExecutor;
    private final Counters counters;
    private final Map<Object, Account> accountsByOwner = new HashMap<>();
    private final List<Account> peerAccounts = new ArrayList<>();

    /** The accounts that have debt or waiting tasks. */
    private final List<Account> activeAccounts = new ArrayList<>();

    private long allowanceNanos = QUANTUM_NANOS;
    private long turnStartNanos;
    private long sampleTimeNanos;
    private long sampledProcessorNanos;
    private boolean isTurnEndScheduled;

    /**
     * @param processorClock yields the processor time of the calling thread, in nanoseconds
     * @param nextTurnExecutor runs a task after the loop has read its ready sockets
     */
    LoopBudget(LongSupplier nanoClock, LongSupplier processorClock, Executor nextTurnExecutor, Counters counters) {
        this.nanoClock = nanoClock;
        this.nextTurnExecutor = nextTurnExecutor;
        this.counters = counters;
        this.processorClock = processorClock;
        this.turnStartNanos = nanoClock.getAsLong();
        this.sampleTimeNanos = turnStartNanos;
    }

    /** Returns the account of a node, or the one that all clients of a member or auditor share. */
    public Account getAccount(Identity sender) {
        return accountsByOwner.computeIfAbsent(sender.getLimitKey(), _ -> new Account());
    }

    /** Returns the account of a node of this shard, which from now on counts towards the median. */
    public Account addPeer(Identity.Node peer) {
        Account account = getAccount(peer);
        peerAccounts.add(account);
        return account;
    }

    private void endTurn() {
        isTurnEndScheduled = false;
        repayDebts();
        activeAccounts.removeIf(Account::deactivateIfSettled);
        if (!activeAccounts.isEmpty()) {
            scheduleTurnEnd();
            List.copyOf(activeAccounts).forEach(Account::runWaitingTasks);
        }
    }

    private void repayDebts() {
        long nowNanos = nanoClock.getAsLong();
        long sharedNanos = QUANTUM_NANOS + nowNanos - turnStartNanos;
        turnStartNanos = nowNanos;
        int overdrawnCount = 0;
        for (Account account : activeAccounts) {
            if (account.isOverdrawn() || account.turnNanos > allowanceNanos) {
                overdrawnCount++;
                sharedNanos -= account.turnNanos;
            }
        }
        long relativeNanos = MEDIAN_MULTIPLE * computeMedianPeerNanos();
        long repaymentNanos = relativeNanos + Math.min(sharedNanos, MAX_SHARED_NANOS) / Math.max(1, overdrawnCount);
        for (Account account : activeAccounts) {
            // Only an account with a backlog may spend a repayment that exceeds its debt, and only in the next turn.
            long minDebtNanos = account.waitingTasks.isEmpty() ? 0 : -repaymentNanos;
            account.debtNanos = Math.max(minDebtNanos, account.debtNanos - repaymentNanos);
            account.turnNanos = 0;
        }
        allowanceNanos = QUANTUM_NANOS + relativeNanos;
    }

    private long computeMedianPeerNanos() {
        if (peerAccounts.isEmpty() || activeAccounts.size() <= peerAccounts.size() / 2) {
            return 0;
        }
        long[] turnNanos = peerAccounts.stream()
                .mapToLong(account -> account.turnNanos)
                .sorted()
                .toArray();
        return turnNanos[(turnNanos.length - 1) / 2];
    }

    /** Returns the processor time since the previous sample. */
    private long sampleProcessorTime(long nowNanos) {
        long previousNanos = sampledProcessorNanos;
        sampleTimeNanos = nowNanos;
        sampledProcessorNanos = processorClock.getAsLong();
        return sampledProcessorNanos - previousNanos;
    }

    private void scheduleTurnEnd() {
        if (!isTurnEndScheduled) {
            isTurnEndScheduled = true;
            nextTurnExecutor.execute(this::endTurn);
        }
    }

    /** The loop time of one sender. */
    public final class Account implements Executor {
        private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
        private long debtNanos;
        private long turnNanos;
        private boolean isActive;

        private Account() {}

        /** Runs and charges {@code task}: at once, unless the account is overdrawn. The caller bounds its waiting tasks. */
        @Override
        public void execute(Runnable task) {
            if (isDeferring()) {
                defer(() -> runCharged(task));
            } else {
                runCharged(task);
            }
        }

        /** Returns whether {@link #execute} would make a task wait. */
        public boolean isDeferring() {
            return isOverdrawn() || !waitingTasks.isEmpty();
        }

        boolean isOverdrawn() {
            return debtNanos > allowanceNanos;
        }

        /** Runs {@code task}, without charging it, in the next turn in which the account is not overdrawn. */
        void defer(Runnable task) {
            counters.add(Counters.Counter.DEFERRED_MESSAGES, 1);
            waitingTasks.add(task);
            activate();
        }

        void runCharged(Runnable task) {
            long startNanos = nanoClock.getAsLong();
            if (startNanos - sampleTimeNanos > SAMPLE_INTERVAL_NANOS) {
                sampleProcessorTime(startNanos);
            }
            try {
                task.run();
            } finally {
                long elapsedNanos = nanoClock.getAsLong() - startNanos;
                if (elapsedNanos > TURN_END_DEBT_NANOS) {
                    // The sender is not charged for a garbage collection, or for time in which the thread did not run.
                    elapsedNanos = Math.min(elapsedNanos, sampleProcessorTime(startNanos + elapsedNanos));
                }
                debtNanos += elapsedNanos;
                turnNanos += elapsedNanos;
                activate();
            }
        }

        private void activate() {
            if (!isActive) {
                isActive = true;
                activeAccounts.add(this);
            }
            if (debtNanos >= TURN_END_DEBT_NANOS || !waitingTasks.isEmpty()) {
                scheduleTurnEnd();
            }
        }

        private boolean deactivateIfSettled() {
            isActive = debtNanos != 0 || !waitingTasks.isEmpty();
            return !isActive;
        }

        private void runWaitingTasks() {
            while (!isOverdrawn() && !waitingTasks.isEmpty()) {
                waitingTasks.remove().run();
            }
        }
    }
}
