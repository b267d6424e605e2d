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
    /** Likewise, and one more follower, which every quorum then needs, takes 110 ms longer for each sync. */
    SLOW_BARE_QUORUM,
    /** Every member takes 110 ms longer for each sync. */
    SLOW_SYNCS,
    /** f followers crash, and start again after 5 s. */
    FOLLOWERS_RESTART,
    LEADER_CRASHES,
    /** The leader crashes, and for a second the busiest member's packets are delayed, which resembles a full link. */
    BUSIEST_DELAYED,
    /** Likewise, with the packets of the next leader. */
    SUCCESSOR_DELAYED,
    /** f followers tell the lies of the run. */
    FOLLOWERS_LIE,
    LEADER_LIES,
    /** The leader and the next f - 1 candidates lie. */
    LEADERS_LIE;

    private static final int PAUSED_COUNT = 3;
    private static final int PAUSE_MILLIS = 300;
    private static final int DELAY_MILLIS = 60;
    private static final int SLOW_SYNC_MILLIS = 110;
    private static final int DOWNTIME_MILLIS = 5000;

    /** Returns the faulty members. Their entries do not count toward the latencies. */
    MemberSet selectMembers(Settings settings) {
        SimulatedShard shard = new Simulation(settings).getShards().getFirst();
        MemberSet leader = shard.getNextCandidates(1);
        return switch (this) {
            case NONE, SLOW_SYNCS -> MemberSet.EMPTY;
            case LEADER_CRASHES, BUSIEST_DELAYED, SUCCESSOR_DELAYED, LEADER_LIES -> leader;
            case LEADERS_LIE -> shard.getNextCandidates(settings.getFaultLimit());
            case PAUSES, FOLLOWERS_CRASH, SLOW_BARE_QUORUM, FOLLOWERS_RESTART, FOLLOWERS_LIE ->
                RandomChoices.chooseMembers(
                        new SplittableRandom(settings.seed),
                        MemberSet.ofAll(settings.memberCount).subtract(leader).without(0),
                        settings.getFaultLimit());
        };
    }

    boolean isCrash() {
        return this == FOLLOWERS_CRASH
                || this == SLOW_BARE_QUORUM
                || this == FOLLOWERS_RESTART
                || this == LEADER_CRASHES
                || isDelay();
    }

    void start(SimulatedShard shard, MemberSet members, Set<Lie> lies) {
        if (isDelay()) {
            int member =
                    this == BUSIEST_DELAYED ? 0 : shard.getNextCandidates(1).toArray()[0];
            shard.getNetwork().setExtraDelayMillis(member, DELAY_MILLIS);
            shard.getSimulation()
                    .getLoop()
                    .schedule(1000, () -> shard.getNetwork().setExtraDelayMillis(member, 0));
        }
        if (this == SLOW_BARE_QUORUM) {
            int[] survivors = MemberSet.ofAll(shard.getSettings().memberCount)
                    .subtract(members)
                    .without(shard.getLeader())
                    .toArray();
            shard.getNode(survivors[survivors.length - 1]).setExtraSyncMillis(SLOW_SYNC_MILLIS);
        } else if (this == FOLLOWERS_RESTART) {
            shard.getSimulation().getLoop().schedule(DOWNTIME_MILLIS, () -> members.forEach(shard::start));
        }
        if (isCrash()) {
            members.forEach(shard::crash);
        } else if (this == SLOW_SYNCS) {
            shard.getNodes().forEach(node -> node.setExtraSyncMillis(SLOW_SYNC_MILLIS));
        } else if (this == PAUSES) {
            pauseRepeatedly(shard, members);
        } else if (this != NONE) {
            shard.setLies(lies);
        }
    }

    private boolean isDelay() {
        return this == BUSIEST_DELAYED || this == SUCCESSOR_DELAYED;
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
