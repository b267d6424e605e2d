package org.balvane.auditlog.client;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.lookup.LocalIndex;
import org.balvane.auditlog.client.lookup.Lookup;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.Match;
import org.balvane.auditlog.client.seal.AutomaticSealing;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.api.CeremonyFile;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.ReleaseStatus;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.tls.Credentials;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client of one cluster. It trusts only genesis: every receipt and read is verified, and a node that fails, stalls
 * or lies is replaced by another. Thread-safe. Futures complete on an event loop thread, so callbacks must not block.
 */
public final class AuditLogClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLogClient.class);
    private static final int MAX_OWN_THREAD_COUNT = 4;

    private final ClientConfig config;
    private final ClientOptions options;
    private final @Nullable ClientRuntime ownedRuntime;
    private final VerifiedState verified;
    private final AutomaticSealing keys;
    private final ConfigurationPoller poller;
    private final List<ShardContext> shards = new ArrayList<>();
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final List<ProducerStream> streams = new ArrayList<>();
    private volatile @Nullable ProducerStream automaticStream;
    private boolean closed;

    private AuditLogClient(ClientConfig config, ClientOptions options, ClientRuntime runtime, boolean ownsRuntime)
            throws IOException {
        this.config = config;
        this.options = options;
        this.ownedRuntime = ownsRuntime ? runtime : null;
        this.verified =
                new VerifiedState(config.getConfigurations(), runtime.getCheckpointCache(), this::adoptConfigurations);
        this.keys = new AutomaticSealing(
                config.getSealingDirectory(),
                config.getConfigurations().getNewest().shardCount());
        ConfigurationReloader reloader = new ConfigurationReloader(config.getGenesisFile(), verified);
        poller = new ConfigurationPoller(shards, reloader, config.getHomeMember());
        Map<EventLoop, Endpoint> endpointsByLoop = new HashMap<>();
        for (int shard = 0; shard < config.getConfigurations().getNewest().shardCount(); shard++) {
            EventLoop loop = runtime.selectLoop();
            Endpoint endpoint = endpointsByLoop.get(loop);
            if (endpoint == null) {
                endpoint = new Endpoint(loop, config.getConfigurations(), config.getTlsCredentials(), 0);
                trustLeavingMembers(endpoint, config.getConfigurations());
                endpointsByLoop.put(loop, endpoint);
                endpoints.add(endpoint);
            }
            shards.add(new ShardContext(
                    shard,
                    config.getHomeMember(),
                    options,
                    verified,
                    endpoint,
                    reloader,
                    runtime.getDialLimiter(loop)));
        }
    }

    /** Opens a client from a {@code client.toml}. It connects on first use. */
    public static AuditLogClient open(Path configFile) throws IOException {
        return open(ClientConfig.read(configFile), ClientOptions.DEFAULT);
    }

    public static AuditLogClient open(ClientConfig config, ClientOptions options) throws IOException {
        int threadCount = Math.min(
                config.getConfigurations().getNewest().shardCount(),
                Math.min(MAX_OWN_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
        return new AuditLogClient(config, options, new ClientRuntime(threadCount), true);
    }

    /** Opens a client that shares {@code runtime} with others. The caller closes the runtime after its clients. */
    public static AuditLogClient open(ClientConfig config, ClientOptions options, ClientRuntime runtime)
            throws IOException {
        return new AuditLogClient(config, options, runtime, false);
    }

    /** Returns the verified configurations, which include the epoch of every receipt that this client has returned. */
    public ConfigurationChain getConfigurations() {
        return verified.getConfigurations();
    }

    /** Returns the identity under which this client appends; a {@link FormatException} if it has none. */
    public ClientId getClientId() {
        return config.getProducerCredential().certificate().client();
    }

    public ClientConfig getConfig() {
        return config;
    }

    /** Presents the certificate that is now in {@code tls_credentials} on later connections, and returns when it expires. */
    public Instant reloadTlsCredentials() throws IOException, CertificateException {
        Credentials credentials = Credentials.read(config.getTlsFile());
        for (Endpoint endpoint : endpoints) {
            endpoint.updateCredentials(credentials);
        }
        return credentials.getExpiry();
    }

    public int getShardCount() {
        return shards.size();
    }

    /** Returns how often this client's producers have sent late bundles to a second node. */
    public long getHedgeCount() {
        return shards.stream().mapToLong(ShardContext::getHedgeCount).sum();
    }

    /** For tests of failover. */
    int getLastAppendMember(int shard) {
        return shards.get(shard).getLastAppendMember();
    }

    public int computeShard(Bytes key) {
        return shards.getFirst().computeShard(key);
    }

    /**
     * Seals {@code entry}, unless it is the result of a {@code Sealer} or {@link ClientOptions#isPlaintext} is set, and appends it
     * exactly once. The entries of one shard enter the log, and complete, in call order. The call blocks while the shard's buffer
     * is full. The result fails with an {@link AppendException}.
     *
     * @throws IOException if no producer stream can be locked
     */
    public CompletableFuture<SavedEntry> append(Entry entry) throws IOException, InterruptedException {
        return append(entry, options.timeout());
    }

    /** Like {@link #append(Entry)}, but fails with {@code OVERLOADED} once it has waited {@code maxWait} for the buffer or for an overloaded shard. */
    public CompletableFuture<SavedEntry> append(Entry entry, Duration maxWait)
            throws IOException, InterruptedException {
        try {
            return getAutomaticStream()
                    .getAutomaticPipeline(computeShard(entry.key()))
                    .submit(sealEntry(entry), maxWait.toMillis());
        } catch (AppendException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private Entry sealEntry(Entry entry) throws AppendException {
        try {
            return options.isPlaintext() || AutomaticSealing.isSealerResult(entry)
                    ? entry
                    : keys.getSealer().seal(entry);
        } catch (IOException e) {
            throw AppendException.createUnsealable(e, false);
        } catch (UncheckedIOException e) {
            throw AppendException.createUnsealable(Objects.requireNonNull(e.getCause()), false);
        }
    }

    /** Returns the original key and data of {@code entry}, if it is plaintext or an identity in the sealing directory opens it. */
    public EntryView openEntry(LogEntry entry) throws IOException {
        return keys.getOpener().open(entry);
    }

    /** Returns an index of {@code shard} before which every entry was saved before the Unix time {@code sinceMillis}. */
    public long findFirstIndexSince(int shard, long sinceMillis)
            throws IOException, VerificationException, InterruptedException {
        return new TimeSearch(getShard(shard), fetchCheckpoint(shard))
                .findRangeStart(sinceMillis)
                .index();
    }

    /** Connects to every shard ahead of time, so that the first appends are as fast as later ones. */
    public CompletableFuture<Void> prepareAppends() throws IOException {
        return prepareAppends(IntStream.range(0, shards.size()).boxed().toList());
    }

    /** Connects only to {@code shardNumbers}. */
    public CompletableFuture<Void> prepareAppends(List<Integer> shardNumbers) throws IOException {
        shardNumbers.forEach(shard -> FormatException.checkRange("shard", shard, 0, shards.size() - 1));
        ProducerStream stream = getAutomaticStream();
        return CompletableFuture.allOf(shardNumbers.stream()
                .map(shard -> stream.getAutomaticPipeline(shard).prepare())
                .toArray(CompletableFuture[]::new));
    }

    /** Locks a free stream, for appends with explicit sequence numbers. See {@link ProducerStream#setRetained}. */
    public ProducerStream lockFreeStream() throws IOException {
        return openStream(directory -> StreamLock.acquireFree(directory, true));
    }

    /**
     * Locks {@code stream}, for appends with explicit sequence numbers. A spool should use a number from {@link
     * ProducerStream#FIRST_GATEWAY_STREAM} to 65535.
     */
    public ProducerStream lockStream(int stream) throws IOException {
        FormatException.checkRange("stream", stream, 0, 0xffff);
        return openStream(directory -> StreamLock.acquire(directory, stream));
    }

    /**
     * Like {@link #lockStream}, for a caller that must submit earlier entries again, although another client may have taken their stream
     * since. It then shares the stream: entries that are saved get their receipts, and a new one makes either client renumber.
     */
    public ProducerStream lockOrShareStream(int stream) throws IOException {
        FormatException.checkRange("stream", stream, 0, 0xffff);
        return openStream(directory -> StreamLock.acquireOrShare(directory, stream));
    }

    /**
     * Opens a reader, whose answers cover every receipt and read that this client has verified in {@code shard}.
     *
     * @throws VerificationException if {@link ReadOptions#checkpoint} is false
     */
    public LogReader read(int shard, ReadOptions readOptions) throws VerificationException {
        return new LogReader(getShard(shard), readOptions);
    }

    /** Runs a lookup with the keys of this client's sealing directory. It covers every receipt issued so far. */
    public LookupVerdict findMatches(LookupQuery query, Match.Sink sink)
            throws IOException, VerificationException, InterruptedException {
        return findMatches(query, new KeyRing(List.of(config.getSealingDirectory())), sink);
    }

    /** Runs a lookup with {@code keys}, which may be those of several members. */
    public LookupVerdict findMatches(LookupQuery query, KeyRing keys, Match.Sink sink)
            throws IOException, VerificationException, InterruptedException {
        return Lookup.findMatches(new SearchableCluster(this, keys), query, keys, sink);
    }

    /** Runs a lookup that reads only the entries that {@code index} selects. */
    public LookupVerdict findIndexedMatches(LookupQuery query, LocalIndex index, Match.Sink sink)
            throws IOException, VerificationException, InterruptedException {
        return Lookup.findMatches(
                new LocallyIndexedCluster(this, index),
                query,
                new KeyRing(List.of(config.getSealingDirectory())),
                sink);
    }

    /** Returns an index after {@code prunedIndex} that a node holds, or the tree size of {@code head}. */
    public long findHeldIndex(CertifiedCheckpoint head, long prunedIndex)
            throws IOException, VerificationException, InterruptedException {
        return ClusterSearch.findHeldIndex(
                getShard(head.checkpoint().origin().shard()),
                head,
                prunedIndex,
                head.checkpoint().treeSize());
    }

    /** Returns a checkpoint that covers every receipt issued so far. */
    public CertifiedCheckpoint fetchCheckpoint(int shard)
            throws IOException, VerificationException, InterruptedException {
        return LogEndQuery.fetchCheckpoint(getShard(shard));
    }

    /** Returns a current checkpoint with the verified proof that its tree extends the tree of {@code older}. */
    public Response.Head proveConsistency(CertifiedCheckpoint older)
            throws IOException, VerificationException, InterruptedException {
        ShardContext shard = getShard(older.checkpoint().origin().shard());
        return fetchHead(shard, verified.verify(older, shard.getShard()));
    }

    /**
     * Returns a receipt for the leaf at {@code index} under a current checkpoint. It works after the entry is pruned.
     *
     * @throws VerificationException if the log provably holds another leaf at {@code index}
     */
    public Receipt proveInclusion(int shard, long index, Leaf leaf)
            throws IOException, VerificationException, InterruptedException {
        CertifiedCheckpoint known = fetchCheckpoint(shard);
        try (QuerySession session = new QuerySession(getShard(shard), null)) {
            Receipt receipt = session.run(connection -> fetchReceipt(session, connection, shard, known, index, leaf));
            receipt.verifyInclusion();
            return receipt;
        }
    }

    /**
     * Returns a receipt for each of {@code leaves}, whose indexes are unknown. It works after the entries are pruned. The caller
     * must know from {@link ProducerStream#fetchState} that the log holds them, because any other answer counts as a lie.
     */
    public List<Receipt> findReceipts(int shard, List<Leaf> leaves)
            throws IOException, VerificationException, InterruptedException {
        CertifiedCheckpoint known = fetchCheckpoint(shard);
        List<Receipt> receipts = new ArrayList<>();
        try (QuerySession session = new QuerySession(getShard(shard), null)) {
            for (Leaf leaf : leaves) {
                Request request =
                        new Request.FindLeaf(VerifiedState.getTreeSize(known), leaf.producer(), leaf.sequence());
                receipts.add(session.run(connection -> {
                    long index = session.await(connection.call(request, Response.LeafIndex.class))
                            .index();
                    Receipt receipt = fetchReceipt(session, connection, shard, known, index, leaf);
                    receipt.verifyInclusion();
                    return receipt;
                }));
            }
        }
        return receipts;
    }

    /** Returns the entry of {@code producer} at {@code sequence}. As with {@link #findReceipts}, the caller must know that the log holds it. */
    public LogEntry findEntry(int shard, ProducerId producer, long sequence)
            throws IOException, VerificationException, InterruptedException {
        Request request = new Request.FindLeaf(VerifiedState.getTreeSize(fetchCheckpoint(shard)), producer, sequence);
        try (QuerySession session = new QuerySession(getShard(shard), null)) {
            return session.run(connection -> {
                long index = session.await(connection.call(request, Response.LeafIndex.class))
                        .index();
                try (LogReader reader = read(shard, ReadOptions.from(index))) {
                    LogEntry entry = reader.readSingleEntry();
                    if (entry == null
                            || !entry.getLeaf().producer().equals(producer)
                            || entry.getLeaf().sequence() != sequence) {
                        throw new VerificationException(
                                "index " + index + " does not hold sequence " + sequence + " of producer " + producer);
                    }
                    return entry;
                }
            });
        }
    }

    /** Verifies the proof for the leaf hash that the node names, so that its lie differs from a caller's wrong {@code leaf}. */
    private Receipt fetchReceipt(
            QuerySession session,
            NodeConnection connection,
            int shard,
            CertifiedCheckpoint known,
            long index,
            Leaf leaf)
            throws IOException, VerificationException, InterruptedException {
        Request request = new Request.ProveInclusion(new Freshness(VerifiedState.getTreeSize(known), true), index);
        Response.Inclusion inclusion = session.await(connection.call(request, Response.Inclusion.class));
        CertifiedCheckpoint head = verified.verifyHead(inclusion.head(), shard, known);
        MerkleProofs.verifyInclusion(
                inclusion.leafHash(),
                index,
                head.checkpoint().treeSize(),
                inclusion.proof(),
                head.checkpoint().treeRoot());
        return new Receipt(index, leaf, inclusion.proof(), head);
    }

    /** Returns the verified chain, up to at least the epoch that f+1 nodes confirm as the current one of {@code shard}. */
    public ConfigurationChain fetchConfigurations(int shard)
            throws IOException, VerificationException, InterruptedException {
        return fetchConfigurations(shard, Integer.MAX_VALUE);
    }

    /** Like {@link #fetchConfigurations(int)}, but returns as soon as any node supplies {@code epoch}, even without a quorum. */
    public ConfigurationChain fetchConfigurations(int shard, int epoch)
            throws IOException, VerificationException, InterruptedException {
        LogEndQuery.fetchEpoch(getShard(shard), epoch);
        return getConfigurations();
    }

    /**
     * Adds the epochs that the file beside genesis or one node has to {@link #getConfigurations}, which an idle client does not learn
     * otherwise. Each call asks another node. The result never fails.
     */
    public CompletableFuture<?> pollConfigurations() {
        return poller.pollNextNode();
    }

    /** Asks every node of {@code shard}. The result never fails: nodes that do not answer are reported as down. */
    public CompletableFuture<ShardStatus> fetchStatus(int shard) {
        return StatusQuery.start(getShard(shard));
    }

    /** Returns whether more nodes of {@code shard} than can be liars reject this client's TLS certificate. */
    public boolean isCertificateRejected(int shard) {
        return RejectionQuery.countRejections(getShard(shard)).join()
                > getConfigurations().getNewest().getFaultLimit();
    }

    /**
     * Asks the home member's node to end its term. It needs that member's operator credential.
     *
     * @throws RefusedException with the reason {@code NOT_LEADER} or {@code FORBIDDEN}
     */
    public void requestHandover(int shard) throws IOException, VerificationException, InterruptedException {
        call(shard, config.getHomeMember(), new Request.HandOver());
    }

    /** Asks the home member's node for its release and ledger versions. */
    public ReleaseStatus fetchReleaseStatus(int shard) throws IOException, VerificationException, InterruptedException {
        return call(shard, config.getHomeMember(), new Request.GetRelease(), ReleaseStatus.class);
    }

    /** Replaces the consent of the home member's node to a ledger version. It needs that member's operator credential. */
    public void setUpgradeConsent(int shard, UpgradeConsent consent)
            throws IOException, VerificationException, InterruptedException {
        call(shard, config.getHomeMember(), new Request.SetUpgradeConsent(consent));
    }

    /** Stores {@code file} on the home member's node. It needs that member's operator credential. */
    public void publishCeremonyFile(int shard, CeremonyFile file)
            throws IOException, VerificationException, InterruptedException {
        call(shard, config.getHomeMember(), new Request.PutCeremonyFile(file));
    }

    /** Makes one attempt to fetch the unverified file that {@code member} has published on its node. */
    public CompletableFuture<CeremonyFile> fetchCeremonyFile(int shard, int member, CeremonyFile.Step step) {
        return getShard(shard)
                .callOnce(member, new Request.GetCeremonyFile(step), CeremonyFile.class)
                .orTimeout(options.timeout().toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Offers the next configuration to one node of {@code shard}. It is active once a checkpoint has its epoch. */
    public void submitConfiguration(int shard, SignedConfiguration configuration)
            throws IOException, VerificationException, InterruptedException {
        call(shard, null, new Request.SubmitConfiguration(configuration));
    }

    /** Submits a configuration with other voters, and returns once more than f nodes of {@code shard} have logged it as pending or active. */
    public void announceConfiguration(int shard, SignedConfiguration configuration)
            throws IOException, VerificationException, InterruptedException {
        Request request = new Request.SubmitConfiguration(configuration);
        AgreementQuery.awaitAnswer(
                getShard(shard),
                new AgreementQuery.Question<>(
                        "the configuration of epoch "
                                + configuration.configuration().epoch(),
                        connection -> connection.call(request, Response.Accepted.class)));
    }

    /** Submits a proof of equivocation, first to the node of {@code member} if given, and returns once more than f nodes of {@code shard} have logged the ban. */
    public void submitEvidence(int shard, @Nullable Integer member, Evidence evidence)
            throws IOException, VerificationException, InterruptedException {
        Request.SubmitEvidence request = new Request.SubmitEvidence(evidence);
        if (member != null) {
            call(shard, member, request);
        }
        AgreementQuery.awaitAnswer(
                getShard(shard),
                new AgreementQuery.Question<>(
                        "the ban of member " + evidence.getAccused(),
                        connection -> connection.call(request, Response.Accepted.class)));
    }

    /**
     * Submits {@code revocation}, and returns once more than f nodes of {@code shard} have it in their log.
     *
     * @throws RefusedException if more than f nodes find it invalid
     */
    public void revokeClient(int shard, ClientRevocation revocation)
            throws IOException, VerificationException, InterruptedException {
        submitRevocation(shard, revocation, new Request.SubmitRevocation(revocation));
    }

    /** Like {@link #revokeClient}, for the TLS certificates of an operator or a node. */
    public void revokeCertificates(int shard, CertificateRevocation revocation)
            throws IOException, VerificationException, InterruptedException {
        submitRevocation(shard, revocation, new Request.SubmitCertificateRevocation(revocation));
    }

    private void submitRevocation(int shard, Revocation revocation, Request request)
            throws IOException, VerificationException, InterruptedException {
        AgreementQuery.awaitAnswer(
                getShard(shard),
                new AgreementQuery.Question<>(
                        "the revocation of " + revocation.describeTarget(),
                        connection -> connection.call(request, Response.Accepted.class)));
    }

    /** Returns the verified proofs of equivocation that one node holds: that of {@code member}, or any if it is null. */
    public List<Evidence> fetchEvidence(int shard, @Nullable Integer member)
            throws IOException, VerificationException, InterruptedException {
        try (QuerySession session = new QuerySession(getShard(shard), member)) {
            return session.run(connection -> {
                List<Evidence> proofs = session.await(
                                connection.call(new Request.GetEvidence(), Response.EvidenceList.class))
                        .evidence();
                for (Evidence proof : proofs) {
                    proof.verify(getConfigurations());
                }
                return proofs;
            });
        }
    }

    /** Fails the appends that have no receipt yet, and releases streams and connections. Do not call it from a callback. */
    @Override
    public void close() throws IOException {
        synchronized (this) {
            if (closed) {
                return;
            }
            closed = true;
        }
        for (ProducerStream stream : streams) {
            stream.close();
        }
        shards.forEach(ShardContext::failQueries);
        endpoints.forEach(Endpoint::close);
        if (ownedRuntime != null) {
            ownedRuntime.close();
        }
    }

    ShardContext getShard(int shard) {
        return shards.get(FormatException.checkRange("shard", shard, 0, shards.size() - 1));
    }

    private ProducerStream getAutomaticStream() throws IOException {
        ProducerStream stream = automaticStream;
        if (stream != null) {
            return stream;
        }
        synchronized (this) {
            if (automaticStream == null) {
                automaticStream = openStream(directory -> StreamLock.acquireFree(directory, false));
            }
            return automaticStream;
        }
    }

    private synchronized ProducerStream openStream(StreamLock.Selector selector) throws IOException {
        if (closed) {
            throw new IllegalStateException("the client is closed");
        }
        ProducerStream stream = new ProducerStream(
                this::getShard, config.getProducerCredential(), keys, selector.acquire(config.getLockDirectory()));
        streams.removeIf(ProducerStream::isClosed);
        streams.add(stream);
        return stream;
    }

    private Response.Head fetchHead(ShardContext shard, CertifiedCheckpoint known)
            throws IOException, VerificationException, InterruptedException {
        long currentSize = LogEndQuery.fetchCheckpoint(shard).checkpoint().treeSize();
        verified.getConfigurations()
                .verifyRetained(known.checkpoint(), known.checkpoint().treeSize() - 1);
        Request request = new Request.GetCheckpoint(new Freshness(VerifiedState.getTreeSize(known), true));
        try (QuerySession session = new QuerySession(shard, null)) {
            return session.run(connection -> {
                Response.Head head = session.await(connection.call(request, Response.Head.class));
                VerifiedState.requireTreeSize(head, currentSize);
                return new Response.Head(verified.verifyHead(head, shard.getShard(), known), head.consistencyProof());
            });
        }
    }

    private void call(int shard, @Nullable Integer member, Request request)
            throws IOException, VerificationException, InterruptedException {
        call(shard, member, request, Response.Accepted.class);
    }

    private <T extends Response> T call(int shard, @Nullable Integer member, Request request, Class<T> responseType)
            throws IOException, VerificationException, InterruptedException {
        try (QuerySession session = new QuerySession(getShard(shard), member)) {
            return session.run(connection -> session.await(connection.call(request, responseType)));
        }
    }

    /** Only a status asks their nodes, while a shard has not activated the newest epoch. */
    private static void trustLeavingMembers(Endpoint endpoint, ConfigurationChain chain) {
        endpoint.setAdjacentConfigurations(List.of(chain.getConfiguration(Math.max(0, chain.getEpoch() - 1))));
    }

    private void adoptConfigurations(ConfigurationChain chain) {
        for (Endpoint endpoint : endpoints) {
            endpoint.updateConfigurations(chain);
            trustLeavingMembers(endpoint, chain);
        }
        try {
            config.saveConfigurations(chain);
        } catch (IOException e) {
            LOG.warn("cannot save epoch {}; the next start learns it again: {}", chain.getEpoch(), e.toString());
        }
    }
}
