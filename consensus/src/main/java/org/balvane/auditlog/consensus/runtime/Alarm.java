package org.balvane.auditlog.consensus.runtime;

/** Advances the replica at a deadline that cannot wait for the next tick. */
public final class Alarm {
    private final Context context;
    private long dueMillis = Long.MAX_VALUE;

    public Alarm(Context context) {
        this.context = context;
    }

    public void setNoLaterThan(long timeMillis) {
        if (timeMillis < dueMillis) {
            dueMillis = timeMillis;
            context.schedule(Math.max(1, timeMillis - context.getTimeMillis()), () -> {
                if (dueMillis == timeMillis) {
                    dueMillis = Long.MAX_VALUE;
                }
            });
        }
    }
}
