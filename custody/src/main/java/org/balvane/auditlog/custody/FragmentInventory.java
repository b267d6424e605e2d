package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.ledger.CertifiedRanges;
import org.balvane.auditlog.storage.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The fragments that one member states to have after a disaster. A false statement can hide a loss until the restarted nodes try
 * to rebuild the range. Unless it {@link #contradicts} an honest one, it cannot make one up.
 *
 * @param holdings in ascending order
 */
public record FragmentInventory(List<Holding> holdings) implements Encodable {
    private static final int MAX_HOLDING_COUNT = 1 << 16;

    /** The fragments, one index a byte, of each range in {@code span}. Any {@code dataCount} distinct ones rebuild it. */
    public record Holding(LogSpan span, int dataCount, Bytes fragmentIndexes) implements Encodable {
        static Holding of(RangeFile file) {
            Encoder indexes = new Encoder();
            file.summary().getFragmentIndexes().forEach(indexes::writeU8);
            return new Holding(
                    toSpan(file.getCustody().range()), file.getCustody().code().dataCount(), indexes.toBytes());
        }

        static Holding readFrom(Decoder decoder) {
            return new Holding(
                    LogSpan.readFrom(decoder),
                    decoder.readU8(),
                    decoder.readBytes("fragment indexes", CodeParameters.MAX_FRAGMENT_COUNT));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(span).writeU8(dataCount).write(fragmentIndexes);
        }
    }

    /** The block at {@code height} starts with the leaf at {@code index}. */
    private record Boundary(long height, long index) {}

    public static FragmentInventory readFrom(Decoder decoder) {
        return new FragmentInventory(decoder.readList("holding", MAX_HOLDING_COUNT, Holding::readFrom));
    }

    /**
     * Lists the files of a stopped node. An outage of the disk or store is an error, since an omitted file may be recorded as lost.
     *
     * @param verifiesContent whether to read every file and leave out the damaged ones. Otherwise it opens only those at the ends of each
     *     run with one epoch and the same fragments
     */
    public static FragmentInventory read(Path dataDirectory, @Nullable FragmentStore store, boolean verifiesContent)
            throws IOException {
        CodedLayout layout = CodedLayout.of(dataDirectory);
        NavigableSet<Long> numbers = layout.listAllNumbers();
        if (store != null) {
            numbers.addAll(store.listAllNumbers());
        }
        List<Holding> holdings = new ArrayList<>();
        LongFunction<RangeLocation> locate = number -> RangeLocation.of(layout, store, number);
        addHoldings(
                numbers.parallelStream()
                        .filter(number -> !verifiesContent || isIntact(locate.apply(number)))
                        .toList(),
                locate,
                holdings);
        RangeLocation pendingLocation = new RangeLocation.Local(layout.getPendingFile());
        RangeFile pending = isIntact(pendingLocation) ? findFile(pendingLocation) : null;
        if (pending != null && numbers.ceiling(pending.getCustody().range().number()) == null) {
            holdings.add(Holding.of(pending));
        }
        return new FragmentInventory(holdings);
    }

    /** Returns the parts of the unexpired {@code ranges} of which {@code inventories} have too few distinct fragments. */
    public static List<LogSpan> findLostSpans(List<FragmentInventory> inventories, CertifiedRanges ranges) {
        NavigableMap<Long, Long> indexesByHeight = new TreeMap<>();
        List<NavigableMap<Long, Holding>> members = indexHoldings(inventories);
        for (FragmentInventory inventory : inventories) {
            inventory
                    .streamBoundaries()
                    .forEach(boundary -> indexesByHeight.put(
                            boundary.height,
                            Math.clamp(
                                    boundary.index,
                                    ranges.expired().endIndex(),
                                    ranges.coded().endIndex())));
        }
        long startHeight = ranges.expired().lastHeight() + 1;
        indexesByHeight.put(startHeight, ranges.expired().endIndex());
        indexesByHeight.put(ranges.coded().lastHeight() + 1, ranges.coded().endIndex());
        List<LogSpan> lost = new ArrayList<>();
        for (long height : indexesByHeight
                .subMap(startHeight, ranges.coded().lastHeight() + 1)
                .keySet()) {
            Map.Entry<Long, Long> end = Objects.requireNonNull(indexesByHeight.higherEntry(height));
            LogSpan span = new LogSpan(
                    height, end.getKey() - 1, Objects.requireNonNull(indexesByHeight.get(height)), end.getValue());
            if (!canRebuild(members, height)) {
                boolean isAdjacent = !lost.isEmpty() && lost.getLast().lastHeight() + 1 == height;
                lost.add(isAdjacent ? lost.removeLast().extendTo(span) : span);
            }
        }
        return lost;
    }

    /** Returns the end of the last range of which {@code inventories} have enough distinct fragments, or 0. */
    public static long findLastRebuildableHeight(List<FragmentInventory> inventories) {
        List<NavigableMap<Long, Holding>> members = indexHoldings(inventories);
        return inventories.stream()
                .flatMap(inventory -> inventory.holdings.stream())
                .mapToLong(holding -> holding.span.lastHeight())
                .filter(height -> canRebuild(members, height))
                .max()
                .orElse(0);
    }

    /** Returns whether no log can have the heights and indexes of both inventories. */
    public boolean contradicts(FragmentInventory other) {
        List<Boundary> boundaries = Stream.concat(streamBoundaries(), other.streamBoundaries())
                .distinct()
                .sorted(Comparator.comparingLong(Boundary::height))
                .toList();
        return IntStream.range(1, boundaries.size())
                .anyMatch(next -> boundaries.get(next).height == boundaries.get(next - 1).height
                        || boundaries.get(next).index < boundaries.get(next - 1).index);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeList(holdings);
    }

    private Stream<Boundary> streamBoundaries() {
        return holdings.stream()
                .map(Holding::span)
                .flatMap(span -> Stream.of(
                        new Boundary(span.firstHeight(), span.firstIndex()),
                        new Boundary(span.lastHeight() + 1, span.endIndex())));
    }

    /** Returns each member's holdings by their first heights. */
    private static List<NavigableMap<Long, Holding>> indexHoldings(List<FragmentInventory> inventories) {
        List<NavigableMap<Long, Holding>> members = new ArrayList<>();
        for (FragmentInventory inventory : inventories) {
            members.add(new TreeMap<>());
            inventory.holdings.forEach(holding -> members.getLast().put(holding.span.firstHeight(), holding));
        }
        return members;
    }

    private static boolean canRebuild(List<NavigableMap<Long, Holding>> members, long height) {
        Map<Integer, Set<Byte>> indexesByDataCount = new HashMap<>();
        for (NavigableMap<Long, Holding> holdings : members) {
            Map.Entry<Long, Holding> floor = holdings.floorEntry(height);
            if (floor != null && floor.getValue().span.containsHeight(height)) {
                Set<Byte> indexes =
                        indexesByDataCount.computeIfAbsent(floor.getValue().dataCount, _ -> new HashSet<>());
                for (byte index : floor.getValue().fragmentIndexes.toByteArray()) {
                    indexes.add(index);
                }
            }
        }
        return indexesByDataCount.entrySet().stream()
                .anyMatch(entry -> entry.getValue().size() >= entry.getKey());
    }

    private static void addHoldings(List<Long> numbers, LongFunction<RangeLocation> locate, List<Holding> holdings)
            throws IOException {
        if (numbers.isEmpty()) {
            return;
        }
        RangeFile first = findFile(locate.apply(numbers.getFirst()));
        RangeFile last = numbers.size() == 1 ? first : findFile(locate.apply(numbers.getLast()));
        if (first != null
                && last != null
                && numbers.getLast() - numbers.getFirst() == numbers.size() - 1
                && first.getCustody().epoch() == last.getCustody().epoch()
                && first.summary().getFragmentIndexes().equals(last.summary().getFragmentIndexes())) {
            Holding holding = Holding.of(first);
            if (numbers.getFirst() == 0 && holding.span.firstHeight() > 1) {
                // The log before range 0 is not coded, and so needs no fragment.
                holdings.add(new Holding(
                        new LogSpan(1, holding.span.firstHeight() - 1, 0, holding.span.firstIndex()), 0, Bytes.EMPTY));
            }
            holdings.add(new Holding(
                    holding.span.extendTo(Holding.of(last).span), holding.dataCount, holding.fragmentIndexes));
        } else if (numbers.size() > 1) {
            addHoldings(numbers.subList(0, numbers.size() / 2), locate, holdings);
            addHoldings(numbers.subList(numbers.size() / 2, numbers.size()), locate, holdings);
        }
    }

    static LogSpan toSpan(RangeDescriptor range) {
        return new LogSpan(range.firstHeight(), range.lastHeight(), range.firstIndex(), range.endIndex());
    }

    static boolean isIntact(RangeLocation location) {
        try {
            RangeFile.readBack(location, _ -> {});
            return true;
        } catch (IOException e) {
            if (Disk.isOutage(e)) {
                throw new UncheckedIOException(e);
            }
            return false;
        } catch (FormatException _) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while reading " + location, e);
        }
    }

    private static @Nullable RangeFile findFile(RangeLocation location) throws IOException {
        try {
            return RangeFile.open(location);
        } catch (NoSuchFileException | FormatException _) {
            return null;
        }
    }
}
