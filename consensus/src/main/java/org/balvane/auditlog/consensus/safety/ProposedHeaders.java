package org.balvane.auditlog.consensus.safety;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.HeaderIndex;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted headers that arrived as blocks of an elected leader, within a limit per signer. Any member can sign
 * headers for terms that it never led, so other headers never displace these.
 */
final class ProposedHeaders {
    private final HeaderIndex index = new HeaderIndex();
    private final Map<Integer, NavigableMap<BlockHeader, HeldHeader>> groupsBySigner = new TreeMap<>();

    @Nullable
    Evidence findConflict(SignedHeader signed) {
        return index.findConflict(signed);
    }

    /** Returns whether a header with the signer, term and height of {@code header} is held. */
    boolean isSlotOccupied(BlockHeader header) {
        return getGroup(header).containsKey(header);
    }

    /** Returns the header that the limit displaced, which may be {@code held}, or null. */
    @Nullable
    HeldHeader add(HeldHeader held) {
        NavigableMap<BlockHeader, HeldHeader> group = getGroup(held.getHeader());
        if (group.putIfAbsent(held.getHeader(), held) != null) {
            return null;
        }
        index.add(held.signed);
        if (group.size() <= BlockTree.MAX_PROPOSAL_DEPTH) {
            return null;
        }
        HeldHeader evicted = selectEviction(group);
        remove(evicted.getHeader());
        return evicted;
    }

    void remove(BlockHeader header) {
        HeldHeader held = getGroup(header).get(header);
        if (held != null && held.getHeader().equals(header)) {
            getGroup(header).remove(header);
            index.remove(held.signed);
        }
    }

    Stream<HeldHeader> streamHeaders() {
        return groupsBySigner.values().stream().flatMap(group -> group.values().stream());
    }

    private NavigableMap<BlockHeader, HeldHeader> getGroup(BlockHeader header) {
        return groupsBySigner.computeIfAbsent(header.leader(), _ -> new TreeMap<>(HeaderIndex.LOG_ORDER));
    }

    /** Returns the highest header of the term that has the most: two chains first differ at their low end. */
    private static HeldHeader selectEviction(NavigableMap<BlockHeader, HeldHeader> group) {
        HeldHeader evicted = group.firstEntry().getValue();
        BlockHeader previous = null;
        int termHeaderCount = 0;
        int maxTermHeaderCount = 0;
        for (HeldHeader held : group.values()) {
            BlockHeader header = held.getHeader();
            boolean isSameTerm =
                    previous != null && previous.epoch() == header.epoch() && previous.term() == header.term();
            termHeaderCount = isSameTerm ? termHeaderCount + 1 : 1;
            if (termHeaderCount > maxTermHeaderCount) {
                maxTermHeaderCount = termHeaderCount;
                evicted = held;
            }
            previous = header;
        }
        return evicted;
    }
}
