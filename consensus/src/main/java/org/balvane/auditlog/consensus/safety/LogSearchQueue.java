package org.balvane.auditlog.consensus.safety;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Evidence;
import org.jspecify.annotations.Nullable;

/**
 * The headers that await a comparison with the log, in one bounded queue per source. Sources take turns, and a full queue
 * refuses the new header, so no source delays or displaces the headers of another.
 */
final class LogSearchQueue {
    private record Source(int member, boolean isProposed) {}

    private final LinkedHashMap<Source, Deque<LogSearch>> queues = new LinkedHashMap<>();

    boolean hasRoomForRelayed(int sender) {
        Deque<LogSearch> queue = getQueue(sender, false);
        return queue.size() < BlockTree.MAX_PROPOSAL_DEPTH || queue.stream().anyMatch(search -> search.isSuspended);
    }

    /** {@code member} is the sender of a relayed header, or the signer of a proposed one. */
    void add(int member, UncommittedHeaders.Item item) {
        Deque<LogSearch> queue = getQueue(member, item.isProposed);
        BlockHeader header = item.signed.header();
        if (queue.stream().anyMatch(search -> search.getHeader().equals(header))) {
            return;
        }
        // If a header conflicts with the log then so does its child, so a chain of any length needs one search.
        queue.removeIf(search -> isParent(search.getHeader(), header));
        if (queue.size() == BlockTree.MAX_PROPOSAL_DEPTH) {
            queue.stream().filter(search -> search.isSuspended).findFirst().ifPresent(queue::remove);
        }
        if (queue.size() < BlockTree.MAX_PROPOSAL_DEPTH) {
            queue.add(new LogSearch(item));
        }
    }

    /** Returns the oldest runnable search of the next source that has one. */
    @Nullable
    LogSearch selectNext(Predicate<BlockHeader> isPassed) {
        for (Map.Entry<Source, Deque<LogSearch>> entry : queues.entrySet()) {
            for (LogSearch search : entry.getValue()) {
                if (!search.isSuspended && isPassed.test(search.getHeader())) {
                    queues.putLast(entry.getKey(), entry.getValue());
                    return search;
                }
            }
        }
        return null;
    }

    void removeIf(Predicate<BlockHeader> isObsolete) {
        queues.values().forEach(queue -> queue.removeIf(search -> isObsolete.test(search.getHeader())));
        queues.values().removeIf(Deque::isEmpty);
    }

    Stream<LogSearch> streamSuspended() {
        return queues.values().stream().flatMap(Deque::stream).filter(search -> search.isSuspended);
    }

    private Deque<LogSearch> getQueue(int member, boolean isProposed) {
        return queues.computeIfAbsent(new Source(member, isProposed), _ -> new ArrayDeque<>());
    }

    private static boolean isParent(BlockHeader parent, BlockHeader child) {
        return parent.height() + 1 == child.height()
                && parent.leadership().equals(child.leadership())
                && !Evidence.isConflict(parent, child);
    }
}
