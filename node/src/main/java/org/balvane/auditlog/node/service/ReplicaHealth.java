package org.balvane.auditlog.node.service;

import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.balvane.auditlog.consensus.ReplicaStatus;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.Configuration;
import org.jspecify.annotations.Nullable;

/** Decides whether a replica can get an append saved, for {@code /ready} and for its status. Confined to the event loop. */
public final class ReplicaHealth {
    /** An idle shard adds two checkpoints a second, and a leader change takes a few seconds. */
    private static final long MAX_CHECKPOINT_AGE_MILLIS = 7_000;

    private final Replica replica;
    private final int member;
    private final Predicate<Configuration> hasSigningKey;
    private final LongSupplier clockMillis;
    private long checkpointMillis;

    /** The checkpoints that a node replays or fetches while it recovers may have any age. */
    private boolean hasNewCheckpoint;

    /** {@code clockMillis} is the clock of the replica's timers. */
    public ReplicaHealth(
            Replica replica, int member, Predicate<Configuration> hasSigningKey, LongSupplier clockMillis) {
        this.replica = replica;
        this.member = member;
        this.hasSigningKey = hasSigningKey;
        this.clockMillis = clockMillis;
        this.checkpointMillis = clockMillis.getAsLong();
    }

    public void recordCheckpoint() {
        hasNewCheckpoint = hasNewCheckpoint || replica.getStatus().recovered();
        checkpointMillis = clockMillis.getAsLong();
    }

    /** Returns why the node is not ready, or null. */
    public @Nullable String findProblem() {
        ReplicaStatus status = replica.getStatus();
        String peers = "; " + status.reachablePeers().size() + " peers are reachable, and a quorum is "
                + getConfiguration().getQuorum() + " nodes";
        String votingProblem = findVotingProblem();
        if (votingProblem != null) {
            return votingProblem;
        }
        if (!status.recovered()) {
            return "the node is recovering" + peers;
        }
        if (status.lagging()) {
            return "the node is catching up to height " + status.certifiedHeight() + peers;
        }
        if (!status.available()) {
            return "the node does not reach a quorum" + peers;
        }
        if (status.leader() < 0) {
            return "term " + status.term() + " has no leader yet";
        }
        return isStalled()
                ? "the shard has certified no checkpoint for " + (clockMillis.getAsLong() - checkpointMillis) / 1000
                        + " s" + peers
                : null;
    }

    @Nullable
    String findVotingProblem() {
        Configuration active = getConfiguration();
        if (!active.isVoter(member)) {
            return "the member is "
                    + replica.getCheckpointedState().getStanding(member).reason();
        }
        return hasSigningKey.test(active) ? null : "signing_key_directory lacks the key of epoch " + active.epoch();
    }

    /** Reachable peers need not vote, so only checkpoints show that the shard works. */
    boolean isStalled() {
        return !hasNewCheckpoint || clockMillis.getAsLong() - checkpointMillis > MAX_CHECKPOINT_AGE_MILLIS;
    }

    private Configuration getConfiguration() {
        return replica.getCheckpointedState().getConfigurations().getNewest();
    }
}
