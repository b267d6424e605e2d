package org.balvane.auditlog.testkit.faults.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.testkit.liar.Lie;

/**
 * Draws a plan with overlapping faults. It stays within the fault limit: only f fixed members lie or lose
 * their disks, and f others prune.
 */
public final class PlanGenerator {
    private static final double WARM_UP_SECONDS = 12;
    private static final double EQUIVOCATION_SECONDS = 16;
    static final String FULL_COPY_SECONDS = "5";
    /** Longer than the limit of P8, so that a shard that does not resume is noticed. */
    private static final double QUIET_SECONDS = 13;

    private final Random random;
    private final int memberCount;
    private final int newcomerCount;
    private final int faultLimit;
    private final List<Integer> allMembers;
    private final List<Integer> faultyMembers;
    private final List<Integer> honestMembers;
    private final List<Step> steps = new ArrayList<>();

    /** With {@code changesMembers}, the last members join during the plan, and as many others leave. */
    public PlanGenerator(int memberCount, boolean changesMembers, long seed) {
        this.random = new Random(new SplittableRandom(seed).nextLong());
        this.memberCount = memberCount;
        newcomerCount = changesMembers ? 1 + memberCount / 16 : 0;
        faultLimit = (memberCount - newcomerCount - 1) / 3;
        allMembers = IntStream.range(0, memberCount).boxed().toList();
        faultyMembers = drawMembers(allMembers, faultLimit);
        honestMembers = allMembers.stream()
                .filter(member -> !faultyMembers.contains(member))
                .toList();
    }

    /** New faults begin for {@code faultSeconds}; the plan is about 45 s longer. */
    public List<Step> generatePlan(double faultSeconds, boolean upgrades, boolean codesHistory) {
        boolean equivocatesFirst = random.nextBoolean();
        double start = equivocatesFirst ? addEquivocation(WARM_UP_SECONDS) : WARM_UP_SECONDS;
        addStep(start, Step.Action.BACK_UP, faultyMembers);
        double end = start + faultSeconds;
        double faultEnd = Math.max(
                addEpisodes(start, end, this::addProcessFault),
                Math.max(addEpisodes(start, end, this::addPartition), addEpisodes(start, end, this::addLieOrDiskLoss)));
        List<Integer> founders = allMembers.subList(0, memberCount - newcomerCount);
        double rotationTime = random.nextDouble(start, end);
        List<Integer> submitter =
                drawMembers(honestMembers.stream().filter(founders::contains).toList(), 1);
        addStep(
                rotationTime,
                Step.Action.ROTATE_KEYS,
                submitter,
                joinWithCommas(drawMembers(founders, 1 + random.nextInt(Math.min(founders.size(), 8)))));
        List<Integer> pruners = drawMembers(honestMembers, faultLimit);
        for (double time = start + 5; time < end; time += random.nextDouble(5, 20)) {
            addStep(time, Step.Action.RESTART_CLIENT, drawMembers(allMembers, 1 + random.nextInt(faultLimit)));
            addStep(time + 2, Step.Action.PRUNE, drawMembers(pruners, 1));
        }
        // Other members and a policy need the new ledger version, and so come after the upgrade.
        double changeStart = upgrades ? start + faultSeconds / 2 : start;
        if (upgrades) {
            addUpgrade(founders, start, changeStart);
        }
        if (codesHistory) {
            addStep(upgrades ? changeStart : 0, Step.Action.CODE_HISTORY, submitter, FULL_COPY_SECONDS);
        }
        if (newcomerCount > 0) {
            addMemberChanges(submitter, changeStart, end);
        }
        double lastTime = faultEnd + QUIET_SECONDS;
        steps.add(new Step(equivocatesFirst ? lastTime : addEquivocation(lastTime), Step.Action.END, Step.ALL, ""));
        return steps.stream().sorted(Comparator.comparingDouble(Step::seconds)).toList();
    }

    /** A third of the members roll back once. */
    private void addUpgrade(List<Integer> founders, double start, double end) {
        for (int member : founders) {
            double[] times = random.doubles(3, start, end - 1).sorted().toArray();
            addStep(times[0], Step.Action.UPGRADE, List.of(member));
            if (random.nextInt(3) == 0) {
                addStep(times[1], Step.Action.ROLL_BACK, List.of(member));
                addStep(times[2], Step.Action.UPGRADE, List.of(member));
            }
        }
        addStep(end, Step.Action.CONSENT, founders);
    }

