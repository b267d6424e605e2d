package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.RandomChoices;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Simulation;
import org.balvane.auditlog.testkit.simulator.resources.CompetingFlow;

/** Runs one case: a warm-up, the saturation with a settling and a measured period, and the recovery. */
final class SweepRun {
    private static final int START_TIMEOUT_MILLIS = 60_000;
    private static final int WARMUP_SECONDS = 4;

    /** The time after the measured period in which its entries can always get their receipts. */
    private static final int MIN_DRAIN_SECONDS = 3;

    private static final int RECOVERY_TIMEOUT_SECONDS = 15;
    private static final int NORMAL_SECOND_COUNT = 3;

    private final CasePlan plan;
    private final Simulation simulation;
    private final OfferedLoad load;
    private final Recorder recorder;
    private final SweepTimeline timeline;
    private final List<CompetingFlow> flows = new ArrayList<>();
    private final MemberSet allMembers;
    private final MemberSet senders;
    private final MemberSet faultyMembers;
    private final int initialLeader;
    private Totals totals;

    private SweepRun(CasePlan plan) {
        this.plan = plan;
        simulation = new Simulation(plan.settings());
        List<SimulatedShard> shards = simulation.getShards();
        if (!simulation.runUntil(
                () -> shards.stream().allMatch(shard -> shard.getNewestHeader().height() > 2), START_TIMEOUT_MILLIS)) {
            throw new IllegalStateException("a shard has no leader after " + START_TIMEOUT_MILLIS + " ms without load");
        }
        simulation.runFor(Math.floorMod(-simulation.getLoop().getTimeMillis(), 1000));
        initialLeader = shards.getFirst().getLeader();
        allMembers = MemberSet.ofAll(plan.parameters().memberCount());
        faultyMembers = plan.options().fault.selectMembers(plan.settings());
        senders = (plan.parameters().variant() == Variant.LEADER ? allMembers.without(initialLeader) : allMembers)
                .subtract(plan.options().fault.isCrash() ? faultyMembers : MemberSet.EMPTY);
        load = new OfferedLoad(simulation, plan.parameters().skew(), plan.getEqualShare() / 2);
        recorder = new Recorder(shards, load, faultyMembers);
        shards.forEach(shard -> shard.addObserver(recorder));
        timeline = new SweepTimeline(simulation, recorder, load);
        totals = Totals.read(simulation, recorder, flows);
    }

    static SweepResult runCase(SweepCase parameters, RunOptions options) {
        return new SweepRun(CasePlan.create(parameters, options)).runPhases();
    }

    private SweepResult runPhases() {
        load.setEntriesPerSecond(plan.baseRate(), senders);
        runSeconds("warm-up", WARMUP_SECONDS - 1);
        long baselineMillis = runSecond("warm-up").getPercentile(99);

        startSaturation();
        runSeconds("settle", plan.getSettlingSeconds());
        long startMillis = simulation.getLoop().getTimeMillis();
        recorder.setMeasuredPeriod(startMillis, startMillis + 1000L * plan.options().measuredSeconds);
        plan.options().fault.start(simulation.getShards().getFirst(), faultyMembers, plan.options().lies);
        Totals measured = runSeconds("measure", plan.options().measuredSeconds);
        boolean isLeaderReplaced = simulation.getShards().getFirst().getLeader() != initialLeader;

        endSaturation();
        int drainSeconds = drainBacklog();
        if (drainSeconds != SweepResult.NEVER && !plan.parameters().variant().hasTemporaryLimit()) {
            // The entries that queued behind the backlog belong to it, for as long as the full capacity needs for them.
            int queuedSeconds = (int) (load.countPendingEntries(Long.MAX_VALUE) / plan.capacity());
            runSeconds("drain", queuedSeconds);
            drainSeconds += queuedSeconds;
        }
        int recoverySeconds = drainSeconds == SweepResult.NEVER || plan.options().skipsRecovery
                ? SweepResult.NEVER
                : waitUntilNormal(Math.min(2 * baselineMillis + 100, plan.getMaxLatencyMillis()));
        return new SweepResult(
                plan,
                measured,
                recorder.finishMeasuredSample(),
                recorder.getElectionCount(),
                recorder.getHandoverCount(),
                isLeaderReplaced,
                drainSeconds,
                recoverySeconds,
                timeline.toString());
    }

