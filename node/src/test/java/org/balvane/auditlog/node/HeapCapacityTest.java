package org.balvane.auditlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.balvane.auditlog.format.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a JVM with a node's options, in which payloads pass through a queue as fast as the collector allows. */
final class HeapCapacityTest {
    /** The rest of the JVM takes under 190 MiB. */
    private static final int MAX_CAPACITY_MIB = 320;

    private static final int LIVE_MIB = 128;

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 32})
    void capacityDoesNotDependOnTheProcessorsOrOnTheCollectorsShareOfTheTime(int processorCount) throws Exception {
        assertThat(measureMaxCapacity(processorCount, LIVE_MIB)).isLessThanOrEqualTo(MAX_CAPACITY_MIB);
    }

    @Test
    void capacityFollowsMoreLiveData() throws Exception {
        assertThat(measureMaxCapacity(4, 4 * LIVE_MIB)).isBetween(4 * LIVE_MIB, 2 * 4 * LIVE_MIB);
    }

    private static int measureMaxCapacity(int processorCount, int liveMebibytes)
            throws IOException, InterruptedException {
        List<String> command = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../conf/node.jvm.options",
                "-XX:ActiveProcessorCount=" + processorCount,
                "-cp",
                System.getProperty("java.class.path"),
                Workload.class.getName(),
                Integer.toString(liveMebibytes));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return Integer.parseInt(output.lines().toList().getLast());
    }

    /** Takes the live MiB, and prints the highest heap capacity in MiB. */
    static final class Workload {
        private static final long TOTAL_BYTES = 1L << 30;
        private static final int GARBAGE_LENGTH = 4096;

        private final Queue<byte[]> payloads = new ArrayDeque<>();
        private final Queue<byte[]> garbage = new ArrayDeque<>();
        private final Random random = new Random(1);
        private long liveBytes;

        void main(String[] arguments) {
            System.out.println(passPayloads(Long.parseLong(arguments[0]) << 20) >> 20);
        }

        private long passPayloads(long maxLiveBytes) {
            long maxCapacity = 0;
            for (long allocatedBytes = 0; allocatedBytes < TOTAL_BYTES; ) {
                int length = random.nextInt(Limits.MAX_PAYLOAD_BYTES / 2);
                payloads.add(new byte[length]);
                allocatedBytes += length;
                liveBytes += length;
                while (liveBytes > maxLiveBytes) {
                    liveBytes -= payloads.remove().length;
                }
                garbage.clear();
                for (int offset = 0; offset < length; offset += GARBAGE_LENGTH) {
                    garbage.add(new byte[GARBAGE_LENGTH]);
                }
                maxCapacity = Math.max(maxCapacity, Runtime.getRuntime().totalMemory());
            }
            return maxCapacity;
        }
    }
}
