package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.audit.AuditOptions;
import org.balvane.auditlog.audit.AuditReport;
import org.balvane.auditlog.audit.FragmentRebuilder;
import org.balvane.auditlog.audit.SegmentInventory;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.node.history.TestBackfill;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.storage.TemporaryDirectory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws sequences of appends, coding, pruning, expiry, holds, store outages, disk replacements and changes of four members. After each
 * step, every block that no policy let expire can be read, each node's status names all that it lacks, and an audit passes exactly if
 * nothing is missing. A disk or member is replaced only while no status names anything, as the runbook says.
 */
class HistorySequenceTest {
    private static final int STEP_COUNT = 10;
    private static final int FULL_COPY_MEMBER = 2;
    /** Up to {@code f + 1} members expire their own start, so that coding may begin after it while two others keep it. */
    private static final MemberSet EXPIRING_MEMBERS = MemberSet.of(0, 1);

    private static final String RETENTION = "retention_millis";
    private static final String HOLD = "hold_case";

    @TempDir
    private Path directory;

    private TestShard shard;
    private TestChain chain;
    private SplittableRandom random;
    private boolean hasFullCopyMember;
    /** The member whose fragment store is unmounted, or -1. */
    private int unmountedMember = -1;
    /** At some time, all signed policies let the blocks before this log time expire. */
    private long expirableMillis;

    private final Map<Integer, Long> ownExpiredHeights = new HashMap<>();

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("history.first.seed", 1);
        // Seed 9 audits directories that keep the segments before the first range.
        return LongStream.concat(
                        LongStream.range(firstSeed, firstSeed + Integer.getInteger("history.seed.count", 6)),
                        LongStream.of(9))
                .distinct();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void nothingIsLostHiddenOrPassedUnread(long seed) throws Exception {
        random = new SplittableRandom(seed);
        hasFullCopyMember = random.nextInt(3) == 0;
        try (TestShard testShard = new TestShard(directory, 4)) {
            shard = testShard;
            chain = shard.chain;
            shard.segmentBytes = 2L * LogStore.MIN_SEGMENT_BYTES;
            shard.disks = (_, _) -> new UnsyncedDisk();
            shard.createStores();
            for (int member = 0; member < 4; member++) {
                startNode(member);
            }
            shard.appendBlocks(25);
            settleNodes();
            List<String> steps = new ArrayList<>();
            for (int step = 0; step < STEP_COUNT; step++) {
                steps.add(runStep());
                String description = "seed " + seed + " after " + steps;
                assertStatusesAreComplete(description);
                settleNodes();
                assertStatusesAreComplete(description);
                assertKeptBlocksReadBack(description);
                assertAuditsAreExact(description);
            }
        }
    }

    private String runStep() throws Exception {
        int[] members = shard.getRunningMembers().toArray();
        int member = members[random.nextInt(members.length)];
        SignedConfiguration pending = chain.getState().getPendingConfiguration();
        Map<String, Long> settings =
                new HashMap<>(getChain().getNewest().extension().settings());
        boolean isHealthy = unmountedMember < 0 && IntStream.of(members).allMatch(this::lacksNothing);
        int choice = random.nextInt(100);
        if (settings.isEmpty() && pending == null && choice < 80) {
            if (choice < 35 && ownExpiredHeights.isEmpty()) {
                return "the expiry of the start up to heights " + expireOwnStarts();
            }
            settings.putAll(new HistoryPolicy(4000, 100_000).toSettings());
            return activateSettings(random.nextBoolean() ? settings : changeRetention(settings));
        }
        if (unmountedMember >= 0 && choice < 50) {
            Files.move(directory.resolve("unmounted"), shard.getStoreDirectory(unmountedMember));
            unmountedMember = -1;
            return "the end of the outage";
        }
        if (choice < 20 && isHealthy) {
            replaceDisk(member, random.nextBoolean());
            return "a new disk for " + member;
        }
        if (choice >= 20 && choice < 38 && pending == null) {
            return activateSettings(changeRetention(settings));
        }
        if (choice >= 38 && choice < 52 && pending == null) {
            chain.appendRecords(List.of(
                    new PendingConfiguration(shard.signMemberChange(MemberSet.of(member), changeRetention(settings)))));
            return "a pending replacement of " + member + " with " + settings;
        }
        if (choice >= 38 && choice < 52 && isHealthy) {
            return activateChange(pending);
        }
        if (choice >= 52 && choice < 58 && unmountedMember < 0) {
            unmountedMember = member;
            Files.move(shard.getStoreDirectory(member), directory.resolve("unmounted"));
            return "an outage of the store of " + member;
        }
        if (choice >= 58
                && choice < 64
                && hasFullCopyMember
                && shard.getRunningMembers().contains(FULL_COPY_MEMBER)) {
            pruneCodedSegments();
            return "pruning";
        }
        for (int count = random.nextInt(20); count >= 0; count--) {
            chain.appendEntries(
                    new ProducerId(chain.getVoters().toArray()[0], 0, 0),
                    chain.createEntries(1 + random.nextInt(40), 300));
        }
        int windowCount = choice < 75 ? 4 : 140;
        shard.appendWindows(windowCount);
        return "new blocks and " + windowCount + " windows";
    }

