package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.HeaderRequest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.RangeMessage;
import org.balvane.auditlog.consensus.message.RangeReply;
import org.balvane.auditlog.consensus.message.RangeRequest;
import org.balvane.auditlog.consensus.message.SnapshotReply;
import org.balvane.auditlog.consensus.message.SnapshotRequest;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.simulator.checkers.ObjectGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that pulls blocks must not stall a quorum that needs it, nor hold its whole backlog in memory. */
class PullScenarioTest {
    @Test
    void unansweredPullsOfANeededNodeDoNotEndTheTerm() {
        Scenario scenario = Scenario.start(4);
        int[] followers = scenario.getFollowers(2).toArray();
        scenario.shard.crash(followers[1]);
        long lostHeight = scenario.shard.getNewestHeader().height() + 3;
        AtomicInteger replyCount = new AtomicInteger();
        scenario.network.setFilter((_, recipient, message) -> switch (message) {
            case Proposal proposal ->
                recipient != followers[0] || proposal.header().header().height() != lostHeight;
            case PayloadReply _ -> replyCount.incrementAndGet() > 5;
            default -> true;
        });

        scenario.assertStableFor(4000);

        assertThat(replyCount).hasValueGreaterThan(5);
        assertThat(scenario.shard.getNewestHeader().height()).isGreaterThan(lostHeight);
    }

    @Test
    void lostRepliesDoNotRaiseTheTimeoutOfLaterPulls() {
        Settings settings = Scenario.createSettings(4);
        settings.bundleIntervalMillis = 60;
        Scenario scenario = new Scenario(settings);
        int[] followers = scenario.getFollowers(2).toArray();
        long lastLostHeight = scenario.shard.getNewestHeader().height() + 25;
        scenario.network.setFilter((_, recipient, message) ->
                recipient != followers[0] || !(message instanceof Proposal || message instanceof PayloadReply));
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().height() > lastLostHeight + 5);
        scenario.network.setFilter((_, _, message) -> !(message instanceof PayloadReply reply
                && reply.header().header().height() == lastLostHeight));
        scenario.runFor(1000);

        scenario.network.setFilter(null);
        scenario.shard.crash(followers[1]);