    /** The newcomers come first, so that no epoch has fewer members than genesis. */
    private void addMemberChanges(List<Integer> submitter, double start, double end) {
        double[] times = random.doubles(2, start + 1, end).sorted().toArray();
        List<Integer> leavers = drawMembers(
                allMembers.stream()
                        .filter(member -> member < memberCount - newcomerCount && !submitter.contains(member))
                        .toList(),
                newcomerCount);
        addStep(
                times[0],
                Step.Action.CHANGE_MEMBERS,
                submitter,
                joinWithCommas(allMembers.stream()
                        .skip(memberCount - newcomerCount)
                        .map(member -> "+" + member)
                        .toList()));
        addStep(
                times[1],
                Step.Action.CHANGE_MEMBERS,
                submitter,
                joinWithCommas(leavers.stream().map(member -> "-" + member).toList()));
    }

    /** Adds episodes of one kind with random gaps. {@code addEpisode} maps a start time to an end time. */
    private double addEpisodes(double start, double end, UnaryOperator<Double> addEpisode) {
        double episodeEnd = start;
        for (double time = start + random.nextDouble(20); time < end; time = episodeEnd + random.nextDouble(1, 25)) {
            episodeEnd = addEpisode.apply(time);
        }
        return episodeEnd;
    }

    private double addProcessFault(double time) {
        Step.Action action = drawElement(List.of(
                Step.Action.KILL,
                Step.Action.POWER_OFF,
                Step.Action.POWER_OFF,
                Step.Action.STOP,
                Step.Action.PAUSE,
                Step.Action.PAUSE));
        String members = drawTargets(List.of(1, faultLimit, faultLimit + 1, memberCount));
        double end = time + drawDuration();
        steps.add(new Step(time, action, members, ""));
        steps.add(new Step(end, action == Step.Action.PAUSE ? Step.Action.RESUME : Step.Action.START, Step.ALL, ""));
        return end;
    }

    private double addPartition(double time) {
        String peers = random.nextInt(4) == 0 ? joinWithCommas(drawMembers(allMembers, memberCount / 2)) : "";
        double end = time + drawDuration();
        steps.add(new Step(
                time,
                Step.Action.PARTITION,
                drawTargets(List.of(faultLimit, faultLimit, faultLimit + 1, memberCount / 2)),
                peers));
        steps.add(new Step(end, Step.Action.HEAL, Step.ALL, ""));
        return random.nextInt(3) == 0 ? addPartition(end + 0.1) : end;
    }

    private double addLieOrDiskLoss(double time) {
        if (random.nextBoolean()) {
            List<Integer> members = drawMembers(faultyMembers, 1 + random.nextInt(faultLimit));
            addStep(time, random.nextBoolean() ? Step.Action.WIPE : Step.Action.RESTORE, members);
            addStep(time + 0.5, Step.Action.START, members);
            addStep(time + 8, Step.Action.BACK_UP, drawMembers(faultyMembers, 1));
            return time + 8;
        }
        List<Lie> lies = List.of(Lie.values());
        List<Lie> drawnLies = Stream.generate(() -> drawElement(lies))
                .limit(1 + random.nextInt(4))
                .distinct()
                .toList();
        double end = time + random.nextDouble(5, 25);
        addHandovers(time, 2);
        addStep(time, Step.Action.LIE, faultyMembers, joinWithCommas(drawnLies));
        addStep(end, Step.Action.LIE, faultyMembers);
        return end;
    }

    private double addEquivocation(double time) {
        addHandovers(time, 4);
        IntStream.range(8, 13)
                .forEach(second -> addStep(time + second, Step.Action.HAND_OVER_UNTIL_BAN, honestMembers));
        addStep(time + 10, Step.Action.EQUIVOCATE, faultyMembers);
        addStep(time + EQUIVOCATION_SECONDS - 1, Step.Action.LIE, faultyMembers);
        return time + EQUIVOCATION_SECONDS;
    }

    /** Passes the leadership on until a faulty member has it. */
    private void addHandovers(double time, int count) {
        IntStream.range(0, count).forEach(index -> addStep(time + 2.2 * index, Step.Action.HAND_OVER, honestMembers));
    }

    private double drawDuration() {
        return random.nextBoolean() ? random.nextDouble(0.3, 4) : random.nextDouble(4, 16);
    }

    private String drawTargets(List<Integer> counts) {
        return random.nextInt(3) == 0 ? Step.LEADER : joinWithCommas(drawMembers(allMembers, drawElement(counts)));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private List<Integer> drawMembers(List<Integer> candidates, int count) {
        List<Integer> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled, random);
        return shuffled.stream().limit(count).sorted().toList();
    }

    private void addStep(double time, Step.Action action, List<Integer> members) {
        addStep(time, action, members, "");
    }

    private void addStep(double time, Step.Action action, List<Integer> members, String argument) {
        steps.add(new Step(time, action, joinWithCommas(members), argument));
    }

    private static String joinWithCommas(List<?> elements) {
        return elements.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
