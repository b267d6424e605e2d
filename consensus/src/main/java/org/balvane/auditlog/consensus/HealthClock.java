package org.balvane.auditlog.consensus;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The clock of every timer that can end a term. It stops while this node could not have seen progress under any
 * leader: while its process is paused, its disk is stalled, or it hears less than a quorum. A stall that hits every
 * node alike therefore starts no election.
 */
final class HealthClock {
    static final long TICK_MILLIS = 50;

    private static final long STALLED_WRITE_MILLIS = 250;
    private static final long QUORUM_SILENCE_MILLIS = 800;
    private static final long MAX_LOOP_DELAY_MILLIS = 1000;

    private final Context context;
    private final NavigableMap<Long, Long> writeStartMillisBySequence = new TreeMap<>();
    private long nextWriteSequence;
    private long previousTickMillis = Peers.NEVER;
    private long healthyMillis;
    private long isolatedMillis;
    private long rejoinedMillis;
    private long loopDelayMillis;
    private boolean running;

    HealthClock(Context context) {
        this.context = context;
    }

    long getMillis() {
        return healthyMillis;
    }

    boolean isRunning() {
        return running;
    }

    /** Returns when, on this clock, a quorum was last heard after a long absence. Connections return one by one. */
    long getRejoinedMillis() {
        return rejoinedMillis;
    }

    /** Returns how late recent ticks were. A message may have waited as long in this node's own socket. */
    long getLoopDelayMillis() {
        return loopDelayMillis;
    }

    /** Notes the start of a write, and returns the callback for its end. */
    Runnable trackWrite(Runnable onDurable) {
        long sequence = nextWriteSequence++;
        writeStartMillisBySequence.put(sequence, context.getTimeMillis());
        return context.asEvent(() -> {
            writeStartMillisBySequence.remove(sequence);
            onDurable.run();
        });
    }

    long getOldestWriteAgeMillis() {
        return writeStartMillisBySequence.isEmpty()
                ? 0
                : context.getTimeMillis()
                        - writeStartMillisBySequence.firstEntry().getValue();
    }

    void tick() {
        long now = context.getTimeMillis();
        long elapsedMillis = Math.min(now - previousTickMillis, 2 * TICK_MILLIS);
        long latenessMillis = previousTickMillis == Peers.NEVER
                ? 0
                : Math.min(now - previousTickMillis - TICK_MILLIS, MAX_LOOP_DELAY_MILLIS);
        loopDelayMillis = Math.max(latenessMillis, loopDelayMillis * 7 / 8);
        previousTickMillis = now;
        boolean hearsQuorum = context.peers.getHeard(QUORUM_SILENCE_MILLIS).size() + 1 >= context.getQuorum();
        if (hearsQuorum && isolatedMillis >= QUORUM_SILENCE_MILLIS) {
            rejoinedMillis = healthyMillis;
        }
        isolatedMillis = hearsQuorum ? 0 : isolatedMillis + elapsedMillis;
        running = hearsQuorum && getOldestWriteAgeMillis() < STALLED_WRITE_MILLIS;
        if (running) {
            healthyMillis += elapsedMillis;
        }
    }
}
