package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.HeaderOffer;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P6 when the two headers of an equivocation never reach one node at about the same time. */
class LateEvidenceScenarioTest {
    /** More than a node keeps in memory of its recent headers. */
    private static final int LONG_DISTANCE_BLOCKS = 600;

    /** More than the 1,792 that a node of seven can queue. */
    private static final int FLOOD_HEADER_COUNT = 2000;

    /** Authentic headers that conflict neither with the log nor with each other. */
    enum Flood {
        FUTURE_TERMS,
        FUTURE_HEIGHTS,
        ENDED_EPOCH
    }

    private final Scenario scenario = startScenario();
    private final int liar = scenario.shard.getLeader();
    private final Signer key =
            scenario.simulation.getConsortium().getSigningKeys(liar).getFirst();
    private final int witness = scenario.getFollower();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void witnessThatReturnsBySnapshotConvictsTheLeader(int restartCount) {
        scenario.network.isolate(MemberSet.of(witness));
        sendHeader(witness, forkHeader(scenario.shard.getNewestHeader(), 10));
        for (int count = 0; count < restartCount; count++) {
            restartNode(witness);
        }
        waitForLongDistance();

        scenario.network.heal();

        assertLiarIsBanned();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void headerThatArrivesLongAfterItsTermConvictsTheLeader(boolean rotatesKeys) {
        BlockHeader fork = forkHeader(scenario.shard.getNewestHeader(), 0);
        scenario.handOver();
        if (rotatesKeys) {
            scenario.simulation.rotateKeys(MemberSet.of(liar));
        }
        waitForLongDistance();

        sendHeader(witness, fork);

        assertLiarIsBanned();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatPassesABanBySnapshotObtainsItsProof(boolean isDiskWiped) {
        int absent = scenario.getFollowers(2).toArray()[1];
        scenario.shard.crash(absent);
        sendHeader(witness, forkHeader(scenario.shard.getNewestHeader(), 0));
        scenario.waitUntil(() -> scenario.getStanding(liar).banned());
        scenario.simulation.rotateKeys(MemberSet.of(liar));
        waitForLongDistance();
        if (isDiskWiped) {
            scenario.shard.wipeDisk(absent);
        }

        scenario.shard.start(absent);
        scenario.waitUntil(() -> scenario.getStatus(absent).available());
        scenario.runFor(5000);
        restartNode(absent);

        assertThat(scenario.getStatus(absent).evidence())
                .extracting(Evidence::getAccused)
                .containsExactly(liar);
    }

    @Test
    void headerFarAboveAHandoverConvictsTheLeader() {
        BlockHeader fork = forkHeader(scenario.shard.getNewestHeader(), 77);
        scenario.handOver();
        waitForLongDistance();

        sendHeader(witness, fork);

        assertLiarIsBanned();
    }

    @Test
    void uncommittedHeadersOfWitnessesThatNeverRunTogetherConvictTheLeader() {
        int secondWitness = scenario.getFollowers(2).toArray()[1];
        BlockHeader root = scenario.shard.getNewestHeader();
        scenario.network.isolate(MemberSet.of(secondWitness));
        scenario.shard.crash(liar);
        sendHeader(witness, forkHeader(root, 30));
        sendHeader(secondWitness, forkHeader(root, 31));
        scenario.runFor(1500);
        scenario.shard.crash(secondWitness);
        waitForLongDistance();
        assertThat(scenario.getStanding(liar).banned()).isFalse();

        scenario.shard.crash(witness);
        scenario.network.heal();
        scenario.shard.start(secondWitness);

        assertLiarIsBanned();
    }

    @Test
    void headersOfTermsThatTheSignerNeverLedDoNotDisplaceAProposedOne() {
        BlockHeader root = scenario.shard.getNewestHeader();
        scenario.network.isolate(MemberSet.of(witness));
        for (int index = 0; index < 1000; index++) {
            if (index == 500) {
                sendHeader(witness, forkHeader(root, 10));
            }
            Leadership leadership = new Leadership(0, 1000 + index, liar, 0, 1);
            sendHeader(
                    witness,
                    new BlockHeader(
                            root.origin(), leadership, 1, Hash.ZERO, root.payload(), root.summary(), Handover.NONE));
        }
        restartNode(witness);
        waitForLongDistance();

        scenario.network.heal();

        assertLiarIsBanned();
    }

    /** Each kind has more headers than a node can hold, before and after the conflicting one. */
    @ParameterizedTest
    @CsvSource({"FUTURE_TERMS,0", "FUTURE_HEIGHTS,0", "ENDED_EPOCH,0", "FUTURE_TERMS,10000", "ENDED_EPOCH,10000"})
    void lateHeaderConvictsASignerThatFloodsEveryNode(Flood flood, int delayMillis) {
        BlockHeader root = scenario.shard.getNewestHeader();
        if (flood == Flood.ENDED_EPOCH) {
            scenario.simulation.rotateKeys(MemberSet.of(witness));
        } else {
            scenario.handOver();
        }
        waitForLongDistance();
        scenario.getFollowers(5).with(witness).forEach(member -> sendFlood(member, flood, root, 0));
        scenario.runFor(delayMillis);

        sendHeader(witness, forkHeader(root, 0));
        sendFlood(witness, flood, root, FLOOD_HEADER_COUNT);

        assertLiarIsBanned();
    }

    @Test
    void floodOfARestartedNodeDoesNotDisplaceAnotherSendersHeader() {
        BlockHeader root = scenario.shard.getNewestHeader();
        scenario.simulation.rotateKeys(MemberSet.of(witness));
        waitForLongDistance();
        restartNode(witness);
        int relay = scenario.getFollowers(2).without(witness).toArray()[0];

        sendFlood(witness, Flood.ENDED_EPOCH, root, 0);
        scenario.shard.getNode(witness).receive(relay, new HeaderOffer(SignedHeader.sign(forkHeader(root, 0), key)));
        sendFlood(witness, Flood.ENDED_EPOCH, root, FLOOD_HEADER_COUNT);

        assertLiarIsBanned();
    }

    @Test
    void lateHeaderAmongReplaysOfCommittedOnesConvictsTheLeader() {
        waitForLongDistance();
        BlockHeader root = scenario.shard.getNewestHeader();
        List<BlockHeader> replays = scenario.shard.getDisk(witness).getCommittedBlocks().stream()
                .map(Block::header)
                .filter(header -> header.height() % 2 == 0 && header.height() < root.height() - 1)
                .toList();
        scenario.handOver();
        waitForLongDistance();

        assertThat(replays).hasSizeGreaterThan(256);
        replays.forEach(header -> sendHeader(witness, header));
        sendHeader(witness, forkHeader(root, 0));

        assertLiarIsBanned();
    }

    @ParameterizedTest
    @EnumSource(names = {"FUTURE_TERMS", "FUTURE_HEIGHTS"})
    void floodedWitnessThatMissesTheWholeTermConvictsTheLeader(Flood flood) {
        BlockHeader root = scenario.shard.getNewestHeader();
        scenario.network.isolate(MemberSet.of(witness));
        waitForLongDistance();
        // Above the witness's horizon, so it does not count as proposed.
        BlockHeader fork = forkHeader(scenario.shard.getNewestHeader(), 0);
        sendFlood(witness, flood, root, 0);
        sendHeader(witness, fork);
        sendFlood(witness, flood, root, FLOOD_HEADER_COUNT);
        restartNode(witness);
        scenario.handOver();
        waitForLongDistance();

        scenario.network.heal();

        assertLiarIsBanned();
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void headerOfAnEpochThatTheWitnessHasNotReachedConvictsItsSigner(boolean restarts, boolean isFlooded) {
        scenario.network.isolate(MemberSet.of(witness));
        int other = scenario.getFollowers(2).without(witness).toArray()[0];
        scenario.simulation.rotateKeys(MemberSet.of(other));
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 1);
        BlockHeader root = scenario.shard.getNewestHeader();
        BlockHeader first = createUnelectedHeader(root, 1, 999, 1);
        sendHeader(other, createUnelectedHeader(root, 1, 999, 2));

        Signer wrongKey =
                scenario.simulation.getConsortium().getSigningKeys(other).getFirst();
        scenario.shard.getNode(witness).receive(liar, new HeaderOffer(SignedHeader.sign(first, wrongKey)));
        sendHeader(witness, first);
        for (int index = 0; isFlooded && index < FLOOD_HEADER_COUNT; index++) {
            sendHeader(witness, createUnelectedHeader(root, 1 + index % 5, 1000 + index, 1));
        }
        if (restarts) {
            restartNode(witness);
        }
        scenario.simulation.rotateKeys(MemberSet.of(other));
        waitForLongDistance();
        assertThat(scenario.getStanding(liar).banned()).isFalse();

        scenario.network.heal();

        assertLiarIsBanned();
    }

    @Test
    void twoLateUncommittedHeadersConvictASignerThatSentManyOthers() {
        BlockHeader root = scenario.shard.getNewestHeader();
        scenario.simulation.rotateKeys(MemberSet.of(witness));
        waitForLongDistance();

        for (int index = 0; index < 1000; index++) {
            sendHeader(witness, createUnelectedHeader(root, 1000 + index, 1));
            if (index == 500) {
                sendHeader(witness, createUnelectedHeader(root, 999, 1));
            }
        }
        sendHeader(witness, createUnelectedHeader(root, 999, 2));

        assertLiarIsBanned();
    }

    /** The witness lacks the committed block, so only a repeated offer brings the two headers together. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostOfferIsRepeatedWhileTheSignerKeepsSendingOtherHeaders(boolean isRelayed) {
        scenario.network.isolate(MemberSet.of(witness));
        waitForLongDistance();
        BlockHeader root = scenario.shard.getNewestHeader();
        BlockHeader fork = forkHeader(root, 0);
        scenario.simulation.rotateKeys(MemberSet.of(liar));
        waitForLongDistance();
        AtomicBoolean isOfferLost = new AtomicBoolean();
        scenario.network.setFilter((_, _, message) -> {
            boolean isForkOffer = message instanceof HeaderOffer offer
                    && offer.header().header().equals(fork);
            isOfferLost.compareAndSet(false, isForkOffer);
            return !isForkOffer;
        });
        scenario.network.heal();
        long height = scenario.shard.getNewestHeader().height();
        scenario.waitUntil(() -> scenario.getStatus(witness).recovered()
                && scenario.shard
                                .getNode(witness)
                                .getReplica()
                                .getCheckpointedState()
                                .getHeader()
                                .height()
                        > height);
        int sender = isRelayed ? scenario.getFollowers(2).without(witness).toArray()[0] : liar;
        scenario.shard.getNode(witness).receive(sender, new HeaderOffer(SignedHeader.sign(fork, key)));
        scenario.waitUntil(isOfferLost::get);
        if (isRelayed) {
            sendFlood(witness, Flood.ENDED_EPOCH, root, 0);
        }
        scenario.runFor(100);
        scenario.network.setFilter(null);

        for (int index = 0; index < 40; index++) {
            sendHeader(witness, createUnelectedHeader(root, 10_000 + index, 1));
            scenario.runFor(250);
        }

        assertThat(scenario.getStanding(liar).banned()).isTrue();
        assertLiarIsBanned();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 400})
    void headerSurvivesACrashAfterOneTickAndOneSync(int distanceBlocks) {
        scenario.network.isolate(MemberSet.of(witness));
        sendHeader(witness, forkHeader(scenario.shard.getNewestHeader(), distanceBlocks));
        scenario.runFor(Context.TICK_MILLIS + scenario.settings.maxSyncMillis + 1);
        scenario.shard.crash(witness);
        waitForLongDistance();

        scenario.network.heal();
        scenario.shard.start(witness);

        assertLiarIsBanned();
    }

    @Test
    void headerWithoutAVoteIsWrittenOnceItsChunksAreOverdue() {
        scenario.network.isolate(MemberSet.of(witness));
        BlockHeader orphan = forkHeader(scenario.shard.getNewestHeader(), 10);
        BlockHeader child = createCodedChild(orphan);
        sendHeader(witness, orphan);
        sendHeader(witness, child);

        // The retransmission time is a little over two ticks here.
        scenario.runFor(5 * Context.TICK_MILLIS + scenario.settings.maxSyncMillis);

        assertThat(scenario.shard.getDisk(witness).getRetainedHeaders().proposed())
                .map(SignedHeader::header)
                .contains(child);
    }

    @Test
    void headerSurvivesACrashAtItsEarlyVote() {
        long lastHeight = scenario.shard.getNewestHeader().height() + 10;
        AtomicBoolean hasVoted = new AtomicBoolean();
        scenario.network.setFilter((sender, recipient, message) -> {
            if (sender == witness
                    && message instanceof EarlyPrepare vote
                    && vote.block().height() > lastHeight) {
                hasVoted.set(true);
            }
            boolean isEarlierProposal = message instanceof Proposal proposal
                    && proposal.header().header().height() <= lastHeight;
            return sender != witness && (recipient != witness || isEarlierProposal);
        });
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().height() > lastHeight + 10);
        BlockHeader fork = createCodedChild(scenario.shard.getDisk(liar).getCommittedBlocks().stream()
                .map(Block::header)
                .filter(header -> header.height() == lastHeight)
                .findFirst()
                .orElseThrow());

        sendHeader(witness, fork);
        scenario.waitUntil(hasVoted::get);
        scenario.shard.crash(witness);

        assertThat(scenario.shard.getDisk(witness).getRetainedHeaders().proposed())
                .noneMatch(signed -> signed.header().equals(fork));
        waitForLongDistance();
        scenario.network.setFilter(null);
        scenario.shard.start(witness);
        assertLiarIsBanned();
    }

    @Test
    void honestTrafficWritesAndOffersNoHeader() {
        scenario.network.setFilter((_, _, message) -> {
            assertThat(message).isNotInstanceOf(HeaderOffer.class);
            return true;
        });

        for (int count = 0; count < 1000; count++) {
            scenario.runFor(10);
            assertThat(MemberSet.ofAll(7))
                    .allMatch(member ->
                            scenario.shard.getDisk(member).getRetainedHeaders().equals(RetainedHeaders.EMPTY));
        }
    }

    @Test
    void lostProposalsCauseNoHeaderWrite() {
        scenario.network.setFilter((_, recipient, message) -> !(recipient == witness
                && message instanceof Proposal proposal
                && proposal.header().header().height() % 10 == 0));

        for (int count = 0; count < 1000; count++) {
            scenario.runFor(10);
            assertThat(scenario.shard.getDisk(witness).getRetainedHeaders()).isEqualTo(RetainedHeaders.EMPTY);
        }
    }

    /** Three earlier terms leave more uncommitted proposals than a node keeps for one signer. */
    @ParameterizedTest
    @CsvSource({"0,false", "0,true", "3,false", "3,true"})
    void floodsDisplaceNoProposalOfTheCurrentTerm(int earlierTermCount, boolean hasTwoWitnesses) {
        while (scenario.getTerm() == 1 || scenario.shard.getLeader() != liar) {
            long term = scenario.getTerm();
            assertThat(term).isLessThan(20);
            scenario.handOver();
            scenario.waitUntil(() -> scenario.getTerm() > term);
            scenario.runFor(1000);
        }
        storeEarlierProposals(earlierTermCount);
        int secondWitness =
                hasTwoWitnesses ? scenario.getFollowers(2).without(witness).toArray()[0] : witness;
        MemberSet witnesses = MemberSet.of(witness).with(secondWitness);
        BlockHeader root = scenario.shard.getNewestHeader();
        scenario.shard.crash(liar);
        List<BlockHeader> proposals = fillVotingWindow(root);
        proposals.forEach(header -> sendHeader(witness, header));
        assertThat(scenario.getStanding(liar).banned()).isFalse();

        for (int member : witnesses) {
            sendFlood(member, Flood.FUTURE_TERMS, root, 0);
            sendFlood(member, Flood.FUTURE_HEIGHTS, root, 0);
        }
        sendHeader(secondWitness, forkHeader(proposals.getLast(), 0));

        scenario.waitUntil(() -> scenario.getStanding(liar).banned());
        assertThat(scenario.getStatus(witness).evidence())
                .singleElement()
                .satisfies(
                        evidence -> assertThat(evidence.first().header().term()).isEqualTo(root.term()));
    }

    @Test
    void headerThatConflictsWithABlockThatAllNodesHavePrunedConvictsTheLeader() {
        scenario.settings.retainedBlockCount = 8;
        BlockHeader fork = forkHeader(scenario.shard.getNewestHeader(), 0);
        waitForLongDistance();

        sendHeader(witness, fork);

        assertLiarIsBannedAfter10Seconds();
    }

    /** The member runs honestly. It counts as a liar because another party has its key. */
    @Test
    void stolenRetiredKeyCostsItsMemberOnlyLeadership() {
        BlockHeader root = scenario.shard.getNewestHeader();
        scenario.simulation.rotateKeys(MemberSet.of(liar));
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 1);
        int thief = scenario.getFollowers(2).without(witness).toArray()[0];
        for (long bootId = 1; bootId <= 2; bootId++) {
            SignedHeader forged = SignedHeader.sign(createUnelectedHeader(root, 999, bootId), key);
            scenario.shard.getNode(witness).receive(thief, new HeaderOffer(forged));
        }
        assertLiarIsBanned();

        scenario.getFollowers(2).forEach(scenario.shard::crash);
        assertThat(scenario.waitForReceipt())
                .as("the wait of a quorum that needs the banned member")
                .isLessThan(10_000);
        assertThat(scenario.read(liar)).isTrue();
    }

    /** Returns a chain of headers that almost reaches the end of the voting window above {@code root}. */
    private static List<BlockHeader> fillVotingWindow(BlockHeader root) {
        return Stream.iterate(forkHeader(root, 20), LateEvidenceScenarioTest::createCodedChild)
                .limit(CertifiedHead.VOTE_WINDOW_BLOCKS - 25)
                .toList();
    }

    /** Restarts the witness with the uncommitted proposals that the liar could have left in {@code termCount} terms. */
    private void storeEarlierProposals(int termCount) {
        BlockHeader root = scenario.shard.getNewestHeader();
        List<SignedHeader> proposals = IntStream.range(0, termCount)
                .mapToObj(index -> fillVotingWindow(createUnelectedHeader(root, 2 + index, 1)))
                .flatMap(List::stream)
                .map(header -> SignedHeader.sign(header, key))
                .toList();
        scenario.shard.crash(witness);
        scenario.shard.getDisk(witness).writeRetainedHeaders(new RetainedHeaders(proposals, List.of(), List.of()));
        scenario.shard.start(witness);
        scenario.waitUntil(() -> scenario.getStatus(witness).available());
    }

    private void assertLiarIsBannedAfter10Seconds() {
        scenario.runFor(10_000);
        assertThat(scenario.getStanding(liar).banned()).as("the liar is banned").isTrue();
    }

    private void sendFlood(int recipient, Flood flood, BlockHeader base, int firstIndex) {
        for (int index = firstIndex; index < firstIndex + FLOOD_HEADER_COUNT; index++) {
            sendHeader(
                    recipient,
                    flood == Flood.FUTURE_HEIGHTS
                            ? forkHeader(createUnelectedHeader(base, 1000, 1), 1_000_000 + 2 * index)
                            : createUnelectedHeader(base, 1000 + index, 1));
        }
    }

    /** Returns the first header of a term that the liar never led. Two with different {@code bootId} conflict. */
    private BlockHeader createUnelectedHeader(BlockHeader base, long term, long bootId) {
        return createUnelectedHeader(base, 0, term, bootId);
    }

    private BlockHeader createUnelectedHeader(BlockHeader base, int epoch, long term, long bootId) {
        return new BlockHeader(
                base.origin(),
                new Leadership(epoch, term, liar, bootId, 1),
                1,
                Hash.ZERO,
                base.payload(),
                base.summary(),
                Handover.NONE);
    }

    /** Returns a header that extends {@code parent} and whose chunks never arrive. */
    private static BlockHeader createCodedChild(BlockHeader parent) {
        return new BlockHeader(
                parent.origin(),
                parent.leadership(),
                parent.height() + 1,
                parent.computeHash(),
                new PayloadDescriptor(Hash.ZERO, 10_000, 4, Hash.ZERO),
                parent.summary(),
                Handover.NONE);
    }

    private static Scenario startScenario() {
        Settings settings = Scenario.createSettings(7);
        settings.network = NetworkProfile.LAN;
        settings.bundleIntervalMillis = 20;
        settings.retainedBlockCount = 100_000;
        settings.tuning = new Tuning(0, Tuning.DEFAULT.dataChunkPercent(), Tuning.DEFAULT.maxUncodedFanOutBytes(), 100);
        settings.liars = Scenario.findCandidates(settings, 1, 1);
        return new Scenario(settings);
    }

    /** Returns a header of the same term, {@code distanceBlocks} above {@code base}, that has no parent. */
    private static BlockHeader forkHeader(BlockHeader base, int distanceBlocks) {
        return new BlockHeader(
                base.origin(),
                base.leadership(),
                base.height() + distanceBlocks,
                Hash.ZERO,
                base.payload(),
                base.summary(),
                Handover.NONE);
    }

    private void sendHeader(int recipient, BlockHeader header) {
        scenario.shard.getNode(recipient).receive(liar, new HeaderReply(List.of(SignedHeader.sign(header, key))));
    }

    private void restartNode(int member) {
        scenario.runFor(1500);
        scenario.shard.crash(member);
        scenario.shard.start(member);
    }

    private void waitForLongDistance() {
        long targetHeight = scenario.shard.getNewestHeader().height() + LONG_DISTANCE_BLOCKS;
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().height() > targetHeight);
    }

    private void assertLiarIsBanned() {
        assertThat(scenario.waitUntil(() -> scenario.getStanding(liar).banned()))
                .isLessThan(10_000);
        scenario.simulation.healAndVerify();
        assertThat(scenario.shard.getLeader()).isNotEqualTo(liar);
    }
}
