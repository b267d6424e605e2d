package org.balvane.auditlog.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.balvane.auditlog.checker.verdict.ClusterCheck;
import org.balvane.auditlog.checker.verdict.Findings;
import org.balvane.auditlog.checker.verdict.MemberReport;
import org.balvane.auditlog.checker.verdict.Operation;
import org.balvane.auditlog.checker.verdict.Promise;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.FaultKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants violations in the reports of four members, which each append once a second for a minute. */
final class ClusterCheckTest {
    private static final int MEMBER_COUNT = 4;
    private static final long START_MILLIS = 1000;
    private static final long END_MILLIS = 61_000;

    private final List<MemberReport.EpochSummary> epochs =
            new ArrayList<>(List.of(new MemberReport.EpochSummary(List.of(0, 1, 2, 3), 0)));
    private final List<Operation> operations = new ArrayList<>();
    private final List<Event.Fault> faults = new ArrayList<>();
    private final Map<Long, String> lastMembersHeaders = new HashMap<>(Map.of(1L, "a"));
    private final Set<Integer> convictedMembers = new HashSet<>();
    private final List<Event.Equivocation> equivocations = new ArrayList<>();
    private Set<Integer> lastMembersConvictedMembers = convictedMembers;
    private long lastMembersTreeSize = Long.MAX_VALUE;

    ClusterCheckTest() {
        for (int member = 0; member < MEMBER_COUNT; member++) {
            addFault(member, FaultKind.CLIENT_DOWN, List.of(), 0, START_MILLIS);
            addFault(member, FaultKind.CLIENT_DOWN, List.of(), END_MILLIS, 2 * END_MILLIS);
            addFault(member, FaultKind.DOWN, List.of(), END_MILLIS + 1000, 2 * END_MILLIS);
            for (long time = START_MILLIS + member; time < END_MILLIS; time += 1000) {
                operations.add(createOperation(member, Operation.Kind.APPEND, time, time + 100, time, time + 1));
            }
        }
    }

    @Test
    void acceptsAMinorityThatIsRefused() {
        addFault(3, FaultKind.BLOCKED, List.of(0, 1, 2), 10_000, 30_000);
        operations.removeIf(operation -> operation.member() == 3 && isBetween(operation, 10_000, 30_000));
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void catchesAShortLog() {
        lastMembersTreeSize = 60_000;
        assertThat(findViolations()).containsExactly(Promise.P2);
    }

    @Test
    void catchesAnEmptyLog() {
        lastMembersTreeSize = 0;
        lastMembersHeaders.clear();
        assertThat(findViolations()).containsExactly(Promise.P2);
    }

    @Test
    void catchesAFork() {
        lastMembersHeaders.put(1L, "b");
        assertThat(findViolations()).containsExactly(Promise.P3);
    }

    @ParameterizedTest
    @CsvSource({"CONFIRMED_READ, P5", "APPEND, ORDER"})
    void catchesAnOperationBehindAnotherMembersReceipt(Operation.Kind kind, Promise expected) {
        operations.add(createOperation(0, kind, 20_500, 20_600, 20_002, 20_003));
        assertThat(findViolations()).containsExactly(expected);
    }

    @Test
    void catchesAnEquivocatorWithoutAProof() {
        addEquivocation();
        assertThat(findViolations()).containsExactly(Promise.P6);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "3, false"})
    void catchesAnEquivocatorWithoutAProofUnlessOneHeaderWentOnlyToAnAbsentMember(
            int absentMember, boolean isViolation) {
        addFault(absentMember, FaultKind.DOWN, List.of(), 9000, 15_000);
        addEquivocation();
        assertThat(findViolations()).isEqualTo(isViolation ? Set.of(Promise.P6) : Set.of());
    }

    @ParameterizedTest
    @CsvSource({"STARTING, 9900", "LYING, 9900", "LYING, 20000"})
    void catchesAnEquivocatorWithoutAProofDespiteItsOtherFaults(FaultKind otherFault, long endMillis) {
        addFault(2, otherFault, List.of(), 8000, endMillis);
        addEquivocation();
        assertThat(findViolations()).containsExactly(Promise.P6);
    }

