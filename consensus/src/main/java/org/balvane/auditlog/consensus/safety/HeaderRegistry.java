package org.balvane.auditlog.consensus.safety;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/** The recent signed headers, one per term and height. Every new header is compared with its neighbors for equivocation. */
public final class HeaderRegistry {
    private static final int CAPACITY = 2 * BlockTree.MAX_PROPOSAL_DEPTH;

    /** A verified header. */
    public static final class Registration {
        public final SignedHeader signedHeader;
        public final BlockKey key;
        public boolean relayed;

        private Registration(SignedHeader signedHeader, BlockKey key) {
            this.signedHeader = signedHeader;
            this.key = key;
        }
    }

    private record Slot(int epoch, long term, long height) {
        static Slot of(BlockId id) {
            return new Slot(id.epoch(), id.term(), id.height());
        }
    }

    private final Context context;
    private final Convictions convictions;
    private final EquivocationDetector detector;

    /** The comparator ignores the hash. */
    private final NavigableMap<BlockId, Registration> bySlot = new TreeMap<>(BlockId.ORDER);

    private final Map<BlockKey, Registration> byKey = new HashMap<>();

    /** The contents of {@link #bySlot} without the search, because every chunk and prepare vote looks one up. */
    private final Map<Slot, Registration> slotIndex = new HashMap<>();

    public HeaderRegistry(Context context, Convictions convictions, EquivocationDetector detector) {
        this.context = context;
        this.convictions = convictions;
        this.detector = detector;
    }

    public @Nullable SignedHeader find(BlockKey key) {
        Registration registration = byKey.get(key);
        return registration == null ? null : registration.signedHeader;
    }

    /** Returns the registration of exactly this header, without hashing it. */
    public @Nullable Registration findRegistration(BlockHeader header) {
        Registration registration = findBySlot(getSlot(header));
        return registration != null && registration.signedHeader.header().equals(header) ? registration : null;
    }

    /** Returns whether another block is registered at the term and height of {@code id}, by a leader not yet convicted. */
    boolean isContested(BlockId id) {
        Registration registration = findBySlot(id);
        return registration != null
                && !registration.key.hash().equals(id.hash())
                && !convictions.isConvicted(registration.signedHeader.header().leader());
    }

    /** Like {@link #register(int, SignedHeader)}, for a header that this node signed, stored or requested. */
    public @Nullable Registration register(SignedHeader signedHeader) {
        return register(context.self, signedHeader);
    }

    /** Adds an authentic header of an elected leader. Returns null if its slot holds a different one. */
    public @Nullable Registration register(int sender, SignedHeader signedHeader) {
        compareWithNeighbors(context.self, signedHeader);
        BlockHeader header = signedHeader.header();
        if (!bySlot.containsKey(getSlot(header))) {
            Registration registration =
                    new Registration(signedHeader, new BlockKey(header.height(), header.computeHash()));
            bySlot.put(getSlot(header), registration);
            byKey.put(registration.key, registration);
            slotIndex.put(Slot.of(getSlot(header)), registration);
            detector.addProposedHeader(sender, signedHeader, registration.key);
            if (bySlot.size() > CAPACITY) {
                Registration oldest = bySlot.pollFirstEntry().getValue();
                slotIndex.remove(Slot.of(getSlot(oldest.signedHeader.header())));
                byKey.remove(oldest.key);
            }
        }
        return findRegistration(header);
    }

    /** Convicts the signer if an unverified header from {@code sender} conflicts with any other, now or later. */
    public void compare(int sender, SignedHeader signedHeader) {
        if (findRegistration(signedHeader.header()) == null) {
            compareWithNeighbors(sender, signedHeader);
            detector.addRelayedHeader(sender, signedHeader);
        }
    }

    private @Nullable Registration findBySlot(BlockId slot) {
        return slotIndex.get(Slot.of(slot));
    }

    private void compareWithNeighbors(int sender, SignedHeader signedHeader) {
        BlockId slot = getSlot(signedHeader.header());
        for (Map.Entry<BlockId, Registration> neighbor :
                Arrays.asList(bySlot.floorEntry(slot), bySlot.higherEntry(slot))) {
            if (neighbor != null
                    && Evidence.isConflict(neighbor.getValue().signedHeader.header(), signedHeader.header())) {
                convictions.accept(sender, new Evidence(neighbor.getValue().signedHeader, signedHeader));
            }
        }
    }

    private static BlockId getSlot(BlockHeader header) {
        return new BlockId(header.epoch(), header.term(), header.height(), Hash.ZERO);
    }
}
