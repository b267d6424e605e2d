package org.balvane.auditlog.consensus.pacemaker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.ScriptedShard;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.TermEndCause;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.ledger.Draft;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a follower suspects a term, and why. A hop is 10 ms, and timers have a resolution of 50 ms. */
class PacemakerTest {
    private ScriptedShard shard = new ScriptedShard(ScriptedShard.MEMBER_COUNT, Tuning.DEFAULT);

    @Test
    void electionTimesOutAfterTheSlackAndThreeHops() {
        assertThat(waitForSuspicion(TermEndCause.NO_ELECTION)).isBetween(700L, 850L);
    }

    @Test
    void longRoundTripLengthensTheTimeout() {
        shard.roundTripMillis = 400;
        startRunningTerm(0);
        shard.endTerm();

        assertThat(waitForSuspicion(TermEndCause.NO_ELECTION)).isBetween(1250L, 1400L);
    }

    @Test
    void silentCandidateIsSuspectedBeforeTheElectionTimeout() {
        shard.silentPeers = MemberSet.of(shard.getCandidate());

        assertThat(waitForSuspicion(TermEndCause.CANDIDATE_SILENT)).isBetween(500L, 650L);
    }

    @Test
    void candidateThatSuspectsItsOwnTermIsSuspectedAtOnce() {
        shard.sendSuspicion(shard.getCandidate());

        assertThat(waitForSuspicion(TermEndCause.CANDIDATE_UNAVAILABLE)).isLessThan(Context.TICK_MILLIS);
    }

    @Test
    void electionDoesNotRestartTheTimeoutOfTheFirstCheckpoint() {
        shard.host.runFor(600);
        shard.electCandidate();

        assertThat(waitForSuspicion(TermEndCause.TERM_START_NOT_CHECKPOINTED)).isBetween(100L, 300L);
    }

    @Test
    void failedTermsShortenTheTimeoutUntilMoreThanFHaveFailed() {
        useSixteenMembers();
        startRunningTerm(0);
        waitForSuspicion(TermEndCause.NO_PROGRESS);

        List<Long> timeoutsMillis = Stream.generate(this::failNextTerm).limit(8).toList();

        assertThat(timeoutsMillis.get(0)).isLessThan(700);
        assertThat(timeoutsMillis.get(1)).isLessThan(timeoutsMillis.get(0));
        assertThat(timeoutsMillis.get(6)).isBetween(700L, 850L);
        assertThat(timeoutsMillis.get(7)).isBetween(1400L, 1600L);
    }

    @ParameterizedTest
    @CsvSource({"2000, false", "6000, true"})
    void onlyATermThatLastsRestoresTheTimeout(long termMillis, boolean isRestored) {
        useSixteenMembers();
        shard.host.runFor(2000);
        shard.endTerm();
        shard.startTerm();
        shard.proposeBlocks(termMillis, 50, 0);

        assertThat(failNextTerm() >= 700).isEqualTo(isRestored);
    }

    /** With the term of the start, four failures are enough to double the full slack. */
    @ParameterizedTest
    @CsvSource({"50, 750", "500, 1470"})
    void handoverCountsAsAFailureOnlyAfterAStall(long stallMillis, long expectedMillis) {
        for (int count = 0; count < 4; count++) {
            shard.startTerm();
            shard.proposeBlocks(200, 50, 0);
            shard.host.runFor(stallMillis);
            shard.proposeBlock(shard.chain.append(List.of(), List.of(), Handover.OPERATOR));
            shard.host.runFor(shard.roundTripMillis);
        }

        assertThat(waitForSuspicion(TermEndCause.NO_ELECTION)).isBetween(expectedMillis - 50, expectedMillis + 100);
    }

    @Test
    void lostSuspicionIsRepeatedAfterTwoRetransmissionTimes() {
        waitForSuspicion(TermEndCause.NO_ELECTION);
        shard.dropSuspicion();

        assertThat(waitForSuspicion(TermEndCause.NO_ELECTION)).isBetween(200L, 300L);
    }

    @ParameterizedTest
    @CsvSource({"false, 2100", "true, 1270"})
    void narrowLinksLengthenTheTimeoutUnlessTheLeaderIsSilent(boolean isSilent, long expectedMillis) {
        shard.peerPacingRate = 1000;
        startRunningTerm(0);
        shard.silentPeers = isSilent ? MemberSet.of(shard.getCandidate()) : MemberSet.EMPTY;

        assertThat(waitForSuspicion(TermEndCause.NO_PROGRESS)).isBetween(expectedMillis - 50, expectedMillis + 100);
    }

    @Test
    void starvedNodeJoinsAMajorityAgainstAnUnreachableLeader() {
        startRunningTerm(0);
        shard.silentPeers = MemberSet.of(shard.getCandidate());
        shard.host.pauseProcess(1100);

        sendSuspicionsOfAMajority();

        assertThat(shard.replica.getStatus().term()).isEqualTo(2);
    }

    @Test
    void leaderThatSendsOnlyHeartbeatsIsSuspected() {
        startRunningTerm(0);

        assertThat(waitForSuspicion(TermEndCause.NO_PROGRESS)).isBetween(1200L, 1400L);
    }

