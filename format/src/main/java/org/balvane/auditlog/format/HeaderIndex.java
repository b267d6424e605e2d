package org.balvane.auditlog.format;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Signed headers, one per slot: a shard, signer, epoch, term and height. It verifies no signature. Not thread-safe. */
public final class HeaderIndex {
    /** The order of the headers in one shard's log. */
    public static final Comparator<BlockHeader> LOG_ORDER = Comparator.comparingInt(BlockHeader::epoch)
            .thenComparingLong(BlockHeader::term)
            .thenComparingLong(BlockHeader::height);

    public static final Comparator<BlockHeader> SLOT_ORDER = Comparator.<BlockHeader>comparingInt(
                    header -> header.origin().shard())
            .thenComparingInt(BlockHeader::leader)
            .thenComparing(LOG_ORDER);

    private final NavigableMap<BlockHeader, SignedHeader> headersBySlot = new TreeMap<>(SLOT_ORDER);

    /** Does nothing if the header's slot is occupied. */
    public void add(SignedHeader signed) {
        headersBySlot.putIfAbsent(signed.header(), signed);
    }

    public void remove(SignedHeader signed) {
        headersBySlot.remove(signed.header(), signed);
    }

    public List<SignedHeader> getHeaders() {
        return List.copyOf(headersBySlot.values());
    }

    /** Returns {@code signed} paired with an indexed header of its signer and term that it conflicts with, or null. */
    public @Nullable Evidence findConflict(SignedHeader signed) {
        BlockHeader header = signed.header();
        // Indexed headers that do not conflict with each other share their leadership, so the two neighbors suffice.
        for (Map.Entry<BlockHeader, SignedHeader> neighbor :
                Arrays.asList(headersBySlot.floorEntry(header), headersBySlot.higherEntry(header))) {
            if (neighbor != null && Evidence.isConflict(neighbor.getKey(), header)) {
                return new Evidence(neighbor.getValue(), signed);
            }
        }
        return null;
    }
}
