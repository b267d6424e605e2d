package org.balvane.auditlog.node.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Mutations;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.Successors;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.storage.StoreListener;
import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real stores and services, connected in memory. Member 0 lacks history and the others supply it. */
@Timeout(120)
class HistoryServiceTest {
    private static final int MEMBER_COUNT = 4;

    private final TestCluster cluster = new TestCluster(MEMBER_COUNT, 1);
    private final TestChain chain = new TestChain(cluster, 0);
    private final Map<Integer, LogStore> stores = new HashMap<>();
    private final Map<Integer, HistoryService> services = new ConcurrentHashMap<>();
    private final Map<Integer, UnaryOperator<HistoryMessage>> lies = new ConcurrentHashMap<>();
    private final List<String> damageReports = new CopyOnWriteArrayList<>();

    @TempDir
    Path root;

    @BeforeEach
    void createChain() {
        for (int i = 0; i < 120; i++) {
            chain.appendEntries(4, 500);
            if (i == 40) {
                chain.activateConfiguration(cluster.chain.getNewest().members(), List.of());
            }
        }
    }

    @AfterEach
    void closeNodes() throws IOException {
        services.values().forEach(HistoryService::close);
        for (LogStore store : stores.values()) {
            store.close();
        }
    }

    @Test
    void fillsAGapAcrossEpochsWithoutStoringAnythingTwice() throws Exception {
        LogStore store = openWithGap(17, 110);
        startPeers(1, 2, 3);
        startService(0);
        waitUntil(() -> store.getMaintenance().findGaps().isEmpty());
        assertCompleteHistory(store);
        long nextHeight = 1;
        for (SegmentFile file : SegmentFiles.list(getDirectory(0))) {
            assertThat(file.firstHeight()).isEqualTo(nextHeight);
            nextHeight = file.range() == null ? -1 : file.range().lastHeight() + 1;
        }
    }

    @Test
    void fetchesTheBlocksBeforeTheFirstCodedRange() throws Exception {
        LogStore store = openWithGap(0, 110);
        store.getMaintenance().attachCodedHistory(new TestCodedHistory(chain, 0, 51, 110), false);
        store.getMaintenance().findGaps();
        assertThat(store.getMaintenance().listMissingRanges())
                .containsExactly(new HistoryMaintenance.MissingRange(1, 50, true));
        startPeers(1, 2, 3);
        startService(0);
        waitUntil(() -> store.getMaintenance().findGaps().isEmpty());
        assertThat(store.getMaintenance().listMissingRanges()).isEmpty();
        for (long height = 1; height <= 50; height++) {
            assertThat(store.getHistory().readBlock(height)).isEqualTo(chain.getBlock(height));
        }
        assertThat(store.getHistory().isOnlyCoded(100)).isTrue();
    }

    @Test
    void aNodeWithFullCopiesRebuildsItsSegmentsAfterAnExpiry() throws Exception {
        lies.put(1, message -> switch (message) {
            case HistoryMessage.Start start -> new HistoryMessage.Unavailable(start.id());
            case HistoryMessage.Blocks blocks
            when blocks.blocks().getFirst().header().height() <= 50 -> new HistoryMessage.Unavailable(blocks.id());
            default -> message;
        });
        LogStore store = openWithGap(0, 110);
        store.getMaintenance().attachCodedHistory(new TestCodedHistory(chain, 50, 51, 110), true);
        startPeers(1);
        startService(0);
        waitUntil(() -> store.getMaintenance().findGaps().isEmpty());
        assertThat(store.getMaintenance().listMissingRanges()).isEmpty();
        for (long height = 56; height <= 110; height++) {
            assertThat(store.getHistory().isOnlyCoded(height)).isFalse();
            assertThat(store.getHistory().readBlock(height)).isEqualTo(chain.getBlock(height));
        }
    }

