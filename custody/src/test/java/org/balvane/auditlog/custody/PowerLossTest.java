package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.ledger.CertifiedRanges;
import org.balvane.auditlog.storage.TemporaryDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of four members loses its power at each write, sync, rename and deletion of coding, certifying, moving, deleting and expiring. */
class PowerLossTest {
    private static final int VICTIM = 0;

    @TempDir
    private Path directory;

    @Test
    void aMemberKeepsTheFullCopyOrItsFragmentAndWhatItHasSignedFor() throws Exception {
        try (TestShard shard = new TestShard(directory, 4);
                PowerSupply power = new PowerSupply(shard, new Random(1))) {
            shard.createStores();
            shard.startNodes();
            Map<String, Long> settings = new HashMap<>(new HistoryPolicy(4000, 100_000).toSettings());
            settings.put(RetentionPolicy.RETENTION_SETTING, 1000L);
            shard.chain.appendRecords(List.of(shard.chain.signSettings(settings)));
            shard.appendBlocks(60);
            // Nothing expires until 384 later blocks are past their retention too.
            for (int block = 0; block < 400; block++) {
                shard.chain.appendEntries(1, 10);
            }
            shard.appendWindows(6);
            int lossCount = 0;

            do {
                runPeers(shard);
                lossCount += losePowerAtEachOperation(shard, power);
                runPeers(shard);
            } while (shard.logSubmittedRecord());

            CertifiedRanges.Prefix expired = shard.chain.getState().getRanges().expired();
            assertThat(lossCount).isGreaterThan(50);
            assertThat(expired.rangeCount()).isPositive();
            shard.runRound();
            assertThat(shard.getStoreLayout(VICTIM).findFirstNumber()).isEqualTo(expired.rangeCount());
            assertThat(shard.getNode(VICTIM).log.getHistory().isOnlyCoded(expired.lastHeight() + 1))
                    .isTrue();
            shard.stopNode(2);
            shard.stopNode(3);
            shard.assertBlocksReadBack(VICTIM, expired.lastHeight() + 1, shard.chain.getHeight());
        }
    }

    /** Each attempt starts from the same files, since those of an earlier one would hide a missing sync. Returns the number of attempts. */
    private int losePowerAtEachOperation(TestShard shard, PowerSupply power) throws Exception {
        shard.getNode(VICTIM).storeBlocks();
        shard.getNode(VICTIM).awaitWrites();
        shard.stopNode(VICTIM);
        List<Path> roots = List.of(shard.getDirectory(VICTIM), shard.getStoreDirectory(VICTIM));
        Path backup = Files.createTempDirectory(directory, "backup");
        for (Path root : roots) {
            copyTree(root, backup.resolve(root.getFileName()));
        }
        Map<Integer, Custody> signedStatements = Map.copyOf(shard.signedStatements);
        for (int operationCount = 0; ; operationCount++) {
            shard.startNode(VICTIM, false);
            boolean wasInterrupted = power.runUntilPowerLoss(VICTIM, operationCount);
            assertNothingIsLost(shard);
            TestNode restarted = shard.startNode(VICTIM, false);
            restarted.storeBlocks();
            restarted.awaitWrites();
            while (restarted.runStep()) {}
            assertThat(restarted.damageReports).isEmpty();
            if (!wasInterrupted) {
                return operationCount + 1;
            }
            shard.stopNode(VICTIM);
            for (Path root : roots) {
                new TemporaryDirectory(root).close();
                copyTree(backup.resolve(root.getFileName()), root);
            }
            shard.signedStatements.clear();
            shard.signedStatements.putAll(signedStatements);
        }
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    private static void runPeers(TestShard shard) throws Exception {
        for (int member = 1; member < 4; member++) {
            TestNode node = shard.getNode(member);
            node.storeBlocks();
            node.awaitWrites();
            while (node.runStep()) {}
        }
    }

    private static void assertNothingIsLost(TestShard shard) throws Exception {
        StoredHistory stored = StoredHistory.read(shard, VICTIM, shard.chain.getHeight());
        CertifiedRanges ranges = shard.chain.getState().getRanges();
        List<Custody> signed = new ArrayList<>(shard.listKeptStatements());
        Optional.ofNullable(shard.signedStatements.get(VICTIM)).ifPresent(signed::add);
        for (Custody custody : signed) {
            assertThat(stored.listFragments(custody))
                    .as("the fragments of %s", custody.range())
                    .isNotEmpty();
        }
        assertThat(stored.segmentHeights().nextClearBit((int) ranges.coded().lastHeight() + 1))
                .isGreaterThan((int) shard.chain.getHeight());
    }
}
