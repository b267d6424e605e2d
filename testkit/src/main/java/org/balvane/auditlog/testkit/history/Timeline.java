package org.balvane.auditlog.testkit.history;

import java.io.PrintWriter;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.loadgen.history.Event;

/** Prints what clients saw in each period between faults, and the terms in the log. */
final class Timeline {
    private static final String ROW = "%7s %7s %7s %8s %7s %8s %8s %8s %9s %6s %7s  %s%n";
    /** Shorter periods are the transitions of a fault. Their pauses count toward the next period. */
    private static final long MIN_PERIOD_US = 500_000;

    private Timeline() {}

    static void print(ShardRecord record, PrintWriter output) {
        History history = record.history();
        List<History.Period> periods = history.listPeriods();
        Responsiveness shard = Responsiveness.ofShard(history);
        Collection<Responsiveness> members =
                Responsiveness.ofHonestMembers(history).values();
        if (!periods.isEmpty()) {
            output.printf(
                    ROW,
                    "from s",
                    "for s",
                    "healthy",
                    "saved",
                    "errors",
                    "p50 ms",
                    "p99 ms",
                    "pause ms",
                    "member ms",
                    "reads",
                    "refused",
                    "after");
        }
        long printedUntilUs = Long.MIN_VALUE;
        for (History.Period period : periods) {
            if (period.endUs() - period.startUs() < MIN_PERIOD_US) {
                continue;
            }
            long waitsFromUs = printedUntilUs;
            printedUntilUs = period.endUs();
            Predicate<Event.Conditions> hasQuorum =
                    conditions -> conditions.healthy().size() >= record.computeQuorum();
            long cutoffUs = hasQuorum.test(period.conditions()) ? period.findEndUs(periods, hasQuorum) : period.endUs();
            ToLongFunction<Responsiveness> findPauseMillis = responsiveness -> responsiveness
                            .findLongestWait(waitsFromUs, period.endUs(), cutoffUs)
                            .durationUs()
                    / 1000;
            LongPredicate isInPeriod = timeUs -> timeUs >= period.startUs() && timeUs < period.endUs();
            long[] latencies = history.saved.stream()
                    .filter(saved -> isInPeriod.test(saved.sentUs()))
                    .mapToLong(saved -> (saved.completedUs() - saved.sentUs()) / 1000)
                    .sorted()
                    .toArray();
            output.printf(
                    ROW,
                    formatSeconds(period.startUs() - periods.getFirst().startUs()),
                    formatSeconds(period.endUs() - period.startUs()),
                    period.conditions().healthy().size(),
                    latencies.length,
                    history.unconfirmed.stream()
                            .mapToLong(Event.Unconfirmed::sentUs)
                            .filter(isInPeriod)
                            .count(),
                    latencies.length == 0 ? "" : latencies[latencies.length / 2],
                    latencies.length == 0 ? "" : latencies[(int) (latencies.length * 0.99)],
                    findPauseMillis.applyAsLong(shard),
                    members.stream().mapToLong(findPauseMillis).max().orElse(0),
                    history.reads.stream()
                            .mapToLong(Event.Read::sentUs)
                            .filter(isInPeriod)
                            .count(),
                    history.failedReads.stream()
                            .mapToLong(Event.FailedRead::sentUs)
                            .filter(isInPeriod)
                            .count(),
                    period.conditions().cause());
        }
        if (record.reference() != null) {
            output.println("Terms in the log (term:leader): " + formatTerms(record.reference().headers));
        }
    }

    private static String formatTerms(List<BlockHeader> headers) {
        StringBuilder text = new StringBuilder();
        for (BlockHeader header : headers) {
            if (header.isTermStart()) {
                text.append(' ').append(header.term()).append(':').append(header.leader());
            }
            if (header.handover() != Handover.NONE) {
                text.append('(').append(header.handover()).append(')');
            }
        }
        return text.toString().strip();
    }

    private static double formatSeconds(long micros) {
        return Math.round(micros / 1e5) / 10.0;
    }
}