    @Test
    void storesNothingThatALyingPeerAltered() throws Exception {
        AtomicInteger lieCount = new AtomicInteger();
        lies.put(1, message -> createLie(message, lieCount.getAndIncrement()));
        LogStore store = openWithGap(0, 110);
        startPeers(1);
        startService(0);
        waitUntil(() -> lieCount.get() >= 8);
        assertThat(store.getMaintenance().findGaps())
                .containsExactly(new HistoryMaintenance.Gap(1, chain.certify(110)));
        startPeers(2);
        waitUntil(() -> store.getMaintenance().findGaps().isEmpty());
        assertCompleteHistory(store);
    }

    @Test
    void storesNoPaddingOfAPeersSnapshot() throws Exception {
        lies.put(
                1,
                message -> message instanceof HistoryMessage.Start(long id, Snapshot start)
                                && start != null
                                && start.header().epoch() == 1
                        ? new HistoryMessage.Start(id, padSnapshot(start))
                        : message);
        LogStore store = openWithGap(0, 110);
        startPeers(1);
        startService(0);

        waitUntil(() -> store.getMaintenance().findGaps().isEmpty());

        long height = store.getMaintenance().findSealed(100).firstHeight() - 1;
        assertThat(store.getHistory()
                        .readSegmentStart(100)
                        .orElseThrow()
                        .encode()
                        .length())
                .isEqualTo(chain.createSnapshot(height).encode().length());
    }

    @Test
    void segmentsThatArriveBelowPrunedOnesDoNotCountAsPruned() throws Exception {
        LogStore store = openWithGap(0, 10);
        waitUntil(() -> store.getMaintenance().findSealed(100) != null);
        DataDirectory directory = DataDirectory.open(getDirectory(0));
        SegmentRange last = store.getMaintenance().findSealed(100);
        for (SegmentFile file : directory.listSealedSegments()) {
            if (file.firstHeight() <= last.firstHeight()) {
                directory.prune(file.range(), "archive");
            }
        }
        startService(0);
        Response.HistoryStatus withGap =
                new Response.HistoryStatus(List.of(new Response.HistoryStatus.Gap(1, 10, false)), last.lastHeight());
        waitUntil(() -> services.get(0).getStatus().equals(withGap));

        startPeers(1);
        waitUntil(() -> services.get(0).getStatus().gaps().isEmpty());

        assertThat(services.get(0).getStatus().prunedHeight()).isZero();
        for (SegmentFile file : directory.listSealedSegments()) {
            if (file.firstHeight() <= 10) {
                directory.prune(file.range(), "archive");
            }
        }
        waitUntil(() -> services.get(0).getStatus().prunedHeight() == last.lastHeight());
    }

    @Test
    void scrubbingFindsDamageAndPeersRepairIt() throws Exception {
        LogStore store = openWithGap(chain.getHeight(), chain.getHeight());
        waitUntil(() -> store.getMaintenance().findSealed(100) != null);
        Path segment = damageSegment(2);
        startPeers(1, 2);
        startService(0);
        waitUntil(() -> !damageReports.isEmpty()
                && store.getMaintenance().findSuspects().isEmpty());
        assertThat(damageReports).singleElement().asString().contains(segment.toString());
        assertCompleteHistory(store);
    }

    @Test
    void scrubbingReturnsToOldSegmentsOfALogThatGrowsFaster() throws Exception {
        LogStore store = openStore(0);
        Scrubber scrubber = new Scrubber(store, Integer.MAX_VALUE);
        commitBlocks(store, 1, 30);
        waitUntil(() ->
                store.getHistory().getHeight() == 30 && store.getMaintenance().findSealed(1) != null);
        scrubber.scrubNextSegment();
        scrubber.scrubNextSegment();
        Path segment = damageSegment(0);
        commitBlocks(store, 31, chain.getHeight());
        waitUntil(() -> store.getMaintenance().findSealed(100) != null);

        for (int step = 0; step < 5; step++) {
            scrubber.scrubNextSegment();
        }

        assertThat(damageReports).singleElement().asString().contains(segment.toString());
    }

