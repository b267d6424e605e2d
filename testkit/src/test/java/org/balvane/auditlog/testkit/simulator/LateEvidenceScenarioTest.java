package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P6 when the two headers of an equivocation never reach one node at about the same time. */
class LateEvidenceScenarioTest {
    /** More than a node keeps in memory of its recent headers. */
    private static final int LONG_DISTANCE_BLOCKS = 600;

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

    private static Scenario startScenario() {
        Settings settings = Scenario.createSettings(7);
        settings.network = NetworkProfile.LAN;
        settings.bundleIntervalMillis = 20;
        settings.retainedBlockCount = 100_000;
        settings.tuning =
                new Tuning(0, Tuning.DEFAULT.dataChunkPercent(), false, Tuning.DEFAULT.maxUncodedFanOutBytes(), 100);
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
