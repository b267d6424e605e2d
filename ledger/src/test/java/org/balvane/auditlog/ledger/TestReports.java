package org.balvane.auditlog.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.TestCluster;

/** Signs reports for the open window of a {@link TestChain}. */
public final class TestReports {
    public static final long START_MILLIS = 1_800_000_000_000L;

    private final TestCluster cluster;
    private final TestChain chain;

    public TestReports(TestCluster cluster, TestChain chain) {
        this.cluster = cluster;
        this.chain = chain;
    }

    public long getOpenWindow() {
        return chain.getState().getHeader().summary().window();
    }

    /** Returns the reading of a correct clock at the end of the open window. */
    public long getClockMillis() {
        return START_MILLIS + getOpenWindow() * LedgerState.WINDOW_MILLIS;
    }

    /** Spends every complaint of {@code members}, so that their reports count only toward a majority. Member 0 leads afterwards. */
    public void spendComplaints(MemberSet members) {
        for (int member : members) {
            while (!chain.getState().isComplaintBudgetSpent(member)) {
                chain.append(List.of(), List.of(), Handover.OPERATOR);
                chain.startTerm(member == 0 ? 1 : 0);
                appendWindows(1, MemberSet.EMPTY);
                chain.appendRecords(List.of(sign(member, MemberSet.EMPTY, true, getClockMillis())));
                chain.startTerm(0);
                chain.appendRecords(signWindow(_ -> MemberSet.EMPTY).stream()
                        .filter(report -> report.observer() != member)
                        .toList());
            }
        }
    }

    /** Returns every member's report; each rates as fresh the members that {@code getLagging} does not name. */
    public List<Report> signWindow(IntFunction<MemberSet> getLagging) {
        return Arrays.stream(chain.getVoters().toArray())
                .mapToObj(observer -> sign(observer, getLagging.apply(observer), false, getClockMillis()))
                .toList();
    }

    /** Appends one block per window, in which all members agree on who lags. */
    public void appendWindows(int windowCount, MemberSet lagging) {
        for (int i = 0; i < windowCount; i++) {
            chain.appendRecords(signWindow(_ -> lagging));
        }
    }

    public Report sign(int observer, MemberSet lagging, boolean leaderSlow, long clockMillis) {
        LedgerState state = chain.getState();
        return sign(
                observer,
                new Observation(
                        state.getConfigurations().getEpoch(),
                        getOpenWindow(),
                        clockMillis,
                        chain.getVoters().subtract(lagging),
                        lagging,
                        state.getHeader().term(),
                        leaderSlow,
                        false));
    }

    /** Returns a report that rates all members fresh and has the round trips to members 0 to {@code roundTripCount - 1}. */
    public Report signRoundTrips(int observer, int roundTripCount, IntUnaryOperator getRoundTripMillis) {
        byte[] roundTripsMillis = new byte[roundTripCount];
        for (int member = 0; member < roundTripCount; member++) {
            roundTripsMillis[member] = (byte) getRoundTripMillis.applyAsInt(member);
        }
        return sign(
                observer,
                sign(observer, MemberSet.EMPTY, false, getClockMillis())
                        .observation()
                        .withRoundTrips(Bytes.wrap(roundTripsMillis)));
    }

    public Report sign(int observer, Observation observation) {
        return Report.sign(chain.getOrigin(), observer, observation, cluster.signingKeys.get(observer));
    }
}
