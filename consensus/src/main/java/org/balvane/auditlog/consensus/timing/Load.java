package org.balvane.auditlog.consensus.timing;

/**
 * What limits the shard, as this node saw it at the last tick. The leader controls none of it, except by logging more.
 *
 * @param isOverloaded whether any leader would keep bundles waiting: the log takes about what the quorum's links, processors or disks allow, this
 *     node's link is full, or the windows are still opening. A wrong guess costs a handover or postpones one, and never causes an election
 * @param isDraining whether slow nodes or full links hold up the blocks in flight. The transfer time shows that only once the pacing rates have followed
 * @param isOwnLinkSaturated whether this node has recently needed all of its pacing rate
 * @param leaderQueueMillis how long events may wait for the leader's processors. It is 0 unless the quorum's are saturated and no term has failed
 */
public record Load(boolean isOverloaded, boolean isDraining, boolean isOwnLinkSaturated, long leaderQueueMillis) {}
