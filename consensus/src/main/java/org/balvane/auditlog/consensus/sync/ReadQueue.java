package org.balvane.auditlog.consensus.sync;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.IntPredicate;

/** Bounds the disk reads that peers' requests cause at one time. Peers take turns, so a flood delays only its sender. */
final class ReadQueue<R> {
    /** Serves one request, and runs {@code onDone} later, when its read has ended. */
    interface Reader<R> {
        void serveRequest(int peer, R request, Runnable onDone);
    }

    private final int maxRunningCount;
    private final int maxWaitingCount;
    private final IntPredicate hasRoom;
    private final Reader<R> reader;
    private final SequencedMap<Integer, SequencedSet<R>> waitingByPeer = new LinkedHashMap<>();
    private int runningCount;

    /** {@code maxWaitingCount} applies to each peer. A peer's requests wait while {@code hasRoom} is false for it. */
    ReadQueue(int maxRunningCount, int maxWaitingCount, IntPredicate hasRoom, Reader<R> reader) {
        this.maxRunningCount = maxRunningCount;
        this.maxWaitingCount = maxWaitingCount;
        this.hasRoom = hasRoom;
        this.reader = reader;
    }

    /** Drops a request that is waiting already or exceeds the peer's limit. */
    void add(int peer, R request) {
        SequencedSet<R> waiting = waitingByPeer.computeIfAbsent(peer, _ -> new LinkedHashSet<>());
        if (waiting.size() < maxWaitingCount) {
            waiting.add(request);
        }
        startReads();
    }

    boolean isEmpty() {
        return waitingByPeer.isEmpty();
    }

    void startReads() {
        while (runningCount < maxRunningCount) {
            int peer = waitingByPeer.keySet().stream()
                    .filter(hasRoom::test)
                    .findFirst()
                    .orElse(-1);
            SequencedSet<R> waiting = waitingByPeer.remove(peer);
            if (waiting == null) {
                return;
            }
            R request = waiting.removeFirst();
            if (!waiting.isEmpty()) {
                waitingByPeer.putLast(peer, waiting);
            }
            runningCount++;
            reader.serveRequest(peer, request, () -> {
                runningCount--;
                startReads();
            });
        }
    }
}
