package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.EnumSet;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;

/**
 * What follows from a case's parameters. Rates are entries per second over all shards.
 *
 * @param capacity what the scarcest resource allows once the shard has the best leader
 * @param narrowCapacity what a whole narrow link allows
 * @param baseRate the load before and after the saturation
 */
record CasePlan(
        SweepCase parameters,
        RunOptions options,
        Settings settings,
        double capacity,
        double narrowCapacity,
        double offeredRate,
        double baseRate) {
    /** The share of the capacity that a saturated shard must deliver. */
    static final double REQUIRED_SHARE = 0.8;

    /** The highest load that a shard is designed for. */
    private static final int MAX_SHARD_RATE = 3 * Capacity.PEAK_ENTRIES_PER_SECOND;

    private static final double BASE_LOAD = 0.1;

    static CasePlan create(SweepCase parameters, RunOptions options) {
        Variant variant = parameters.variant();
        Settings settings = createSettings(parameters, options);
        Capacity limits = new Capacity(parameters.memberCount(), parameters.lossPercent() / 100);
        double fastCapacity = Math.min(
                limits.computeLinkLimit(SweepCase.FAST_LINK_MEGABITS),
                settings.shardCount
                        * Math.min(
                                limits.computeProcessorLimit(getProcessorSpeed(variant, options)),
                                Capacity.computeDiskLimit(settings.diskBytesPerMillisecond)));
        double narrowCapacity = Math.min(fastCapacity, limits.computeLinkLimit(parameters.linkMegabits()));
        double capacity = switch (variant) {
            case NARROW, NARROWED, FOLLOWERS, SHARED -> narrowCapacity;
            case TCP -> Math.min(fastCapacity, limits.computeLinkLimit(parameters.linkMegabits() / 2.0));
            case LEADER, PROCESSOR, DISK, BURST -> fastCapacity;
        };
        double requestedRate = switch (variant) {
            case NARROW, NARROWED, FOLLOWERS, SHARED, TCP, LEADER -> parameters.load() * narrowCapacity;
            case PROCESSOR, DISK -> parameters.load() * fastCapacity;
            case BURST -> MAX_SHARD_RATE;
        };
        double offeredRate = options.entriesPerSecond > 0
                ? options.entriesPerSecond
                : Math.min(requestedRate, settings.shardCount * MAX_SHARD_RATE);
        double baseRate = variant.hasTemporaryLimit()
                ? Math.min(offeredRate, Math.min(Capacity.PEAK_ENTRIES_PER_SECOND, fastCapacity * REQUIRED_SHARE))
                : Math.min(offeredRate, BASE_LOAD * Math.min(capacity, Capacity.PEAK_ENTRIES_PER_SECOND));
        return new CasePlan(parameters, options, settings, capacity, narrowCapacity, offeredRate, baseRate);
    }

    /** Returns one member's equal share of the required throughput. */
    double getEqualShare() {
        return REQUIRED_SHARE * capacity / parameters.memberCount();
    }

    /** Returns the limit on a p99: 1 s, or five round trips where an idle shard needs most of a second. */
    long getMaxLatencyMillis() {
        return Math.max(1000, 5 * parameters.roundTripMillis());
    }

    /** Returns the time from the start of the saturation to the start of the measurement. */
    int getSettlingSeconds() {
        return switch (parameters.variant()) {
            case BURST -> 2;
            case LEADER -> 10;
            default -> 3;
        };
    }

    private static int getWideLinkMegabits(Variant variant, RunOptions options) {
        return variant.hasTemporaryLimit() ? options.wideLinkMegabits : SweepCase.FAST_LINK_MEGABITS;
    }

    private static double getProcessorSpeed(Variant variant, RunOptions options) {
        return variant == Variant.PROCESSOR ? options.processorSpeed : 1;
    }

    private static Settings createSettings(SweepCase parameters, RunOptions options) {
        Variant variant = parameters.variant();
        boolean startsNarrow = variant == Variant.NARROW || variant == Variant.SHARED || variant == Variant.TCP;
        Settings settings = new Settings(parameters.seed(), parameters.memberCount());
        settings.resources = new ResourceProfile(
                startsNarrow ? parameters.linkMegabits() : getWideLinkMegabits(variant, options),
                parameters.queueMillis(),
                parameters.roundTripMillis(),
                parameters.lossPercent() / 100,
                getProcessorSpeed(variant, options));
        settings.producerCount = 0;
        settings.properties = EnumSet.of(Property.P3_AGREEMENT, Property.NO_HONEST_BAN, Property.STORE_CONTRACT);
        if (options.sharedShardCount > 0) {
            settings.shardCount = options.sharedShardCount;
        } else if (variant == Variant.SHARED) {
            settings.shardCount = 3;
        }
        if (variant == Variant.DISK) {
            settings.diskBytesPerMillisecond = options.diskMegabytes * 1000;
        }
        if (!options.lies.isEmpty()) {
            settings.liars = options.fault.selectMembers(settings);
        }
        if (options.traceLevel.length > 0) {
            settings.trace = System.out::println;
            settings.tracesMessages = options.traceLevel.length > 1;
        }
        return settings;
    }
}
