package org.balvane.auditlog.consensus.safety;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.HeaderIndex;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/**
 * The headers that wait for a comparison, grouped by sender and by cause. All groups share the capacity,
 * and the largest one loses a header when it is exceeded, so a flood displaces only its sender's headers of its own cause.
 */
final class ComparisonQueue {
    private static final Comparator<HeldHeader> ARRIVAL_ORDER = Comparator.comparingLong(held -> held.sequence);

    /** What a header waits for. A group that is too large loses its last header in the cause's order. */
    enum Cause {
        /** The log has not reached it. Any member can sign for distant terms and heights, so those are lost first. */
        FUTURE,

        /** A block must be read. The newest header is lost, so an accepted one is not displaced by later ones. */
        READ,

        /** This node lacks the block. The oldest is the most likely to be pruned everywhere. */
        MISSING_BLOCK,

        /**
         * It conflicts with nothing in the log, but may with another uncommitted header. These are grouped by signer and
         * lose the oldest, so that nodes which offer each other more headers than fit settle on the same ones.
         */
        OTHER_HEADER;

        private Comparator<HeldHeader> getOrder() {
            return switch (this) {
                case FUTURE -> HeldHeader.LOG_ORDER;
                case READ -> ARRIVAL_ORDER;
                case MISSING_BLOCK, OTHER_HEADER -> HeldHeader.LOG_ORDER.reversed();
            };
        }
    }

    record Entry(HeldHeader held, int sender, Cause cause) {
        GroupKey getGroupKey() {
            return new GroupKey(sender, cause);
        }
    }

    record GroupKey(int sender, Cause cause) {}

    private final IntSupplier capacity;
    private final HeaderIndex index = new HeaderIndex();
    private final NavigableMap<BlockHeader, Entry> entriesBySlot = new TreeMap<>(HeaderIndex.SLOT_ORDER);

    /** No group is empty. They are in the order of their turns to read. */
    private final SequencedMap<GroupKey, NavigableSet<HeldHeader>> groups = new LinkedHashMap<>();

    ComparisonQueue(IntSupplier capacity) {
        this.capacity = capacity;
    }

    @Nullable
    Evidence findConflict(SignedHeader signed) {
        return index.findConflict(signed);
    }

    /** Returns the entry with the signer, term and height of {@code header}. */
    @Nullable
    Entry findInSlot(BlockHeader header) {
        return entriesBySlot.get(header);
    }

    /** Does nothing if the header's slot is occupied. */
    void add(HeldHeader held, int sender, Cause cause) {
        if (entriesBySlot.putIfAbsent(held.getHeader(), new Entry(held, sender, cause)) != null) {
            return;
        }
        index.add(held.signed);
        groups.computeIfAbsent(new GroupKey(sender, cause), _ -> new TreeSet<>(cause.getOrder()))
                .add(held);
        if (entriesBySlot.size() > capacity.getAsInt()) {
            remove(groups.values().stream()
                    .max(Comparator.comparingInt(NavigableSet::size))
                    .orElseThrow()
                    .last()
                    .getHeader());
        }
    }

    void remove(BlockHeader header) {
        Entry entry = entriesBySlot.get(header);
        if (entry == null || !entry.held.getHeader().equals(header)) {
            return;
        }
        entriesBySlot.remove(header);
        index.remove(entry.held.signed);
        groups.computeIfPresent(entry.getGroupKey(), (_, group) -> {
            group.remove(entry.held);
            return group.isEmpty() ? null : group;
        });
    }

    /** Returns the oldest header that waits for a read, of each sender in turn. It stays queued. */
    @Nullable
    Entry selectNextRead() {
        for (Map.Entry<GroupKey, NavigableSet<HeldHeader>> group : groups.entrySet()) {
            if (group.getKey().cause == Cause.READ) {
                groups.putLast(group.getKey(), group.getValue());
                return entriesBySlot.get(group.getValue().first().getHeader());
            }
        }
        return null;
    }

    /** Returns the future headers that a log which ends at {@code root} has reached. */
    List<Entry> findReached(BlockHeader root) {
        List<Entry> reached = new ArrayList<>();
        groups.forEach((key, group) -> {
            if (key.cause == Cause.FUTURE) {
                group.stream()
                        .takeWhile(held -> HeaderIndex.LOG_ORDER.compare(held.getHeader(), root) <= 0)
                        .forEach(held -> reached.add(entriesBySlot.get(held.getHeader())));
            }
        });
        return reached;
    }

    Stream<Entry> streamEntries() {
        return entriesBySlot.values().stream();
    }
}
