package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ConfigurationExtension;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.CustodyCertificate;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.ledger.TestReports;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.storage.TemporaryDirectory;
import org.jspecify.annotations.Nullable;

/** The nodes of one shard in one thread, over a {@link TestChain} in place of consensus. */
final class TestShard implements Closeable {
    final TestCluster cluster;
    final TestChain chain;
    final List<ControlRecord> submittedRecords = new ArrayList<>();

    /** The last statement for which each member has sent a vote. */
    final Map<Integer, Custody> signedStatements = new HashMap<>();

    long segmentBytes = 4L * LogStore.MIN_SEGMENT_BYTES;

    /** Whether the nodes that start from now on move their fragments to {@link #getStoreDirectory}. */
    boolean hasStores;

    DiskFactory disks = (_, _) -> new Disk();
    /** What the nodes know from other shards, or null if that is the shard's own chain. */
    @Nullable
    ConfigurationChain knownConfigurations;

    private final List<Custody> certifiedStatements = new ArrayList<>();
    private final Path directory;
    private final NavigableMap<Integer, TestNode> nodes = new TreeMap<>();
    private final Map<Long, Snapshot> snapshots = new HashMap<>();

    interface DiskFactory {
        Disk createDisk(int member, Path root) throws IOException;
    }

    TestShard(Path directory, int memberCount) {
        this.directory = directory;
        cluster = new TestCluster(memberCount, 1);
        chain = new TestChain(cluster, 0);
    }

    void startNodes() throws IOException {
        for (int member = 0; member < cluster.signingKeys.size(); member++) {
            startNode(member, false);
        }
    }

    /** Starts or restarts a node. */
    TestNode startNode(int member, boolean keepsFullCopies) throws IOException {
        stopNode(member);
        nodes.put(member, new TestNode(this, member, getDirectory(member), keepsFullCopies));
        return getNode(member);
    }

    void stopNode(int member) throws IOException {
        TestNode node = nodes.remove(member);
        if (node != null) {
            node.close();
        }
    }

    /** Restarts a node on an empty disk, from the newest snapshot. */
    TestNode wipeNode(int member) throws IOException {
        stopNode(member);
        new TemporaryDirectory(Files.createDirectories(getDirectory(member))).close();
        TestNode node = startNode(member, false);
        node.log.installSnapshot(getSnapshot(chain.getHeight()), () -> {});
        node.awaitWrites();
        return node;
    }

    /** Restarts a node after its member has expired its first {@code segmentCount} segments. Returns their last height. */
    long expireSegments(int member, int segmentCount) throws IOException {
        stopNode(member);
        List<SegmentFile> files =
                DataDirectory.open(getDirectory(member)).listSealedSegments().subList(0, segmentCount);
        SegmentRange last = Objects.requireNonNull(files.getLast().range());
        Files.createFile(getDirectory(member)
                .resolve("segments")
                .resolve(new SegmentRange(1, last.lastHeight(), 0, last.endIndex()).getFileName("expired")));
        for (SegmentFile file : files) {
            Files.delete(file.path());
        }
        startNode(member, false);
        return last.lastHeight();
    }

    void assertBlocksReadBack(int member, long firstHeight, long lastHeight) {
        for (long height = firstHeight; height <= lastHeight; height++) {
            assertThat(getNode(member).log.getHistory().readBlock(height).encode())
                    .isEqualTo(chain.getBlock(height).encode());
        }
    }

    Path getDirectory(int member) {
        return directory.resolve("member-" + member);
    }

    Path getStoreDirectory(int member) {
        return directory.resolve("store-" + member);
    }

    CodedLayout getStoreLayout(int member) {
        return new CodedLayout(
                getStoreDirectory(member).resolve(CodedLayout.getStorePrefix(chain.getOrigin()) + member));
    }

    void createStores() throws IOException {
        hasStores = true;
        for (int member = 0; member < cluster.signingKeys.size(); member++) {
            Files.createDirectories(getStoreDirectory(member));
        }
    }

