package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Properties for any member count, with liars that report anything and a leader that orders and omits reports. */
class ReputationPropertiesTest {
    @Property(tries = 40)
    void liarsAndOmissionsNeverHarmHealthyMembersOrHelpALaggingOne(
            @ForAll @IntRange(min = 4, max = 100) int memberCount, @ForAll long seed) {
        Random random = new Random(seed);
        // From version 4 on, liars that call the leader slow can end some terms, which ComplaintTest covers.
        boolean isLeaderCalledSlow = random.nextBoolean();
        TestCluster cluster =
                TestCluster.createAtLedgerVersion(isLeaderCalledSlow ? 3 : LedgerVersion.NEWEST, memberCount, 1);
        TestChain chain = new TestChain(cluster, 0);
        TestReports reports = new TestReports(cluster, chain);
        int honestCount = memberCount - cluster.chain.getNewest().getFaultLimit();
        int laggingLiar = memberCount - 1;
        chain.startTerm(0);
        int previousScore = 100;
        for (int window = 0; window < 8; window++) {
            long clockMillis = reports.getClockMillis();
            List<Report> signed = new ArrayList<>();
            for (int member = 0; member < memberCount; member++) {
                signed.add(
                        member < honestCount
                                ? reports.sign(
                                        member, MemberSet.of(laggingLiar), false, clockMillis + random.nextInt(100))
                                : reports.sign(
                                        member,
                                        MemberSet.select(laggingLiar, _ -> random.nextInt(8) > 0),
                                        isLeaderCalledSlow,
                                        window % 2 == 0 ? 0 : Long.MAX_VALUE >> 1));
            }
            Collections.shuffle(signed, random);
            BlockHeader header = chain.appendRecords(signed.subList(
                            0, random.nextInt(cluster.chain.getNewest().getQuorum(), memberCount + 1)))
                    .header();

            assertThat(header.handover()).isEqualTo(Handover.NONE);
            assertThat(header.summary().window()).isEqualTo(window + 1);
            assertThat(header.summary().timeMillis()).isBetween(clockMillis, clockMillis + 99);
            assertThat(IntStream.range(0, laggingLiar)
                            .map(member -> chain.getState().getStanding(member).score()))
                    .containsOnly(100);
            assertThat(chain.getState().getStanding(laggingLiar).score()).isLessThanOrEqualTo(previousScore);
            previousScore = chain.getState().getStanding(laggingLiar).score();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7, 10, 100})
    void honestMembersAloneCanExcludeAndReadmitOneOfThemselves(int memberCount) {
        TestCluster cluster = new TestCluster(memberCount, 1);
        TestChain chain = new TestChain(cluster, 0);
        TestReports reports = new TestReports(cluster, chain);
        int honestCount = memberCount - cluster.chain.getNewest().getFaultLimit();
        chain.startTerm(0);
        for (int window = 0; window < 16; window++) {
            MemberSet lagging = window < 3 ? MemberSet.of(1) : MemberSet.EMPTY;
            chain.appendRecords(reports.signWindow(_ -> lagging).subList(0, honestCount));
            assertThat(chain.getState().getStanding(1).eligible()).isEqualTo(window < 2 || window == 15);
        }
    }

    @Property
    void gateKeepsMoreThanFaultLimitCandidatesAndExcludesOnlyFailingMembers(
            @ForAll @IntRange(min = 4, max = 100) int memberCount, @ForAll long seed) {
        Random random = new Random(seed);
        int faultLimit = (memberCount - 1) / 3;
        double banRate = random.nextDouble();
        List<MemberReputation> members = Stream.generate(() -> new MemberReputation(
                        new Score(random.nextInt(90), random.nextBoolean()),
                        random.nextDouble() < banRate,
                        random.nextInt(3),
                        random.nextInt(1000),
                        ComplaintBudget.FULL))
                .limit(memberCount)
                .toList();
        Gate gate = Gate.compute(members, MemberSet.ofAll(members.size()), 1000, faultLimit, MemberSet.EMPTY);
        MemberSet unbanned =
                MemberSet.select(memberCount, member -> !members.get(member).banned());

        assertThat(gate.eligible().subtract(unbanned).size()).isZero();
        assertThat(gate.eligible().size()).isGreaterThanOrEqualTo(Math.min(unbanned.size(), faultLimit + 1));
        assertThat(unbanned.subtract(gate.eligible()))
                .hasSizeLessThanOrEqualTo(faultLimit)
                .noneMatch(member -> members.get(member).isPassing(1000));
    }

    @Test
    void suspensionDoublesUpToADayAndOneStrikeExpiresPerDay() {
        MemberReputation member = MemberReputation.INITIAL;
        List<Long> suspensions = new ArrayList<>();
        for (int strike = 0; strike < 11; strike++) {
            member = member.withStrike(0);
            suspensions.add(member.getSuspensionEndWindow());
        }
        assertThat(suspensions)
                .containsExactly(300L, 600L, 1200L, 2400L, 4800L, 9600L, 19_200L, 38_400L, 43_200L, 43_200L, 43_200L);
        assertThat(member.getStrikeCount(43_199)).isEqualTo(9);
        assertThat(member.getStrikeCount(43_200)).isEqualTo(8);
        assertThat(member.withStrike(20 * 43_200).getSuspensionEndWindow()).isEqualTo(20 * 43_200 + 300);
    }
}
