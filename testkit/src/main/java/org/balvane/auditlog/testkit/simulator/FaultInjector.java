package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.liar.RandomChoices;

/** Injects random faults into one shard, and keeps liars plus rolled-back members within the fault limit of every epoch. */
final class FaultInjector {
    enum Fault {
        CRASH,
        CRASH_MANY,
        PAUSE,
        SPLIT,
        ONE_WAY_CUT,
        RANDOM_CUTS,
        DROP_MESSAGE_TYPES,
        CRASH_AFTER_MESSAGE,
        HEAL,
        BAD_NETWORK,
        SLOW_DISK,
        SLOW_LINK,
        CLOCK_OFFSET,
        WIPE,
        DAMAGE,
        RESTORE,
        CLONE,
        TWINS,
        CHANGE_LIES,
        HANDOVER,
        PROMOTE_LIAR,
        ROTATE_KEYS
    }

    private static final List<Class<?>> VOTING_TYPES = List.of(
            Prepare.class,
            EarlyPrepare.class,
            CommitVote.class,
            CheckpointVote.class,
            Ballot.class,
            Proposal.class,
            TermAnnouncement.class);

    /** The voting types appear twice, because losing them leaves nodes with different locks and checkpoints. */
    private static final List<Class<?>> MESSAGE_TYPES = Stream.concat(
                    VOTING_TYPES.stream(), Arrays.stream(Message.class.getPermittedSubclasses()))
            .toList();

    private static final int PROMOTION_INTERVAL_MILLIS = 400;

    private final SimulatedShard shard;
    private final Settings settings;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final SimulatedNetwork network;
    private final List<Fault> enabledFaults = new ArrayList<>();
    private final int meanGapMillis;
    private final int maxDurationMillis;

    /** For each rolled-back or cloned member, the highest term at its recovery, or MAX_VALUE until it recovers. */
    private final Map<Integer, Long> recoveryTerms = new TreeMap<>();

    private boolean stopped;

    /** Enables a random subset of the faults, which finds more bugs than always mixing all of them. */
    FaultInjector(SimulatedShard shard) {
        this.shard = shard;
        settings = shard.getSettings();
        loop = shard.getSimulation().getLoop();
        random = shard.getSimulation().getRandom();
        network = shard.getNetwork();
        double enabledShare = random.nextDouble(0.15, 0.7);
        for (Fault fault : Fault.values()) {
            if (random.nextDouble() < enabledShare) {
                enabledFaults.add(fault);
            }
        }
        enabledFaults.add(settings.liars.isEmpty() ? Fault.CRASH : Fault.PROMOTE_LIAR);
        meanGapMillis = RandomChoices.choose(random, List.of(100, 300, 600, 1500));
        maxDurationMillis = RandomChoices.choose(random, List.of(100, 1500, 3000, 5000));
        shard.trace("faults " + enabledFaults);
        if (!settings.liars.isEmpty()) {
            changeLies();
            promoteLiar(settings.memberCount);
        }
        scheduleFault();
    }

    /** Returns the liars, and the members that still count as rolled back. */
    MemberSet getFaultyMembers() {
        return settings.liars.union(MemberSet.select(settings.memberCount, recoveryTerms::containsKey));
    }

    void stop() {
        stopped = true;
    }

    /** Restores every link and process, except that it removes all but q members from the shard. */
    void leaveBareQuorum() {
        shard.heal();
        int removedCount = shard.getVoters().size() - shard.getQuorum();
        MemberSet removed = settings.liars.intersect(shard.getVoters());
        MemberSet preferred =
                random.nextBoolean() ? shard.getNextCandidates(removedCount).with(shard.getLeader()) : MemberSet.EMPTY;
        for (MemberSet pool : List.of(preferred, shard.getVoters())) {
            removed = removed.union(
                    RandomChoices.chooseMembers(random, pool.subtract(removed), removedCount - removed.size()));
        }
        if (random.nextBoolean()) {
            network.isolate(removed);
        } else {
            removed.forEach(shard::crash);
        }
        if (enabledFaults.contains(Fault.ROTATE_KEYS)) {
            rotateKeys();
        }
    }

    private void scheduleFault() {
        scheduleUnlessStopped(random.nextInt(2 * meanGapMillis), () -> {
            inject(RandomChoices.choose(random, enabledFaults));
            scheduleFault();
        });
    }

