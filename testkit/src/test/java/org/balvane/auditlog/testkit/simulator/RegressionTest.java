package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.HeaderRequest;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.message.HistoryMissing;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.RangeMessage;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.message.SnapshotReply;
import org.balvane.auditlog.consensus.message.SnapshotRequest;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.consensus.message.VoteRequest;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.ledger.LeaderRing;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bugs that the simulator found; journal/simulator.md describes them. */
class RegressionTest {
    @Test
    void memberBannedInAPendingBlockCannotStartTheNextTerm() {
        Scenario scenario = Scenario.startWithLiars(4, 2);
        int liar = scenario.settings.liars.toArray()[0];
        scenario.network.setFilter((sender, recipient, message) -> switch (message) {
            case RecordOffer(Evidence _) -> false;
            default -> !Scenario.isCommitVote(message, 1);
        });

        scenario.shard.getNode(scenario.shard.getLeader()).getReplica().submitRecord(createEvidence(scenario, liar));

        scenario.waitUntil(() -> scenario.getTerm() > 1);
        assertThat(scenario.shard.getLeader()).isNotEqualTo(liar);
        assertThat(scenario.shard.getNewestHeader().summary().banned()).containsExactly(liar);
    }

    @Test
    void combinedHeartbeatLiesStayDecodable() {
        Settings settings = Scenario.createSettings(7);
        settings.encodesMessages = true;
        settings.liars = Scenario.findCandidates(settings, 2, settings.getFaultLimit());
        Scenario scenario = new Scenario(settings);
        AtomicInteger saturatedCount = new AtomicInteger();
        scenario.network.setFilter((_, _, message) -> {
            if (message instanceof Heartbeat heartbeat && heartbeat.sentMillis() == (1L << 62) - 1) {
                saturatedCount.incrementAndGet();
            }
            return true;
        });

        scenario.shard.setLies(Set.of(Lie.FALSE_HEARTBEATS, Lie.PRETEND_FAST));

        scenario.assertStableFor(30_000);
        assertThat(saturatedCount).hasPositiveValue();
    }

    @Test
    void lostBacklogIsResentAtTheFullWindow() {
        Settings settings = Scenario.createSettings(4);
        settings.maxBundleEntryCount = 8;
        settings.maxEntryBytes = 32 * 1024;
        Scenario scenario = new Scenario(settings);
        int home = scenario.getFollower();
        SimulatedProducer producer = scenario.shard.getWorkload().addProducer(home, 10);
        scenario.runFor(3000);
        scenario.network.setFilter((_, _, message) -> !(message instanceof Forward));
        scenario.runFor(1000);

        scenario.network.setFilter(null);

        long healedMillis = scenario.getTimeMillis();
        long waitedMillis = scenario.waitUntil(() -> producer.hasReceiptSince(healedMillis));
        assertThat(waitedMillis).isLessThan(3000);
    }

    @Test
    void floodingLiarsWithoutValidVotesMakeHonestNodesAskForParityOnVotes() {
        Scenario scenario = Scenario.startWithLiars(45, 2);
        scenario.shard.getWorkload().addProducer(scenario.getFollower(), 10);
        Replica replica = scenario.shard.getNode(scenario.getFollower()).getReplica();
        scenario.runFor(3000);
        assertThat(replica.isLosingVotes()).isFalse();

        scenario.shard.setLies(Set.of(Lie.FLOOD));

        scenario.network.setFilter((sender, _, message) -> !(scenario.settings.liars.contains(sender)
                && (message instanceof Prepare || message instanceof EarlyPrepare)));

        scenario.waitUntil(replica::isLosingVotes);
    }

    @Test
    void floodingLiarsDoNotDoubleTheMedianLatency() {
        Scenario scenario = Scenario.startWithLiars(45, 2);
        List<Long> latenciesMillis =
                Scenario.recordLatencies(List.of(scenario.shard.getWorkload().addProducer(scenario.getFollower(), 10)));
        scenario.runFor(3000);
        long usualMillis = Scenario.computePercentile(latenciesMillis, 50);
        latenciesMillis.clear();

        scenario.shard.setLies(Set.of(Lie.FLOOD));
        scenario.assertStableFor(10_000);

        assertThat(Scenario.computePercentile(latenciesMillis, 50)).isLessThan(2 * usualMillis);
    }

