package org.balvane.auditlog.consensus.progress;

import org.balvane.auditlog.consensus.runtime.Context;

/** Turns true when a condition has mostly held for a time, and false when it has mostly not held for twice as long. */
public final class Debouncer {
    private final long durationMillis;
    private long levelMillis;
    private boolean isSet;

    public Debouncer(long durationMillis) {
        this.durationMillis = durationMillis;
    }

    /** Takes the value of the condition at one tick. */
    public void update(boolean condition) {
        levelMillis = Math.clamp(
                levelMillis + (condition ? Context.TICK_MILLIS : -Context.TICK_MILLIS / 2), 0, durationMillis);
        isSet = levelMillis == durationMillis || (isSet && levelMillis > 0);
    }

    public boolean isSet() {
        return isSet;
    }
}