    private void inject(Fault fault) {
        int member = chooseMember();
        SimulatedNode node = shard.findNode(member);
        switch (fault) {
            case CRASH -> restart(member);
            case CRASH_MANY ->
                (random.nextBoolean() ? MemberSet.ofAll(settings.memberCount) : chooseGroup()).forEach(this::restart);
            case SPLIT -> cutTemporarily(() -> network.isolate(chooseGroup()));
            case ONE_WAY_CUT -> cutTemporarily(this::cutOneWay);
            case RANDOM_CUTS ->
                cutTemporarily(() -> chooseGroup().forEach(sender -> network.cut(MemberSet.of(sender), chooseGroup())));
            case DROP_MESSAGE_TYPES -> dropMessageTypes();
            case CRASH_AFTER_MESSAGE -> crashAfterMessage();
            case HEAL -> network.heal();
            case BAD_NETWORK -> degradeNetwork();
            case SLOW_LINK -> {
                network.setExtraDelayMillis(member, RandomChoices.choose(random, List.of(100, 600, 1500)));
                undoLater(() -> network.setExtraDelayMillis(member, 0));
            }
            case WIPE -> rollBack(member, () -> shard.wipeDisk(member));
            case DAMAGE ->
                rollBack(
                        member,
                        () -> shard.replaceDisk(member, shard.getDisk(member).copyDamaged(random)));
            case RESTORE -> {
                DiskImage backup = shard.getDisk(member).copy();
                undoLater(() -> rollBack(member, () -> shard.replaceDisk(member, backup)));
            }
            case CLONE -> rollBack(member, () -> startClone(member));
            case TWINS -> startTwins();
            case CHANGE_LIES -> changeLies();
            case HANDOVER -> requestHandover();
            case PROMOTE_LIAR -> promoteLiar(settings.memberCount);
            case ROTATE_KEYS -> rotateKeys();
            case PAUSE, SLOW_DISK, CLOCK_OFFSET -> {
                if (node != null) {
                    degradeNode(fault, node);
                }
            }
        }
    }

    private void degradeNode(Fault fault, SimulatedNode node) {
        if (fault == Fault.PAUSE) {
            node.pause();
            undoLater(node::resume);
        } else if (fault == Fault.SLOW_DISK) {
            node.setExtraSyncMillis(RandomChoices.choose(random, List.of(30, 200, 1000, 3000)));
            undoLater(() -> node.setExtraSyncMillis(0));
        } else {
            node.setWallClockOffsetMillis(random.nextLong(-1L << 40, 1L << 40) >> random.nextInt(32));
        }
    }

    private void restart(int member) {
        if (random.nextBoolean()) {
            shard.kill(member);
        } else {
            shard.crash(member);
        }
        undoLater(() -> shard.start(member));
    }

    private void cutTemporarily(Runnable cut) {
        cut.run();
        undoLater(network::heal);
    }

    private void cutOneWay() {
        MemberSet group = chooseGroup();
        if (random.nextBoolean()) {
            network.cut(group, network.getOthers(group));
        } else {
            network.cut(network.getOthers(group), group);
        }
    }

    private void dropMessageTypes() {
        Map<Class<?>, MemberSet> recipientsByType = new LinkedHashMap<>();
        for (int count = random.nextInt(1, 10); count > 0; count--) {
            recipientsByType.put(
                    RandomChoices.choose(random, MESSAGE_TYPES),
                    random.nextBoolean() ? chooseGroup() : network.getOthers(MemberSet.of(chooseMember())));
        }
        network.setFilter((sender, recipient, message) -> recipientsByType.entrySet().stream()
                .noneMatch(entry ->
                        entry.getKey().isInstance(message) && entry.getValue().contains(recipient)));
        shard.trace("drop " + recipientsByType);
        undoLater(() -> network.setFilter(null));
    }

    /** Crashes nodes just after they send a message of one type, when the writes that back it are most at risk. */
    private void crashAfterMessage() {
        Class<?> type = RandomChoices.choose(random, VOTING_TYPES);
        Set<Integer> targets = new HashSet<>();
        chooseGroup().forEach(targets::add);
        network.setFilter((sender, recipient, message) -> {
            if (type.isInstance(message) && targets.remove(sender)) {
                scheduleUnlessStopped(0, () -> restart(sender));
            }
            return true;
        });
        undoLater(() -> network.setFilter(null));
    }

    private void degradeNetwork() {
        network.setProfile(new NetworkProfile(
                settings.network.wideArea(),
                RandomChoices.choose(random, List.of(2, 50, 400)),
                RandomChoices.choose(random, List.of(0.0, 0.05, 0.2, 0.5)),
                random.nextBoolean(),
                RandomChoices.choose(random, List.of(0.0, 0.1)),
                RandomChoices.choose(random, List.of(0.0, 0.05, 0.3)),
                settings.network.bytesPerMillisecond()));
        undoLater(() -> network.setProfile(settings.network));
    }

