package org.balvane.auditlog.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
    private final List<String> startedRequests = new ArrayList<>();
    private final Deque<Runnable> runningReads = new ArrayDeque<>();
    private int fullPeer = -1;
    private final ReadQueue<String> queue = new ReadQueue<>(1, 3, peer -> peer != fullPeer, (_, request, onDone) -> {
        startedRequests.add(request);
        runningReads.add(onDone);
    });

    @Test
    void peersTakeTurns() {
        List.of("a", "b", "c", "d").forEach(request -> queue.add(0, request));
        queue.add(1, "x");
        assertThat(startedRequests).containsExactly("a");

        finishReads();

        assertThat(startedRequests).containsExactly("a", "b", "x", "c", "d");
    }

    @Test
    void duplicateAndExcessRequestsAreDropped() {
        List.of("a", "b", "b", "c", "d", "e").forEach(request -> queue.add(0, request));

        finishReads();

        assertThat(startedRequests).containsExactly("a", "b", "c", "d");
    }

    @Test
    void requestWaitsWhileItsPeersSendQueueIsFull() {
        fullPeer = 0;
        queue.add(0, "a");
        queue.add(1, "x");
        finishReads();
        assertThat(startedRequests).containsExactly("x");

        fullPeer = -1;
        queue.startReads();

        assertThat(startedRequests).containsExactly("x", "a");
    }

    private void finishReads() {
        while (!runningReads.isEmpty()) {
            runningReads.remove().run();
        }
    }
}
