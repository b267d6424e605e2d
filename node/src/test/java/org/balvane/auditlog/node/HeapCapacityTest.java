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
        assertThat(runWorkload(processorCount, LIVE_MIB).maxMebibytes()).isLessThanOrEqualTo(MAX_CAPACITY_MIB);
    }

    @Test
    void capacityFollowsMoreLiveDataAndReturnsWhenIdle() throws Exception {
        Capacities capacities = runWorkload(4, 4 * LIVE_MIB);

        assertThat(capacities.maxMebibytes()).isBetween(4 * LIVE_MIB, 2 * 4 * LIVE_MIB);
        assertThat(capacities.idleMebibytes()).isLessThanOrEqualTo(MAX_CAPACITY_MIB);
    }

    private record Capacities(int maxMebibytes, int idleMebibytes) {}

    private static Capacities runWorkload(int processorCount, int liveMebibytes)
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
        List<String> lines = output.lines().toList().reversed();
        return new Capacities(Integer.parseInt(lines.get(1)), Integer.parseInt(lines.get(0)));
    }

    /** Takes the live MiB, and prints the highest heap capacity in MiB and then that of the idle process. */
    static final class Workload {
        private static final long TOTAL_BYTES = 1L << 30;
        private static final int IDLE_TIMEOUT_SECONDS = 100;
        private static final int GARBAGE_LENGTH = 4096;

        private final Queue<byte[]> payloads = new ArrayDeque<>();
        private final Queue<byte[]> garbage = new ArrayDeque<>();
        private final Random random = new Random(1);
        private long liveBytes;

        void main(String[] arguments) throws InterruptedException {
            System.out.println(passPayloads(Long.parseLong(arguments[0]) << 20) >> 20);
            payloads.clear();
            Runtime runtime = Runtime.getRuntime();
            for (int second = 0;
                    second < IDLE_TIMEOUT_SECONDS && runtime.totalMemory() >> 20 > MAX_CAPACITY_MIB;
                    second++) {
                Thread.sleep(1000);
            }
            System.out.println(runtime.totalMemory() >> 20);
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