    @Test
    void acceptsTheConvictionOfAnEquivocator() {
        addEquivocation();
        convictedMembers.add(2);
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void catchesAConvictionThatAnotherLogLacks() {
        addFault(2, FaultKind.LYING, List.of(), 10_000, 11_000);
        lastMembersConvictedMembers = Set.of(2);
        assertThat(findViolations()).containsExactly(Promise.P6);
    }

    @Test
    void catchesTheConvictionOfAnHonestMember() {
        convictedMembers.add(2);
        assertThat(findViolations()).containsExactly(Promise.P6);
    }

    @Test
    void catchesAReceiptOnTheSmallSide() {
        addFault(3, FaultKind.BLOCKED, List.of(0, 1, 2), 10_500, 11_500);
        assertThat(findViolations()).containsExactly(Promise.P7);
    }

    @Test
    void catchesAReceiptWhileTooManyNodesAreStopped() {
        addFault(2, FaultKind.DOWN, List.of(), 10_500, 11_500);
        addFault(3, FaultKind.PAUSED, List.of(), 10_500, 11_500);
        assertThat(findViolations()).containsExactly(Promise.P7);
    }

    @ParameterizedTest
    @CsvSource({"0, 19500, false", "0, 20500, true", "2, 20500, true"})
    void catchesAQuorumOrOneOfItsMembersThatResumesLate(
            int firstStalledMember, long resumeMillis, boolean isViolation) {
        addFault(3, FaultKind.DOWN, List.of(), 10_500, 15_000); // Its return does not restart the 10 s.
        operations.removeIf(
                operation -> operation.member() >= firstStalledMember && isBetween(operation, 10_500, resumeMillis));
        assertThat(findViolations()).isEqualTo(isViolation ? Set.of(Promise.P8) : Set.of());
    }

    @Test
    void catchesAPauseThatSpansTheReturnAndSecondFailureOfAMemberOutsideTheQuorum() {
        addFault(3, FaultKind.DOWN, List.of(), 10_500, 14_000);
        addFault(3, FaultKind.DOWN, List.of(), 16_000, 30_000);
        operations.removeIf(operation -> isBetween(operation, 10_500, 20_500));

        assertThat(findViolations()).containsExactly(Promise.P8);
    }

    /** Members 0, 1 and 2 stay a quorum unless one of them fails too. */
    @ParameterizedTest
    @CsvSource({"EQUIVOCATED, 3, true", "PAUSED, 3, true", "PAUSED, 2, false"})
    void catchesAPauseThatSpansFaultsOutsideAStableQuorum(FaultKind kind, int secondMember, boolean isViolation) {
        addFault(3, kind, List.of(), 14_000, 14_100);
        addFault(secondMember, kind, List.of(), 17_000, 17_100);
        operations.removeIf(operation -> isBetween(operation, 10_500, 22_500));

        assertThat(findViolations()).isEqualTo(isViolation ? Set.of(Promise.P8) : Set.of());
    }

    @ParameterizedTest
    @CsvSource({"SLOW_LINK, 19500, false", "SLOW_LINK, 21500, true", "SLOW_DISK, 21500, true", "FULL_DISK, 21500, false"
    })
    void catchesAPauseOfAQuorumThatNeedsASlowMember(FaultKind kind, long resumeMillis, boolean isViolation) {
        addFault(2, kind, List.of(), 10_400, 40_000);
        addFault(3, FaultKind.DOWN, List.of(), 10_500, 40_000);
        operations.replaceAll(operation -> isBetween(operation, 10_500, resumeMillis)
                ? createOperation(
                        operation.member(),
                        operation.kind(),
                        operation.getStartMillis(),
                        resumeMillis,
                        operation.position(),
                        operation.certifiedSize())
                : operation);

        assertThat(findViolations()).isEqualTo(isViolation ? Set.of(Promise.P8) : Set.of());
    }

    /** Member 3 has left at the start, after which 0, 1 and 2 are all needed. */
    @ParameterizedTest
    @CsvSource({"3, true", "2, false"})
    void judgesAPauseByTheVotersOfItsEpoch(int failedMember, boolean isViolation) {
        epochs.add(new MemberReport.EpochSummary(List.of(0, 1, 2), 1));
        addFault(failedMember, FaultKind.DOWN, List.of(), 10_500, 40_000);
        operations.removeIf(operation -> isBetween(operation, 10_500, 40_100));

        assertThat(findViolations()).isEqualTo(isViolation ? Set.of(Promise.P8) : Set.of());
    }

    @ParameterizedTest
    @CsvSource({"1, true", "1000000000, false"})
    void judgesAReceiptByTheQuorumOfItsEpoch(long firstIndex, boolean isViolation) {
        epochs.add(new MemberReport.EpochSummary(List.of(0, 1, 2), firstIndex));
        addFault(2, FaultKind.DOWN, List.of(), 10_500, 20_000);

        assertThat(findViolations()).isEqualTo(isViolation ? Set.of(Promise.P7) : Set.of());
    }

    @ParameterizedTest
    @CsvSource({
        "APPEND, 25000, 1000, false",
        "APPEND, 25000, 1001, true",
        "FAILED_APPEND, 25000, 0, true",
        "FAILED_APPEND, 5000, 0, false"
    })
    void boundsEveryAppendAfterTheWarmUpOnRequest(
            Operation.Kind kind, long startMillis, long waitMillis, boolean isViolation) {
        operations.add(createOperation(0, kind, startMillis, startMillis + waitMillis, Long.MAX_VALUE, 0));
        ClusterCheck check = createCheck();

        check.checkLongestWait(1000);

        assertThat(check.getFindings().getViolatedPromises()).isEqualTo(isViolation ? Set.of(Promise.P8) : Set.of());
    }

    private static Operation createOperation(
            int member, Operation.Kind kind, long startMillis, long endMillis, long position, long certifiedSize) {
        return new Operation(member, kind, 1000 * startMillis, 1000 * endMillis, position, certifiedSize, List.of());
    }

    private static boolean isBetween(Operation operation, long startMillis, long endMillis) {
        return operation.getStartMillis() >= startMillis && operation.getStartMillis() < endMillis;
    }

    private void addFault(int member, FaultKind kind, List<Integer> peers, long startMillis, long endMillis) {
        faults.add(new Event.Fault(member, kind, true, peers, startMillis, startMillis));
        faults.add(new Event.Fault(member, kind, false, List.of(), endMillis, endMillis));
    }

    /** Member 2 sends one header to members 0 and 1, and another to member 3. */
    private void addEquivocation() {
        addFault(2, FaultKind.EQUIVOCATED, List.of(), 10_000, 10_000);
        equivocations.add(new Event.Equivocation(2, 10_000, List.of(List.of(0, 1), List.of(3))));
    }

    private Set<Promise> findViolations() {
        return createCheck().getFindings().getViolatedPromises();
    }

    private ClusterCheck createCheck() {
        List<MemberReport> reports = IntStream.range(0, MEMBER_COUNT)
                .mapToObj(member -> {
                    boolean isLast = member == MEMBER_COUNT - 1;
                    MemberReport.Shard shard = new MemberReport.Shard(
                            0,
                            isLast ? lastMembersTreeSize : Long.MAX_VALUE,
                            epochs,
                            1,
                            isLast ? lastMembersHeaders : Map.of(1L, "a"),
                            isLast ? lastMembersConvictedMembers : convictedMembers,
                            isLast ? lastMembersConvictedMembers : convictedMembers,
                            operations.stream()
                                    .filter(operation -> operation.member() == member)
                                    .toList());
                    return new MemberReport(
                            member,
                            MEMBER_COUNT,
                            Findings.createEmpty(),
                            List.of(),
                            equivocations,
                            Set.of(),
                            List.of(shard));
                })
                .toList();
        return new ClusterCheck(reports, faults, 0);
    }
}
