package org.balvane.auditlog.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Report;
import org.jspecify.annotations.Nullable;

/**
 * The windows that accept reports, and the log time.
 *
 * @param tallies of {@code openWindow}, then of the two windows before it
 * @param clocksMillis the clocks reported for {@code openWindow}, ascending
 */
record ScoringWindows(long openWindow, long timeMillis, List<WindowTally> tallies, List<Long> clocksMillis)
        implements Encodable {
    private static final int TALLY_COUNT = 3;

    static ScoringWindows createInitial(int slotCount) {
        return new ScoringWindows(
                0, 0, Collections.nCopies(TALLY_COUNT, WindowTally.createEmpty(slotCount)), List.of());
    }

    static ScoringWindows readFrom(Decoder decoder, int slotCount) {
        return new ScoringWindows(
                decoder.readU64(),
                decoder.readU64(),
                decoder.readList("tally", TALLY_COUNT, input -> WindowTally.readFrom(input, slotCount)),
                decoder.readList("clock", slotCount, Decoder::readU64));
    }

    /** Returns the rule that {@code report} violates, or null. */
    @Nullable
    String findViolation(Report report, Configuration configuration) {
        Observation observation = report.observation();
        if (!configuration.isVoter(report.observer()) || observation.epoch() != configuration.epoch()) {
            return "observer " + report.observer() + " of epoch " + observation.epoch() + " is not a member of epoch "
                    + configuration.epoch();
        }
        if (observation.window() > openWindow || observation.window() <= openWindow - TALLY_COUNT) {
            return "a report is for window " + observation.window() + "; the open window is " + openWindow;
        }
        if (getTally(observation.window()).observers().contains(report.observer())) {
            return "member " + report.observer() + " has already reported for window " + observation.window();
        }
        MemberSet rated = observation.fresh().union(observation.lagging());
        if (rated.size() != observation.fresh().size() + observation.lagging().size()
                || !rated.subtract(configuration.getVoters()).isEmpty()) {
            return "the report of member " + report.observer() + " rates a member twice or rates a non-member";
        }
        return null;
    }

    WindowTally getTally(long window) {
        return tallies.get((int) (openWindow - window));
    }

    /** Stores the {@code tally} that includes {@code observation}. The quorum-th report closes the open window. */
    ScoringWindows withTally(Observation observation, WindowTally tally, Configuration configuration) {
        List<WindowTally> newTallies = new ArrayList<>(tallies);
        newTallies.set((int) (openWindow - observation.window()), tally);
        if (observation.window() < openWindow) {
            return new ScoringWindows(openWindow, timeMillis, newTallies, clocksMillis);
        }
        List<Long> clocks = new ArrayList<>(clocksMillis);
        clocks.add(observation.clockMillis());
        Collections.sort(clocks);
        if (clocks.size() < configuration.getQuorum()) {
            return new ScoringWindows(openWindow, timeMillis, newTallies, clocks);
        }
        newTallies.removeLast();
        newTallies.addFirst(WindowTally.createEmpty(configuration.getSlotCount()));
        return new ScoringWindows(
                openWindow + 1, Math.max(timeMillis, clocks.get(clocks.size() / 2)), newTallies, List.of());
    }

    ScoringWindows withoutLeaderCounts() {
        return new ScoringWindows(
                openWindow,
                timeMillis,
                tallies.stream().map(WindowTally::withoutLeaderCounts).toList(),
                clocksMillis);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(openWindow).writeI64(timeMillis).writeList(tallies).writeU32(clocksMillis.size());
        clocksMillis.forEach(encoder::writeI64);
    }
}
