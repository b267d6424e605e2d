package org.balvane.auditlog.client;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.RecoveryPoint;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.transport.Acceptor;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.Sockets;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.api.CustodyStatus;
import org.balvane.auditlog.transport.api.Envelope;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.IncludedRun;
import org.balvane.auditlog.transport.api.LogExcerpt;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.tls.Identity;

/** Nodes on real TLS sockets over one in-memory log. Tests make single nodes lie by rewriting their responses. */
final class MockShard implements AutoCloseable {
    static final int MEMBER_COUNT = 4;

    final Map<Integer, CustodyStatus> custodies = new ConcurrentHashMap<>();

    /** Returns what a node sends in place of the honest {@code response}, or null to send nothing. */
    interface Lie extends UnaryOperator<Response> {}

    final TestNetwork network;
    final Map<Integer, Lie> lies = new ConcurrentHashMap<>();

    /** A node with an entry here answers appends with it, or not at all if it is empty, and stores nothing. */
    final Map<Integer, Optional<RefusalReason>> refusals = new ConcurrentHashMap<>();

    /** The member that received each bundle. */
    final List<Integer> appendTargets = new CopyOnWriteArrayList<>();

    /** How many connections all members have accepted. */
    final AtomicInteger connectionCount = new AtomicInteger();

    /** The member that received the first query of a producer's state on each connection. */
    final List<Integer> stateQueryTargets = new CopyOnWriteArrayList<>();

    final List<Leaf> leaves = new CopyOnWriteArrayList<>();
    final List<Entry> entries = new CopyOnWriteArrayList<>();
    volatile ConfigurationChain chain;
    volatile long receiptDelayMillis;
    /** The least time between two receipts, which limits the rate of the shard. */
    volatile long receiptIntervalMillis;

    /** How long a bundle, and whatever follows it on its connection, takes to arrive. A close discards them. */
    volatile long uploadMillis;

    volatile long prunedSize;
    /** Applies to member 0 only. */
    volatile long pageDelayMillis;

    private final Path directory;
    private final int memberCount;
    private final List<BlockHeader> headers = new ArrayList<>();
    private final List<AuditLogClient> clients = new ArrayList<>();
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final List<ServerSocket> unresponsiveSockets = new ArrayList<>();
    private long timeMillis = 1000;
    private long window = 1;
    private long lastReceiptMillis = Long.MIN_VALUE;
    private TestCluster rotatedKeys;
    private MemoryTree tree = new MemoryTree(List.of());

    MockShard(Path directory, int memberCount) throws IOException {
        this.directory = directory;
        this.memberCount = memberCount;
        network = new TestNetwork(memberCount, 1);
        chain = network.chain;
        addHeader();
        for (int member = 0; member < memberCount; member++) {
            Identity.Node node = new Identity.Node(member, 0);
            Endpoint endpoint =
                    network.createEndpoint(network.authorities.get(member).issueNode(0));
            endpoints.add(endpoint);
            Acceptor acceptor = _ -> new Session(node.member());
            endpoint.listen(node, Sockets.resolveAddress(endpoint.getAddress(node)), acceptor, acceptor);
        }
        GenesisFile.write(directory.resolve("genesis.json"), chain);
        network.authorities.getFirst().issueClient(0).write(directory.resolve("client.pem"));
        ClientConfig.create(
                getConfigFile(),
                directory.resolve("genesis.json"),
                chain.getGenesisHash(),
                new ClientId(0, 0),
                network.keys.adminKeys.getFirst(),
                directory.resolve("client.pem"));
    }

    Path getConfigFile() {
        return directory.resolve("client.toml");
    }

    /** Opens a plaintext client whose home is member 0. */
    AuditLogClient openClient(ClientOptions options) throws IOException {
        return openClientWithOptions(options.withPlaintext(true));
    }

