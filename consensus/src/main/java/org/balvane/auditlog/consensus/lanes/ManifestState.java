package org.balvane.auditlog.consensus.lanes;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.balvane.auditlog.consensus.message.BundleDigest;
import org.balvane.auditlog.consensus.message.Manifest;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** The manifest of one block, and the bundles that this node has found for it. */
final class ManifestState {
    /** Null before it arrives, and once the payload is being assembled. */
    @Nullable
    Manifest manifest;

    boolean hasArrived;
    final Map<BundleDigest, LaneBundle> found = new HashMap<>();

    /** The lane of each bundle that is still missing. */
    final Map<BundleDigest, Integer> missingLanes = new LinkedHashMap<>();

    /** The peers that were asked for the missing bundles. */
    MemberSet askedPeers = MemberSet.EMPTY;

    int roundCount;

    /** When the next round of repair begins. */
    long dueMillis;
}
