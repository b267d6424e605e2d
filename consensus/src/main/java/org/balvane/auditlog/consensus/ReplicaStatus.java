package org.balvane.auditlog.consensus;

import java.util.List;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.MemberSet;

/**
 * A replica's view of its shard.
 *
 * @param lagging whether it applies checkpoints much later than it learns of them
 * @param available whether it is recovered, is not lagging and hears a quorum, and so accepts bundles
 * @param leader -1 if the term has no known leader
 * @param certifiedHeight the newest certified checkpoint that it knows of, which it may not have applied
 * @param queuedBytes the bundles that wait here, as a home node or as the leader
 * @param evidence one proof for each member that it has convicted
 */
public record ReplicaStatus(
        boolean recovered,
        boolean lagging,
        boolean available,
        int epoch,
        long term,
        int leader,
        MemberSet reachablePeers,
        List<TermChange> recentTermChanges,
        long certifiedHeight,
        long queuedBytes,
        List<Evidence> evidence) {}
