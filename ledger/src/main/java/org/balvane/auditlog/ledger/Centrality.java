package org.balvane.auditlog.ledger;

import java.util.Arrays;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Report;

/**
 * Decides whether a leader may hand over to a more central member, and to which. Faulty members can always appear
 * central, so each member gets one turn in a cycle of 2f + 1. Only logs of ledger version 3 use it. Immutable; docs/reputation.md states the rules.
 */
final class Centrality {
    /** A new leader first works off the backlog, and all members report their round trips. */
    static final int MEASUREMENT_WINDOW_COUNT = 5;

    /** A leader without a more central successor at the end of this period is settled. */
    static final int EVALUATION_WINDOW_COUNT = 30;

    private static final int MARGIN_DIVISOR = 16;

    /** The rounding error of a round trip, which is computed from four clock readings in milliseconds. */
    private static final int MIN_MARGIN_MILLIS = 2;

    /** The members that have had their turn in this cycle. As leaders they have no central successor. */
    private final MemberSet settled;

    private final long tenureStartWindow;
    private final Backoff backoff;
    private final RoundTripMatrix matrix;
    private final Section section;

    private Centrality(MemberSet settled, long tenureStartWindow, Backoff backoff, RoundTripMatrix matrix) {
        this.settled = settled;
        this.tenureStartWindow = tenureStartWindow;
        this.backoff = backoff;
        this.matrix = matrix;
        this.section = new Section(new Encoder()
                .write(settled)
                .writeI64(tenureStartWindow)
                .write(backoff)
                .write(matrix)
                .toBytes());
    }

    static Centrality createInitial(int memberCount, long window) {
        return new Centrality(MemberSet.EMPTY, window, Backoff.INITIAL, RoundTripMatrix.createUnmeasured(memberCount));
    }

    static Centrality fromSection(Section section, int memberCount) {
        return Decoder.decode(
                section.getBytes(),
                decoder -> new Centrality(
                        MemberSet.readFrom(decoder),
                        decoder.readU64(),
                        Backoff.readFrom(decoder),
                        RoundTripMatrix.readFrom(decoder, memberCount)));
    }

    Section getSection() {
        return section;
    }

    boolean isSettled(int member) {
        return settled.contains(member);
    }

    boolean isEvaluationOver(long window) {
        return window >= getEvaluationStartWindow() + EVALUATION_WINDOW_COUNT;
    }

    /** Returns the members among which the ring chooses the successor of a remote {@code leader}; none if it may not hand over. */
    MemberSet selectCentralCandidates(int leader, MemberSet eligible, long window, Configuration configuration) {
        MemberSet candidates = eligible.subtract(settled).without(leader);
        if (isSettled(leader) || window < getEvaluationStartWindow() || candidates.isEmpty()) {
            return MemberSet.EMPTY;
        }
        int[] distancesMillis = matrix.computeDistancesMillis(configuration.getQuorum());
        // Up to f / 2 members with forged round trips can neither displace the central ones nor make them remote.
        int radiusMillis = Math.max(
                Arrays.stream(distancesMillis).sorted().toArray()[configuration.getFaultLimit() / 2],
                Arrays.stream(candidates.toArray())
                        .map(member -> distancesMillis[member])
                        .min()
                        .orElseThrow());
        return distancesMillis[leader] > radiusMillis + Math.max(MIN_MARGIN_MILLIS, radiusMillis / MARGIN_DIVISOR)
                ? candidates.intersect(
                        MemberSet.select(distancesMillis.length, member -> distancesMillis[member] <= radiusMillis))
                : MemberSet.EMPTY;
    }

    Centrality withReport(Report report) {
        return report.observation().hasRoundTrips()
                ? new Centrality(
                        settled,
                        tenureStartWindow,
                        backoff,
                        matrix.withRow(report.observer(), report.observation().roundTripsMillis()))
                : this;
    }

    Centrality withNewTenure(long window) {
        return new Centrality(settled, window, backoff, matrix);
    }

    /** The turn of {@code successor} is used even if it is never elected. */
    Centrality withHandover(int successor, long window, int faultLimit) {
        return new Centrality(
                addSettled(successor, faultLimit), tenureStartWindow, backoff.withHandover(window), matrix);
    }

    Centrality withSettled(int leader, int faultLimit) {
        return new Centrality(addSettled(leader, faultLimit), tenureStartWindow, backoff, matrix);
    }

    /** The member after the 2f + 1 of one cycle starts the next. */
    private MemberSet addSettled(int member, int faultLimit) {
        return settled.size() > 2 * faultLimit ? MemberSet.of(member) : settled.with(member);
    }

    private long getEvaluationStartWindow() {
        return Math.max(tenureStartWindow + MEASUREMENT_WINDOW_COUNT, backoff.getEndWindow());
    }
}