    private Map<String, Long> changeRetention(Map<String, Long> settings) {
        if (!settings.containsKey(RETENTION) || random.nextInt(4) == 0) {
            settings.put(RETENTION, random.nextInt(4) == 0 ? 200_000L : 1000L);
        } else if (settings.remove(HOLD) == null) {
            settings.put(
                    HOLD,
                    chain.getBlock(1 + random.nextLong(chain.getHeight()))
                            .header()
                            .summary()
                            .timeMillis());
        }
        return settings;
    }

    private String activateSettings(Map<String, Long> settings) {
        chain.appendRecords(List.of(chain.signSettings(settings)));
        shard.appendWindows(8);
        return "the settings " + settings;
    }

    private String activateChange(SignedConfiguration pending) throws Exception {
        int newcomer = pending.configuration().getSlotCount() - 1;
        if (!shard.getRunningMembers().contains(newcomer)) {
            replaceDisk(newcomer, true);
        }
        shard.appendWindows(1);
        chain.appendRecords(List.of(chain.signReadiness(newcomer)));
        settleNodes();
        if (chain.getState().findViolation(pending) != null || !lacksNothing(newcomer)) {
            return "the start of " + newcomer;
        }
        chain.appendRecords(List.of(pending));
        shard.appendWindows(1);
        for (int member : shard.getRunningMembers().subtract(chain.getVoters())) {
            shard.stopNode(member);
        }
        return "the activation of the replacement";
    }

    private Map<Integer, Long> expireOwnStarts() throws Exception {
        for (int member : EXPIRING_MEMBERS.intersect(shard.getRunningMembers())) {
            shard.stopNode(member);
            DataDirectory data = DataDirectory.open(shard.getDirectory(member));
            long height = Objects.requireNonNull(
                            data.listSealedSegments().getFirst().range())
                    .lastHeight();
            data.expire(Expiry.sign(
                    chain.certify(height), getChain(), member, shard.cluster.adminKeys.get(member), Instant.EPOCH));
            ownExpiredHeights.put(member, height);
            startNode(member);
        }
        return ownExpiredHeights;
    }

    private void pruneCodedSegments() throws IOException {
        DataDirectory data = DataDirectory.open(shard.getDirectory(FULL_COPY_MEMBER));
        for (SegmentFile file : data.listSealedSegments()) {
            SegmentRange range = Objects.requireNonNull(file.range());
            if (ownExpiredHeights.isEmpty()
                    && range.lastHeight() <= shard.getCoded().lastHeight()) {
                data.prune(range, "archive");
            }
        }
    }

    private void replaceDisk(int member, boolean replacesStore) throws IOException {
        shard.stopNode(member);
        if (replacesStore) {
            new TemporaryDirectory(Files.createDirectories(shard.getStoreDirectory(member))).close();
            Files.createDirectories(shard.getStoreDirectory(member));
        }
        shard.wipeNode(member);
        ownExpiredHeights.computeIfPresent(member, (_, _) -> 0L);
        startNode(member);
    }

    private void startNode(int member) throws IOException {
        shard.startNode(member, hasFullCopyMember && member == FULL_COPY_MEMBER).awaitsBackfill = true;
    }

    /** Runs the custodians and the backfills until none has anything to do. */
    private void settleNodes() throws Exception {
        SignedConfiguration pending = chain.getState().getPendingConfiguration();
        expirableMillis = Math.max(
                expirableMillis,
                Math.min(
                        computeCutoff(getChain().getNewest()),
                        pending == null ? Long.MAX_VALUE : computeCutoff(pending.configuration())));
        for (boolean hasChanged = true; hasChanged; ) {
            hasChanged = shard.runRound();
            for (int member : shard.getRunningMembers()) {
                Map<Integer, LogStore> peers = new HashMap<>();
                shard.getRunningMembers().without(member).forEach(peer -> peers.put(peer, shard.getNode(peer).log));
                hasChanged |= TestBackfill.shrinkGap(shard.getNode(member).log, peers, getChain());
            }
        }
    }

