package org.balvane.auditlog.node.service;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.balvane.auditlog.custody.RemoteReads;
import org.balvane.auditlog.custody.index.LookupIndex;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Release;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.node.service.ReceiptTracker.LoggedBundle;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.transport.Acceptor;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.api.CeremonyFile;
import org.balvane.auditlog.transport.api.Envelope;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.IndexRequest;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;

/** Serves the clients of one node: appends, reads, proofs, status and operator requests. Confined to the event loop. */
public final class ClientService implements Acceptor, AutoCloseable {
    static final long TICK_MILLIS = 250;

    /** Several times what a client sends; it bounds the signature checks that one connection can cause. */
    private static final int MAX_REQUESTS_PER_SECOND = 2_000;

    private final ServiceContext context;
    private final ServiceHost host;
    private final FreshnessGate gate;
    private final RevocationService revocations;
    private final UpgradeService upgrades;
    private final CeremonyService ceremonies;
    private final PageServer pages;
    private final WorkQueue proofs;
    /** The proofs that wait for peers or a fragment store, and so must not delay the others. */
    private final WorkQueue codedProofs;

    private final LookupIndex lookupIndex;
    private final RecordAdmission records;
    private final WarmupMeter warmup = new WarmupMeter();
    private final ResponseBudget responseBudget = new ResponseBudget();
    private final Set<ClientSession> sessions = new HashSet<>();
    private final SequencedMap<ClientSession, BundleAdmission> producers = new LinkedHashMap<>();
    private final Future<?> ticker;