    @Test
    void blocksAreNotPulledFromAMutedPeer() {
        Scenario scenario = Scenario.startWithLiars(7, 2);
        int liar = scenario.settings.liars.toArray()[0];
        int follower = scenario.getFollower();
        Replica replica = scenario.shard.getNode(follower).getReplica();
        BlockHeader newest = scenario.shard.getNewestHeader();
        BlockId unknown = new BlockId(0, 1, newest.height() + 50, Hash.ZERO);
        List<Integer> sources = new ArrayList<>();
        scenario.network.setFilter((sender, recipient, message) -> !(sender == follower
                && message instanceof HeaderRequest request
                && request.height() == unknown.height()
                && sources.add(recipient)));
        for (int holder : List.of(scenario.shard.getLeader(), liar)) {
            Signer key =
                    scenario.simulation.getConsortium().getSigningKeys(holder).getFirst();
            replica.onMessage(holder, new Prepare(unknown, key.sign(unknown.getPrepareMessage(newest.origin()))));
        }

        Signer wrongKey =
                scenario.simulation.getConsortium().getSigningKeys(follower).getFirst();
        BlockHeader forged = scenario.signOrphanHeader(10, newest.payload()).header();
        replica.onMessage(liar, new Proposal(SignedHeader.sign(forged, wrongKey), Bytes.EMPTY));
        scenario.runFor(1000);

        assertThat(sources).hasSizeGreaterThan(2).doesNotContain(liar);
    }

    @Test
    void votesForUnknownBlocksDoNotHideAShortfall() {
        Scenario scenario = Scenario.startWithLiars(4, 2);
        int liar = scenario.settings.liars.toArray()[0];
        int requester = scenario.shard.getLeader();
        int voter = scenario.getFollower();
        scenario.shard.setLies(Set.of(Lie.SILENCE));
        scenario.runFor(500);
        BlockId unknown = new BlockId(0, 1, scenario.shard.getNewestHeader().height() + 1000, Hash.ZERO);
        Signer key = scenario.simulation.getConsortium().getSigningKeys(liar).getFirst();
        scenario.shard
                .getNode(requester)
                .getReplica()
                .onMessage(
                        liar,
                        new Prepare(
                                unknown,
                                key.sign(unknown.getPrepareMessage(
                                        scenario.shard.getNewestHeader().origin()))));
        Set<Integer> asked = new HashSet<>();

        scenario.network.setFilter((sender, recipient, message) -> {
            if (sender == requester && message instanceof VoteRequest) {
                asked.add(recipient);
            }
            return !(sender == voter && recipient == requester && message instanceof Prepare);
        });
        scenario.runFor(700);

        assertThat(asked).contains(voter);
    }

    @Test
    void liarsThatVoteAndRelayNothingStopDelayingBlocks() {
        Settings settings = Scenario.createSettings(45);
        settings.liars = Scenario.findCandidates(settings, 20, 14);
        settings.maxEntryBytes = 8192;
        Scenario scenario = new Scenario(settings);
        SimulatedProducer producer = scenario.shard.getWorkload().addProducer(scenario.getFollower(), 10);
        scenario.network.setFilter(
                (sender, _, message) -> !(message instanceof Chunk && settings.liars.contains(sender)));
        scenario.assertStableFor(4000);
        List<Long> latenciesMillis = Scenario.recordLatencies(List.of(producer));

        scenario.assertStableFor(4000);

        assertThat(Scenario.computePercentile(latenciesMillis, 95)).isLessThan(300);
    }

    @Test
    void bareQuorumRequestsLostVotes() {
        Scenario scenario = Scenario.startWithLiars(45, 2);
        scenario.shard.setLies(Set.of(Lie.SILENCE));
        List<Long> latenciesMillis =
                Scenario.recordLatencies(scenario.shard.getWorkload().getProducers());

        scenario.assertStableFor(20_000);

        assertThat(Scenario.computePercentile(latenciesMillis, 50)).isLessThan(550);
    }

