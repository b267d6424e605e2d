package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.liar.RandomChoices;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Simulation;

/** The fault in the first shard, from the start of the measured period. */
enum Fault {
    NONE,
    /** Every second, three followers pause for 300 ms each. */
    PAUSES,
    /** f followers crash. */
    FOLLOWERS_CRASH,
    LEADER_CRASHES,
    /** f followers tell the lies of the run. */
    FOLLOWERS_LIE,
    LEADER_LIES,
    /** The leader and the next f - 1 candidates lie. */
    LEADERS_LIE;

    private static final int PAUSED_COUNT = 3;
    private static final int PAUSE_MILLIS = 300;

    /** Returns the faulty members. Their entries do not count toward the latencies. */
    MemberSet selectMembers(Settings settings) {
        SimulatedShard shard = new Simulation(settings).getShards().getFirst();
        MemberSet leader = shard.getNextCandidates(1);
        return switch (this) {
            case NONE -> MemberSet.EMPTY;
            case LEADER_CRASHES, LEADER_LIES -> leader;
            case LEADERS_LIE -> shard.getNextCandidates(settings.getFaultLimit());
            case PAUSES, FOLLOWERS_CRASH, FOLLOWERS_LIE ->
                RandomChoices.chooseMembers(
                        new SplittableRandom(settings.seed),
                        MemberSet.ofAll(settings.memberCount).subtract(leader).without(0),
                        settings.getFaultLimit());
        };
    }

    boolean isCrash() {
        return this == FOLLOWERS_CRASH || this == LEADER_CRASHES;
    }

    void start(SimulatedShard shard, MemberSet members, Set<Lie> lies) {
        if (isCrash()) {
            members.forEach(shard::crash);
        } else if (this == PAUSES) {
            pauseRepeatedly(shard, members);
        } else if (this != NONE) {
            shard.setLies(lies);
        }
    }

    private static void pauseRepeatedly(SimulatedShard shard, MemberSet members) {
        RandomGenerator random = shard.getSimulation().getRandom();
        for (int member : RandomChoices.chooseMembers(random, members, PAUSED_COUNT)) {
            SimulatedNode node = shard.getNode(member);
            int delayMillis = random.nextInt(1000 - PAUSE_MILLIS);
            shard.getSimulation().getLoop().schedule(delayMillis, node::pause);
            shard.getSimulation().getLoop().schedule((long) delayMillis + PAUSE_MILLIS, node::resume);
        }
        shard.getSimulation().getLoop().schedule(1000, () -> pauseRepeatedly(shard, members));
    }
}