    private long computeCutoff(Configuration configuration) {
        Map<String, Long> settings = configuration.extension().settings();
        long timeMillis = chain.getState().getHeader().summary().timeMillis();
        return Math.min(
                timeMillis - settings.getOrDefault(RETENTION, timeMillis), settings.getOrDefault(HOLD, timeMillis));
    }

    private boolean lacksNothing(int member) {
        return shard.getNode(member).log.getMaintenance().listMissingRanges().isEmpty();
    }

    private void assertStatusesAreComplete(String description) throws Exception {
        for (int member : shard.getRunningMembers()) {
            if (member == unmountedMember) {
                continue;
            }
            TestNode node = shard.getNode(member);
            node.storeBlocks();
            node.awaitWrites();
            node.log.getMaintenance().findGaps();
            StoredHistory stored = StoredHistory.read(shard, member, chain.getHeight());
            BitSet known = stored.segmentHeights();
            stored.files().stream()
                    .map(file -> file.getCustody().range())
                    .forEach(range -> known.set((int) range.firstHeight(), (int) range.lastHeight() + 1));
            for (HistoryMaintenance.MissingRange range :
                    node.log.getMaintenance().listMissingRanges()) {
                known.set((int) range.firstHeight(), (int) range.lastHeight() + 1);
            }
            long expiredHeight = Math.max(
                    ownExpiredHeights.getOrDefault(member, 0L),
                    chain.getState().getRanges().expired().lastHeight());
            assertThat(known.nextClearBit((int) expiredHeight + 1))
                    .as("the first height that member %d lacks and its status omits, in %s", member, description)
                    .isGreaterThan((int) chain.getHeight());
        }
    }

    private void assertKeptBlocksReadBack(String description) {
        for (Block block : chain.getBlocks()) {
            if (block.header().summary().timeMillis() >= expirableMillis) {
                assertThat(canRead(block))
                        .as(
                                "whether a node serves height %d, in %s",
                                block.header().height(), description)
                        .isTrue();
            }
        }
    }

    private boolean canRead(Block block) {
        for (int member : shard.getRunningMembers()) {
            try {
                assertThat(shard.getNode(member)
                                .log
                                .getHistory()
                                .readBlock(block.header().height())
                                .encode())
                        .isEqualTo(block.encode());
                return true;
            } catch (HistoryUnavailableException _) {
                // A reader asks the next node.
            }
        }
        return false;
    }

    private void assertAuditsAreExact(String description) throws Exception {
        List<Path> dataDirectories = new ArrayList<>();
        List<Path> stores = new ArrayList<>();
        for (int member : shard.getRunningMembers()) {
            dataDirectories.add(shard.getDirectory(member));
            if (Files.isDirectory(shard.getStoreLayout(member).directory())) {
                stores.add(shard.getStoreLayout(member).directory());
            }
        }
        AuditReport whole = runAudit(
                Stream.concat(dataDirectories.stream(), stores.stream()).toList());
        assertThat(whole.findings())
                .as("the audit of all nodes, in %s", description)
                .isEmpty();
        assertThat(whole.shards().getFirst().size())
                .isEqualTo(chain.getState().getHeader().treeSize());

        // Without the data directories, the audit ends with the ranges. Only one with entries, before the last, is
        // removed.
        List<Long> numbers = shard.listKeptStatements().stream()
                .filter(custody -> custody.range().getEntryCount() > 0
                        && custody.range().timeMillis() >= expirableMillis
                        && custody.range().number() + 1 < shard.getCoded().getCount())
                .map(custody -> custody.range().number())
                .toList();
        if (!numbers.isEmpty() && stores.size() >= 2 && unmountedMember < 0) {
            long number = numbers.get(random.nextInt(numbers.size()));
            Path file = new CodedLayout(stores.getFirst()).getRangeFile(number);
            Path hidden = Files.move(file, directory.resolve("hidden"));
            assertThat(runAudit(stores.subList(0, 2)).findings())
                    .as("the audit of two stores, of which one lacks range %d, in %s", number, description)
                    .isNotEmpty();
            Files.move(hidden, file);
        }
    }

    private AuditReport runAudit(List<Path> paths) throws Exception {
        try (TemporaryDirectory output = new TemporaryDirectory(Files.createTempDirectory(directory, "rebuilt"))) {
            return Audit.run(
                    getChain(),
                    SegmentInventory.scan(paths),
                    new AuditOptions(List.of(), true, Instant.MAX, false, false),
                    _ -> {},
                    new FragmentRebuilder(getChain(), LogPeriod.ALL, output.path()));
        }
    }

    private ConfigurationChain getChain() {
        return chain.getState().getConfigurations();
    }

    /** No step loses power. */
    private static final class UnsyncedDisk extends Disk {
        @Override
        public void sync(FileChannel channel) {}

        @Override
        public void syncDirectory(Path path) {}
    }
}