    @Test
    void youngTermHasAShorterCheckpointTimeout() {
        shard.startTerm();
        shard.proposeBlocks(200, 50, 0);

        assertThat(waitForSuspicion(TermEndCause.NO_PROGRESS)).isBetween(700L, 950L);
    }

    @Test
    void silentLeaderOfABusyShardGetsOnlyTheTimeOfAPause() {
        startRunningTerm(1);
        shard.silentPeers = MemberSet.of(shard.getCandidate());

        assertThat(waitForSuspicion(TermEndCause.NO_PROGRESS)).isBetween(501L, 650L);
    }

    @Test
    void slowQuorumAddsOnlyOneHopToTheSilenceOfAnIdleLeader() {
        startRunningTerm(0);
        shard.roundTripMillis = 800;
        shard.proposeBlocks(2000, 50, 0);
        shard.silentPeers = MemberSet.of(shard.getCandidate());

        assertThat(waitForSuspicion(TermEndCause.NO_PROGRESS)).isBetween(1900L, 2050L);
    }

    @Test
    void closedConnectionOfTheLeaderNeedsNoTimeout() {
        startRunningTerm(0);
        shard.silentPeers = MemberSet.of(shard.getCandidate());
        shard.replica.onPeerDisconnected(shard.getCandidate());

        assertThat(waitForSuspicion(TermEndCause.NO_PROGRESS)).isLessThan(Context.TICK_MILLIS);
    }

    @Test
    void restartedLeaderIsSuspectedAtItsNextHeartbeat() {
        startRunningTerm(0);
        shard.restartedPeers = MemberSet.of(shard.getCandidate());

        assertThat(waitForSuspicion(TermEndCause.LEADER_RESTARTED)).isLessThan(350);
    }

    @Test
    void convictedLeaderIsSuspectedAtOnce() {
        startRunningTerm(0);
        shard.replica.submitRecord(shard.chain.createEvidence(shard.getCandidate()));

        assertThat(waitForSuspicion(TermEndCause.EQUIVOCATION)).isLessThan(Context.TICK_MILLIS);
    }

    @Test
    void leaderOfAnInvalidBlockIsSuspectedAtOnce() {
        startRunningTerm(0);
        BlockHeader parent = shard.chain.getState().getHeader();
        Block block = shard.chain.signBlock(
                parent.leadership(), new Draft(Payload.EMPTY, parent.summary(), Handover.VERDICT));
        shard.replica.onMessage(parent.leader(), new Proposal(block.signedHeader(), block.encodedPayload()));

        assertThat(waitForSuspicion(TermEndCause.INVALID_BLOCK)).isLessThan(Context.TICK_MILLIS);
    }

    @Test
    void leaderThatOmitsARecordIsSuspectedAlthoughItsBlocksCommit() {
        shard.omitsRecords = true;
        shard.startTerm();
        shard.proposeBlocks(4000, 50, 0);

        assertThat(shard.findSuspicionCause()).isEqualTo(TermEndCause.CENSORSHIP);
    }

    @Test
    void suspicionsOfAMajorityAreNoCause() {
        startRunningTerm(1);
        sendSuspicionsOfAMajority();

        assertTermContinues();
    }

    @Test
    void ownPauseIsNoCause() {
        startRunningTerm(1);
        shard.host.pauseProcess(10_000);

        assertTermContinues();
    }

    @Test
    void ownStalledDiskIsNoCause() {
        startRunningTerm(1);
        shard.host.stallDisk(5000);
        shard.proposeBlocks(50, 50, 1);
        shard.host.runFor(5000);

        assertTermContinues();
    }

    @Test
    void ownIsolationIsNoCause() {
        startRunningTerm(0);
        shard.silentPeers = shard.peers;
        shard.host.runFor(10_000);
        shard.silentPeers = MemberSet.EMPTY;
        shard.host.runFor(700);

        assertTermContinues();
    }

    /** With f = 5, failed terms shorten the slack. */
    private void useSixteenMembers() {
        shard = new ScriptedShard(16, 16, Tuning.DEFAULT);
    }

    private void startRunningTerm(int blockEntryCount) {
        shard.startTerm();
        shard.proposeBlocks(6000, 50, blockEntryCount);
        assertThat(shard.findSuspicionCause()).isNull();
    }

    private void sendSuspicionsOfAMajority() {
        Arrays.stream(shard.peers.without(shard.getCandidate()).toArray())
                .limit(4)
                .forEach(shard::sendSuspicion);
    }

    private long failNextTerm() {
        shard.endTerm();
        return waitForSuspicion(TermEndCause.NO_ELECTION);
    }

    private long waitForSuspicion(TermEndCause expectedCause) {
        long elapsedMillis = shard.waitUntil(() -> shard.findSuspicionCause() != null);
        assertThat(shard.findSuspicionCause()).isEqualTo(expectedCause);
        return elapsedMillis;
    }

    private void assertTermContinues() {
        long height = shard.chain.getHeight();
        shard.proposeBlocks(2000, 50, 1);
        assertThat(shard.findSuspicionCause()).isNull();
        assertThat(shard.replica.getCheckpointedState().getHeader().height()).isGreaterThan(height);
    }
}
