package org.balvane.auditlog.consensus.progress;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProgressTrackerTest {
    private long nowMillis;
    private long height;
    private final ProgressTracker tracker = new ProgressTracker(() -> MemberSet.of(1, 2, 3), () -> nowMillis);

    @ParameterizedTest
    @CsvSource({
        "250, 0, CURRENT",
        "400, 0, LAGGING",
        "400, 100, CURRENT",
        "2000, 0, LAGGING",
        "2200, 0, CATCHING_UP",
        "2200, 100, LAGGING",
        "600000, 100, CATCHING_UP"
    })
    void stateFollowsTheLagBeyondTheMeasuredDelay(long lagMillis, long hopMillis, PeerState expected) {
        certifyFor(lagMillis, hopMillis);

        assertThat(tracker.getPeers(expected)).containsExactly(1);
        assertThat(tracker.classify(0)).isEqualTo(expected);
        assertThat(tracker.getPeers(PeerState.UNREACHABLE)).containsExactly(2, 3);
    }

    @Test
    void voteIsCreditedOnlyUpToTheProvenHeight() {
        tracker.recordVote(1, createKey(1L << 60), height);

        certifyFor(3000, 0);

        assertThat(tracker.getPeers(PeerState.CATCHING_UP)).containsExactly(1);
        assertThat(tracker.getLagMillis(1)).isGreaterThan(ProgressTracker.MAX_LAG_MILLIS);
    }

    @Test
    void claimWithoutAVoteEarnsNoScore() {
        certifyFor(3000, 0);

        tracker.recordHeight(1, height, height);
        tracker.update(height, nowMillis, 0);

        assertThat(tracker.getPeers(PeerState.CURRENT)).containsExactly(1);
        assertThat(tracker.getLagMillis(1)).isGreaterThan(ProgressTracker.MAX_LAG_MILLIS);
    }

    @Test
    void peerOfAStalledShardStaysCurrentUntilItRestarts() {
        certifyFor(1000, 0);
        tracker.recordVote(1, createKey(height), height);

        tracker.update(height, nowMillis + 60_000, 0);
        assertThat(tracker.getPeers(PeerState.CURRENT)).containsExactly(1);

        tracker.recordRestart(1);
        tracker.update(height, nowMillis + 60_000, 0);
        assertThat(tracker.getPeers(PeerState.CATCHING_UP)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {-3, 0, 3})
    void onlyVotesForCertifiedBlocksEarnAScore(int heightOffset) {
        certifyFor(3000, 0);
        tracker.recordVote(1, createKey(height + heightOffset), height);
        tracker.recordVote(2, new BlockKey(height + heightOffset, Hash.ZERO), height);
        certifyFor(200, 0);

        assertThat(tracker.getLagMillis(1)).isLessThan(500);
        assertThat(tracker.getLagMillis(2)).isGreaterThan(ProgressTracker.MAX_LAG_MILLIS);
    }

    @Test
    void closedConnectionIsUnreachableUntilTheNextMessage() {
        certifyFor(100, 0);

        tracker.recordDisconnection(1);
        assertThat(tracker.isReachable(1)).isFalse();
        tracker.recordMessage(1);
        assertThat(tracker.isReachable(1)).isTrue();
    }

    @Test
    void peerThatHasNotVotedSinceAStallIsNotMeasured() {
        certifyFor(100, 0);
        tracker.recordStall();
        certifyFor(1000, 0);
        assertThat(tracker.getQuorumCandidates()).isEmpty();

        tracker.recordVote(1, createKey(height), height);
        certifyFor(50, 0);
        assertThat(tracker.getQuorumCandidates()).containsExactly(1);
    }

    private static BlockKey createKey(long blockHeight) {
        return new BlockKey(blockHeight, new Hash(1, 0, 0, blockHeight));
    }

    /** Certifies one block per tick, while only peer 1 is heard. */
    private void certifyFor(long durationMillis, long hopMillis) {
        for (long tick = 0; tick < durationMillis / Context.TICK_MILLIS; tick++) {
            nowMillis += Context.TICK_MILLIS;
            tracker.recordMessage(1);
            tracker.recordCertified(createKey(++height));
            tracker.update(height, nowMillis, hopMillis);
        }
    }
}
