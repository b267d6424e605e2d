package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.EnumSet;
import java.util.Set;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.testkit.liar.Lie;
import picocli.CommandLine.Option;

/** The parameters that all cases of a sweep share. */
final class RunOptions {
    @Option(names = "--seconds", description = "The measured time under load, after the settling time.")
    int measuredSeconds = 12;

    @Option(names = "--rate", description = "Offer this many entries a second instead of --load; 0 uses --load.")
    int entriesPerSecond;

    @Option(
            names = "--wide-link",
            description = "Variants narrowed, followers and leader: the links' Mbit/s before and after the saturation.")
    int wideLinkMegabits = SweepCase.FAST_LINK_MEGABITS;

    @Option(names = "--narrow-count", description = "Variant followers: the narrow links; 0 means f + 1.")
    int narrowCount;

    @Option(names = "--speed", description = "Variant processor: the speed relative to the reference machine.")
    double processorSpeed = 0.25;

    @Option(names = "--disk", description = "Variant disk: the write rate in MB/s.")
    int diskMegabytes = 5;

    @Option(
            names = "--shards",
            description = "The shards that share each link; 0 means 3 in variant shared, and else 1.")
    int sharedShardCount;

    @Option(names = "--flows", description = "Variant tcp: the followers that have a competing flow.")
    int flowCount = 1;

    @Option(
            names = "--flow-source",
            description = "Any variant: where one more flow starts with the saturation: ${COMPLETION-CANDIDATES}.")
    FlowSource flowSource = FlowSource.NONE;

    @Option(names = "--fault", description = "The fault that starts with the measurement: ${COMPLETION-CANDIDATES}.")
    Fault fault = Fault.NONE;

    @Option(names = "--lies", split = ",", description = "The lies of the faulty members of --fault.")
    Set<Lie> lies = EnumSet.noneOf(Lie.class);

    @Option(names = "--no-recovery", description = "Do not wait for the backlog, and do not judge the recovery.")
    boolean skipsRecovery;

    @Option(names = "--timeline", description = "Print a row for each simulated second.")
    boolean printsTimeline;

    @Option(
            names = {"-t", "--trace"},
            description = "Print terms, warnings and checkpoints; given twice, messages too.")
    boolean[] traceLevel = new boolean[0];

    void checkRanges() {
        FormatException.checkRange("--seconds", measuredSeconds, 1, 86_400);
        FormatException.checkRange("--rate", entriesPerSecond, 0, 1_000_000);
        FormatException.checkRange("--wide-link", wideLinkMegabits, 1, SweepCase.FAST_LINK_MEGABITS);
        FormatException.checkRange("--narrow-count", narrowCount, 0, 100);
        SweepCase.checkRange("--speed", processorSpeed, 0.01, 100);
        FormatException.checkRange("--disk", diskMegabytes, 1, 100_000);
        FormatException.checkRange("--shards", sharedShardCount, 0, 12);
        FormatException.checkRange("--flows", flowCount, 1, 100);
    }
}