    @Test
    void fetchesWhatAPrunedShardStillHolds() throws Exception {
        startPeers(1);
        waitUntil(() -> stores.get(1).getMaintenance().findSealed(100) != null);
        SegmentRange pruned = SegmentFiles.list(getDirectory(1)).getFirst().range();
        DataDirectory.open(getDirectory(1)).prune(pruned, "archive");
        openWithGap(0, 110);
        startService(0);
        waitUntil(() -> services.get(0).countMissingBlocks() == pruned.lastHeight());
        assertThat(services.get(1).countMissingBlocks()).isZero();
    }

    @Test
    void blocksThatAnHonestMemberHasPrunedAreNotMissing() throws Exception {
        startPeers(1, 2);
        long prunedHeight = Long.MAX_VALUE;
        for (int member = 1; member <= 2; member++) {
            HistoryMaintenance maintenance = stores.get(member).getMaintenance();
            waitUntil(() -> maintenance.findSealed(60) != null);
            SegmentRange pruned = maintenance.findSealed(1);
            DataDirectory.open(getDirectory(member)).prune(pruned, "archive");
            prunedHeight = Math.min(prunedHeight, pruned.lastHeight());
        }
        LogStore store = openWithGap(0, 110);
        startService(0);

        waitUntil(() -> services.get(0).countMissingBlocks() == 0);

        assertThat(store.getMaintenance().findGaps())
                .containsExactly(new HistoryMaintenance.Gap(1, chain.certify(prunedHeight)));
    }

    @Test
    void aDamagedFileOfOtherHeightsIsNoCopyOfAGap() throws Exception {
        LogStore store = openWithGap(0, 60);
        waitUntil(() -> store.getMaintenance().findSealed(61) != null);
        Files.copy(
                SegmentFiles.list(getDirectory(0)).getFirst().path(),
                Files.createDirectories(getDirectory(0).resolve("damaged")).resolve("leftover"));

        startService(0);

        waitUntil(
                () -> services.get(0).getStatus().gaps().equals(List.of(new Response.HistoryStatus.Gap(1, 60, false))));
    }

    @Test
    void fillsAGapFromBlocksThatWereUncommittedAtTheSnapshot() throws Exception {
        LogStore store = openStore(0);
        commitBlocks(store, 1, 100);
        // The second snapshot follows a segment without a committed block.
        for (long height = 101; height <= 106; height++) {
            store.writeBlock(chain.getBlock(height), () -> {});
            if (height == 103) {
                store.installSnapshot(chain.createSnapshot(103), () -> {});
            }
        }
        store.installSnapshot(chain.createSnapshot(110), () -> {});
        commitBlocks(store, 111, chain.getHeight());
        store.close();
        LogStore reopened = openStore(0);
        LogStore peer = openStore(1);
        peer.installSnapshot(chain.createSnapshot(106), () -> {});
        commitBlocks(peer, 107, chain.getHeight());
        HistoryMaintenance.MissingRange missing =
                reopened.getMaintenance().listMissingRanges().getLast();
        assertThat(missing.lastHeight()).isGreaterThanOrEqualTo(110);
        assertThat(reopened.getMaintenance().hasPartialCopy(missing)).isTrue();

        startService(0);
        startService(1);

        waitUntil(() -> peer.getMaintenance().findGaps().isEmpty());
        assertCompleteHistory(reopened);
        waitUntil(() -> services.get(0).getStatus().gaps().isEmpty());
        waitUntil(() -> getDirectory(0).resolve("retained").toFile().list().length == 0);
        assertThat(reopened.getMaintenance().hasPartialCopy(missing)).isFalse();
    }

    @Test
    void rejectsHistoryWithoutTheCheckpointOfAnEpochEnd() throws Exception {
        AtomicInteger batchCount = new AtomicInteger();
        lies.put(1, message -> switch (message) {
            case HistoryMessage.Start start -> new HistoryMessage.Start(start.id(), null);
            case HistoryMessage.Blocks batch -> {
                batchCount.incrementAndGet();
                yield new HistoryMessage.Blocks(batch.id(), batch.blocks(), List.of());
            }
            default -> message;
        });
        LogStore store = openWithGap(0, 110);
        startPeers(1);
        startService(0);
        waitUntil(() -> batchCount.get() > 0);

        startPeers(2);

        waitUntil(() -> store.getMaintenance().findGaps().isEmpty());
        assertCompleteHistory(store);
    }