    @Test
    void deposedLiarLeavesNoStretchedTimeoutsToItsAccomplices() {
        Scenario scenario = Scenario.startWithLiars(45, 1);
        List<Long> latenciesMillis =
                Scenario.recordLatencies(scenario.shard.getWorkload().getProducers());
        scenario.shard.setLies(Set.of(Lie.INFLATE_TIMEOUTS));
        // The first liar leads for as long as it can.
        int follower = scenario.getFollower();
        scenario.waitUntil(() -> scenario.getStatus(follower).term() > 1);

        scenario.shard.setLies(Set.of(Lie.STALL_AFTER_ELECTION));

        long outageMillis = scenario.waitUntil(() -> !scenario.settings.liars.contains(scenario.shard.getLeader()));
        Scenario.printMeasurement("14 liars in a row, the first inflates timeouts, ms", outageMillis);
        assertThat(outageMillis).isLessThan(10_000);
        // Unlike outageMillis, the latencies include the timeout that deposed the first liar.
        scenario.waitForReceipt();
        assertThat(latenciesMillis).allMatch(latencyMillis -> latencyMillis < 10_000);
    }

    @Test
    void blocksThatOvertakeTheirElectionAreNotFetchedAgain() {
        Scenario scenario = Scenario.start(4);
        int successor = scenario.shard.getNextCandidates(1).toArray()[0];
        scenario.network.setFilter((_, _, message) ->
                !(message instanceof TermAnnouncement(TermProof.Elected _) || message instanceof PayloadReply));
        scenario.handOver();
        scenario.waitUntil(() -> scenario.getStatus(successor).leader() == successor);
        scenario.runFor(100);

        scenario.network.setFilter((_, _, message) -> !(message instanceof PayloadReply));

        scenario.waitUntil(() -> scenario.getTerm() > 1);
        assertThat(scenario.getTerm()).isEqualTo(2);
    }

    @Test
    void formerLeaderAcceptsASnapshotBelowItsAbandonedBlocks() {
        Settings settings = Scenario.createSettings(4);
        settings.retainedBlockCount = 2;
        settings.snapshotIntervalBlocks = 1;
        Scenario scenario = new Scenario(settings);
        int formerLeader = scenario.shard.getLeader();
        scenario.shard.getWorkload().addProducer(formerLeader, 10);
        scenario.runFor(100);
        scenario.network.setFilter((sender, recipient, message) ->
                sender != formerLeader && (recipient != formerLeader || message instanceof Status));
        long height = scenario.shard.getNewestHeader().height();
        scenario.waitUntil(
                () -> scenario.getTerm() > 1 && scenario.shard.getNewestHeader().height() > height + 25);

        scenario.shard.crash(scenario.shard.getLeader());
        scenario.network.setFilter(null);

        assertThat(scenario.waitForReceipt()).isLessThan(10_000);
    }

