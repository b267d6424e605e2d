package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.junit.jupiter.api.Test;

class LeaderRingTest {
    private static final Origin ORIGIN = new Origin(Hash.ZERO, 0);
    private static final long TERM = 10;

    @Property
    void triesEachEligibleMemberOnceAndThenCyclesOverUnbannedMembers(
            @ForAll @IntRange(min = 4, max = 100) int memberCount, @ForAll long seed) {
        Random random = new Random(seed);
        int leader = random.nextInt(memberCount);
        MemberSet unbanned =
                MemberSet.select(memberCount, _ -> random.nextInt(5) > 0).with(0);
        MemberSet eligible =
                MemberSet.select(memberCount, _ -> random.nextBoolean()).intersect(unbanned);
        BlockHeader header =
                createHeader(leader, eligible, MemberSet.ofAll(memberCount).subtract(unbanned));
        LeaderRing ring = new LeaderRing(ORIGIN, MemberSet.ofAll(memberCount));
        List<Integer> order =
                listCandidates(ring, createHeader(leader, MemberSet.ofAll(memberCount), MemberSet.EMPTY), memberCount);
        assertThat(order)
                .containsExactlyInAnyOrderElementsOf(MemberSet.ofAll(memberCount))
                .endsWith(leader);

        List<Integer> expected = Stream.of(eligible, unbanned, unbanned)
                .flatMap(set -> order.stream().filter(set::contains))
                .toList();
        assertThat(listCandidates(ring, header, expected.size())).isEqualTo(expected);
        assertThat(unbanned).contains(ring.getCandidate(header, Long.MAX_VALUE));
    }

    @Test
    void startsAtTheLeaderAfterARollbackIfItIsEligible() {
        LeaderRing ring = new LeaderRing(ORIGIN, MemberSet.ofAll(7));
        MemberSet all = MemberSet.ofAll(7);
        List<Integer> successors = listCandidates(ring, createHeader(3, all, MemberSet.EMPTY), 6);

        assertThat(listCandidates(ring, createHeader(3, all, MemberSet.EMPTY, Handover.ROLLBACK), 7))
                .startsWith(3)
                .containsSequence(successors);
        assertThat(listCandidates(ring, createHeader(3, all.without(3), MemberSet.EMPTY, Handover.ROLLBACK), 6))
                .isEqualTo(successors);
    }

    @Test
    void cyclesOverAllMembersIfAllAreBanned() {
        assertThat(listCandidates(
                        new LeaderRing(ORIGIN, MemberSet.ofAll(4)),
                        createHeader(0, MemberSet.EMPTY, MemberSet.ofAll(4)),
                        4))
                .containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void shardsHaveDifferentOrders() {
        BlockHeader header = createHeader(0, MemberSet.ofAll(45), MemberSet.EMPTY);
        assertThat(listCandidates(new LeaderRing(ORIGIN, MemberSet.ofAll(45)), header, 45))
                .isNotEqualTo(
                        listCandidates(new LeaderRing(new Origin(Hash.ZERO, 1), MemberSet.ofAll(45)), header, 45));
    }

    @Test
    void rejectsATermThatIsNotAboveTheHeader() {
        assertThatThrownBy(() -> new LeaderRing(ORIGIN, MemberSet.ofAll(4))
                        .getCandidate(createHeader(0, MemberSet.ofAll(4), MemberSet.EMPTY), TERM))
                .hasMessage("term is 10; expected more than 10");
    }

    private static List<Integer> listCandidates(LeaderRing ring, BlockHeader header, int termCount) {
        return IntStream.rangeClosed(1, termCount)
                .mapToObj(offset -> ring.getCandidate(header, TERM + offset))
                .toList();
    }

    private static BlockHeader createHeader(int leader, MemberSet eligible, MemberSet banned) {
        return createHeader(leader, eligible, banned, Handover.NONE);
    }

    private static BlockHeader createHeader(int leader, MemberSet eligible, MemberSet banned, Handover handover) {
        return new BlockHeader(
                ORIGIN,
                new Leadership(0, TERM, leader, 0, 1),
                1,
                Hash.ZERO,
                new PayloadDescriptor(Hash.ZERO, 0, 0, Hash.ZERO),
                new LedgerSummary(0, Hash.ZERO, Hash.ZERO, 0, 0, eligible, banned),
                handover);
    }
}
