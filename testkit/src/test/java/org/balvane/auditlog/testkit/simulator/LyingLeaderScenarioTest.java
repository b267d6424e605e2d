package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders that try to disable the followers' means of deposing or banning them. */
class LyingLeaderScenarioTest {
    private static final Signature INVALID_SIGNATURE = new Signature(Bytes.wrap(new byte[64]));

    @Test
    void substituteChunkIsRelayedWithTheVerifiedSignature() {
        Scenario scenario = startWithLyingLeader();
        int follower = scenario.getFollower();
        Bytes data = Bytes.wrap(new byte[16]);
        MemoryTree tree = new MemoryTree(Collections.nCopies(3, MerkleHashes.hashLeaf(data)));
        SignedHeader valid = scenario.signOrphanHeader(
                8, new PayloadDescriptor(Hash.ZERO, 3 * data.length(), 3, MerkleProofs.computeRoot(tree, 3)));
        List<SignedHeader> relayedHeaders = new ArrayList<>();
        scenario.network.setFilter((sender, _, message) -> {
            if (sender == follower && message instanceof Chunk chunk) {
                relayedHeaders.add(chunk.header());
            }
            return true;
        });

        sendFromLeader(scenario, new HeaderReply(List.of(valid)));
        SignedHeader invalid = new SignedHeader(valid.header(), INVALID_SIGNATURE);
        // The first follower's own chunk has index 0.
        sendFromLeader(scenario, new Chunk(invalid, 1, MerkleProofs.buildInclusionProof(tree, 1, 3), data));

        assertThat(relayedHeaders).containsOnly(valid);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void mutedLeaderIsBannedForAConflictingHeader(int invalidHeaderCount) {
        Scenario scenario = startWithLyingLeader();
        int leader = scenario.shard.getLeader();
        PayloadDescriptor payload = scenario.shard.getNewestHeader().payload();
        SignedHeader invalid =
                new SignedHeader(scenario.signOrphanHeader(20, payload).header(), INVALID_SIGNATURE);

        for (int count = 0; count < invalidHeaderCount; count++) {
            sendFromLeader(scenario, new HeaderReply(List.of(invalid)));
        }
        sendFromLeader(scenario, new HeaderReply(List.of(scenario.signOrphanHeader(0, payload))));
        scenario.runFor(10_000);

        assertThat(scenario.getStanding(leader).banned())
                .as("the leader is banned")
                .isTrue();
    }

    @Test
    void headersThatClaimLargePayloadsDoNotKeepAStarvingLeader() {
        Scenario scenario = startWithSlowFollower(200);
        PayloadDescriptor payload = new PayloadDescriptor(Hash.ZERO, 8_300_000, 0, Hash.ZERO);
        // The heights differ by 2, so no two headers prove an equivocation.
        for (int heightOffset = 110; heightOffset < 122; heightOffset += 2) {
            sendFromLeader(scenario, new HeaderReply(List.of(scenario.signOrphanHeader(heightOffset, payload))));
        }

        assertThat(measureStarvation(scenario)).as("milliseconds until deposal").isLessThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200, 260, 300, 500, 1000, 3000})
    void slowFollowerDiskDoesNotKeepAStarvingLeader(int extraSyncMillis) {
        Scenario scenario = startWithSlowFollower(extraSyncMillis);
        scenario.shard.getWorkload().addProducer(scenario.shard.getLeader(), 25);

        assertThat(measureStarvation(scenario)).as("milliseconds until deposal").isLessThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {260, 400})
    void liarAndOneCutLinkDoNotDeposeALeaderIfAllDisksAreSlow(int extraSyncMillis) {
        Scenario scenario = Scenario.startWithLiars(4, 3);
        scenario.shard.getNodes().forEach(node -> node.setExtraSyncMillis(extraSyncMillis));
        scenario.assertStableFor(5000);
        MemberSet leader = MemberSet.of(scenario.shard.getLeader());
        MemberSet follower = scenario.getFollowers(1);

        scenario.network.cut(leader, follower);
        scenario.network.cut(follower, leader);
        scenario.shard.setLies(Set.of(Lie.FALSE_SUSPICIONS));

        // Each end of the cut link can complain about the other.
        assertThat(scenario.assertNoElectionFor(30_000)).isLessThanOrEqualTo(2);
    }

    @Test
    void fourteenStallingLeadersAreDeposedWithin10SecondsWithOneSlowDisk() {
        Scenario scenario = Scenario.startWithLiars(45, 2);
        scenario.shard.getNode(scenario.getFollower()).setExtraSyncMillis(30);
        scenario.settings.dropsLotteryTickets = true;

        assertStallEndsWithin10Seconds(scenario);
    }

