package org.balvane.auditlog.consensus.congestion;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Priority;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;

/** The messages that wait for the pacing rate, in strict {@link Priority}. Within one priority the peers take turns. */
final class SendQueue {

    record Item(int recipient, Message message, Priority priority) {}

    private static final class PeerQueue {
        final List<Item> items = new ArrayList<>();
        long byteCount;
        long turnBytes;
    }

    /** By priority: the peers that have messages waiting, in the order of their turns. */
    private final List<SequencedMap<Integer, PeerQueue>> queues = Stream.<SequencedMap<Integer, PeerQueue>>generate(
                    LinkedHashMap::new)
            .limit(Priority.values().length)
            .toList();

    /** The longest reply with history since none was waiting. A turn lasts as long, so long replies gain a peer nothing. */
    private long catchUpTurnBytes;

    /** Drops {@code message} if the queue is full or holds it already: a repeated request must not add traffic. */
    void add(int recipient, Message message, Priority priority) {
        PeerQueue queue = getQueues(priority).computeIfAbsent(recipient, _ -> new PeerQueue());
        Item item = new Item(recipient, message, priority);
        if (queue.byteCount < Limits.MAX_PAYLOAD_BYTES && !queue.items.contains(item)) {
            // No block commits before a lower one, so a repeated chunk overtakes those of higher blocks.
            int index = queue.items.size();
            while (index > 0
                    && isChunkOfLowerBlock(message, queue.items.get(index - 1).message())) {
                index--;
            }
            queue.items.add(index, item);
            queue.byteCount += message.estimateWireBytes();
        }
    }

    @Nullable
    Item poll() {
        for (SequencedMap<Integer, PeerQueue> peerQueues : queues) {
            Map.Entry<Integer, PeerQueue> next = peerQueues.pollFirstEntry();
            if (next != null) {
                PeerQueue queue = next.getValue();
                Item item = queue.items.removeFirst();
                int byteCount = item.message().estimateWireBytes();
                queue.byteCount -= byteCount;
                queue.turnBytes += byteCount;
                boolean isCatchUp = item.priority() == Priority.CATCH_UP;
                catchUpTurnBytes = Math.max(catchUpTurnBytes, isCatchUp ? byteCount : 0);
                if (queue.items.isEmpty()) {
                    return item;
                }

                if (isCatchUp && queue.turnBytes < catchUpTurnBytes) {
                    peerQueues.putFirst(next.getKey(), queue);
                } else {
                    queue.turnBytes = 0;
                    peerQueues.put(next.getKey(), queue);
                }
                return item;
            }
        }

        catchUpTurnBytes = 0;
        return null;
    }

    boolean isEmpty() {
        for (SequencedMap<Integer, PeerQueue> peerQueues : queues) {
            if (!peerQueues.isEmpty()) {
                return false;
            }
        }
        return true;
    }

    long getByteCount(Priority priority) {
        return getQueues(priority).values().stream()
                .mapToLong(queue -> queue.byteCount)
                .sum();
    }

    long getByteCount(Priority priority, int recipient) {
        PeerQueue queue = getQueues(priority).get(recipient);
        return queue == null ? 0 : queue.byteCount;
    }

    private static boolean isChunkOfLowerBlock(Message message, Message other) {
        return message instanceof Chunk chunk
                && other instanceof Chunk otherChunk
                && chunk.header().header().height()
                        < otherChunk.header().header().height();
    }

    @SuppressWarnings("EnumOrdinal") // Priorities are declared in their order.
    private SequencedMap<Integer, PeerQueue> getQueues(Priority priority) {
        return queues.get(priority.ordinal());
    }
}