    TestNode getNode(int member) {
        return Objects.requireNonNull(nodes.get(member));
    }

    MemberSet getRunningMembers() {
        return MemberSet.select(cluster.signingKeys.size(), nodes::containsKey);
    }

    Snapshot getSnapshot(long height) {
        return snapshots.computeIfAbsent(height, chain::createSnapshot);
    }

    RangeSeries getCoded() {
        return chain.getState().getRanges().coded();
    }

    /** Returns the statements of the certified ranges that have not expired. */
    List<Custody> listKeptStatements() {
        return certifiedStatements.subList(
                (int) chain.getState().getRanges().expired().rangeCount(), certifiedStatements.size());
    }

    void setPolicy(int rangeBytes) {
        chain.appendRecords(List.of(chain.signSettings(new HistoryPolicy(4000, rangeBytes).toSettings())));
    }

    /** Returns a successor with one newcomer, without {@code removed}, and with {@code settings}. */
    SignedConfiguration signMemberChange(MemberSet removed, Map<String, Long> settings) {
        Configuration next = chain.signMemberChange(1, removed).configuration();
        Configuration changed = new Configuration(
                next.epoch(),
                next.previousHash(),
                next.shardCount(),
                next.members(),
                next.auditors(),
                next.revokedClients(),
                ConfigurationExtension.ofSettings(settings)
                        .withRetired(next.extension().retired()));
        Map<Integer, Signature> signatures = new HashMap<>();
        chain.getVoters()
                .forEach(member ->
                        signatures.put(member, cluster.adminKeys.get(member).sign(changed.getSignedMessage())));
        return new SignedConfiguration(changed, MemberSignatures.of(signatures));
    }

    /** Appends blocks of three producers, of which the last appears rarely, and advances the log time now and then. */
    void appendBlocks(int blockCount) {
        for (int block = 0; block < blockCount; block++) {
            int producer = block % 11 == 0 ? 2 : block % 2;
            chain.appendEntries(new ProducerId(producer, 0, 0), chain.createEntries(1 + block * 7 % 40, 300));
            if (block % 15 == 14) {
                appendWindows(1);
            }
        }
    }

    void appendWindows(int windowCount) {
        new TestReports(cluster, chain).appendWindows(windowCount, MemberSet.EMPTY);
    }

    /** Closes windows of 2 s from the clock {@code firstMillis} on. */
    void appendWindowsAt(long firstMillis, int windowCount) {
        TestReports reports = new TestReports(cluster, chain);
        for (int window = 0; window < windowCount; window++) {
            long clockMillis = firstMillis + window * LedgerState.WINDOW_MILLIS;
            chain.appendRecords(IntStream.of(chain.getVoters().toArray())
                    .mapToObj(observer -> reports.sign(observer, MemberSet.EMPTY, false, clockMillis))
                    .toList());
        }
    }

    /** Runs every node until it waits, and logs the admissible records. Returns whether there was one. */
    boolean runRound() throws Exception {
        runNodes();
        return logSubmittedRecord();
    }

    void runNodes() throws Exception {
        for (int pass = 0; pass < 2; pass++) {
            for (TestNode node : nodes.values()) {
                node.storeBlocks();
                node.awaitWrites();
                while (node.runStep()) {}
            }
        }
    }

    boolean logSubmittedRecord() {
        long height = chain.getHeight();
        for (ControlRecord record : submittedRecords) {
            if (chain.getState().isAdmissible(record)) {
                chain.appendRecords(List.of(record));
                if (record instanceof CustodyCertificate certificate) {
                    certifiedStatements.add(certificate.custody());
                }
            }
        }
        submittedRecords.clear();
        return chain.getHeight() > height;
    }

    /** Lets the policy's period pass, and certifies all that the running nodes can. */
    void certifyAll() throws Exception {
        for (int repetition = 0; repetition < 2; repetition++) {
            appendWindows(4);
            while (runRound()) {}
        }
    }

    @Override
    public void close() throws IOException {
        for (int member : getRunningMembers()) {
            stopNode(member);
        }
    }
}
