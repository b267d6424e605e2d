package org.balvane.auditlog.client.seal;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the session of each entry of a numbered sequence that a later process may submit again. An entry that the log holds
 * repeats its bytes, and every other one is sealed for the current recipients. Thread-safe.
 */
public final class ReplaySealer {
    /** Keeps the sessions durably for the constructor. They open the entries, so they are a secret. */
    public interface Store {
        void storeSessions(String sessions) throws IOException;
    }

    /** Finds the end of the entries of earlier processes that the log holds. It is asked only after a change of recipients. */
    public interface SavedEndQuery {
        long fetchSavedEnd() throws IOException, InterruptedException;
    }

    private final Sealer sealer;
    private final Store store;
    private volatile SealingPlan plan;

    /** The plan has the recipients and author of this session for every entry that the log lacks. */
    private volatile @Nullable SealingSession followedSession;

    private boolean isReverted;

    /** {@code sessions} is the last argument of {@code store}, or empty. Another author's are a {@code FormatException}. */
    public ReplaySealer(Sealer sealer, String sessions, Store store) {
        this.sealer = sealer;
        this.store = store;
        this.plan = sessions.isEmpty() ? SealingPlan.EMPTY : SealingPlan.parse(sessions, sealer);
    }

    /** Returns the session whose {@link SealingSession#seal} gives the entry at {@code ordinal}. */
    public SealingSession getSession(long ordinal) {
        return plan.getSession(ordinal);
    }

    /**
     * Prepares the sessions of the entries from {@code ordinal} on; call it before they are sealed, with ordinals that never decrease.
     * A node may still hold such an entry as it was sealed before, so the replaced sessions are kept for {@link #revertSessions}.
     */
    public void followRecipients(long ordinal, SavedEndQuery query) throws IOException, InterruptedException {
        SealingSession current = sealer.getCurrentSession();
        if (!current.equals(followedSession)) {
            // The query needs the event loop, on which a callback may wait for this monitor.
            boolean isOutdated = !plan.sessions().isEmpty() && !plan.isSealedLike(ordinal, current);
            startSession(isOutdated ? Math.max(ordinal, query.fetchSavedEnd()) : ordinal, current);
        }
    }

    private synchronized void startSession(long ordinal, SealingSession current) throws IOException {
        if (plan.sessions().isEmpty()) {
            replacePlan(plan.withSession(ordinal, current));
        } else if (!plan.isSealedLike(ordinal, current)) {
            replacePlan(plan.withSession(ordinal, current).withReplaced(new SealingPlan.Replaced(ordinal, plan)));
        }
        followedSession = current;
    }

    /** Like {@link #followRecipients}, once no earlier sealing of the entries from {@code ordinal} on can be saved. */
    public synchronized void restartSessions(long ordinal) throws IOException {
        SealingSession current = sealer.getCurrentSession();
        boolean isCurrent = !plan.sessions().isEmpty() && plan.isSealedLike(ordinal, current);
        replacePlan((isCurrent ? plan : plan.withSession(ordinal, current)).withReplaced(null));
        followedSession = current;
    }

    /** Forgets the replaced sessions that the receipts of the entries before {@code savedEnd} exclude. */
    public synchronized void settleSessions(long savedEnd) throws IOException {
        replacePlan(plan.withoutExcluded(savedEnd));
    }

    /** Like {@link #settleSessions}, and also forgets the sessions of those entries, which no process submits again. */
    public synchronized void forgetSessions(long savedEnd) throws IOException {
        replacePlan(plan.withoutExcluded(savedEnd).withoutSessionsBefore(savedEnd));
    }

    /**
     * Returns true if a conflict at {@code ordinal} may be with that entry's replaced sealing. The store then has the replaced
     * sessions again, and the caller must start over from it.
     */
    public synchronized boolean revertSessions(long ordinal) throws IOException {
        SealingPlan replaced = plan.findReplaced(ordinal);
        if (replaced != null) {
            isReverted = true;
            store.storeSessions(replaced.format());
        }
        return replaced != null;
    }

    /** Returns whether an earlier process may have submitted the entry at {@code ordinal} without any of the stored sessions. */
    public boolean mayPrecedeSessions(long ordinal) {
        return plan.sessions().headMap(ordinal).isEmpty();
    }

    private void replacePlan(SealingPlan updated) throws IOException {
        if (!isReverted && !updated.equals(plan)) {
            store.storeSessions(updated.format());
            plan = updated;
        }
    }
}
