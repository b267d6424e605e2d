package org.balvane.auditlog.consensus.safety;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.HeaderIndex;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/**
 * The authentic headers that are not known to be committed, within a limit per signer. Any member can sign headers for
 * terms that it never led, so relayed headers have a limit of their own and never displace proposed ones.
 */
final class UncommittedHeaders {
    static final int MAX_PROPOSED_COUNT = BlockTree.MAX_PROPOSAL_DEPTH;
    static final int MAX_RELAYED_COUNT = 16;

    /** One header, and the progress of its comparison. */
    static final class Item {
        final SignedHeader signed;
        final boolean isProposed;

        /** Whether it has been uncommitted for long enough to be worth a write. */
        boolean isPersistent;

        boolean isComparedWithLog;
        int offerCount;
        long nextOfferMillis = Context.NEVER;

        private Item(SignedHeader signed, boolean isProposed) {
            this.signed = signed;
            this.isProposed = isProposed;
        }
    }

    private record GroupKey(int signer, boolean isProposed) {}

    private final HeaderIndex index = new HeaderIndex();
    private final Map<GroupKey, NavigableMap<BlockHeader, Item>> groups = new LinkedHashMap<>();

    @Nullable
    Evidence findConflict(SignedHeader signed) {
        return index.findConflict(signed);
    }

    /** Returns the item with the signer, term and height of {@code header}. */
    @Nullable
    Item findInSlot(BlockHeader header) {
        Item proposed = getGroup(header, true).get(header);
        return proposed != null ? proposed : getGroup(header, false).get(header);
    }

    /** Returns whether {@link #add} would keep {@code header}. */
    boolean hasRoom(BlockHeader header, boolean isProposed) {
        return !header.equals(selectEviction(header, isProposed));
    }

    void add(SignedHeader signed, boolean isProposed) {
        BlockHeader header = signed.header();
        Item occupant = findInSlot(header);
        if ((occupant != null && (occupant.isProposed || !isProposed)) || !hasRoom(header, isProposed)) {
            return;
        }
        if (occupant != null) {
            remove(occupant.signed.header());
        }
        BlockHeader evicted = selectEviction(header, isProposed);
        if (evicted != null) {
            remove(evicted);
        }
        getGroup(header, isProposed).put(header, new Item(signed, isProposed));
        index.add(signed);
    }

    void remove(BlockHeader header) {
        Item item = findInSlot(header);
        if (item != null && item.signed.header().equals(header)) {
            getGroup(header, item.isProposed).remove(header);
            index.remove(item.signed);
        }
    }

    /** Removes {@code header} and the ancestors to which held headers link it. */
    void removeChain(BlockHeader header) {
        Map<Hash, BlockHeader> headersByHash = new HashMap<>();
        streamItems().forEach(item -> headersByHash.put(item.signed.header().computeHash(), item.signed.header()));
        for (BlockHeader current = header; current != null; current = headersByHash.get(current.parentHash())) {
            remove(current);
        }
    }

    Stream<Item> streamItems() {
        return groups.values().stream().flatMap(group -> group.values().stream());
    }

    private NavigableMap<BlockHeader, Item> getGroup(BlockHeader header, boolean isProposed) {
        return groups.computeIfAbsent(
                new GroupKey(header.leader(), isProposed), _ -> new TreeMap<>(HeaderIndex.LOG_ORDER));
    }

    /**
     * Returns null unless the group is full, and otherwise the highest header of the term that has the most, counting
     * {@code added}: two chains first differ at their low end. The choice ignores arrival order, so that nodes which
     * offer each other more headers than fit settle on the same ones.
     */
    private @Nullable BlockHeader selectEviction(BlockHeader added, boolean isProposed) {
        NavigableMap<BlockHeader, Item> group = getGroup(added, isProposed);
        if (group.size() < (isProposed ? MAX_PROPOSED_COUNT : MAX_RELAYED_COUNT)) {
            return null;
        }

        TreeSet<BlockHeader> headers = new TreeSet<>(group.navigableKeySet());
        headers.add(added);
        BlockHeader evicted = added;
        BlockHeader previous = null;
        int termHeaderCount = 0;
        int maxTermHeaderCount = 0;
        for (BlockHeader header : headers) {
            boolean isSameTerm =
                    previous != null && previous.epoch() == header.epoch() && previous.term() == header.term();
            termHeaderCount = isSameTerm ? termHeaderCount + 1 : 1;
            if (termHeaderCount > maxTermHeaderCount) {
                maxTermHeaderCount = termHeaderCount;
                evicted = header;
            }
            previous = header;
        }
        return evicted;
    }
}
