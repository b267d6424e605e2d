package org.balvane.auditlog.consensus;

/** Advances the replica at a deadline that cannot wait for the next tick. */
final class Alarm {
    private final Context context;
    private long dueMillis = Long.MAX_VALUE;

    Alarm(Context context) {
        this.context = context;
    }

    void setNoLaterThan(long timeMillis) {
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
