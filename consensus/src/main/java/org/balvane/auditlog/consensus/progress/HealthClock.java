package org.balvane.auditlog.consensus.progress;

import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.CertifiedHead;

/**
 * The clock of every timer that can end a term. It stops while this node could not have seen progress under any
 * leader: while its process is paused, its disk is stalled, or it hears less than a quorum. A stall that hits every
 * node alike therefore starts no election.
 */
public final class HealthClock {

    /** Longer than the gap between two checkpoints under load. */
    private static final long STALL_MILLIS = 200;

    private static final long STALLED_WRITE_MILLIS = 250;
    private static final long QUORUM_SILENCE_MILLIS = 800;
    private static final long MAX_LOOP_DELAY_MILLIS = 1000;

    private final Context context;
    private final Peers peers;
    private long previousTickMillis = Context.NEVER;
    private long healthyMillis;
    private long isolatedMillis;
    private long rejoinedMillis;
    private long loopDelayMillis;
    private boolean running;

    public HealthClock(Context context, Peers peers) {
        this.context = context;
        this.peers = peers;
    }

    public long getMillis() {
        return healthyMillis;
    }

    public boolean isRunning() {
        return running;
    }

    /** Returns when, on this clock, a quorum was last heard after a long absence. Connections return one by one. */
    public long getRejoinedMillis() {
        return rejoinedMillis;
    }

    /** Returns how late recent ticks were. A message may have waited as long in this node's own socket. */
    public long getLoopDelayMillis() {
        return loopDelayMillis;
    }

    public void tick() {
        long now = context.getTimeMillis();
        long elapsedMillis = Math.min(now - previousTickMillis, 2 * Context.TICK_MILLIS);
        long latenessMillis = previousTickMillis == Context.NEVER
                ? 0
                : Math.min(now - previousTickMillis - Context.TICK_MILLIS, MAX_LOOP_DELAY_MILLIS);
        loopDelayMillis = Math.max(latenessMillis, loopDelayMillis * 7 / 8);
        previousTickMillis = now;
        boolean hearsQuorum = peers.getHeard(QUORUM_SILENCE_MILLIS).size() + 1 >= context.getQuorum();
        if (hearsQuorum && isolatedMillis >= QUORUM_SILENCE_MILLIS) {
            rejoinedMillis = healthyMillis;
        }
        isolatedMillis = hearsQuorum ? 0 : isolatedMillis + elapsedMillis;
        running = hearsQuorum && context.getOldestWriteAgeMillis() < STALLED_WRITE_MILLIS;
        if (running) {
            healthyMillis += elapsedMillis;
        }
    }

    /** Returns whether checkpoints have paused, so that the quorum may be waiting for this node. */
    public boolean isStalled(CertifiedHead head) {
        return healthyMillis - head.getAdvancedHealthMillis() >= STALL_MILLIS;
    }
}
