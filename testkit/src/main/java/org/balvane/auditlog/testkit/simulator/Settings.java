package org.balvane.auditlog.testkit.simulator;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;
import org.jspecify.annotations.Nullable;

/** The fixed parameters of one simulation. Set the fields before creating the {@link Simulation}. */
public final class Settings {
    public final long seed;
    public final int memberCount;
    public int shardCount = 1;

    /** The members with higher numbers run from the start, on empty disks, and vote only after {@link Simulation#changeVoters}. */
    public int genesisMemberCount;

    /** It is part of genesis, so it also decides the leader ring and the lotteries. */
    public int initialLedgerVersion = LedgerVersion.NEWEST;

    /** Each member's current consent, which may change during a run. */
    public IntFunction<UpgradeConsent> upgradeConsents = _ -> UpgradeConsent.NONE;

    public Tuning tuning = Tuning.DEFAULT;

    public NetworkProfile network = NetworkProfile.LAN;

    /** Finite links and processors. If set, it replaces {@link #network} and {@link #maxComputeMillis}. */
    public @Nullable ResourceProfile resources;

    /** Whether every message passes through {@link Message#CODEC}; otherwise nodes share the immutable objects. */
    public boolean encodesMessages;

    /** Whether the ring selects every candidate, so that liars in a row all lead, as after the least likely lotteries. */
    public boolean dropsLotteryTickets;

    /** Whether no commit vote can carry a signature, so that every checkpoint takes plain checkpoint votes. */
    public boolean dropsEscrowPads;

    public int maxReconnectMillis = 50;
    public int maxComputeMillis = 1;
    public int maxSyncMillis = 3;
    public int diskBytesPerMillisecond = 500_000;
    public int snapshotIntervalBlocks = 16;

    /** A disk prunes blocks this far below its snapshot, so a peer that is further behind needs the snapshot. */
    public int retainedBlockCount = 1000;

    /** Producers per shard, spread evenly over the members. */
    public int producerCount = 2;

    /** The mean time between two bundles of one producer. */
    public int bundleIntervalMillis = 200;

    public int maxBundleEntryCount = 2;
    public int maxEntryBytes = 32;

    /** The mean time between two reads in one shard. */
    public int readIntervalMillis = 200;

    /** The members that may lie. The checkers hold every other member to the protocol. */
    public MemberSet liars = MemberSet.EMPTY;

    /** The properties whose checkers run. */
    public Set<Property> properties = EnumSet.allOf(Property.class);

    /** Receives a line for each fault and state change. */
    public @Nullable Consumer<String> trace;

    /** Whether the trace also has a line for each message. */
    public boolean tracesMessages;

    public Settings(long seed, int memberCount) {
        this.seed = seed;
        this.memberCount = FormatException.checkRange(
                "memberCount", memberCount, Limits.MIN_MEMBER_COUNT, Limits.MAX_MEMBER_COUNT);
        this.genesisMemberCount = memberCount;
    }

    /** Starts at {@code ledgerVersion}, with every member's consent to the newest. */
    public void upgradeFrom(int ledgerVersion) {
        initialLedgerVersion = ledgerVersion;
        upgradeConsents = _ -> new UpgradeConsent(LedgerVersion.NEWEST, MemberSet.EMPTY);
    }

    /** Returns q, computed independently of the code under test. */
    public static int computeQuorum(MemberSet voters) {
        return 2 * voters.size() / 3 + 1;
    }

    /** Returns whether at most f of {@code voters} are {@code faulty}. */
    static boolean isWithinFaultLimit(MemberSet faulty, MemberSet voters) {
        return faulty.intersect(voters).size() <= (voters.size() - 1) / 3;
    }

    /** Returns q of genesis. */
    public int getQuorum() {
        return computeQuorum(MemberSet.ofAll(genesisMemberCount));
    }

    /** Returns f of genesis. */
    public int getFaultLimit() {
        return (genesisMemberCount - 1) / 3;
    }

    @Override
    public String toString() {
        return "members=%d shards=%d liars=%s producers=%d bundleIntervalMillis=%d maxEntryBytes=%d %s"
                .formatted(memberCount, shardCount, liars, producerCount, bundleIntervalMillis, maxEntryBytes, network);
    }
}
