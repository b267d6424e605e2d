package org.balvane.auditlog.transport;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The heartbeat state of a connection. Time is counted in ticks of the endpoint, so a process that is paused or starved
 * of CPU does not take its own delay for the peer's silence.
 */
final class Liveness {
    private static final int HEARTBEAT_TICKS = 1000 / Endpoint.TICK_MILLIS;
    private static final int SILENT_TICKS = 2000 / Endpoint.TICK_MILLIS;
    private static final int EXPIRED_TICKS = 20_000 / Endpoint.TICK_MILLIS;

    /** A peer's report of silence counts after this long, which gives it time to withdraw the report. */
    private static final int REPORT_TICKS = 500 / Endpoint.TICK_MILLIS;

    private int ticksSinceRead;
    private int ticksSinceWrite;
    private boolean hasReportedSilence;

    /** For how long the peer has reported that it receives nothing, or -1. */
    private int peerSilenceTicks = -1;

    void recordRead() {
        ticksSinceRead = 0;
    }

    void recordWrite() {
        ticksSinceWrite = 0;
    }

    void readHeartbeat(Bytes heartbeat) {
        peerSilenceTicks = Decoder.decode(heartbeat, Decoder::readBoolean) ? Math.max(0, peerSilenceTicks) : -1;
    }

    /** Advances by one tick, and returns the heartbeat to send if one is due. */
    @Nullable
    Bytes advanceTick(boolean isReading, boolean hasQueuedFrames) {
        ticksSinceRead = isReading ? ticksSinceRead + 1 : 0;
        ticksSinceWrite = hasQueuedFrames ? 0 : ticksSinceWrite + 1;
        if (peerSilenceTicks >= 0) {
            peerSilenceTicks++;
        }
        boolean isSilent = ticksSinceRead >= SILENT_TICKS;
        if (ticksSinceWrite < HEARTBEAT_TICKS && isSilent == hasReportedSilence) {
            return null;
        }
        hasReportedSilence = isSilent;
        return new Encoder(1).writeBoolean(isSilent).toBytes();
    }

    boolean isSilent() {
        return ticksSinceRead >= SILENT_TICKS || peerSilenceTicks >= REPORT_TICKS;
    }

    boolean isExpired() {
        return ticksSinceRead >= EXPIRED_TICKS;
    }
}
