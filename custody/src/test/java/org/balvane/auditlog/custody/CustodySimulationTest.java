package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.storage.TemporaryDirectory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the custodians of seven members in a seeded order among power losses, restarts, lost disks and stores, decay and changes of the
 * policy. Two members sign everything, supply nothing, and count for nothing. After every action, the others' files must hold each saved
 * block that has not expired, in a full copy or in {@code k} fragments. That must hold even without one of them, which is the margin: the one that has lost data and not repaired it yet, or else any.
 */
class CustodySimulationTest {
    private static final int MEMBER_COUNT = 7;
    private static final int QUORUM = 5;
    private static final MemberSet LIARS = MemberSet.of(5, 6);
    private static final int ACTION_COUNT = 400;

    @TempDir
    private Path directory;

    private TestShard shard;
    private PowerSupply power;
    private Random random;

    /** The member that has lost data and has not repaired it yet, or -1. */
    private int damagedMember = -1;

    /** They answer nothing and store no block, so that often only a quorum has the log. */
    private MemberSet absentMembers = MemberSet.EMPTY;

    private final StoredHistory[] histories = new StoredHistory[MEMBER_COUNT];

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("custody.first.seed", 1);
        return LongStream.range(firstSeed, firstSeed + Integer.getInteger("custody.seed.count", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everySavedEntryCanAlwaysBeRebuilt(long seed) throws Exception {
        random = new Random(seed);
        try (TestShard testShard = new TestShard(directory, MEMBER_COUNT);
                PowerSupply supply = new PowerSupply(testShard, random)) {
            shard = testShard;
            power = supply;
            shard.createStores();
            changePolicy();
            for (int member = 0; member < MEMBER_COUNT; member++) {
                startNode(member);
            }
            for (int action = 0; action < ACTION_COUNT; action++) {
                String description = runAction();
                assertThat(findLostHeight())
                        .as("the first lost height after action %d of seed %d, %s", action, seed, description)
                        .isEmpty();
            }

            for (int member : absentMembers) {
                endAbsence(member);
            }
            shard.certifyAll();
            shard.certifyAll();
            long expiredHeight = shard.chain.getState().getRanges().expired().lastHeight();
            assertThat(shard.getCoded().endIndex())
                    .isEqualTo(shard.chain.getState().getHeader().treeSize());
            for (int member = 0; member < QUORUM; member++) {
                shard.assertBlocksReadBack(
                        member, expiredHeight + 1, shard.getCoded().lastHeight());
            }
        }
    }

    private String runAction() throws Exception {
        int member = random.nextInt(MEMBER_COUNT);
        int choice = random.nextInt(100);
        if (absentMembers.contains(member)) {
            if (choice < 4) {
                endAbsence(member);
            }
            return "the absence of " + member;
        }
        if (choice < 6) {
            shard.appendBlocks(1 + random.nextInt(20));
            shard.appendWindows(random.nextInt(3));
            saveBlocks();
            return "new blocks";
        }
        if (choice < 7) {
            changePolicy();
            return "a new policy";
        }
        if (choice < 17) {
            power.runUntilPowerLoss(member, random.nextInt(25));
            startNode(member);
            return "a power loss of " + member;
        }
        if (choice < 20
                && absentMembers.size() < MEMBER_COUNT - QUORUM
                && !LIARS.contains(member)
                && member != damagedMember) {
            absentMembers = absentMembers.with(member);
            histories[member] = readHistory(member);
            shard.stopNode(member);
            return "the stop of " + member;
        }
        if (choice >= 20 && choice < 22 && damagedMember < 0 && !LIARS.contains(member)) {
            damagedMember = member;
            return loseData(member) + " of " + member;
        }
        runSteps(member);
        if (shard.logSubmittedRecord()) {
            saveBlocks();
        }
        return "steps of " + member;
    }

    private String loseData(int member) throws Exception {
        CodedLayout layout = shard.getStoreLayout(member);
        List<Long> numbers = List.copyOf(layout.listBucket(0));
        shard.stopNode(member);
        int kind = random.nextInt(4);
        if (kind == 0 && !numbers.isEmpty()) {
            Path file = layout.getRangeFile(numbers.get(random.nextInt(numbers.size())));
            byte[] content = Files.readAllBytes(file);
            content[random.nextInt(content.length)] ^= 1;
            Files.write(file, content);
        }
        if (kind % 2 == 1) {
            new TemporaryDirectory(shard.getStoreDirectory(member)).close();
        }
        if (kind >= 2) {
            shard.wipeNode(member);
        }
        startNode(member);
        return List.of("decay", "the lost store", "the lost disk", "the lost disk and store")
                .get(kind);
    }

    /** The scrubber's pass comes late, so that the member signs meanwhile. */
    private void runSteps(int member) throws Exception {
        TestNode node = shard.getNode(member);
        for (int step = random.nextInt(24); step >= 0 && node.runStep(); step--) {}
        if (member == damagedMember && random.nextInt(3) == 0) {
            for (Custody custody : shard.listKeptStatements()) {
                if (node.store.isHeld(custody.range().number())) {
                    node.store.scrub(custody, _ -> {});
                }
            }
            StoredHistory stored = readHistory(member);
            if (shard.listKeptStatements().stream()
                            .noneMatch(custody -> stored.listFragments(custody).isEmpty())
                    && stored.segmentHeights()
                                    .nextClearBit((int) shard.getCoded().lastHeight() + 1)
                            > shard.chain.getHeight()) {
                damagedMember = -1;
            }
        }
    }

    private void changePolicy() {
        Map<String, Long> settings =
                new HashMap<>(new HistoryPolicy(2000L << random.nextInt(2), 60_000 << random.nextInt(3)).toSettings());
        if (random.nextBoolean()) {
            settings.put(RetentionPolicy.RETENTION_SETTING, 1000L);
        }
        shard.chain.appendRecords(List.of(shard.chain.signSettings(settings)));
        saveBlocks();
    }

    private void saveBlocks() {
        for (int member : shard.getRunningMembers()) {
            shard.getNode(member).storeBlocks();
            shard.getNode(member).awaitWrites();
        }
    }

    private void endAbsence(int member) throws IOException {
        startNode(member);
        absentMembers = absentMembers.without(member);
    }

    private void startNode(int member) throws IOException {
        TestNode node = shard.startNode(member, false);
        node.awaitsBackfill = true;
        node.lie = body -> LIARS.contains(member) && body.length() > 1000 ? body.slice(0, 1000) : body;
        node.storeBlocks();
        node.awaitWrites();
    }

    private StoredHistory readHistory(int member) throws Exception {
        shard.getNode(member).awaitWrites();
        return StoredHistory.read(shard, member, shard.chain.getHeight());
    }

    private OptionalInt findLostHeight() throws Exception {
        for (int member = 0; member < QUORUM; member++) {
            histories[member] = absentMembers.contains(member) ? histories[member] : readHistory(member);
        }
        return IntStream.range(0, QUORUM)
                .filter(member -> damagedMember < 0 || member == damagedMember)
                .flatMap(member -> findLostHeightWithout(member).stream())
                .min();
    }

    private OptionalInt findLostHeightWithout(int lostMember) {
        List<StoredHistory> honest = IntStream.range(0, QUORUM)
                .filter(member -> member != lostMember)
                .mapToObj(member -> histories[member])
                .toList();
        BitSet available = new BitSet();
        honest.forEach(history -> available.or(history.segmentHeights()));
        for (Custody custody : shard.listKeptStatements()) {
            if (honest.stream()
                            .flatMap(history -> history.listFragments(custody).stream())
                            .distinct()
                            .count()
                    >= custody.code().dataCount()) {
                available.set(
                        (int) custody.range().firstHeight(),
                        (int) custody.range().lastHeight() + 1);
            }
        }
        int lostHeight = available.nextClearBit(
                (int) shard.chain.getState().getRanges().expired().lastHeight() + 1);
        return lostHeight > shard.chain.getHeight() ? OptionalInt.empty() : OptionalInt.of(lostHeight);
    }
}