    /** The checker of honest bans fails the run if a node that kept its disk warns of a rollback. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voteOnAnAbandonedForkIsNoSignOfARollback(boolean usesEscrow) {
        for (int seed = 1; seed <= 8; seed++) {
            Settings settings = new Settings(seed, 4);
            settings.bundleIntervalMillis = 20;
            settings.liars = Scenario.findCandidates(settings, 1, 1);
            Scenario scenario = Scenario.start(settings, usesEscrow);
            long forkHeight = scenario.shard.getNewestHeader().height() + 4;
            // Both forks grow undetected, and no checkpoint passes their first blocks.
            SimulatedNetwork.MessageFilter stopsCheckpoints =
                    (sender, recipient, message) -> !(message instanceof RecordOffer
                            || message instanceof Suspicion
                            || (message instanceof CheckpointVote vote
                                    && vote.checkpoint().height() > forkHeight));
            scenario.filterSignatures(
                    (sender, recipient, message) -> stopsCheckpoints.accepts(sender, recipient, message)
                            && !(message instanceof HeaderRequest || message instanceof RangeMessage));
            scenario.shard.setLies(Set.of(Lie.EQUIVOCATE, Lie.VOTE_FOR_ALL));
            scenario.runFor(300);
            scenario.filterSignatures(stopsCheckpoints);
            scenario.runFor(400);

            for (int follower : scenario.getFollowers(3)) {
                scenario.shard.crash(follower);
                scenario.shard.start(follower);
                scenario.runFor(60);
            }

            scenario.simulation.healAndVerify();
        }
    }

    @Test
    void doubledTimeoutsStayWithinTheLimitForResuming() {
        Scenario scenario = Scenario.start(4);
        scenario.network.setFilter((sender, recipient, message) -> !(message instanceof Ballot));
        scenario.handOver();
        scenario.waitUntil(() -> scenario.getStatus(0).term() >= 13);
        scenario.runFor(100);

        // A restarted node casts no term vote in its recovered term, so this term cannot elect anyone.
        int candidate = new LeaderRing(scenario.shard.getNewestHeader().origin(), MemberSet.ofAll(4))
                .getCandidate(scenario.shard.getNewestHeader(), 13);
        int[] voters = MemberSet.ofAll(4).without(candidate).toArray();
        scenario.shard.crash(voters[0]);
        scenario.shard.start(voters[0]);
        scenario.shard.crash(voters[1]);
        scenario.shard.start(voters[1]);
        scenario.network.setFilter(null);

        assertThat(scenario.waitForReceipt()).isLessThan(10_000);
    }

    @Test
    void peerThatLacksABlockIsReplacedWithoutWaitingForATimeout() {
        Settings settings = Scenario.createSettings(10);
        settings.retainedBlockCount = 2;
        settings.snapshotIntervalBlocks = 1;
        Scenario scenario = new Scenario(settings);
        int follower = scenario.getFollower();
        long lostHeight = scenario.shard.getNewestHeader().height() + 3;
        scenario.network.setFilter((sender, recipient, message) -> recipient != follower
                || switch (message) {
                    case Proposal proposal -> proposal.header().header().height() != lostHeight;
                    case PayloadReply _, HistoryMissing _ -> false;
                    default -> true;
                });
        scenario.runFor(9000);

        scenario.network.setFilter(null);

        assertThat(scenario.waitUntil(() ->
                        scenario.shard.getNode(follower).getCheckpointedHeader().height() > lostHeight))
                .isLessThan(3000);
    }

    @Test
    void firstEntriesHaveALogTime() {
        Simulation simulation = new Simulation(Scenario.createSettings(7));
        SimulatedShard shard = simulation.getShards().getFirst();

        assertThat(simulation.runUntil(() -> shard.getNewestHeader().treeSize() > 0, 1500))
                .isTrue();
        assertThat(shard.getNewestHeader().summary().timeMillis())
                .isCloseTo(shard.getNode(0).getWallClockMillis(), within(1000L));
    }

    @Test
    void liarsShareOneRateForBulkReplies() {
        assertThat(countSnapshotReplies(4)).isLessThan(2 * countSnapshotReplies(1));
    }

    private static int countSnapshotReplies(int requesterCount) {
        Scenario scenario = Scenario.startWithLiars(13, 2);
        SimulatedNode server = scenario.shard.getNode(scenario.getFollower());
        AtomicInteger replyCount = new AtomicInteger();
        scenario.network.setFilter((_, _, message) -> {
            replyCount.addAndGet(message instanceof SnapshotReply ? 1 : 0);
            return true;
        });
        for (int liar : Arrays.copyOf(scenario.settings.liars.toArray(), requesterCount)) {
            scenario.simulation.getLoop().repeat(10, () -> server.receive(liar, new SnapshotRequest(0)));
        }
        scenario.assertStableFor(5000);
        return replyCount.get();
    }

    private static Evidence createEvidence(Scenario scenario, int member) {
        BlockHeader template = scenario.shard.getNewestHeader();
        Signer key = scenario.simulation.getConsortium().getSigningKeys(member).getFirst();
        List<SignedHeader> headers = Stream.of(Handover.NONE, Handover.OPERATOR)
                .map(handover -> new BlockHeader(
                        template.origin(),
                        new Leadership(0, 99, member, 0, 1),
                        1,
                        Hash.ZERO,
                        template.payload(),
                        template.summary(),
                        handover))
                .map(header -> SignedHeader.sign(header, key))
                .toList();
        return new Evidence(headers.getFirst(), headers.getLast());
    }

    /** The term's last block has no child that would reveal it, so only the leader's repeated vote can. */
    @Test
    void lostBlockIsFetchedWhenTheLeadersVoteOvertookItsElection() {
        Scenario scenario = Scenario.start(4);
        int successor = scenario.shard.getNextCandidates(1).toArray()[0];
        Replica replica = scenario.shard.getNode(successor).getReplica();
        scenario.network.setFilter((sender, _, message) ->
                sender != successor || !(message instanceof TermAnnouncement || message instanceof Proposal));
        scenario.handOver();
        scenario.waitUntil(() -> replica.getStatus().term() == 2 && replica.requestHandover(Handover.OPERATOR));
        scenario.runFor(100);

        scenario.network.setFilter(null);

        scenario.waitUntil(() -> replica.getStatus().term() > 2);
        assertThat(replica.getStatus().recentTermChanges().getLast().handover()).isEqualTo(Handover.OPERATOR);
    }

