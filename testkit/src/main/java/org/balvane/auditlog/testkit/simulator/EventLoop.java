package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Simulated time, as a timing wheel of 1 ms slots. Events of one millisecond run in the order of scheduling. */
public final class EventLoop {
    private static final int SLOT_COUNT = 2048;

    private static final class Event {
        final long timeMillis;
        final Runnable action;

        @Nullable
        Event next;

        Event(long timeMillis, Runnable action) {
            this.timeMillis = timeMillis;
            this.action = action;
        }
    }

    private final @Nullable Event[] heads = new Event[SLOT_COUNT];
    private final @Nullable Event[] tails = new Event[SLOT_COUNT];
    private long timeMillis;
    private long eventCount;

    public long getTimeMillis() {
        return timeMillis;
    }

    public long getEventCount() {
        return eventCount;
    }

    public void schedule(long delayMillis, Runnable action) {
        enqueue(new Event(timeMillis + Math.max(0, delayMillis), action));
    }

    /** Runs {@code action} every {@code periodMillis}, for ever. */
    public void repeat(long periodMillis, Runnable action) {
        schedule(periodMillis, () -> {
            action.run();
            repeat(periodMillis, action);
        });
    }

    public void runFor(long durationMillis) {
        for (long i = 0; i < durationMillis; i++) {
            step();
        }
    }

    /** Runs the events of the current millisecond and advances the clock by one. */
    private void step() {
        int slot = getSlot(timeMillis);
        List<Event> laterEvents = new ArrayList<>(0);
        for (Event event = heads[slot]; event != null; event = heads[slot]) {
            heads[slot] = event.next;
            event.next = null;
            if (event.timeMillis == timeMillis) {
                eventCount++;
                event.action.run();
            } else {
                laterEvents.add(event);
            }
        }
        laterEvents.forEach(this::enqueue);
        timeMillis++;
    }

    private void enqueue(Event event) {
        int slot = getSlot(event.timeMillis);
        if (heads[slot] == null) {
            heads[slot] = event;
        } else {
            Objects.requireNonNull(tails[slot]).next = event;
        }
        tails[slot] = event;
    }

    private static int getSlot(long timeMillis) {
        return (int) timeMillis & (SLOT_COUNT - 1);
    }
}
