package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.message.HeaderOffer;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** P6 for one conflicting header that reaches one witness amid random restarts, snapshots, terms and epochs. */
class LateEvidenceFuzzTest {
    private Random random;
    private Scenario scenario;
    private int liar;
    private int witness;
    private boolean isWitnessIsolated;

    /** The system property {@code seedCount} extends the run. */
    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void conflictingHeaderEndsInABanOfItsSignerOnly(int seed) {
        random = new Random(seed * 7919L);
        Settings settings = Scenario.createSettings(random.nextInt(100) < 50 ? 4 : 7);
        settings.network = NetworkProfile.LAN;
        settings.bundleIntervalMillis = 20;
        settings.retainedBlockCount = 100_000;
        settings.tuning = new Tuning(0, Tuning.DEFAULT.dataChunkPercent(), Tuning.DEFAULT.maxUncodedFanOutBytes(), 100);
        settings.liars = Scenario.findCandidates(settings, 1, 1);
        scenario = new Scenario(settings);
        // A candidate that recovers after term 1 has begun cannot lead it.
        while (!settings.liars.contains(scenario.shard.getLeader())) {
            scenario.handOver();
            scenario.runFor(1000);
        }
        liar = scenario.shard.getLeader();
        witness = scenario.getFollower();
        Signer key = scenario.simulation.getConsortium().getSigningKeys(liar).getFirst();
        isWitnessIsolated = random.nextBoolean();
        scenario.network.isolate(isWitnessIsolated ? MemberSet.of(witness) : MemberSet.EMPTY);
        scenario.runFor(random.nextInt(15_000));
        BlockHeader committed = scenario.shard.getNewestHeader();
        assertThat(committed.leader()).isEqualTo(liar);
        scenario.runFor(200);
        runRandomSteps();

        SignedHeader fork = SignedHeader.sign(createConflictingHeader(committed), key);
        scenario.shard
                .getNode(witness)
                .receive(liar, random.nextBoolean() ? new HeaderOffer(fork) : new HeaderReply(List.of(fork)));
        scenario.runFor(1500);
        runRandomSteps();
        scenario.network.heal();

        scenario.waitUntil(() -> scenario.getStanding(liar).banned());
        scenario.simulation.healAndVerify();
        assertThat(scenario.shard.getNewestHeader().summary().banned()).isEqualTo(MemberSet.of(liar));
    }

    private BlockHeader createConflictingHeader(BlockHeader base) {
        Leadership own = base.leadership();
        Leadership otherBoot = new Leadership(own.epoch(), own.term(), liar, own.bootId() + 1, own.startHeight());
        Leadership otherStart = new Leadership(own.epoch(), own.term(), liar, own.bootId(), base.height() + 2);
        return switch (random.nextInt(5)) {
            case 0 -> createHeader(base, own, base.height(), Handover.NONE);
            case 1 -> createHeader(base, own, base.height() + 1, Handover.NONE);
            case 2 -> createHeader(base, own, own.startHeight(), Handover.CONFIGURATION);
            case 3 -> createHeader(base, otherBoot, base.height() + (1L << random.nextInt(40)), Handover.NONE);
            default -> createHeader(base, otherStart, base.height() + 2 + random.nextInt(1000), Handover.NONE);
        };
    }

    private static BlockHeader createHeader(BlockHeader base, Leadership leadership, long height, Handover handover) {
        return new BlockHeader(base.origin(), leadership, height, Hash.ZERO, base.payload(), base.summary(), handover);
    }

    private void runRandomSteps() {
        for (int stepCount = random.nextInt(5); stepCount > 0; stepCount--) {
            switch (random.nextInt(7)) {
                case 0 -> {
                    scenario.shard.crash(witness);
                    scenario.runFor(random.nextInt(10_000));
                    scenario.shard.start(witness);
                }
                case 1 -> {
                    isWitnessIsolated = !isWitnessIsolated;
                    scenario.network.heal();
                    if (isWitnessIsolated) {
                        scenario.network.isolate(MemberSet.of(witness));
                    }
                }
                case 2 -> {
                    scenario.waitForReceipt();
                    scenario.simulation.rotateKeys(MemberSet.of(liar));
                }
                case 3 -> scenario.restartAll();
                case 4 -> {
                    scenario.waitForReceipt();
                    scenario.handOver();
                }
                default -> scenario.runFor(random.nextInt(15_000));
            }
            scenario.runFor(random.nextInt(2000));
        }
    }
}
