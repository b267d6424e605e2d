package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.List;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;

/** The member whose uplink also carries a bulk TCP flow. */
enum FlowSource {
    NONE,
    /** The leader of the first shard. */
    LEADER,
    /** The busiest member that leads no shard. */
    FOLLOWER;

    MemberSet selectMembers(List<SimulatedShard> shards, MemberSet allMembers) {
        MemberSet leaders =
                MemberSet.of(shards.stream().mapToInt(SimulatedShard::getLeader).toArray());
        return switch (this) {
            case NONE -> MemberSet.EMPTY;
            case LEADER -> MemberSet.of(shards.getFirst().getLeader());
            case FOLLOWER -> MemberSet.of(allMembers.subtract(leaders).toArray()[0]);
        };
    }
}
