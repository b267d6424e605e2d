package org.balvane.auditlog.consensus.recovery;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/**
 * The locks that peers have reported to a recovering node, which adopts one only when it holds the block. A liar can
 * report a certificate for a block that is invalid or that nobody has; its answer then never counts.
 */
final class RecoveryLocks {
    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;

    /** Each peer's first report, which the root passes if the shard advances, and its newest, in case it lost a disk since. */
    private final Map<Integer, List<PrepareCertificate>> pendingLocks = new TreeMap<>();

    RecoveryLocks(Context context, BlockTree tree, VoteJournal votes) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
    }

    /** Returns the peers whose reported lock this node has not reached. */
    MemberSet getPendingPeers() {
        return context.getCommittee().getVoters().filter(pendingLocks::containsKey);
    }

    void clear() {
        pendingLocks.clear();
    }

    void add(int sender, @Nullable PrepareCertificate lock) throws VerificationException {
        if (lock == null || lock.block().epoch() != context.getEpoch() || !votes.isAboveLock(lock.block())) {
            pendingLocks.remove(sender);
            return;
        }
        PrepareCertificate verified = pendingLocks.values().stream()
                .flatMap(List::stream)
                .filter(other -> other.block().equals(lock.block()))
                .findFirst()
                .orElse(null);
        if (verified == null) {
            lock.verify(context.getCommittee());
            verified = lock;
        }
        List<PrepareCertificate> earlier = pendingLocks.get(sender);
        pendingLocks.put(sender, earlier == null ? List.of(verified) : List.of(earlier.getFirst(), verified));
    }

    void advance() {
        pendingLocks
                .entrySet()
                .removeIf(entry -> entry.getValue().stream().anyMatch(lock -> tryAdopt(entry.getKey(), lock)));
    }

    private boolean tryAdopt(int sender, PrepareCertificate lock) {
        if (votes.isAboveLock(lock.block())
                && tree.tryObtainLock(lock.block(), MemberSet.of(sender), votes.getTerm())) {
            votes.raiseLock(lock);
        }
        return !votes.isAboveLock(lock.block());
    }
}
