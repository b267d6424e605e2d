package org.balvane.auditlog.checker.verdict;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.balvane.auditlog.checker.proof.Epoch;

/**
 * Which epochs a shard may have been in at each time. An answer shows that its epoch had begun by its end, and, if it needed a quorum, that
 * no later one had begun by its start.
 */
final class VoterTimeline {
    private final List<BitSet> votersByEpoch = new ArrayList<>();
    private final List<ShardBounds> shards = new ArrayList<>();
    private final long clockErrorMillis;

    /** From each key of {@code lowestEpochs} on, the epoch was at least its value. Up to each of {@code highestEpochs}, it was at most that. */
    private record ShardBounds(NavigableMap<Long, Integer> lowestEpochs, NavigableMap<Long, Integer> highestEpochs) {}

    VoterTimeline(Collection<List<MemberReport.Shard>> logsByShard, int genesisCount, long clockErrorMillis) {
        this.clockErrorMillis = clockErrorMillis;
        votersByEpoch.add(new BitSet());
        votersByEpoch.getFirst().set(0, genesisCount);
        for (List<MemberReport.Shard> logs : logsByShard) {
            List<MemberReport.EpochSummary> epochs = logs.stream()
                    .map(MemberReport.Shard::epochs)
                    .max(Comparator.comparingInt(List::size))
                    .orElseThrow();
            for (int epoch = votersByEpoch.size(); epoch < epochs.size(); epoch++) {
                votersByEpoch.add(new BitSet());
                epochs.get(epoch).voters().forEach(votersByEpoch.getLast()::set);
            }
            shards.add(computeBounds(
                    epochs,
                    logs.stream()
                            .flatMap(log -> log.operations().stream())
                            .filter(Operation::needsQuorum)
                            .toList()));
        }
    }

    /** Returns the number of members that have ever voted. */
    int getSlotCount() {
        return votersByEpoch.stream().mapToInt(BitSet::length).max().orElseThrow();
    }

    /** Returns the voters of each epoch that any shard may have been in during the interval. */
    Committees findCommittees(long startMillis, long endMillis) {
        int lowest = shards.stream()
                .mapToInt(shard -> shard.lowestEpochs
                        .floorEntry(startMillis - clockErrorMillis)
                        .getValue())
                .min()
                .orElse(0);
        int highest = shards.stream()
                .mapToInt(shard -> shard.highestEpochs
                        .ceilingEntry(endMillis + clockErrorMillis)
                        .getValue())
                .max()
                .orElse(0);
        return new Committees(votersByEpoch.subList(Math.min(lowest, highest), Math.max(lowest, highest) + 1));
    }

    /** Returns the times at which {@link #findCommittees} changes its answer. */
    Stream<Long> streamBoundaries() {
        return shards.stream()
                .flatMap(shard -> Stream.concat(
                        shard.lowestEpochs.tailMap(Long.MIN_VALUE, false).keySet().stream()
                                .map(time -> time + clockErrorMillis),
                        shard.highestEpochs.headMap(Long.MAX_VALUE).keySet().stream()
                                .map(time -> time - clockErrorMillis + 1)));
    }

    record Committees(List<BitSet> voterSets) {
        boolean isQuorumOfAll(BitSet members) {
            return voterSets.stream().allMatch(voters -> isQuorum(members, voters));
        }

        boolean isQuorumOfAny(BitSet members) {
            return voterSets.stream().anyMatch(voters -> isQuorum(members, voters));
        }

        BitSet collectVoters() {
            BitSet all = new BitSet();
            voterSets.forEach(all::or);
            return all;
        }

        private static boolean isQuorum(BitSet members, BitSet voters) {
            return members.stream().filter(voters::get).count() >= Epoch.computeQuorum(voters.cardinality());
        }
    }

    private static ShardBounds computeBounds(List<MemberReport.EpochSummary> epochs, List<Operation> operations) {
        ShardBounds bounds = new ShardBounds(
                new TreeMap<>(Map.of(Long.MIN_VALUE, 0)), new TreeMap<>(Map.of(Long.MAX_VALUE, epochs.size() - 1)));
        for (int epoch = 1; epoch < epochs.size(); epoch++) {
            long firstIndex = epochs.get(epoch).firstIndex();
            int current = epoch;
            operations.stream()
                    .filter(operation -> operation.certifiedSize() > firstIndex)
                    .mapToLong(Operation::getEndMillis)
                    .min()
                    .ifPresent(time -> bounds.lowestEpochs.merge(time, current, Math::max));
            // The entry at an earlier index was added after its append had begun, and before this epoch.
            operations.stream()
                    .filter(operation -> operation.position() < firstIndex)
                    .mapToLong(Operation::getStartMillis)
                    .max()
                    .ifPresent(time -> bounds.highestEpochs.merge(time, current - 1, Math::min));
        }
        return bounds;
    }
}