    AuditLogClient openClientWithOptions(ClientOptions options) throws IOException {
        clients.add(AuditLogClient.open(ClientConfig.read(getConfigFile()), options));
        return clients.getLast();
    }

    /** Replaces the node with a socket on which no TLS handshake ever completes. */
    void freezeMember(int member) throws Exception {
        Endpoint endpoint = endpoints.get(member);
        InetSocketAddress address = Sockets.resolveAddress(endpoint.getAddress(new Identity.Node(member, 0)));
        endpoint.close();
        TestNetwork.waitUntil("the port of member " + member + " is free", () -> {
            try {
                return unresponsiveSockets.add(new ServerSocket(address.getPort(), 0, address.getAddress()));
            } catch (BindException _) {
                return false;
            }
        });
    }

    /** Starts epoch 1, in which the node listens only at a new address. */
    void moveMember(int member) throws Exception {
        List<Member> members = new ArrayList<>(chain.getNewest().members());
        Member old = members.get(member);
        List<String> addresses = TestNetwork.findFreeAddresses(1);
        members.set(member, new Member(old.name(), old.adminKey(), old.signingKey(), old.tlsAuthority(), addresses));
        endpoints.get(member).close();
        Acceptor acceptor = _ -> new Session(member);
        network.createEndpoint(network.authorities.get(member).issueNode(0))
                .listen(new Identity.Node(member, 0), Sockets.resolveAddress(addresses.getFirst()), acceptor, acceptor);
        chain = network.createSuccessor(members, List.of());
    }

    void revokeClientByConfiguration() throws VerificationException {
        chain = network.createSuccessor(chain.getNewest().members(), List.of(new ClientId(0, 0)));
        endpoints.forEach(endpoint -> endpoint.updateConfigurations(chain));
    }

    List<String> getTexts() {
        return entries.stream().map(entry -> entry.data().toUtf8()).toList();
    }

    /** Adds one block that continues the sequence of {@code producer}. */
    synchronized void addEntries(ProducerId producer, List<Entry> newEntries) {
        addEntries(producer, getProducerState(producer), newEntries);
    }

    private void addEntries(ProducerId producer, ProducerState start, List<Entry> newEntries) {
        ProducerState end = start;
        for (Entry entry : newEntries) {
            leaves.add(new Leaf(
                    producer, end.nextSequence(), end.lastLeafHash(), Hash.compute(entry.data()), entry.key()));
            entries.add(entry);
            end = getProducerState(producer);
        }
        tree = new MemoryTree(leaves.stream().map(Leaf::computeHash).toList());
        addHeader();
    }

    /** Adds an empty block that closes the scoring window with the median clock {@code clockMillis}. */
    synchronized void closeWindow(long clockMillis) {
        timeMillis = clockMillis;
        window++;
        addHeader();
    }

    synchronized Response.TimeBoundary findTimeBoundary(long boundaryMillis) {
        int earlierCount = (int) headers.stream()
                .filter(header -> header.summary().timeMillis() < boundaryMillis)
                .count();
        int lastIndex = Math.min(earlierCount, headers.size() - 1);
        return new Response.TimeBoundary(new CertifiedRange(
                List.copyOf(headers.subList(Math.max(0, earlierCount - 1), lastIndex)),
                certify(headers.get(lastIndex))));
    }

    synchronized Receipt createReceipt(int index) {
        return new Receipt(
                index,
                leaves.get(index),
                MerkleProofs.buildInclusionProof(tree, index, leaves.size()),
                certify().toCertifiedCheckpoint());
    }

    @Override
    public void close() throws IOException {
        for (AuditLogClient client : clients) {
            client.close();
        }
        for (ServerSocket socket : unresponsiveSockets) {
            socket.close();
        }
        network.close();
    }

    /** Returns the delay of the next receipt. */
    private synchronized long scheduleReceipt() {
        long now = Futures.getTimeMillis();
        lastReceiptMillis = Math.max(now, lastReceiptMillis + receiptIntervalMillis);
        return lastReceiptMillis - now;
    }