    @Test
    void slowPeerGetsOnlyItsShareOfTheTime() throws Exception {
        AtomicLong clockNanos = new AtomicLong();
        LogStore store = openWithGap(0, 110);
        commitBlocks(openStore(1), 1, chain.getHeight());
        List<Integer> askedPeers = new ArrayList<>();
        AtomicReference<HistoryClient> client = new AtomicReference<>();
        HistoryServer server = new HistoryServer(
                stores.get(1).getHistory(),
                () -> Response.HistoryStatus.COMPLETE,
                createNetwork((peer, response) -> client.get().onResponse(peer, response)));
        client.set(new HistoryClient(
                createNetwork((peer, request) -> {
                    askedPeers.add(peer);
                    clockNanos.addAndGet(peer.equals(askedPeers.getFirst()) ? TimeUnit.SECONDS.toNanos(7) : 0);
                    server.onRequest(peer, (HistoryMessage.Request) HistoryMessage.CODEC.decode(request));
                }),
                HistoryClient.MIN_TIMEOUT));
        SegmentFetcher fetcher = new SegmentFetcher(
                store, 0, chain.getState()::getConfigurations, client.get(), new PeerScheduler(clockNanos::get));

        while (!store.getMaintenance().findGaps().isEmpty()) {
            assertThat(fetcher.shrinkGap(store.getMaintenance().findGaps().getLast()))
                    .isTrue();
        }

        server.stop();
        assertThat(askedPeers).containsOnlyOnce(askedPeers.getFirst());
    }

    @Test
    void repairUsesOverlappingSegmentsThatWereCopiedIn() throws Exception {
        LogStore store = openWithGap(chain.getHeight(), chain.getHeight());
        LogStore peer = openStore(1);
        commitBlocks(peer, 1, chain.getHeight());
        waitUntil(() -> store.getMaintenance().findSealed(100) != null
                && peer.getMaintenance().findSealed(100) != null);
        SegmentRange range = SegmentFiles.list(getDirectory(0)).get(1).range();
        Path segment = damageSegment(1);
        for (SegmentFile file :
                DataDirectory.open(getDirectory(1)).listSealedSegments().subList(0, 2)) {
            assertThat(file.range().contains(range)).isFalse();
            Files.copy(file.path(), segment.resolveSibling(file.path().getFileName()));
        }
        assertThat(store.getMaintenance().scrub(range, _ -> {})).isFalse();

        startService(0);

        waitUntil(() -> store.getMaintenance().findSuspects().isEmpty());
        assertThat(store.getMaintenance().scrub(range, _ -> {})).isTrue();
    }

    @Test
    void repairUsesTheIntactBlocksThatPeersLack() throws Exception {
        LogStore store = openWithGap(chain.getHeight(), chain.getHeight());
        waitUntil(() -> store.getMaintenance().findSealed(100) != null);
        SegmentRange range = SegmentFiles.list(getDirectory(0)).get(1).range();
        Path segment = damageSegment(1);
        byte[] damagedContent = Files.readAllBytes(segment);
        assertThat(store.getMaintenance().scrub(range, _ -> {})).isFalse();
        assertThat(store.getMaintenance().findGaps()).isEmpty();
        assertThat(store.getMaintenance().listMissingRanges())
                .containsExactly(new HistoryMaintenance.MissingRange(range.firstHeight(), range.lastHeight(), false));
        LogStore peer = openStore(1);
        peer.installSnapshot(chain.createSnapshot(range.firstHeight()), () -> {});
        commitBlocks(peer, range.firstHeight() + 1, range.lastHeight() - 1);
        // The peer's own gap stays open, as if it had pruned those blocks.
        lies.put(
                0,
                message -> message instanceof HistoryMessage.Request
                        ? message
                        : new HistoryMessage.Unavailable(message.id()));

        startService(1);
        startService(0);

        waitUntil(() -> store.getMaintenance().findSuspects().isEmpty());
        assertCompleteHistory(store);
        assertThat(getDirectory(0).resolve("damaged").resolve(segment.getFileName()))
                .hasBinaryContent(damagedContent);
    }