    public ClientService(ServedReplica replica, LogHistory history, LookupIndex lookupIndex, ServiceHost host) {
        this.lookupIndex = lookupIndex;
        this.context = new ServiceContext(replica, history, host);
        this.host = host;
        this.revocations = new RevocationService(context);
        this.upgrades = new UpgradeService(replica, host);
        this.ceremonies = new CeremonyService(host);
        this.gate = new FreshnessGate(context);
        this.pages = new PageServer(
                history,
                host,
                replica::isCongested,
                () -> replica.getState().getRanges().coded().endIndex());
        this.proofs = new WorkQueue(host.loop(), host.blockingExecutor(), 1);
        this.codedProofs = new WorkQueue(host.loop(), host.codedReadExecutor(), ServiceHost.CODED_READ_COUNT / 2);
        this.records = new RecordAdmission(context, host);
        this.ticker = host.loop()
                .scheduleWithFixedDelay(this::checkTimeouts, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public ConnectionHandler accept(Connection connection) throws IOException {
        connection.limitFrameRate(MAX_REQUESTS_PER_SECOND);
        ClientSession session = new ClientSession(connection, host, responseBudget);
        sessions.add(session);
        return new ConnectionHandler() {
            @Override
            public void onMessage(Connection source, int channel, Bytes frame) {
                handleFrame(session, frame);
            }

            @Override
            public void onWritable(Connection source) {
                session.onWritable();
            }

            @Override
            public void onClosed(Connection source, String reason) {
                removeSession(session);
            }
        };
    }

    /** Sends the receipts and releases the reads that {@code certified} covers. The store has committed {@code blocks}. */
    public void onCheckpoint(List<Block> blocks, CertifiedHeader certified) {
        warmup.recordCheckpoint(
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                certified.header().treeSize());
        if (!producers.isEmpty()) {
            sendReceipts(blocks, certified);
        }
        gate.releaseWaiters();
    }

    /** Disconnects every client. */
    @Override
    public void close() {
        ticker.cancel(false);
        sessions.forEach(session -> session.close("the node is stopping or restarting"));
    }

    private void sendReceipts(List<Block> blocks, CertifiedHeader certified) {
        Map<ProducerId, NavigableMap<Long, LoggedBundle>> bundlesByProducer = new HashMap<>();
        for (Block block : blocks) {
            long index = block.getFirstIndex();
            for (Bundle bundle : block.payload().bundles()) {
                bundlesByProducer
                        .computeIfAbsent(bundle.getProducer(), _ -> new TreeMap<>())
                        .put(bundle.getFirstSequence(), new LoggedBundle(bundle, index));
                index += bundle.getEntries().size();
            }
        }
        CertifiedCheckpoint checkpoint = certified.toCertifiedCheckpoint();
        // A producer's older sessions may be dead, so the newest gets the proofs that need no lookup.
        producers.reversed().forEach((session, admission) -> {
            ReceiptTracker tracker = admission.getReceiptTracker();
            try {
                tracker.onCheckpoint(
                        bundlesByProducer.getOrDefault(tracker.getProducer(), Collections.emptyNavigableMap()),
                        checkpoint);
            } catch (HistoryUnavailableException e) {
                session.close("the node cannot build receipts: " + e.getMessage());
            }
        });
    }

    private void checkTimeouts() {
        revocations.closeRevokedSessions(sessions);
        gate.releaseWaiters();
        pages.checkSends();
        producers.values().forEach(admission -> admission.getReceiptTracker().removeExpired());
    }

    private void removeSession(ClientSession session) {
        sessions.remove(session);
        responseBudget.removeSession(session);
        pages.removeSession(session);
        BundleAdmission admission = producers.remove(session);
        if (admission != null) {
            admission.close();
            ProducerId producer = admission.getReceiptTracker().getProducer();
            if (producers.values().stream()
                    .noneMatch(other -> other.getReceiptTracker().getProducer().equals(producer))) {
                context.replica().withdrawBundles(producer);
            }
        }
    }

    /** A malformed frame throws {@link FormatException}, on which the transport closes the connection with the cause. */
    private void handleFrame(ClientSession session, Bytes frame) {
        Envelope.Header header = Envelope.decodeHeader(frame);
        session.beginRequest();
        try {
            if (!Request.CODEC.isRegistered(header.tag())) {
                throw new RefusalException(
                        RefusalReason.UNSUPPORTED,
                        "the node runs release " + Release.NAME + ", which does not know request " + header.tag());
            }
            handleRequest(
                    session,
                    header.requestId(),
                    Envelope.decode(frame, Request.CODEC).message());
        } catch (RefusalException e) {
            session.respond(header.requestId(), e.toRefusal());
        }
        session.updateFlowControl();
    }

    private void serveProducerEnd(ClientSession session, long requestId, Supplier<ProducerState> stateSupplier) {
        gate.admit(
                session,
                requestId,
                new Freshness(0, true),
                0,
                _ -> session.respond(requestId, new Response.ProducerEnd(stateSupplier.get())));
    }

    private void handleRequest(ClientSession session, long requestId, Request request) {
        ServedReplica replica = context.replica();
        revocations.checkAccess(session, request);
        switch (request) {
            case Request.WatchConfigurations(int knownEpoch) -> {
                session.watchConfigurations(knownEpoch);
                session.respond(requestId, new Response.Accepted());
            }
            case Request.Append append -> {
                BundleAdmission admission =
                        findAdmission(session, append.bundle().getProducer());
                session.endRequest();
                admission.submit(requestId, append);
            }
            case Request.GetProducerState(ProducerId producer) ->
                serveProducerEnd(session, requestId, () -> replica.getState().getProducerState(producer));
            case Request.GetSessionStart(ProducerId producer, long nonce) ->
                serveProducerEnd(session, requestId, () -> replica.getState().getSessionStart(producer, nonce));
            case Request.GetClientState(ProducerId producer) ->
                gate.admit(
                        session,
                        requestId,
                        new Freshness(0, true),
                        0,
                        _ -> session.respond(
                                requestId,
                                new Response.ClientState(replica.getState().hasCredentialEnded(producer))));
            case Request.ListProducers(int member, int firstStream, int skipCount) ->
                gate.admit(
                        session,
                        requestId,
                        new Freshness(0, true),
                        0,
                        _ -> session.respond(
                                requestId,
                                new Response.ProducerList(replica.getState()
                                        .streamProducers(member)
                                        .filter(producer -> producer.stream() >= firstStream)
                                        .skip(skipCount)
                                        .limit(Response.ProducerList.MAX_COUNT)
                                        .toList())));
            case Request.Read read -> servePage(session, requestId, read, null);
            case Request.ReadMember(Request.Read read, int member) -> servePage(session, requestId, read, member);
            case Request.GetCheckpoint(Freshness freshness) ->
                serveProof(
                        session,
                        requestId,
                        freshness,
                        checkpoint -> PageBuilder.buildHead(context.history(), checkpoint, freshness.knownTreeSize()));
            case Request.ProveInclusion(Freshness freshness, long index) ->
                serveProof(
                        session,
                        requestId,
                        freshness,
                        checkpoint -> PageBuilder.buildInclusion(
                                context.history(), checkpoint, freshness.knownTreeSize(), index));
            case Request.FindKey find ->
                serveProof(
                        session,
                        requestId,
                        new Freshness(find.treeSize(), false),
                        _ -> KeySearch.findMatches(context.history(), find));
            case Request.QueryIndex(IndexRequest query) ->
                serveProof(session, requestId, new Freshness(0, false), _ -> KeySearch.queryIndex(lookupIndex, query));
            case Request.FindProducerKey find ->
                serveProof(
                        session,
                        requestId,
                        new Freshness(find.treeSize(), false),
                        _ -> KeySearch.findProducerMatch(context.history(), find));
            case Request.FindTime(long treeSize, long timeMillis) ->
                serveProof(
                        session,
                        requestId,
                        new Freshness(treeSize, false),
                        checkpoint -> KeySearch.findTimeBoundary(context.history(), checkpoint, timeMillis));
            case Request.GetHeaders(long firstHeight) ->
                serveProof(
                        session,
                        requestId,
                        new Freshness(0, false),
                        checkpoint -> PageBuilder.buildHeaders(context.history(), checkpoint, firstHeight));
            case Request.FindLeaf(long treeSize, ProducerId producer, long sequence) ->
                serveProof(
                        session,
                        requestId,
                        new Freshness(treeSize, false),
                        _ -> new Response.LeafIndex(
                                ReceiptLookup.findLeafIndex(context.history(), producer, sequence)));
            case Request.GetHistoryStatus _ -> session.respond(requestId, replica.getHistoryStatus());
            case Request.GetStatus _ -> session.respond(requestId, replica.getStatus());
            case Request.GetEvidence _ -> session.respond(requestId, new Response.EvidenceList(replica.getEvidence()));
            case Request.SubmitRevocation(ClientRevocation revocation) ->
                revocations.submitRevocation(session, requestId, revocation);
            case Request.GetLoad _ ->
                session.respond(requestId, new Response.NodeLoad(warmup.getRemainingMillis(), replica.hasSlowUplink()));
            case Request.GetCustodyStatus _ -> session.respond(requestId, replica.getCustodyStatus());
            case Request.GetVoteDelays _ -> session.respond(requestId, replica.getVoteDelays());
            case Request.GetRelease _ -> session.respond(requestId, upgrades.getReleaseStatus());
            case Request.SetUpgradeConsent(UpgradeConsent consent) -> upgrades.setConsent(session, requestId, consent);
            case Request.SubmitCertificateRevocation(CertificateRevocation revocation) ->
                revocations.submitRevocation(session, requestId, revocation);
            case Request.PutCeremonyFile(CeremonyFile file) -> ceremonies.putFile(session, requestId, file);
            case Request.GetCeremonyFile(CeremonyFile.Step step) -> ceremonies.getFile(session, requestId, step);
            case Request.HandOver _ -> handOver(session, requestId);
            case Request.SubmitConfiguration(Bytes encoded) -> records.submitConfiguration(session, requestId, encoded);
            case Request.SubmitEvidence(Evidence evidence) -> records.submitEvidence(session, requestId, evidence);
        }
    }

    private BundleAdmission findAdmission(ClientSession session, ProducerId producer) {
        if (!session.getPeer().equals(new Identity.Client(producer.getClientId()))) {
            throw new RefusalException(
                    RefusalReason.FORBIDDEN, session.getPeer() + " cannot append as producer " + producer);
        }
        return producers.computeIfAbsent(session, _ -> new BundleAdmission(context, session, producer));
    }

    private void servePage(ClientSession session, long requestId, Request.Read read, @Nullable Integer member) {
        gate.admit(
                session,
                requestId,
                read.freshness(),
                read.awaitEntries() ? read.firstIndex() + 1 : 0,
                checkpoint -> pages.serve(session, requestId, read, member, checkpoint));
    }

    private void serveProof(
            ClientSession session,
            long requestId,
            Freshness freshness,
            Function<CertifiedHeader, Response> buildProof) {
        Consumer<Response> respond = response -> session.respond(requestId, response);
        gate.admit(session, requestId, freshness, 0, checkpoint -> {
            Supplier<Response> task = () -> buildProof.apply(checkpoint);
            proofs.submit(
                    session,
                    () -> RemoteReads.runLocally(task),
                    proof -> proof.ifPresentOrElse(
                            respond, () -> codedProofs.submit(session, task, respond, respond::accept)),
                    respond::accept);
        });
    }

    private void handOver(ClientSession session, long requestId) {
        session.requireOwnOperator("request its handover");
        if (!context.replica().requestHandover()) {
            throw new RefusalException(
                    RefusalReason.NOT_LEADER,
                    "member " + host.member() + " does not lead shard "
                            + context.origin().shard());
        }
        session.respond(requestId, new Response.Accepted());
    }
}