    private void addHeader() {
        long height = headers.size() + 1L;
        headers.add(new BlockHeader(
                chain.getOrigin(0),
                new Leadership(chain.getEpoch(), 1, 0, 1, 1),
                height,
                headers.isEmpty() ? Hash.ZERO : headers.getLast().computeHash(),
                new PayloadDescriptor(Hash.ZERO, 0, 0, Hash.ZERO),
                new LedgerSummary(
                        leaves.size(),
                        tree.computeRoot(),
                        Hash.ZERO,
                        timeMillis,
                        window,
                        MemberSet.ofAll(memberCount),
                        MemberSet.EMPTY),
                Handover.NONE));
    }

    private CertifiedHeader certify() {
        return certify(headers.getLast());
    }

    private CertifiedHeader certify(BlockHeader header) {
        return (rotatedKeys == null || header.epoch() == 0 ? network.keys : rotatedKeys).certify(header);
    }

    /** Starts epoch 1, in which every signing key of {@link TestNetwork#keys} is retired. */
    synchronized void rotateSigningKeys() throws VerificationException {
        rotatedKeys = new TestCluster(memberCount, 1);
        List<Member> members = new ArrayList<>();
        for (Member member : chain.getNewest().members()) {
            members.add(new Member(
                    member.name(),
                    member.adminKey(),
                    rotatedKeys.signingKeys.get(members.size()).getPublicKey(),
                    member.tlsAuthority(),
                    member.addresses()));
        }
        chain = network.createSuccessor(members, List.of());
    }

    /** Starts an epoch that restarts the log from its block at {@code height}. */
    synchronized void restartFrom(int height) throws VerificationException {
        BlockHeader point = headers.get(height - 1);
        headers.subList(height, headers.size()).clear();
        leaves.subList((int) point.treeSize(), leaves.size()).clear();
        entries.subList((int) point.treeSize(), entries.size()).clear();
        tree = new MemoryTree(leaves.stream().map(Leaf::computeHash).toList());
        Configuration next = network.createSuccessor(chain.getNewest().members(), List.of())
                .getNewest()
                .withExtension(ConfigurationExtension.EMPTY.withRecoveryPoints(List.of(new RecoveryPoint(
                        0,
                        point.computeId(),
                        point.treeSize(),
                        List.of(point.summary().treeRoot()),
                        List.of()))));
        Map<Integer, Signature> signatures = new HashMap<>();
        network.keys.adminKeys.forEach(key -> signatures.put(signatures.size(), key.sign(next.getSignedMessage())));
        chain = chain.extend(new SignedConfiguration(next, MemberSignatures.of(signatures)));
        addHeader();
    }

    private ProducerState getProducerState(ProducerId producer) {
        return leaves.reversed().stream()
                .filter(leaf -> leaf.producer().equals(producer))
                .findFirst()
                .map(leaf -> new ProducerState(leaf.sequence() + 1, leaf.computeHash()))
                .orElse(ProducerState.INITIAL);
    }