    @Test
    void fourteenStallingLeadersAreDeposedWithin10SecondsWithSyncsOfUpTo30Millis() {
        Scenario scenario = startWithSlowDisks(30);
        scenario.settings.dropsLotteryTickets = true;

        assertStallEndsWithin10Seconds(scenario);
    }

    /** The hop is then about 100 ms, as with 45 processes on 32 cores. */
    @Test
    void fourteenStallingLeadersAreDeposedWithin10SecondsWithSyncsOfUpTo100Millis() {
        assertStallEndsWithin10Seconds(startWithSlowDisks(100));
    }

    /** As if the liars won every lottery. Each must get the seven hops that an honest leader needs, so together they exceed P8. */
    @Test
    void fourteenStallingLeadersThatAllLeadAreDeposedWithin15SecondsWithSyncsOfUpTo100Millis() {
        Scenario scenario = startWithSlowDisks(100);
        scenario.settings.dropsLotteryTickets = true;
        scenario.settings.properties.remove(Property.P8_QUORUM_RESUMES);

        assertStallEndsWithin(scenario, 15_000);
    }

    /** The successor's quorum needs every honest vote, so lost ones delay its checkpoints. */
    @ParameterizedTest
    @ValueSource(longs = {6, 7})
    void successorOfStallingLeadersKeepsItsTermWhileTheyWithholdVotes(long seed) {
        Settings settings = new Settings(seed, 45);
        settings.network = NetworkProfile.WAN;
        settings.bundleIntervalMillis = 400;
        settings.producerCount = 45;
        settings.maxSyncMillis = 30;
        settings.liars = Scenario.findCandidates(settings, 1, 4).union(Scenario.findCandidates(settings, 30, 10));
        settings.dropsLotteryTickets = true;
        Scenario scenario = new Scenario(settings);
        scenario.runFor(4500);

        scenario.shard.setLies(
                Set.of(Lie.STALL_AFTER_TERM_START, Lie.FALSE_SUSPICIONS, Lie.WITHHOLD_VOTES, Lie.WITHHOLD_RELAYS));

        scenario.waitUntil(() -> scenario.getTerm() >= 5);
        scenario.assertStableFor(4000);
        assertThat(scenario.getTerm()).isEqualTo(5);
    }

    private static Scenario startWithSlowDisks(int maxSyncMillis) {
        Settings settings = Scenario.createSettings(45);
        settings.maxSyncMillis = maxSyncMillis;
        settings.liars = Scenario.findCandidates(settings, 2, settings.getFaultLimit());
        return new Scenario(settings);
    }

    private static void assertStallEndsWithin10Seconds(Scenario scenario) {
        assertStallEndsWithin(scenario, 10_000);
    }

    private static void assertStallEndsWithin(Scenario scenario, long limitMillis) {
        scenario.runFor(2000);
        scenario.shard.setLies(Set.of(Lie.STALL_AFTER_SECOND_BLOCK));
        scenario.handOver();

        long outageMillis = scenario.waitUntil(
                () -> scenario.getTerm() > 1 && !scenario.settings.liars.contains(scenario.shard.getLeader()));

        Scenario.printMeasurement("14 stalling leaders and slow disks, ms", outageMillis);
        assertThat(outageMillis).as("milliseconds until an honest leader").isLessThan(limitMillis);
    }

    private static Scenario startWithLyingLeader() {
        Settings settings = Scenario.createSettings(4);
        settings.network = NetworkProfile.LAN;
        // The first candidate loses its term if it recovers last, so a run without liars shows who will lead.
        settings.liars = MemberSet.of(new Scenario(settings).shard.getLeader());
        Scenario scenario = new Scenario(settings);
        assertThat(settings.liars).containsExactly(scenario.shard.getLeader());
        return scenario;
    }

    private static Scenario startWithSlowFollower(int extraSyncMillis) {
        Scenario scenario = startWithLyingLeader();
        scenario.shard.getNode(scenario.getFollower()).setExtraSyncMillis(extraSyncMillis);
        scenario.assertStableFor(3000);
        return scenario;
    }

    /** Has the leader ignore bundles, records and suspicions. Returns the time until the next term, up to 10 s. */
    private static long measureStarvation(Scenario scenario) {
        int leader = scenario.shard.getLeader();
        scenario.network.setFilter((sender, recipient, message) -> switch (message) {
            case Forward _, Escalation _, RecordOffer _ -> recipient != leader;
            case Suspicion _ -> sender != leader && recipient != leader;
            default -> true;
        });
        long deadlineMillis = scenario.getTimeMillis() + 10_000;
        return scenario.waitUntil(() -> scenario.getTerm() > 1 || scenario.getTimeMillis() >= deadlineMillis);
    }

    private static void sendFromLeader(Scenario scenario, Message message) {
        scenario.shard.getNode(scenario.getFollower()).deliver(scenario.shard.getLeader(), message);
        scenario.runFor(10);
    }
}