        scenario.assertStableFor(3000);
    }

    @Test
    void lostSnapshotOfANeededNodeDoesNotEndTheTerm() {
        Settings settings = Scenario.createSettings(4);
        settings.bundleIntervalMillis = 60;
        settings.retainedBlockCount = 8;
        Scenario scenario = new Scenario(settings);
        int[] followers = scenario.getFollowers(2).toArray();
        scenario.network.isolate(MemberSet.of(followers[0]));
        scenario.runFor(5000);
        AtomicInteger replyCount = new AtomicInteger();
        scenario.network.setFilter(
                (_, _, message) -> !(message instanceof SnapshotReply) || replyCount.incrementAndGet() > 1);
        scenario.network.heal();
        scenario.waitUntil(() -> replyCount.get() > 0);

        scenario.shard.crash(followers[1]);

        scenario.assertStableFor(3000);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
    void nodesStuckAtOneRootDoNotAskEachOtherForASnapshot(int seed, boolean usesEscrow) {
        Settings settings = new Settings(seed, 16);
        settings.network = NetworkProfile.WAN;
        settings.bundleIntervalMillis = 60;
        settings.retainedBlockCount = 8;
        Scenario scenario = Scenario.start(settings, usesEscrow);
        MemberSet stuck = scenario.getFollowers(5);
        // They commit a few blocks above their root, but get no checkpoint for them.
        scenario.filterSignatures((_, recipient, message) -> switch (message) {
            case CheckpointVote _, RangeMessage _ -> !stuck.contains(recipient);
            default -> true;
        });
        scenario.runFor(200);
        scenario.network.isolate(stuck);
        scenario.runFor(2000);
        long height = scenario.shard.getNewestHeader().height();

        scenario.shard.heal();
        scenario.runFor(1000);

        assertThat(scenario.shard.getNodes())
                .allMatch(node ->
                        node.getReplica().getCheckpointedState().getHeader().height() >= height);
    }

    @Test
    void shortBacklogIsPulledAsPacedPayloadsAndNotAsChunks() {
        Settings settings = Scenario.createSettings(7);
        settings.tuning = Scenario.CODING_EVERY_BLOCK;
        settings.bundleIntervalMillis = 50;
        Scenario scenario = new Scenario(settings);
        int follower = scenario.getFollower();
        scenario.network.isolate(MemberSet.of(follower));
        scenario.runFor(4000);
        long backlogHeight = scenario.shard.getNewestHeader().height();
        AtomicInteger chunkCount = new AtomicInteger();
        scenario.network.setFilter((_, recipient, message) -> {
            if (recipient == follower && message instanceof ChunkReply reply && reply.height() <= backlogHeight) {
                chunkCount.incrementAndGet();
            }
            return true;
        });

        scenario.network.heal();
        scenario.waitUntil(() -> scenario.shard
                        .getNode(follower)
                        .getReplica()
                        .getCheckpointedState()
                        .getHeader()
                        .height()
                >= backlogHeight);

        assertThat(chunkCount).hasValueLessThan(10);
    }

    @Test
    void neededNodeFetchesALongBacklogPastSilentLiars() {
        Settings settings = Scenario.createSettings(16);
        settings.producerCount = 4;
        settings.bundleIntervalMillis = 10;
        settings.retainedBlockCount = 10_000;
        settings.liars = Scenario.findCandidates(settings, 2, settings.getFaultLimit());
        Scenario scenario = new Scenario(settings);
        int follower = scenario.getFollower();
        scenario.shard.crash(follower);
        scenario.runFor(25_000);

        scenario.shard.start(follower);
        scenario.shard.setLies(Set.of(Lie.SILENCE));

        assertThat(scenario.waitForReceipt()).isLessThan(6000);
    }

    /** The block reaches no follower, and none can repair it from chunks. */
    @Test
    void followersDoNotAllFetchALargeBlockFromItsOnlyHolder() {
        Settings settings = Scenario.createSettings(25);
        settings.maxEntryBytes = Limits.MAX_ENTRY_BYTES;
        settings.tuning = new Tuning(0, 64, Integer.MAX_VALUE, Tuning.DEFAULT.snapshotLagBlocks());
        Scenario scenario = new Scenario(settings);
        int leader = scenario.shard.getLeader();
        AtomicLong lostHeight = new AtomicLong(Long.MAX_VALUE);
        Set<Integer> requesters = new HashSet<>();
        scenario.network.setFilter((sender, recipient, message) -> {
            if (message instanceof Proposal proposal && proposal.payload().length() > 100_000) {
                long height = proposal.header().header().height();
                return height != lostHeight.accumulateAndGet(height, Math::min);
            }
            if (recipient == leader
                    && message instanceof PayloadRequest request
                    && request.height() == lostHeight.get()) {
                requesters.add(sender);
            }
            return true;
        });

        scenario.assertStableFor(3000);

        assertThat(scenario.shard.getNewestHeader().height()).isGreaterThan(lostHeight.get());
        assertThat(requesters).hasSizeBetween(1, 12);
    }

    @Test
    void headerThatAFormerLeaderInventedIsNotRequestedForEver() {
        Scenario scenario = Scenario.startWithLiars(4, 1);
        int liar = scenario.shard.getLeader();
        BlockHeader newest = scenario.shard.getNewestHeader();
        BlockId invented = new BlockId(0, newest.term(), newest.height() + 100, Hash.ZERO);
        Signer key = scenario.simulation.getConsortium().getSigningKeys(liar).getFirst();
        AtomicInteger requestCount = new AtomicInteger();
        scenario.network.setFilter((_, _, message) -> {
            requestCount.addAndGet(
                    message instanceof HeaderRequest request && request.hash().equals(Hash.ZERO) ? 1 : 0);
            return true;
        });
        scenario.shard
                .getNode(scenario.getFollower())
                .receive(liar, new Prepare(invented, key.sign(invented.getPrepareMessage(newest.origin()))));
        scenario.handOver();
        scenario.runFor(2000);
        assertThat(requestCount.getAndSet(0)).isPositive();

        scenario.runFor(2000);

        assertThat(requestCount).hasValue(0);
    }

    @Test
    void peerThatAnswersAtOnceWithOneBlockRangesIsNotPreferred() {
        Settings settings = Scenario.createSettings(4);
        settings.bundleIntervalMillis = 20;
        Scenario scenario = new Scenario(settings);
        int[] followers = scenario.getFollowers(2).toArray();
        scenario.shard.crash(followers[0]);
        scenario.runFor(8000);
        MemberSet.ofAll(4)
                .subtract(MemberSet.of(followers))
                .forEach(member -> scenario.network.setExtraDelayMillis(member, 100));
        AtomicInteger shortRangeCount = new AtomicInteger();
        AtomicInteger avoidableCount = new AtomicInteger();
        scenario.network.setFilter((sender, recipient, message) -> {
            if (recipient != followers[1] || !(message instanceof RangeRequest request)) {
                return true;
            }
            CertifiedRange range = scenario.shard.getDisk(recipient).readHeaders(request.firstHeight(), 1);
            if (range != null
                    && request.firstHeight() < scenario.shard.getNewestHeader().height() - 100) {
                shortRangeCount.incrementAndGet();
                // Until the delayed peers are heard, the requester has no other source.
                avoidableCount.addAndGet(
                        scenario.getStatus(sender).reachablePeers().size() == 3 ? 1 : 0);
                scenario.simulation
                        .getLoop()
                        .schedule(20, () -> scenario.shard.getNode(sender).receive(recipient, new RangeReply(range)));
            }
            return false;
        });

        scenario.shard.start(followers[0]);
        scenario.runFor(5000);

        assertThat(shortRangeCount).hasPositiveValue();
        assertThat(avoidableCount).hasValueLessThanOrEqualTo(5);
    }

    @Test
    void secondRequestForAnUncommittedBlockGoesToItsLeader() {
        Scenario scenario = Scenario.start(16);
        int leader = scenario.shard.getLeader();
        MemberSet claimants = scenario.getFollowers(5);
        long lostHeight = scenario.shard.getNewestHeader().height() + 3;
        Map<Integer, List<Integer>> sourcesByRequester = new HashMap<>();
        scenario.network.setFilter((sender, recipient, message) -> switch (message) {
            case Proposal proposal ->
                claimants.contains(recipient) || proposal.header().header().height() != lostHeight;
            case PayloadRequest request
            when request.height() == lostHeight ->
                !sourcesByRequester
                        .computeIfAbsent(sender, _ -> new ArrayList<>())
                        .add(recipient);
            default -> true;
        });

        scenario.waitUntil(() -> sourcesByRequester.values().stream()
                        .filter(sources -> sources.size() >= 2)
                        .count()
                == 10);

        assertThat(sourcesByRequester.values())
                .allMatch(sources -> sources.subList(0, 2).contains(leader));
    }

    /** Headers that were fetched backwards have no checkpoint between them, so all their payloads would stay in memory. */
    @Test
    void payloadsBeyondTheMemoryBudgetWaitForARange() {
        Settings settings = Scenario.createSettings(4);
        settings.network = NetworkProfile.LAN;
        settings.bundleIntervalMillis = 5;
        settings.maxEntryBytes = Limits.MAX_ENTRY_BYTES - 1024;
        Scenario scenario = new Scenario(settings);
        SimulatedNode node = scenario.shard.getNode(scenario.getFollowers(3).toArray()[2]);
        scenario.network.setFilter((_, recipient, _) -> recipient != node.getMember());
        scenario.runFor(900);
        TreeMap<Long, Integer> lengthByHeight = new TreeMap<>();
        AtomicLong maxHeldBytes = new AtomicLong();
        scenario.network.setFilter((_, recipient, message) -> {
            if (recipient == node.getMember() && message instanceof PayloadReply reply) {
                lengthByHeight.put(
                        reply.header().header().height(), reply.payload().length());
                lengthByHeight
                        .headMap(node.getCheckpointedHeader().height(), true)
                        .clear();
                maxHeldBytes.accumulateAndGet(
                        lengthByHeight.values().stream()
                                .mapToLong(Integer::longValue)
                                .sum(),
                        Math::max);
            }
            return true;
        });
        node.setExtraSyncMillis(500);

        scenario.runFor(400);

        assertThat(maxHeldBytes).hasValueBetween(16L << 20, 24L << 20);
    }

    @Test
    void healthyShardRequestsNoRangeOrSnapshot() {
        Settings settings = Scenario.createSettings(7);
        settings.network = new NetworkProfile(false, 8, 0, true, 0, 0, 0);
        settings.bundleIntervalMillis = 10;
        Scenario scenario = new Scenario(settings);
        List<Message> requests = new ArrayList<>();
        scenario.network.setFilter((_, _, message) -> switch (message) {
            case RangeRequest _, SnapshotRequest _ -> requests.add(message);
            default -> true;
        });

        scenario.runFor(5000);

        assertThat(requests).isEmpty();
    }

    @Test
    void nodeWithASlowDiskHoldsFewBlocksOfItsBacklog() {
        Settings settings = Scenario.createSettings(4);
        settings.network = NetworkProfile.LAN;
        settings.producerCount = 3;
        settings.bundleIntervalMillis = 3;
        settings.tuning = Scenario.createFixedIntervalTuning(2);
        Scenario scenario = new Scenario(settings);
        int follower = scenario.getFollower();
        scenario.shard.crash(follower);
        long crashHeight = scenario.shard.getNewestHeader().height();
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().height() > crashHeight + 800);
        scenario.shard.start(follower);
        scenario.shard.getNode(follower).setExtraSyncMillis(3000);

        scenario.runFor(2000);

        assertThat(ObjectGraph.countObjects(scenario.shard.getNode(follower).getReplica()))
                .isLessThan(25_000);
        scenario.shard.heal();
        scenario.waitUntil(() -> scenario.getStatus(follower).available());
    }
}