    private synchronized List<Response> answer(int member, Request request) {
        return switch (request) {
            case Request.Append append -> append(member, append.bundle());
            case Request.GetProducerState(ProducerId producer) ->
                List.of(new Response.ProducerEnd(getProducerState(producer)));
            case Request.GetSessionStart(ProducerId producer, long nonce) ->
                List.of(new Response.ProducerEnd(getProducerState(producer).withSessionNonce(nonce)));
            case Request.Read read
            when read.freshness().knownTreeSize() > leaves.size() ->
                List.of(new Response.Refusal(RefusalReason.UNAVAILABLE, "behind"));
            case Request.Read read
            when read.firstIndex() < prunedSize -> List.of(new Response.Refusal(RefusalReason.PRUNED, "pruned"));
            case Request.Read read ->
                List.of(new Response.Page(createHead(read.freshness()), createExcerpt((int) read.firstIndex())));
            case Request.ReadMember(Request.Read read, int dataMember) ->
                List.of(new Response.Page(
                        createHead(read.freshness()),
                        createExcerpt((int) read.firstIndex()).hashOtherMembers(dataMember)));
            case Request.GetCheckpoint(Freshness freshness) -> List.of(createHead(freshness));
            case Request.ProveInclusion(Freshness freshness, long index) ->
                List.of(new Response.Inclusion(
                        createHead(freshness),
                        leaves.get((int) index).computeHash(),
                        MerkleProofs.buildInclusionProof(tree, index, leaves.size())));
            case Request.FindKey find -> List.of(findMatches(find));
            case Request.FindTime find -> List.of(findTimeBoundary(find.timeMillis()));
            case Request.GetHeaders(long firstHeight) ->
                List.of(new Response.TimeBoundary(new CertifiedRange(
                        List.of(), certify(headers.get((int) Math.min(firstHeight, headers.size()) - 1)))));
            case Request.GetLoad _ -> List.of(new Response.NodeLoad(0, false));
            case Request.GetHistoryStatus _ -> List.of(Response.HistoryStatus.COMPLETE);
            case Request.GetCustodyStatus _ when custodies.containsKey(member) -> List.of(custodies.get(member));
            case Request.GetStatus _ ->
                List.of(new NodeStatus(
                        true,
                        !Optional.of(RefusalReason.UNAVAILABLE).equals(refusals.get(member)),
                        1,
                        0,
                        MemberSet.ofAll(memberCount),
                        certify(),
                        Collections.nCopies(memberCount, new NodeStatus.Standing(100, true, false, 0, "healthy")),
                        List.of(),
                        null));
            default -> List.of(new Response.Accepted());
        };
    }

    private Response.KeyMatches findMatches(Request.FindKey find) {
        long startIndex = Math.max(find.firstIndex(), countEntriesBefore(find.sinceMillis()));
        return new Response.KeyMatches(
                startIndex,
                LongStream.range(startIndex, countEntriesBefore(find.untilMillis()))
                        .filter(index ->
                                find.keys().contains(leaves.get((int) index).key()))
                        .boxed()
                        .toList(),
                find.treeSize());
    }

    private long countEntriesBefore(long timeMillis) {
        return headers.stream()
                .filter(header -> header.summary().timeMillis() < timeMillis)
                .mapToLong(BlockHeader::treeSize)
                .max()
                .orElse(0);
    }

    private List<Response> append(int member, Bundle bundle) {
        appendTargets.add(member);
        Optional<RefusalReason> refusal = refusals.get(member);
        if (refusal != null) {
            return refusal.stream()
                    .<Response>map(reason -> new Response.Refusal(reason, "test"))
                    .toList();
        }
        ProducerState logEnd = getProducerState(bundle.getProducer());
        Bundle unsaved = bundle.getStart().equalsIgnoringNonce(logEnd) ? bundle : bundle.findContinuation(logEnd);
        if (unsaved != null) {
            addEntries(bundle.getProducer(), unsaved.getStart(), unsaved.getEntries());
        }
        List<IncludedRun> runs = new ArrayList<>();
        List<Response> responses =
                new ArrayList<>(List.of(new Response.Receipts(certify().toCertifiedCheckpoint(), runs)));
        for (int index = 0; index < leaves.size(); index++) {
            Leaf leaf = leaves.get(index);
            long offset = leaf.sequence() - bundle.getFirstSequence();
            if (leaf.producer().equals(bundle.getProducer())
                    && offset >= 0
                    && offset < bundle.getEntries().size()) {
                if (!leaf.equals(bundle.getLeaf((int) offset))) {
                    responses.add(new Response.Conflict(createReceipt(index)));
                    break;
                }
                runs.add(new IncludedRun(
                        leaf.sequence(), index, 1, RangeProof.build(tree, index, index + 1L, leaves.size())));
            }
        }
        return responses;
    }

