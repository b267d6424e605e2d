package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.storage.CrashingDisk;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.TemporaryDirectory;

/** Gives the nodes of a {@link TestShard} disks that lose what is not synced. A member's disk and store fail together. */
final class PowerSupply implements Closeable {
    private final TestShard shard;
    private final Random random;
    private final Map<Integer, AtomicInteger> remainingCounts = new HashMap<>();
    private final Map<Path, CrashingDisk> disksByRoot = new HashMap<>();

    PowerSupply(TestShard shard, Random random) {
        this.shard = shard;
        this.random = random;
        shard.disks = this::createDisk;
    }

    /**
     * Runs a node's steps until it waits or has done {@code operationCount} operations on its disks, cuts the power, and leaves it stopped.
     * Returns false if it waited first.
     */
    boolean runUntilPowerLoss(int member, int operationCount) throws Exception {
        TestNode node = shard.getNode(member);
        node.storeBlocks();
        node.awaitWrites();
        AtomicInteger remainingCount = remainingCounts.get(member);
        remainingCount.set(operationCount);
        try {
            while (node.runStep()) {}
        } catch (IOException | HistoryUnavailableException e) {
            assertThat(remainingCount).as("the power is off after %s", e).hasNegativeValue();
        }
        boolean wasInterrupted = remainingCount.getAndSet(-1) < 0;
        List<Path> roots = List.of(shard.getDirectory(member), shard.getStoreDirectory(member));
        for (Path root : roots) {
            disksByRoot.get(root).writePowerLossImage(Files.createDirectory(getImageDirectory(root)));
        }
        try {
            shard.stopNode(member);
        } catch (IOException _) {
            // The log cannot seal its open segment.
        }
        for (Path root : roots) {
            new TemporaryDirectory(root).close();
            Files.move(getImageDirectory(root), root);
        }
        remainingCounts.remove(member);
        return wasInterrupted;
    }

    @Override
    public void close() throws IOException {
        for (CrashingDisk disk : disksByRoot.values()) {
            disk.close();
        }
    }

    private Disk createDisk(int member, Path root) throws IOException {
        CrashingDisk disk = new CrashingDisk(
                Files.createDirectories(root),
                remainingCounts.computeIfAbsent(member, _ -> new AtomicInteger(Integer.MAX_VALUE)),
                random.nextLong());
        try (CrashingDisk _ = disksByRoot.put(root, disk)) {
            return disk;
        }
    }

    private static Path getImageDirectory(Path root) {
        return root.resolveSibling("image-of-" + root.getFileName());
    }
}
