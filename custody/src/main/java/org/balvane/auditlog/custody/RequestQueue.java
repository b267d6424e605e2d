package org.balvane.auditlog.custody;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.storage.Pacer;

/** The peers' requests of one kind, which are answered in turn and at a bounded rate. Thread-safe. */
final class RequestQueue {
    private final CustodyServer server;
    private final CustodyHost host;
    private final int maxRequestsPerPeer;

    /** In the order in which the peers are served. No queue is empty. */
    private final LinkedHashMap<Integer, Deque<CustodyMessage.Request>> requestsByPeer = new LinkedHashMap<>();

    RequestQueue(CustodyServer server, CustodyHost host, int maxRequestsPerPeer) {
        this.server = server;
        this.host = host;
        this.maxRequestsPerPeer = maxRequestsPerPeer;
    }

    /** Drops a request that is queued already, which a peer has sent again. */
    synchronized void addRequest(int peer, CustodyMessage.Request request) {
        Deque<CustodyMessage.Request> requests = requestsByPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>());
        if (requests.size() < maxRequestsPerPeer && !requests.contains(request)) {
            requests.add(request);
            notifyAll();
        }
    }

    /** Each thread that calls this has a {@code pacer} of its own. */
    void serveNextRequest(Pacer pacer) throws InterruptedException {
        Map.Entry<Integer, CustodyMessage.Request> next = takeRequest();
        long startNanos = System.nanoTime();
        CustodyServer.Answer answer = server.answerRequest(next.getValue());
        host.send(
                MemberSet.of(next.getKey()),
                CustodyMessage.CODEC.encode(
                        new CustodyMessage.Response(next.getValue().id(), answer.body())));
        pacer.pace(answer.costBytes(), startNanos);
    }

    private synchronized Map.Entry<Integer, CustodyMessage.Request> takeRequest() throws InterruptedException {
        while (requestsByPeer.isEmpty()) {
            wait();
        }
        Map.Entry<Integer, Deque<CustodyMessage.Request>> first = requestsByPeer.pollFirstEntry();
        CustodyMessage.Request request = first.getValue().remove();
        if (!first.getValue().isEmpty()) {
            requestsByPeer.put(first.getKey(), first.getValue());
        }
        return Map.entry(first.getKey(), request);
    }
}