    private Response.Head createHead(Freshness freshness) {
        long knownSize = freshness.knownTreeSize();
        return new Response.Head(
                certify().toCertifiedCheckpoint(),
                knownSize == 0 ? List.of() : MerkleProofs.buildConsistencyProof(tree, knownSize, leaves.size()));
    }

    /** Returns at most two entries, so that reads take several pages. */
    private LogExcerpt createExcerpt(int firstIndex) {
        if (firstIndex >= leaves.size()) {
            return null;
        }
        int epoch = headers.stream()
                .filter(header -> header.treeSize() > firstIndex)
                .findFirst()
                .orElseThrow()
                .epoch();
        List<BlockHeader> range =
                headers.stream().filter(header -> header.epoch() <= epoch).toList();
        int endIndex = (int) Math.min(range.getLast().treeSize(), firstIndex + 2);
        return new LogExcerpt(
                IntStream.range(firstIndex, endIndex)
                        .mapToObj(index -> new LogExcerpt.Run(
                                leaves.get(index).producer(),
                                new ProducerState(
                                        leaves.get(index).sequence(),
                                        leaves.get(index).previousLeafHash()),
                                List.of(entries.get(index))))
                        .toList(),
                RangeProof.build(tree, firstIndex, endIndex, leaves.size()),
                new CertifiedRange(range.subList(0, range.size() - 1), certify(range.getLast())));
    }

    private final class Session implements ConnectionHandler {
        private final int member;
        private int sentEpoch;
        private boolean wasAskedForState;
        private boolean isClosed;
        private long uploadEndMillis = Long.MIN_VALUE;

        Session(int member) {
            connectionCount.incrementAndGet();
            this.member = member;
        }

        @Override
        public void onMessage(Connection connection, int channel, Bytes frame) {
            Envelope<Request> request = Envelope.decode(frame, Request.CODEC);
            long now = Futures.getTimeMillis();
            if (uploadMillis > 0 && request.message() instanceof Request.Append) {
                uploadEndMillis = Math.max(now, uploadEndMillis) + uploadMillis;
            }
            if (uploadEndMillis <= now) {
                handleRequest(connection, request);
                return;
            }
            Envelope<Request> copy = Envelope.decode(frame.copy(), Request.CODEC);
            var _ = network.getEventLoop()
                    .schedule(() -> handleRequest(connection, copy), uploadEndMillis - now, TimeUnit.MILLISECONDS);
        }

        private void handleRequest(Connection connection, Envelope<Request> request) {
            if (isClosed) {
                return;
            }
            if (request.message() instanceof Request.GetSessionStart && !wasAskedForState) {
                wasAskedForState = true;
                stateQueryTargets.add(member);
            }
            while (sentEpoch < chain.getEpoch()) {
                send(
                        connection,
                        Envelope.NO_REQUEST,
                        new Response.NewConfiguration(chain.getSuccessors().get(sentEpoch++)));
            }
            answer(member, request.message()).forEach(response -> send(connection, request.requestId(), response));
        }

        @Override
        public void onClosed(Connection connection, String reason) {
            isClosed = true;
        }

        private void send(Connection connection, long requestId, Response honest) {
            Response response =
                    lies.getOrDefault(member, unchanged -> unchanged).apply(honest);
            if (response == null) {
                return;
            }
            Bytes frame = new Envelope<>(requestId, response).encode(Response.CODEC);
            long delayMillis = switch (response) {
                case Response.Receipts _ -> Math.max(receiptDelayMillis, scheduleReceipt());
                case Response.Page _ when member == 0 -> pageDelayMillis;
                default -> 0;
            };
            if (delayMillis > 0) {
                var _ = network.getEventLoop()
                        .schedule(() -> connection.send(frame), delayMillis, TimeUnit.MILLISECONDS);
            } else {
                connection.send(frame);
            }
        }
    }
}