    private void rollBack(int member, Runnable replaceDisk) {
        releaseRecoveredMembers();
        MemberSet faulty = getFaultyMembers().with(member);
        Consortium consortium = shard.getSimulation().getConsortium();
        if (IntStream.rangeClosed(0, consortium.getNewest().getEpoch())
                .allMatch(epoch -> Settings.isWithinFaultLimit(faulty, consortium.getVoters(epoch)))) {
            recoveryTerms.put(member, Long.MAX_VALUE);
            replaceDisk.run();
            undoLater(() -> shard.start(member));
        }
    }

    /** A rolled-back member counts as faulty until a term that began after its recovery is checkpointed. */
    private void releaseRecoveredMembers() {
        recoveryTerms.values().removeIf(term -> shard.getNewestHeader().term() > term);
        List<SimulatedNode> nodes = shard.getNodes().stream()
                .filter(node -> shard.getVoters().contains(node.getMember()))
                .toList();
        if (nodes.size() == shard.getVoters().size()
                && nodes.stream()
                        .allMatch(node -> node.getEndpoint() == node.getMember()
                                && node.getDisk().isIntact()
                                && node.getReplica().getStatus().recovered())) {
            long highestTerm = nodes.stream()
                    .mapToLong(node -> node.getReplica().getStatus().term())
                    .max()
                    .orElseThrow();
            recoveryTerms.replaceAll(
                    (member, term) -> shard.getVoters().contains(member) ? Math.min(term, highestTerm) : term);
        }
    }

    private void startClone(int member) {
        int endpoint = shard.startClone(member);
        if (random.nextBoolean()) {
            cutTemporarily(() -> network.isolate(chooseGroup().without(member).with(endpoint)));
        }
        undoLater(() -> shard.crash(endpoint));
    }

    /** Runs a second process for every liar, and gives each set of processes its own side of a split. */
    private void startTwins() {
        MemberSet side = chooseGroup().subtract(settings.liars);
        for (int liar : settings.liars) {
            side = side.with(
                    shard.findNode(settings.memberCount + liar) == null
                            ? shard.startClone(liar)
                            : settings.memberCount + liar);
        }
        network.heal();
        network.isolate(side);
        undoLater(network::heal);
    }

    private void requestHandover() {
        shard.getNodes().forEach(node -> node.execute(() -> node.getReplica().requestHandover(Handover.OPERATOR)));
    }

    /** Makes honest leaders hand over until a liar leads. */
    private void promoteLiar(int attemptCount) {
        MemberSet eligibleLiars =
                settings.liars.intersect(shard.getNewestHeader().summary().eligible());
        if (attemptCount > 0 && !eligibleLiars.isEmpty() && !eligibleLiars.contains(shard.getLeader())) {
            requestHandover();
            scheduleUnlessStopped(PROMOTION_INTERVAL_MILLIS, () -> promoteLiar(attemptCount - 1));
        }
    }

    /** Draws the lies that attack safety more often than the others. */
    private void changeLies() {
        Set<Lie> lies = EnumSet.noneOf(Lie.class);
        Stream.of(Lie.EQUIVOCATE, Lie.VOTE_FOR_ALL, Lie.HIDE_LOCKS)
                .filter(_ -> random.nextInt(4) == 0)
                .forEach(lies::add);
        for (int count = random.nextInt(3); count > 0; count--) {
            lies.add(RandomChoices.choose(random, List.of(Lie.values())));
        }
        shard.setLies(lies);
    }

    private void rotateKeys() {
        if (shard.getSimulation().getConsortium().canRotateKeys()) {
            shard.getSimulation().rotateKeys(chooseGroup());
        }
    }

    /** Prefers the leader and the next candidate, whose faults matter most. */
    private int chooseMember() {
        return switch (random.nextInt(4)) {
            case 0 -> shard.getLeader();
            case 1 -> shard.getNextCandidates(1).toArray()[0];
            default -> random.nextInt(settings.memberCount);
        };
    }

    private MemberSet chooseGroup() {
        int size = random.nextInt(random.nextBoolean() ? settings.getFaultLimit() + 1 : settings.memberCount - 1);
        return RandomChoices.chooseMembers(random, MemberSet.ofAll(settings.memberCount), size)
                .with(chooseMember());
    }

    private void undoLater(Runnable undo) {
        scheduleUnlessStopped(random.nextInt(maxDurationMillis), undo);
    }

    private void scheduleUnlessStopped(int delayMillis, Runnable action) {
        loop.schedule(delayMillis, () -> {
            if (!stopped) {
                action.run();
            }
        });
    }
}