    private void startSaturation() {
        load.setEntriesPerSecond(plan.offeredRate(), senders);
        recorder.setLightMembers(load.selectMembersBelow(plan.getEqualShare()));
        MemberSet narrowed = switch (plan.parameters().variant()) {
            case NARROWED -> allMembers;
            case FOLLOWERS ->
                selectFollowers(
                        plan.options().narrowCount > 0
                                ? plan.options().narrowCount
                                : plan.settings().getFaultLimit() + 1);
            case LEADER -> MemberSet.of(initialLeader);
            default -> MemberSet.EMPTY;
        };
        simulation.getResources().setLinkMegabits(narrowed, plan.parameters().linkMegabits());
        if (plan.parameters().variant() == Variant.TCP) {
            selectFollowers(plan.options().flowCount)
                    .forEach(member -> flows.add(simulation.getResources().startCompetingFlow(member)));
        }
        plan.options()
                .flowSource
                .selectMembers(simulation.getShards(), allMembers)
                .forEach(member -> flows.add(simulation.getResources().startCompetingFlow(member)));
    }

    private void endSaturation() {
        load.setEntriesPerSecond(plan.baseRate(), senders);
        flows.forEach(CompetingFlow::stop);
        if (plan.parameters().variant().hasTemporaryLimit()) {
            simulation.getResources().setLinkMegabits(allMembers, plan.options().wideLinkMegabits);
        }
    }

    /** Returns at most {@code count} followers without a fault, drawn at random. */
    private MemberSet selectFollowers(int count) {
        return RandomChoices.chooseMembers(
                simulation.getRandom(), allMembers.without(initialLeader).subtract(faultyMembers), count);
    }

    /** Returns the seconds until every earlier entry has a receipt. Gives up below half of the capacity. */
    private int drainBacklog() {
        long endMillis = simulation.getLoop().getTimeMillis();
        long initialCount = load.countPendingEntries(endMillis);
        double timeoutSeconds = plan.options().skipsRecovery
                ? MIN_DRAIN_SECONDS
                : RECOVERY_TIMEOUT_SECONDS + 2.0 * initialCount / plan.capacity();
        for (int seconds = 1; seconds <= timeoutSeconds; seconds++) {
            runSecond("drain");
            if (load.countPendingEntries(endMillis) == 0) {
                return seconds;
            }
        }
        return SweepResult.NEVER;
    }

    /** Returns the seconds before the first of several consecutive seconds whose p99 is at most {@code normalMillis}. */
    private int waitUntilNormal(long normalMillis) {
        int normalCount = 0;
        for (int seconds = 1; seconds <= RECOVERY_TIMEOUT_SECONDS; seconds++) {
            normalCount = runSecond("recover").getPercentile(99) <= normalMillis ? normalCount + 1 : 0;
            if (normalCount == NORMAL_SECOND_COUNT) {
                return seconds - NORMAL_SECOND_COUNT;
            }
        }
        return SweepResult.NEVER;
    }

    private Totals runSeconds(String phase, int secondCount) {
        Totals start = totals;
        for (int i = 0; i < secondCount; i++) {
            runSecond(phase);
        }
        return totals.subtract(start);
    }

    private Latencies runSecond(String phase) {
        simulation.runFor(1000);
        Totals previous = totals;
        totals = Totals.read(simulation, recorder, flows);
        Recorder.Sample sample = recorder.takeRecentSample();
        timeline.addRow(phase, totals.subtract(previous), sample);
        return sample.all();
    }
}