    @Test
    void fillsAGapThatBeginsAtTheExpiryHeight() throws Exception {
        openWithGap(17, 110).close();
        DataDirectory.open(getDirectory(0))
                .expire(Expiry.sign(
                        chain.certify(17),
                        chain.getState().getConfigurations(),
                        0,
                        cluster.adminKeys.get(0),
                        Instant.EPOCH));
        LogStore store = openStore(0);
        startPeers(1);

        startService(0);

        waitUntil(() -> store.getMaintenance().findGaps().isEmpty());
        assertThat(store.getHistory().readBlock(18)).isEqualTo(chain.getBlock(18));
    }

    @Test
    void lostOpenSegmentChangesNoSealedOrPrunedSegment() throws Exception {
        commitBlocks(openStore(0), 1, 30);
        stores.get(0).close();
        DataDirectory directory = DataDirectory.open(getDirectory(0));
        directory.prune(directory.listSealedSegments().getFirst().range(), "archive");
        List<SegmentFile> sealed = directory.listSealedSegments();
        Files.delete(SegmentFiles.list(getDirectory(0)).getLast().path());

        LogStore store = openStore(0);
        for (long height = store.getHistory().getHeight() + 1; height < 33; height++) {
            store.writeBlock(chain.getBlock(height), () -> {});
        }
        commitBlocks(store, 33, chain.getHeight());
        startService(0);

        waitUntil(() -> store.getMaintenance().findGaps().isEmpty());
        assertThat(directory.listSealedSegments()).startsWith(sealed.toArray(SegmentFile[]::new));
        assertThat(store.getHistory().readBlock(31)).isEqualTo(chain.getBlock(31));
        waitUntil(() ->
                services.get(0).getStatus().prunedHeight() == sealed.getFirst().firstHeight() - 1);
    }

    @Test
    void aRequestedSegmentThatNoPeerHasComesFromTheMembersArchive() throws Exception {
        commitBlocks(openStore(0), 1, 30);
        stores.get(0).close();
        DataDirectory directory = DataDirectory.open(getDirectory(0));
        SegmentFile pruned = directory.listSealedSegments().getFirst();
        Archive archive = new DirectoryArchive(root.resolve("archive"));
        archive.upload(Archive.getKey(0, pruned.range()), pruned.path());
        directory.prune(pruned.range(), archive.toString());
        LogStore store = openStore(0);

        store.getMaintenance().requestPrunedSegment(1);
        startService(0);

        waitUntil(() -> store.getMaintenance().findRequested() == null);
        assertThat(store.getHistory().readBlock(1)).isEqualTo(chain.getBlock(1));
    }

    @Test
    void provesTheEntriesBeforeAGapThatPeersHavePruned() throws Exception {
        commitBlocks(openStore(1), 1, chain.getHeight());
        stores.get(1).close();
        DataDirectory peerDirectory = DataDirectory.open(getDirectory(1));
        for (SegmentFile file : peerDirectory.listSealedSegments()) {
            peerDirectory.prune(file.range(), "archive");
        }
        AtomicReference<HistoryClient> client = new AtomicReference<>();
        HistoryServer server = new HistoryServer(
                openStore(1).getHistory(),
                () -> Response.HistoryStatus.COMPLETE,
                createNetwork((peer, response) -> client.get().onResponse(peer, response)));
        client.set(new HistoryClient(
                createNetwork((peer, request) ->
                        server.onRequest(peer, (HistoryMessage.Request) HistoryMessage.CODEC.decode(request))),
                HistoryClient.MIN_TIMEOUT));
        openWithGap(17, 110).close();
        LogStore store = openStore(0);

        new SegmentFetcher(
                        store,
                        0,
                        chain.getState()::getConfigurations,
                        client.get(),
                        new PeerScheduler(System::nanoTime))
                .shrinkGap(store.getMaintenance().findGaps().getFirst());

        server.stop();
        long treeSize = store.getHistory().getTreeSize();
        for (long index = 0; index < chain.getBlock(17).header().treeSize(); index++) {
            assertThat(MerkleProofs.buildInclusionProof(store.getHistory(), index, treeSize))
                    .isEqualTo(MerkleProofs.buildInclusionProof(stores.get(1).getHistory(), index, treeSize));
        }
    }

