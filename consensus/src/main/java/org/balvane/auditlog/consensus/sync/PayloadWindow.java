package org.balvane.auditlog.consensus.sync;

import java.util.Arrays;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.SlidingSum;

/**
 * Congestion control for pulled payloads. A node that is short of processor time or bandwidth answers its own timeouts
 * with more requests unless the timeouts and the bytes in flight follow what it receives (journal/busy-hosts.md).
 */
final class PayloadWindow {
    private static final long MIN_WINDOW_BYTES = 4 * 1024 * 1024;

    /** The window grows by what arrived in this period, so it stops growing when replies take about this long. */
    private static final int PERIOD_MILLIS = 1200;

    private static final int SAMPLE_COUNT = 9;
    private static final long SAMPLE_EXPIRY_MILLIS = 5000;
    private static final long MAX_TIMEOUT_MILLIS = 4000;

    private final Context context;
    private final SlidingSum receivedBytes = new SlidingSum();
    private final long[] sampleMillis = new long[SAMPLE_COUNT];
    private int nextSampleIndex;
    private long sampledMillis = Context.NEVER;
    private long medianMillis;
    private long fastestMillis;

    PayloadWindow(Context context) {
        this.context = context;
    }

    boolean hasRoom(long outstandingBytes) {
        return outstandingBytes < MIN_WINDOW_BYTES + receivedBytes.getSince(context.getTimeMillis() - PERIOD_MILLIS);
    }

    void recordPayload(long byteCount) {
        receivedBytes.add(context.getTimeMillis(), byteCount);
    }

    /** Notes the reply to a request that was sent at {@code requestedMillis}. */
    void recordReplyTime(long requestedMillis) {
        long now = context.getTimeMillis();
        if (hasExpired()) {
            Arrays.fill(sampleMillis, 0);
        }
        sampleMillis[nextSampleIndex] = now - requestedMillis;
        nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
        sampledMillis = now;
        long[] sortedMillis = Arrays.stream(sampleMillis).sorted().toArray();
        medianMillis = sortedMillis[SAMPLE_COUNT / 2];
        fastestMillis = sortedMillis[0];
    }

    void expireSamples() {
        sampledMillis = Context.NEVER;
    }

    /** Returns the least time to wait for a payload. Peers that answer late raise it only if they get half of the requests. */
    long getTimeoutMillis() {
        return hasExpired() ? 0 : Math.min(3 * medianMillis, MAX_TIMEOUT_MILLIS);
    }

    /** Returns the shortest recent reply time. One prompt reply corrects it after a delay has ended. */
    long getFastestReplyMillis() {
        return hasExpired() ? 0 : fastestMillis;
    }

    private boolean hasExpired() {
        return context.getTimeMillis() - sampledMillis > SAMPLE_EXPIRY_MILLIS;
    }
}
