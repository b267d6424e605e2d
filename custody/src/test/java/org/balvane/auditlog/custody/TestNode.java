package org.balvane.auditlog.custody;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.balvane.auditlog.custody.index.LookupIndex;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.StoreListener;
import org.jspecify.annotations.Nullable;

/** One member's store and custodian, without threads. A restart is a new instance on the same directory. */
final class TestNode implements CustodyHost, Closeable {
    final int member;
    final Path directory;
    final LogStore log;
    final RangeStore store;
    final PeerSource peers;
    final RangeCoder coder;
    final LookupIndex index;
    final Challenger challenger;
    final List<String> damageReports = new CopyOnWriteArrayList<>();
    final AtomicLong receivedByteCount = new AtomicLong();

    /** Changes the body of each response; null withholds it. */
    Function<Bytes, @Nullable Bytes> lie = body -> body;

    /** No test fills a gap, so a node with one cannot code the next range before its peers have. */
    boolean awaitsBackfill;

    private final CompletableFuture<Boolean> logFailure = new CompletableFuture<>();
    private final TestShard shard;
    private final PeerGatherer gatherer = new PeerGatherer(this);
    private final FragmentStore fragmentStore;
    private final CustodyServer server;

    private final Custodian custodian;

    TestNode(TestShard shard, int member, Path directory, boolean keepsFullCopies) throws IOException {
        this.shard = shard;
        this.member = member;
        this.directory = directory;
        Disk disk = shard.disks.createDisk(member, directory);
        Path storeDirectory = shard.getStoreDirectory(member);
        Disk storeDisk = shard.hasStores ? shard.disks.createDisk(member, storeDirectory) : disk;
        fragmentStore = new FragmentStore(
                _ -> {
                    if (!Files.isDirectory(storeDirectory)) {
                        throw new IOException(storeDirectory + " does not exist");
                    }
                    return new DirectoryArchive(storeDisk, storeDirectory);
                },
                storeDirectory.toString(),
                shard.chain.getOrigin(),
                member);
        store = new RangeStore(disk, directory, shard.hasStores ? fragmentStore : null, member, damageReports::add);
        log = LogStore.open(disk, directory, shard.chain.getOrigin(), member, shard.segmentBytes, new StoreListener() {
            @Override
            public void onFailure(IOException cause) {
                logFailure.completeExceptionally(cause);
            }

            @Override
            public void onDamage(String description) {
                damageReports.add(description);
            }
        });
        index = new LookupIndex(directory, log.getHistory(), () -> 0, System::nanoTime);

        challenger = new Challenger(store, gatherer, this);

        peers = new PeerSource(store, gatherer);
        server = new CustodyServer(store, index, log.getMaintenance(), peers);
        coder = new RangeCoder(log.getHistory(), store, peers);
        custodian = new Custodian(log, store, peers, this, keepsFullCopies);
        log.getMaintenance().attachCodedHistory(new CodedRanges(store, new ContentReader(peers)), keepsFullCopies);
    }

    PeerRuns createPeerRuns() {
        return new PeerRuns(gatherer, shard.chain::getState);
    }

    /** Runs the lookup index until it has a run of the first entry. */
    RunHeader awaitFirstRun() throws InterruptedException {
        index.start(createPeerRuns());
        for (int attempt = 0; attempt < 6000 && index.listRuns(0, 1, 1).isEmpty(); attempt++) {
            Thread.sleep(10);
        }
        index.close();
        return index.listRuns(0, 1, 1).getFirst();
    }

    boolean runStep() throws Exception {
        try {
            return custodian.runStep(shard.chain.getState());
        } catch (HistoryUnavailableException e) {
            if (awaitsBackfill) {
                return false;
            }
            throw e;
        }
    }

    /** Stores the blocks that this node lacks. Members store checkpoints at different heights, and all store the newest. */
    void storeBlocks() {
        TestChain chain = shard.chain;
        List<Long> checkpointHeights = new ArrayList<>();
        CompletableFuture<Boolean> written = CompletableFuture.completedFuture(true);
        for (long height = log.getHistory().getHeight() + 1; height <= chain.getHeight(); height++) {
            CompletableFuture<Boolean> durable = new CompletableFuture<>();
            log.writeBlock(chain.getBlock(height), () -> durable.complete(true));
            written = durable;
            if ((height + member) % 3 == 0
                    || height == chain.getHeight()
                    || chain.getBlock(height).header().handover() == Handover.CONFIGURATION) {
                checkpointHeights.add(height);
            }
        }
        written.applyToEither(logFailure, result -> result)
                .orTimeout(60, TimeUnit.SECONDS)
                .join();
        for (long height : checkpointHeights) {
            Snapshot snapshot = shard.getSnapshot(height);
            log.commit(snapshot.certified(), () -> snapshot);
        }
    }

    /** Waits for the queued writes and seals. */
    void awaitWrites() {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        log.writeBlock(shard.chain.getBlock(1), () -> durable.complete(true));
        durable.applyToEither(logFailure, result -> result)
                .orTimeout(60, TimeUnit.SECONDS)
                .join();
    }

    @Override
    public MemberSet getConnectedPeers() {
        return shard.getRunningMembers().without(member);
    }

    @Override
    public void send(MemberSet recipients, Bytes encoded) {
        for (int recipient : recipients) {
            TestNode peer = shard.getNode(recipient);
            switch (CustodyMessage.CODEC.decode(encoded)) {
                case CustodyMessage.Vote vote -> {
                    if (vote.topic() == CustodyMessage.Topic.CUSTODY) {
                        shard.signedStatements.put(member, Objects.requireNonNull(store.getPending()));
                    }
                    peer.custodian.addVote(member, vote);
                }
                case CustodyMessage.Request request -> peer.serve(member, request);
                case CustodyMessage.Response(long id, Bytes body) -> {
                    Bytes sent = lie.apply(body);
                    if (sent != null) {
                        peer.receivedByteCount.addAndGet(sent.length());
                        peer.gatherer.onResponse(member, new CustodyMessage.Response(id, sent));
                    }
                }
            }
        }
    }

    @Override
    public ConfigurationChain getConfigurations() {
        return Objects.requireNonNullElse(
                shard.knownConfigurations, shard.chain.getState().getConfigurations());
    }

    @Override
    public void submitRecord(ControlRecord record) {
        shard.submittedRecords.add(record);
    }

    @Override
    public Signer findSigner(PublicKey key) {
        return shard.cluster.signingKeys.get(member);
    }

    @Override
    public void close() throws IOException {
        index.close();
        fragmentStore.close();
        log.close();
    }

    private void serve(int peer, CustodyMessage.Request request) {
        Bytes body = server.answerRequest(request).body();
        send(MemberSet.of(peer), CustodyMessage.CODEC.encode(new CustodyMessage.Response(request.id(), body)));
    }
}
