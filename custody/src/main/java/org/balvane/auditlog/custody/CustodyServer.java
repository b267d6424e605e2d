package org.balvane.auditlog.custody;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.custody.index.LookupIndex;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.index.PostingProof;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.Pacer;

/** Answers the peers' requests in turn, at a bounded rate. Thread-safe. */
final class CustodyServer {
    private static final int BYTES_PER_SECOND = 48 << 20;

    /** What a request costs at least, so that small answers cannot keep the disk busy. */
    private static final int REQUEST_COST_BYTES = 64 << 10;

    /** Covers a peer's concurrent pages, prefetches and repair. */
    private static final int MAX_REQUESTS_PER_PEER = 24;

    private final RangeStore store;
    private final LookupIndex index;
    private final CustodyHost host;
    private final Pacer pacer = new Pacer(BYTES_PER_SECOND);

    /** In the order in which the peers are served. No queue is empty. */
    private final LinkedHashMap<Integer, Deque<CustodyMessage.Request>> requestsByPeer = new LinkedHashMap<>();

    CustodyServer(RangeStore store, LookupIndex index, CustodyHost host) {
        this.index = index;
        this.store = store;
        this.host = host;
    }

    synchronized void addRequest(int peer, CustodyMessage.Request request) {
        Deque<CustodyMessage.Request> requests = requestsByPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>());
        if (requests.size() < MAX_REQUESTS_PER_PEER) {
            requests.add(request);
            notifyAll();
        }
    }

    void serveNextRequest() throws InterruptedException {
        Map.Entry<Integer, CustodyMessage.Request> next = takeRequest();
        Bytes body;
        try {
            body = readAnswer(next.getValue());
        } catch (IOException | FormatException | HistoryUnavailableException _) {
            body = Bytes.EMPTY;
        }
        host.send(
                MemberSet.of(next.getKey()),
                CustodyMessage.CODEC.encode(
                        new CustodyMessage.Response(next.getValue().id(), body)));
        pacer.pace(Math.max(body.length(), REQUEST_COST_BYTES));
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

    private Bytes readAnswer(CustodyMessage.Request request) throws IOException {
        return switch (request) {
            case CustodyMessage.GetCells get -> {
                StripeRun run =
                        new StripeRun(readHeldStatement(get.rangeNumber()), get.firstStripe(), get.stripeCount());
                yield new Encoder()
                        .writeList(store.queryFile(run.custody(), file -> file.readCells(run)))
                        .toBytes();
            }
            case CustodyMessage.GetHeaders get ->
                store.queryFile(readHeldStatement(get.rangeNumber()), RangeFile::readEncodedHeaders);
            case CustodyMessage.GetRunHeader get ->
                index.listRuns(get.index(), get.index() + 1, 1).stream()
                        .map(RunHeader::encode)
                        .findFirst()
                        .orElse(Bytes.EMPTY);
            case CustodyMessage.GetRunPages get ->
                index.provePages(get.run(), get.firstPage())
                        .map(PostingProof::encode)
                        .orElse(Bytes.EMPTY);
            case CustodyMessage.GetStatements get -> readStatements(get.firstNumber(), get.rangeCount());
        };
    }

    private Custody readHeldStatement(long number) throws IOException {
        if (!store.isHeld(number)) {
            throw new IOException("this node lacks range " + number);
        }
        return store.getCatalog().read(number);
    }

    private Bytes readStatements(long firstNumber, long rangeCount) throws IOException {
        CustodyCatalog catalog = store.getCatalog();
        if (firstNumber >= rangeCount || rangeCount > catalog.getSeries().getCount()) {
            return Bytes.EMPTY;
        }
        long endNumber = Math.min(rangeCount, firstNumber + CustodyMessage.MAX_STATEMENT_COUNT);
        List<Custody> statements = new ArrayList<>();
        for (long number = firstNumber; number < endNumber; number++) {
            statements.add(catalog.read(number));
        }
        return new CustodyMessage.Statements(statements, catalog.prove(firstNumber, endNumber, rangeCount)).encode();
    }
}