    /** Between the root and the pruned block, the node may hold blocks for which it has no checkpoint. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void refusalsOfAPrunedBlockStillCountAfterTheRootMoves(int uncertifiedBlockCount, boolean usesEscrow) {
        Settings settings = Scenario.createSettings(7);
        settings.retainedBlockCount = 8;
        Scenario scenario = Scenario.start(settings, usesEscrow);
        int follower = scenario.getFollower();
        SimulatedNode node = scenario.shard.getNode(follower);
        long parentHeight = scenario.shard.getNewestHeader().height() + 5;
        long prunedHeight = parentHeight + uncertifiedBlockCount + 1;
        List<Proposal> withheld = new ArrayList<>();
        scenario.filterSignatures((_, recipient, message) -> {
            long height = switch (message) {
                case Proposal proposal -> proposal.header().header().height();
                case PayloadReply reply -> reply.header().header().height();
                default -> 0;
            };
            if (recipient == follower && height == parentHeight && message instanceof Proposal proposal) {
                withheld.add(proposal);
            }
            long certifiedHeight = switch (message) {
                case CheckpointVote vote -> vote.checkpoint().height();
                case RangeMessage reply -> reply.range().last().header().height();
                default -> 0;
            };
            return recipient != follower
                    || !(height == parentHeight
                            || height == prunedHeight
                            || (certifiedHeight > parentHeight && certifiedHeight < prunedHeight)
                            || message instanceof SnapshotReply);
        });
        scenario.runFor(20_000);
        node.receive(scenario.shard.getLeader(), withheld.getFirst());
        scenario.waitUntil(
                () -> node.getReplica().getCheckpointedState().getHeader().height() == parentHeight);
        scenario.runFor(1000);

        scenario.network.setFilter(null);

        scenario.waitUntil(
                () -> node.getReplica().getCheckpointedState().getHeader().height() > parentHeight);
    }

    @Test
    void delayedStatusOfAnEarlierBootDoesNotDeposeTheLeader() {
        Scenario scenario = Scenario.start(4);
        int successor = scenario.shard.getNextCandidates(1).toArray()[0];
        Status delayed = new Status(scenario.shard.getNode(successor).getBootId(), 0, 1, true, 1, 1);
        scenario.shard.crash(successor);
        scenario.shard.start(successor);
        scenario.runFor(2000);
        scenario.handOver();
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().leader() == successor);

        scenario.getFollowers(3)
                .forEach(member -> scenario.shard.getNode(member).receive(successor, delayed));

        scenario.assertStableFor(5000);
    }

    /** Found on real nodes: after a period of slow votes, a shard waited 4.2 s for a leader that sent nothing at all. */
    @Test
    void slowVotesDoNotDelayTheReplacementOfASilentLeader() {
        Scenario scenario = Scenario.start(7);
        scenario.shard.getNodes().forEach(node -> node.setExtraSyncMillis(800));
        scenario.assertStableFor(20_000);
        scenario.shard.heal();
        long term = scenario.getTerm();

        scenario.shard.crash(scenario.shard.getLeader());

        assertThat(scenario.waitUntil(() -> scenario.getTerm() > term)).isLessThan(3000);
    }
}
