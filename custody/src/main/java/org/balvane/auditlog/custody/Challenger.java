package org.balvane.auditlog.custody;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.FragmentAssignment;
import org.balvane.auditlog.ledger.LedgerState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other voters in turn for a random cell of their own fragments, so that a member that has signed for data and lost or deleted
 * it shows before a read needs it. One thread challenges; any may read the result.
 */
final class Challenger {
    static final Duration INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Challenger.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** A member may still be writing its fragments of this many of the newest ranges. */
    private static final int UNCHALLENGED_RANGE_COUNT = 2;

    private final RangeStore store;
    private final PeerGatherer peers;
    private final CustodyHost host;

    /** The range that a member has failed is asked for again until it passes, so that partial losses stay visible. */
    private final long[] failedNumbers = new long[Limits.MAX_MEMBER_COUNT];

    private volatile MemberSet failedMembers = MemberSet.EMPTY;
    private int nextRank;

    Challenger(RangeStore store, PeerGatherer peers, CustodyHost host) {
        this.store = store;
        this.peers = peers;
        this.host = host;
    }

    /** Returns the voters that have failed their last challenge. */
    MemberSet getFailedMembers() {
        return failedMembers;
    }

    void challengeNextMember(LedgerState state) throws IOException, InterruptedException {
        MemberSet voters = state.getConfigurations().getNewest().getVoters();
        failedMembers = failedMembers.intersect(voters);
        int[] members = voters.intersect(host.getConnectedPeers()).toArray();
        long firstNumber = state.getRanges().expired().rangeCount();
        long endNumber = store.getHeldCount() - UNCHALLENGED_RANGE_COUNT;
        if (firstNumber >= endNumber) {
            failedMembers = MemberSet.EMPTY;
        } else if (members.length > 0) {
            nextRank = (nextRank + 1) % members.length;
            int member = members[nextRank];
            long number = failedMembers.contains(member) && failedNumbers[member] >= firstNumber
                    ? failedNumbers[member]
                    : ThreadLocalRandom.current().nextLong(firstNumber, endNumber);
            Custody custody = store.getCatalog().read(number);
            List<Integer> fragments = FragmentAssignment.compute(state.getConfigurations(), custody.code())
                    .getFragments(member);
            recordResult(member, number, store.isLost(custody.range()) || hasFragments(member, fragments, custody));
        }
    }

    private boolean hasFragments(int member, List<Integer> fragments, Custody custody) throws InterruptedException {
        StripeRun run = new StripeRun(custody, ThreadLocalRandom.current().nextInt(custody.getStripeCount()), 1);
        return peers.gatherFrom(
                MemberSet.of(member),
                id -> new CustodyMessage.GetCells(id, custody.range().number(), run.firstStripe(), 1),
                1,
                TIMEOUT,
                (_, body) -> {
                    List<Cells> supplied = Cells.decodeList(body);
                    return new StripeDecoder(run).addCells(supplied)
                            && supplied.stream()
                                    .map(Cells::fragmentIndex)
                                    .toList()
                                    .containsAll(fragments);
                });
    }

    private void recordResult(int member, long number, boolean hasPassed) {
        if (!hasPassed && !failedMembers.contains(member)) {
            LOG.info("Member {} did not supply its fragment of range {}", member, number);
        }
        failedNumbers[member] = number;
        failedMembers = hasPassed ? failedMembers.without(member) : failedMembers.with(member);
    }
}
