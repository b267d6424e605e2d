package org.balvane.auditlog.testkit.gateway;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientInternals;

/**
 * Requests the status of a client's home node continuously, on a connection of its own, and records the intervals between the answers.
 * It shares the client's event loop, so a delay of that loop counts as silence too. Each query ends the recording.
 */
final class SilenceMonitor implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    /** How far the recorded time of a hedge may lie from the silence that caused it. */
    private static final Duration TIME_TOLERANCE = Duration.ofMillis(50);

    /** {@code hasHedge} is whether the client hedged away from its home node in the interval. */
    private record Interval(Instant start, Instant end, boolean hasHedge) {
        Duration getDuration() {
            return Duration.between(start, end);
        }
    }

    private final FutureTask<List<Interval>> intervals;
    private volatile boolean isStopped;

    SilenceMonitor(AuditLogClient client, int home) throws Exception {
        Callable<?> statusRequest = ClientInternals.openStatusRequest(client, 0, home);
        Instant start = Instant.now();
        intervals = new FutureTask<>(() -> pollUntilStopped(client, home, statusRequest, start));
        Thread.ofPlatform().daemon().start(intervals);
    }

    /** Returns when the client was seen to have hedged away from its home node. */
    List<Instant> listHedgeTimes() throws Exception {
        return getIntervals().stream()
                .filter(Interval::hasHedge)
                .map(Interval::end)
                .toList();
    }

    boolean wasSilentAt(Instant time, Duration minDuration) throws Exception {
        return listSilences(minDuration).stream()
                .anyMatch(silence -> silence.start().isBefore(time.plus(TIME_TOLERANCE))
                        && silence.end().isAfter(time.minus(TIME_TOLERANCE)));
    }

    /** Returns the share of the recorded time that lay in intervals of at least {@code minDuration}. */
    double computeSilentShare(Duration minDuration) throws Exception {
        return (double) sumNanos(listSilences(minDuration)) / sumNanos(getIntervals());
    }

    @Override
    public void close() {
        isStopped = true;
    }

    private List<Interval> getIntervals() throws Exception {
        close();
        return intervals.get();
    }

    private List<Interval> listSilences(Duration minDuration) throws Exception {
        return getIntervals().stream()
                .filter(interval -> interval.getDuration().compareTo(minDuration) >= 0)
                .toList();
    }

    private static long sumNanos(List<Interval> intervals) {
        return intervals.stream()
                .mapToLong(interval -> interval.getDuration().toNanos())
                .sum();
    }

    private List<Interval> pollUntilStopped(AuditLogClient client, int home, Callable<?> statusRequest, Instant start)
            throws Exception {
        List<Interval> result = new ArrayList<>();
        long previousHedgeCount = client.getHedgeCount();
        do {
            boolean wasHome = ClientInternals.getLastAppendMember(client, 0) == home;
            Thread.sleep(POLL_INTERVAL);
            var _ = statusRequest.call();
            long hedgeCount = client.getHedgeCount();
            result.add(new Interval(
                    result.isEmpty() ? start : result.getLast().end(),
                    Instant.now(),
                    wasHome && hedgeCount > previousHedgeCount));
            previousHedgeCount = hedgeCount;
        } while (!isStopped);
        return result;
    }
}
