package org.balvane.auditlog.storage;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.merkle.MerkleProofs;

/** Times a store at the block size of peak load. The argument is an empty directory. */
final class StoreBenchmark {
    private static final int BLOCK_COUNT = 1500;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private StoreBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        TestChain chain = new TestChain(31);
        int[] entryCounts = new int[45];
        Arrays.fill(entryCounts, 7);
        for (int i = 0; i < BLOCK_COUNT; i++) {
            chain.addBlock(1000, entryCounts);
        }
        System.gc();
        for (int round = 0; round < 4; round++) {
            Path directory = Path.of(arguments[0], "round-" + round);
            try (TestStore test = new TestStore(new Disk(), directory, chain, LogStore.DEFAULT_SEGMENT_BYTES)) {
                measureWrites(test, chain);
                measureReads(test, chain);
                TestStore.copyDirectory(directory, Path.of(directory + "-killed"));
            }
            measureStart(Path.of(directory + "-killed"), chain);
            measureStart(directory, chain);
            try (Stream<Path> paths = Files.walk(directory)) {
                long byteCount = paths.mapToLong(path -> path.toFile().length()).sum();
                System.out.printf("stored bytes per entry byte: %.3f%n%n", byteCount / (1000.0 * chain.leaves.size()));
            }
        }
    }

    private static void measureWrites(TestStore test, TestChain chain) throws IOException {
        long[] blockNanos = new long[BLOCK_COUNT];
        long[] voteNanos = new long[BLOCK_COUNT];
        Bytes voteState = Bytes.wrap(new byte[2500]);
        long processNanos = getProcessCpuNanos();
        long callerNanos = 0;
        for (int i = 0; i < BLOCK_COUNT; i++) {
            long height = i + 1L;
            long startNanos = System.nanoTime();
            test.await(onDurable -> test.store.writeBlock(chain.getBlock(height), onDurable));
            blockNanos[i] = System.nanoTime() - startNanos;
            test.writeVoteState(voteState);
            voteNanos[i] = System.nanoTime() - startNanos - blockNanos[i];
            callerNanos -= THREADS.getCurrentThreadCpuTime();
            test.store.commit(chain.certify(height), () -> chain.getSnapshot(height));
            callerNanos += THREADS.getCurrentThreadCpuTime();
        }
        System.out.printf(
                "CPU per entry: %d ns, of which %d ns in commit%n",
                (getProcessCpuNanos() - processNanos) / chain.leaves.size(), callerNanos / chain.leaves.size());
        printLatency("block write", blockNanos);
        printLatency("vote write", voteNanos);
    }

    private static void measureReads(TestStore test, TestChain chain) {
        Random random = new Random(1);
        int size = chain.leaves.size();
        measure("block by index", () -> test.history.readBlockOfLeaf(random.nextInt(size)));
        measure("inclusion proof", () -> MerkleProofs.buildInclusionProof(test.history, random.nextInt(size), size));
        measure("index by sequence", () -> {
            Leaf leaf = chain.leaves.get(random.nextInt(size));
            test.history.findLeafIndex(leaf.producer(), leaf.sequence());
        });
        measure("absent key", () -> test.history.findKey(TestChain.getKey(-random.nextInt(1, size)), 0, size, 1));
    }

    private static void measureStart(Path directory, TestChain chain) throws IOException {
        long byteCount = Files.size(
                new DataLayout(directory).listOpenSegments().lastEntry().getValue());
        long startNanos = System.nanoTime();
        try (TestStore _ = new TestStore(new Disk(), directory, chain, LogStore.DEFAULT_SEGMENT_BYTES)) {
            System.out.printf(
                    "start with %d MB open: %d ms%n",
                    byteCount / 1_000_000, (System.nanoTime() - startNanos) / 1_000_000);
        }
    }

    private static void measure(String name, Runnable operation) {
        long[] nanos = new long[500];
        for (int i = 0; i < nanos.length; i++) {
            long startNanos = System.nanoTime();
            operation.run();
            nanos[i] = System.nanoTime() - startNanos;
        }
        printLatency(name, nanos);
    }

    private static void printLatency(String name, long[] nanos) {
        Arrays.sort(nanos);
        System.out.printf(
                "%s: p50 %.3f ms, p99 %.3f ms, max %.3f ms%n",
                name,
                nanos[nanos.length / 2] / 1e6,
                nanos[nanos.length * 99 / 100] / 1e6,
                nanos[nanos.length - 1] / 1e6);
    }

    private static long getProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
