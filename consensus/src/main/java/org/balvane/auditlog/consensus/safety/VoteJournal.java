package org.balvane.auditlog.consensus.safety;

import org.balvane.auditlog.consensus.StoredState;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.PrepareCertificate;
import org.jspecify.annotations.Nullable;

/** The current {@link VoteState}, and the newest one that is synced. Changes made during a write share the next one. */
public final class VoteJournal {
    private final Context context;
    private VoteState current;
    private VoteState durable;
    private boolean intact;

    /** The disk claims that this node has never taken part. Nothing is written until recovery has checked that. */
    private boolean blank;

    private boolean hasDurableState;
    private boolean dirty;
    private boolean writing;

    /** A write marks the disk intact, so after a lost disk nothing is written until recovery has restored the state. */
    private boolean writable;

    public VoteJournal(Context context, StoredState stored) {
        this.context = context;
        this.current = VoteState.decode(stored.voteState());
        this.durable = current;
        this.intact = stored.intact();
        this.hasDurableState = stored.voteState().length() > 0;
        this.blank = intact && !hasDurableState;
        this.writable = intact && !blank;
    }

    public VoteState get() {
        return current;
    }

    VoteState getDurable() {
        return durable;
    }

    public long getTerm() {
        return current.term();
    }

    public @Nullable Election getElection() {
        return current.proof() instanceof TermProof.Elected elected ? elected.election() : null;
    }

    /** Returns -1 if the term has no known leader. */
    public int getLeader() {
        Election election = getElection();
        return election == null ? -1 : election.candidacy().candidate();
    }

    public boolean isCurrent(int epoch, long term) {
        return epoch == current.epoch() && term == current.term();
    }

    public boolean isBehind(int epoch, long term) {
        return epoch > current.epoch() || (epoch == current.epoch() && term > current.term());
    }

    public boolean isTermDurable() {
        return isCurrent(durable.epoch(), durable.term());
    }

    public boolean isIntact() {
        return intact;
    }

    public boolean hasDurableState() {
        return hasDurableState;
    }

    public boolean isBlank() {
        return blank;
    }

    /** Treats a blank disk as lost. */
    public void distrustBlankDisk() {
        intact = false;
        blank = false;
    }

    /** Accepts the disk as intact if it is blank. */
    public void trustBlankDisk() {
        writable |= blank;
        blank = false;
    }

    public boolean isSynced() {
        return intact && !dirty && !writing;
    }

    public void update(VoteState state) {
        current = state;
        dirty = true;
        context.markChanged();
    }

    /** Adopts a verified certificate of this epoch if it is above the lock. */
    public void raiseLock(PrepareCertificate certificate) {
        if (isAboveLock(certificate.block())) {
            update(current.withLock(certificate));
        }
    }

    public boolean isAboveLock(BlockId block) {
        return current.lock() == null || block.isAfter(current.lock().block());
    }

    /** Treats the disk as lost, because its vote state belongs to an epoch that its log has not reached. */
    public void discard() {
        current = VoteState.INITIAL.withEvidence(current.evidence());
        durable = current;
        intact = false;
        writable = false;
    }

    public void allowWrites() {
        if (!writable) {
            writable = true;
            update(current);
        }
    }

    public void flush() {
        if (!dirty || writing || !writable) {
            return;
        }
        VoteState written = current;
        dirty = false;
        writing = true;
        context.store.writeVoteState(written.encode(), context.trackWrite(() -> {
            durable = written;
            hasDurableState = true;
            intact = true;
            writing = false;
        }));
    }
}
