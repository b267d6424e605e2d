package org.balvane.auditlog.consensus.read;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.balvane.auditlog.consensus.message.LockReply;
import org.balvane.auditlog.consensus.message.LockRequest;
import org.balvane.auditlog.consensus.runtime.Alarm;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.PrepareCertificate;

/**
 * Confirms that the root covers every receipt issued before a read arrived. A quorum locked each receipted block, and
 * any quorum of answers includes an honest one of them; so it suffices to reach the locks of a quorum.
 */
public final class FreshnessCheck {
    private static final long MIN_ROUND_INTERVAL_MILLIS = 10;
    private static final long TIMEOUT_MILLIS = 2000;

    /** One request to all peers, shared by the readers that arrived before it was first sent. */
    private static final class Round {
        final List<Consumer<Boolean>> callbacks = new ArrayList<>();
        final Map<Integer, BlockId> locks = new TreeMap<>();
        long startedMillis;
        long sentMillis = Context.NEVER;
    }

    private final Context context;
    private final Timeouts timeouts;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final Alarm alarm;
    private final Map<Long, Round> roundsByNonce = new LinkedHashMap<>();
    private Round nextRound = new Round();
    private long startedMillis = Context.NEVER;

    public FreshnessCheck(Context context, Timeouts timeouts, BlockTree tree, VoteJournal votes) {
        this.context = context;
        this.timeouts = timeouts;
        this.tree = tree;
        this.votes = votes;
        this.alarm = new Alarm(context);
    }

    public void confirm(Consumer<Boolean> callback) {
        nextRound.callbacks.add(callback);
        alarm.setNoLaterThan(Math.max(context.getTimeMillis(), startedMillis + MIN_ROUND_INTERVAL_MILLIS));
    }

    public void onRequest(int sender, LockRequest request) {
        if (context.isRecovered()) {
            context.send(sender, new LockReply(request.nonce(), getOwnLock()));
        }
    }

    public void onReply(int sender, LockReply reply) {
        Round round = roundsByNonce.get(reply.nonce());
        if (round != null) {
            round.locks.putIfAbsent(sender, reply.lock());
        }
    }

    /** Answers from the previous committee say nothing about the new one, so every round starts again. */
    public void onEpochChange() {
        List<Round> rounds = List.copyOf(roundsByNonce.values());
        roundsByNonce.clear();
        for (Round round : rounds) {
            round.locks.clear();
            round.sentMillis = Context.NEVER;
            roundsByNonce.put(context.random.nextLong(), round);
        }
    }

    public void advance() {
        if (roundsByNonce.isEmpty() && nextRound.callbacks.isEmpty()) {
            return;
        }
        long now = context.getTimeMillis();
        if (!nextRound.callbacks.isEmpty() && now - startedMillis >= MIN_ROUND_INTERVAL_MILLIS) {
            startedMillis = now;
            nextRound.startedMillis = now;
            roundsByNonce.put(context.random.nextLong(), nextRound);
            nextRound = new Round();
        }
        for (Map.Entry<Long, Round> entry : List.copyOf(roundsByNonce.entrySet())) {
            Round round = entry.getValue();
            if (context.isRecovered() && context.isVoter()) {
                round.locks.computeIfAbsent(context.self, _ -> getOwnLock());
            }
            boolean confirmed = context.isRecovered()
                    && round.locks.values().stream()
                                    .filter(lock -> !lock.isAfter(tree.getRoot().getId()))
                                    .count()
                            >= context.getQuorum();
            if (confirmed || now - round.startedMillis >= TIMEOUT_MILLIS) {
                roundsByNonce.remove(entry.getKey());
                round.callbacks.forEach(callback -> callback.accept(confirmed));
            } else if (now - round.sentMillis >= timeouts.getRetransmissionMillis()) {
                round.sentMillis = now;
                context.send(
                        context.getCommittee().getVoters().filter(member -> !round.locks.containsKey(member)),
                        new LockRequest(entry.getKey()));
            }
        }
    }

    private BlockId getOwnLock() {
        PrepareCertificate lock = votes.get().lock();
        BlockId root = tree.getRoot().getId();
        return lock != null && lock.block().isAfter(root) ? lock.block() : root;
    }
}