    @Test
    void timeoutGrowsUntilASlowResponseArrives() throws Exception {
        AtomicReference<HistoryClient> client = new AtomicReference<>();
        client.set(new HistoryClient(
                createNetwork((peer, request) -> CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS)
                        .execute(() -> client.get()
                                .onResponse(
                                        peer,
                                        HistoryMessage.CODEC.encode(
                                                new HistoryMessage.Unavailable(HistoryMessage.readId(request)))))),
                Duration.ofMillis(10)));

        HistoryMessage response = null;
        for (int attempt = 0; attempt < 12 && response == null; attempt++) {
            response = client.get().request(1, id -> new HistoryMessage.GetBlocks(id, 1, 1));
        }

        assertThat(response).isNotNull();
    }

    @Test
    void malformedMessagesCauseOnlyFormatExceptions() {
        Random random = new Random(1);
        Bytes valid = HistoryMessage.CODEC.encode(
                new HistoryMessage.Blocks(1, List.of(chain.getBlock(1), chain.getBlock(2)), List.of(chain.certify(2))));
        int rejectedCount = 0;
        for (int i = 0; i < 5000; i++) {
            Bytes mutated = Mutations.mutate(valid, random);
            try {
                assertThat(HistoryMessage.CODEC.encode(HistoryMessage.CODEC.decode(mutated)))
                        .isEqualTo(mutated);
            } catch (FormatException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isPositive();
    }

    /** Spoils the last block of a response: its signature, an entry, or its position. */
    private HistoryMessage createLie(HistoryMessage message, int number) {
        if (!(message instanceof HistoryMessage.Blocks batch)) {
            return message;
        }
        List<Block> blocks = new ArrayList<>(batch.blocks());
        Block block = blocks.removeLast();
        Block earlier = chain.getBlock(5);
        byte[] payload = block.encodedPayload().toByteArray();
        payload[payload.length - 100] ^= 1;
        blocks.add(
                switch (number / 2 % 3) {
                    case 0 ->
                        Block.parse(
                                new SignedHeader(
                                        block.header(), earlier.signedHeader().signature()),
                                block.encodedPayload());
                    case 1 -> Block.parse(block.signedHeader(), Bytes.wrap(payload));
                    default -> earlier;
                });
        return new HistoryMessage.Blocks(batch.id(), blocks, batch.checkpoints());
    }

    private void assertCompleteHistory(LogStore store) throws Exception {
        for (SegmentFile file : SegmentFiles.list(getDirectory(0))) {
            if (file.range() != null) {
                try (SegmentReader reader = SegmentReader.open(file)) {
                    for (long height = file.firstHeight();
                            height <= file.range().lastHeight();
                            height++) {
                        assertThat(reader.readNext().getBlock()).isEqualTo(chain.getBlock(height));
                    }
                }
            }
        }
        for (long height = 1; height <= chain.getHeight(); height++) {
            assertThat(store.getHistory().readBlock(height)).isEqualTo(chain.getBlock(height));
            CertifiedRange range = store.getHistory().readHeaders(height);
            range.verify(chain.getState()
                    .getConfigurations()
                    .findCommittee(
                            chain.getOrigin(), chain.getBlock(height).header().epoch()));
        }
    }

    /** Encodes the one successor, which changes nothing, as a delta with 1,000 empty runs of revoked clients. */
    private Snapshot padSnapshot(Snapshot snapshot) {
        int emptyRunCount = 1000;
        Encoder delta = new Encoder()
                .writeU32(1)
                .writeU32(0)
                .writeU32(MEMBER_COUNT)
                .writeU32(0)
                .writeU32(0)
                .writeU32(emptyRunCount);
        delta.writeRaw(Bytes.wrap(new byte[emptyRunCount * 3 * Integer.BYTES]))
                .write(chain.getState()
                        .getConfigurations()
                        .getSuccessors()
                        .getFirst()
                        .signatures());
        return new Snapshot(
                snapshot.certified(), snapshot.frontier(), new Successors.Deltas(1, delta.toBytes()), snapshot.state());
    }

    private LogStore openWithGap(long heightBeforeGap, long snapshotHeight) throws IOException {
        LogStore store = openStore(0);
        commitBlocks(store, 1, heightBeforeGap);
        store.installSnapshot(chain.createSnapshot(snapshotHeight), () -> {});
        commitBlocks(store, snapshotHeight + 1, chain.getHeight());
        return store;
    }

    private Path damageSegment(int index) throws IOException {
        Path segment = SegmentFiles.list(getDirectory(0)).get(index).path();
        byte[] damaged = Files.readAllBytes(segment);
        damaged[damaged.length / 2] ^= 1;
        Files.write(segment, damaged);
        return segment;
    }

    private void startPeers(int... members) throws IOException {
        for (int member : members) {
            commitBlocks(openStore(member), 1, chain.getHeight());
            startService(member);
        }
    }

    private LogStore openStore(int member) throws IOException {
        StoreListener listener = new StoreListener() {
            @Override
            public void onFailure(IOException cause) {
                damageReports.add(cause.toString());
            }

            @Override
            public void onDamage(String description) {
                damageReports.add(description);
            }
        };
        stores.put(
                member,
                LogStore.open(getDirectory(member), chain.getOrigin(), member, 30_000 + 9000 * member, listener));
        return stores.get(member);
    }

    private void commitBlocks(LogStore store, long firstHeight, long lastHeight) {
        for (long height = firstHeight; height <= lastHeight; height++) {
            CompletableFuture<Void> durable = new CompletableFuture<>();
            store.writeBlock(chain.getBlock(height), () -> durable.complete(null));
            durable.join();
            Snapshot snapshot = chain.createSnapshot(height);
            store.commit(snapshot.certified(), () -> snapshot);
        }
    }

    private void startService(int member) {
        HistoryNetwork network = new HistoryNetwork() {
            @Override
            public CompletableFuture<MemberSet> getConnectedPeers() {
                return CompletableFuture.completedFuture(MemberSet.of(services.keySet().stream()
                        .filter(peer -> peer != member)
                        .mapToInt(peer -> peer)
                        .toArray()));
            }

            @Override
            public void send(int recipient, Bytes message) {
                HistoryMessage sent =
                        lies.getOrDefault(member, UnaryOperator.identity()).apply(HistoryMessage.CODEC.decode(message));
                services.get(recipient).onMessage(member, HistoryMessage.CODEC.encode(sent));
            }
        };
        ConfigurationChain configurations = chain.getState().getConfigurations();
        services.put(
                member,
                new HistoryService(
                        stores.get(member),
                        0,
                        () -> configurations,
                        network,
                        location -> new DirectoryArchive(Path.of(location)),
                        1 << 24));
    }

    private Path getDirectory(int member) {
        return root.resolve("member-" + member);
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }

    private static HistoryNetwork createNetwork(BiConsumer<Integer, Bytes> onSend) {
        return new HistoryNetwork() {
            @Override
            public CompletableFuture<MemberSet> getConnectedPeers() {
                return CompletableFuture.completedFuture(MemberSet.of(1, 2, 3));
            }

            @Override
            public void send(int member, Bytes message) {
                onSend.accept(member, message);
            }
        };
    }
}
