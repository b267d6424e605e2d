package org.balvane.auditlog.gateway.http;

import java.time.Duration;

/** Detects a caller that transfers a body below a minimum rate. Only time spent waiting for it counts. Thread-safe. */
final class TransferMeter {
    private static final long MAX_LAG_NANOS = Duration.ofSeconds(2).toNanos();

    private final long nanosPerByte;

    /** How far the transfer is behind the minimum rate. A fast start earns no credit. */
    private long lagNanos;

    private long waitStartNanos;
    private boolean isWaiting;

    TransferMeter(int minBytesPerSecond) {
        this.nanosPerByte = Duration.ofSeconds(1).toNanos() / minBytesPerSecond;
    }

    synchronized void startWait() {
        isWaiting = true;
        waitStartNanos = System.nanoTime();
    }

    synchronized void finishWait(int transferredBytes) {
        lagNanos = Math.clamp(computeLag() - transferredBytes * nanosPerByte, 0, MAX_LAG_NANOS);
        isWaiting = false;
    }

    synchronized void finishTransfer() {
        lagNanos = 0;
        isWaiting = false;
    }

    synchronized boolean isStalled() {
        return computeLag() > MAX_LAG_NANOS;
    }

    private long computeLag() {
        return lagNanos + (isWaiting ? System.nanoTime() - waitStartNanos : 0);
    }
}
