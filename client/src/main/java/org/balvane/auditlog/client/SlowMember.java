package org.balvane.auditlog.client;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.transport.api.VoteDelays;

/**
 * A member whose votes reach the other nodes much later than most members' do.
 *
 * @param voteDelayMillis the time from a block until its vote arrives, which more than {@code f} nodes report at least
 * @param usualDelayMillis the same for the median member
 */
public record SlowMember(int member, int voteDelayMillis, int usualDelayMillis) {
    /** Distance alone gives the farthest site up to twice the median delay. */
    private static final int DELAY_FACTOR = 2;

    /** On a fast network, twice the median is within the jitter of disks and processors. */
    private static final int JITTER_MILLIS = 50;

    /** Returns the slow members by number. {@code f} false reports cannot add one. */
    static List<SlowMember> findAll(Collection<VoteDelays> reports, Configuration configuration) {
        Map<Integer, Integer> delaysByMember = new TreeMap<>();
        for (int member : configuration.getVoters()) {
            List<Integer> delays = reports.stream()
                    .map(VoteDelays::meanMillis)
                    .filter(report -> member < report.size() && report.get(member) >= 0)
                    .map(report -> report.get(member))
                    .sorted()
                    .toList();
            if (delays.size() > configuration.getFaultLimit()) {
                int index = Math.min(delays.size() / 2, delays.size() - 1 - configuration.getFaultLimit());
                delaysByMember.put(member, delays.get(index));
            }
        }
        int usualMillis = delaysByMember.values().stream()
                .sorted()
                .skip(Math.max(0, delaysByMember.size() - 1) / 2)
                .findFirst()
                .orElse(0);
        return delaysByMember.entrySet().stream()
                .filter(delay -> delay.getValue() > DELAY_FACTOR * usualMillis + JITTER_MILLIS)
                .map(delay -> new SlowMember(delay.getKey(), delay.getValue(), usualMillis))
                .toList();
    }
}
