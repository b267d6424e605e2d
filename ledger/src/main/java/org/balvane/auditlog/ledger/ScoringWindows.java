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
        MemberSet rated = observation.fresh().union(observation.lagging());
        if (rated.size() != observation.fresh().size() + observation.lagging().size()
                || !rated.subtract(configuration.getVoters()).isEmpty()) {
            return "the report of member " + report.observer() + " rates a member twice or rates a non-member";
        }
        return findObserverViolation(report.observer(), observation.window());
    }

    /** Returns why {@code member} cannot report on {@code window}, or null. */
    @Nullable
    String findObserverViolation(int member, long window) {
        if (window > openWindow || window <= openWindow - TALLY_COUNT) {
            return "a report is for window " + window + "; the open window is " + openWindow;
        }
        return getTally(window).observers().contains(member)
                ? "member " + member + " has already reported for window " + window
                : null;
    }

    /** Returns the voters and learners that have reported on any of the windows. */
    MemberSet getObservers() {
        return tallies.stream().map(WindowTally::observers).reduce(MemberSet.EMPTY, MemberSet::union);
    }

    /** A learner rates nobody, and its clock does not count. */
    ScoringWindows withLearner(int member, long window) {
        List<WindowTally> newTallies = new ArrayList<>(tallies);
        newTallies.set((int) (openWindow - window), getTally(window).withObserver(member));
        return new ScoringWindows(openWindow, timeMillis, newTallies, clocksMillis);
    }

    ScoringWindows withEmptyTallies(int slotCount) {
        return new ScoringWindows(openWindow, timeMillis, createInitial(slotCount).tallies, List.of());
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
