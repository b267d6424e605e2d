package org.balvane.auditlog.testkit.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.RandomChoices;

/** The run that one seed defines: random settings, random faults, sometimes a bare quorum, then healing. */
public final class RandomRun {
    private static final int BARE_QUORUM_TIMEOUT_MILLIS = 12_000;

    private static final int HEAVY_LOAD_ODDS = 200;

    private RandomRun() {}

    /** Draws the settings of {@code seed}. A {@code memberCount} or {@code shardCount} of 0 is drawn too. */
    public static Settings drawSettings(long seed, int memberCount, int shardCount) {
        // A second process of member m has endpoint n + m, and a MemberSet holds 128 endpoints.
        FormatException.checkRange("memberCount", memberCount, 0, 64);
        RandomGenerator random = new SplittableRandom(seed).split();
        int drawnMemberCount = drawMemberCount(random);
        Settings settings = new Settings(seed, memberCount == 0 ? drawnMemberCount : memberCount);
        int drawnShardCount = random.nextInt(25) == 0 && settings.memberCount <= 7 ? 2 : 1;
        settings.shardCount = shardCount == 0 ? drawnShardCount : shardCount;
        settings.network = RandomChoices.choose(
                random,
                List.of(
                        NetworkProfile.LAN,
                        new NetworkProfile(false, 20, 0, true, 0.01, 0, 0),
                        NetworkProfile.WAN.withBandwidth(0),
                        NetworkProfile.WAN));
        settings.encodesMessages = random.nextInt(8) == 0;
        settings.maxReconnectMillis = RandomChoices.choose(random, List.of(0, 50, 1000));
        settings.maxComputeMillis = RandomChoices.choose(random, List.of(0, 1, 10));
        settings.maxSyncMillis = RandomChoices.choose(random, List.of(0, 3, 30));
        settings.snapshotIntervalBlocks = RandomChoices.choose(random, List.of(1, 8, 64));
        settings.retainedBlockCount = RandomChoices.choose(random, List.of(8, 1000, 1000));
        settings.tuning = new Tuning(
                0,
                Tuning.DEFAULT.dataChunkPercent(),
                // Few of the simulated blocks are large enough to be coded, and only those are prepared early.
                seed % 2 == 0 ? 0 : Tuning.DEFAULT.maxUncodedFanOutBytes(),
                RandomChoices.choose(random, List.of(10, Tuning.DEFAULT.snapshotLagBlocks())));
        settings.producerCount = random.nextInt(1, 4);
        settings.bundleIntervalMillis = RandomChoices.choose(random, List.of(60, 250, 500, 500));
        settings.maxEntryBytes = RandomChoices.choose(random, List.of(16, 16, 8192));
        if (settings.memberCount <= 7 && random.nextInt(HEAVY_LOAD_ODDS) == 0) {
            // Many small blocks reach the limits on heights, and large ones the limits on bytes.
            boolean isLarge = random.nextInt(4) == 0;
            settings.bundleIntervalMillis = isLarge ? 30 : 3;
            settings.maxEntryBytes = isLarge ? Limits.MAX_ENTRY_BYTES - 1024 : 16;
        }
        int liarCount = random.nextBoolean()
                ? 0
                : Math.min(random.nextInt(1, 2 * settings.getFaultLimit() + 1), settings.getFaultLimit());
        settings.liars = RandomChoices.chooseMembers(random, MemberSet.ofAll(settings.memberCount), liarCount);
        settings.upgradeFrom(seed % 5 == 0 ? LedgerVersion.NEWEST : LedgerVersion.OLDEST);
        return settings;
    }

    /** Like {@link #drawSettings}, for a run in which members join and leave. */
    public static Settings drawChangingSettings(long seed, int memberCount, int shardCount) {
        RandomGenerator random = new SplittableRandom(~seed);
        Settings settings = drawSettings(
                seed, memberCount == 0 ? RandomChoices.choose(random, List.of(5, 7, 7, 10)) : memberCount, shardCount);
        settings.genesisMemberCount = settings.memberCount < 10 ? 4 : random.nextInt(4, settings.memberCount);
        MemberSet founders = MemberSet.ofAll(settings.genesisMemberCount);
        int liarCount = settings.liars.size();
        // The other liars join later, and any may replace one that leaves.
        settings.liars = RandomChoices.chooseMembers(random, founders, Math.min(liarCount, settings.getFaultLimit()))
                .union(RandomChoices.chooseMembers(
                        random,
                        MemberSet.ofAll(settings.memberCount).subtract(founders),
                        random.nextInt(liarCount + 1)));
        settings.upgradeFrom(LedgerVersion.NEWEST);
        return settings;
    }

    /** Runs to the end and returns the simulation, or throws a {@link Violation}. */
    public static Simulation run(Settings settings) {
        Simulation simulation = new Simulation(settings);
        RandomGenerator random = simulation.getRandom();
        List<FaultInjector> injectors =
                simulation.getShards().stream().map(FaultInjector::new).toList();
        VoterChanger changer = new VoterChanger(simulation, injectors);
        boolean changesVoters = settings.genesisMemberCount < settings.memberCount;
        simulation.runFor(random.nextInt(2000, changesVoters || random.nextInt(20) == 0 ? 40_000 : 8000));
        changer.stop();
        injectors.forEach(FaultInjector::stop);
        if (random.nextInt(3) == 0) {
            injectors.forEach(FaultInjector::leaveBareQuorum);
            simulation.runUntil(
                    () -> simulation.getShards().stream().allMatch(SimulatedShard::hasNewReceipt),
                    BARE_QUORUM_TIMEOUT_MILLIS);
        }
        simulation.healAndVerify();
        if (random.nextInt(20) == 0) {
            simulation.runFor(random.nextInt(30_000));
        }
        return simulation;
    }

    private static int drawMemberCount(RandomGenerator random) {
        int draw = random.nextInt(2000);
        if (draw == 0) {
            return 45;
        }
        return draw < 60 ? RandomChoices.choose(random, List.of(5, 6, 10)) : draw < 500 ? 7 : 4;
    }
}
