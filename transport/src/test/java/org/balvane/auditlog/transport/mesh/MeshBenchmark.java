package org.balvane.auditlog.transport.mesh;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.RejectedConnectionException;
import org.balvane.auditlog.transport.Sockets;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.tls.Credentials;

/**
 * One node of a shard's traffic pattern without consensus: every 25 ms, one chunk and three votes to every peer, and one
 * forwarded message to member 0. All nodes run on one machine, whose monotonic clock they share. It prints delays above
 * each sender's smallest delay, where a lost message counts as infinite. See docs/transport.md for the command.
 */
public final class MeshBenchmark implements MeshListener {
    private static final long ROUND_NANOS = 25_000_000;
    private static final long STEP_NANOS = ROUND_NANOS / 4;
    private static final int WARMUP_ROUND_COUNT = 1600;
    private static final int ROUND_COUNT = 600;
    private static final int VOTE_BYTES = 150;
    private static final int BLOCK_BYTES = 320_000;
    private static final int DATA_CHUNK_COUNT = 22;
    private static final List<TrafficClass> CLASSES =
            List.of(TrafficClass.CHUNK, TrafficClass.VOTE, TrafficClass.FORWARD);

    /** In milliseconds, by index in {@link #CLASSES}, sender and round. */
    private final double[][][] delays;

    private MeshBenchmark(int memberCount) {
        delays = new double[CLASSES.size()][memberCount][ROUND_COUNT];
        Stream.of(delays).flatMap(Stream::of).forEach(row -> Arrays.fill(row, Double.POSITIVE_INFINITY));
    }

    /** Takes {@code create DIRECTORY ADDRESS...}, or {@code tcp|udp DIRECTORY MEMBER START_EPOCH_SECONDS}. */
    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[1]);
        if (arguments[0].equals("create")) {
            try (TestNetwork network =
                    new TestNetwork(arguments.length - 2, 1, List.of(arguments).subList(2, arguments.length))) {
                GenesisFile.write(directory.resolve("genesis.json"), network.chain);
                for (int member = 0; member < network.authorities.size(); member++) {
                    network.authorities.get(member).issueNode(0).write(directory.resolve(member + ".pem"));
                }
            }
            return;
        }
        ConfigurationChain chain = GenesisFile.read(directory.resolve("genesis.json"));
        Endpoint endpoint = new Endpoint(
                Sockets.createEventLoops("benchmark", 1).next(),
                chain,
                Credentials.read(directory.resolve(arguments[2] + ".pem")),
                1);
        long startNanos =
                System.nanoTime() + (Long.parseLong(arguments[3]) * 1000 - System.currentTimeMillis()) * 1_000_000;
        new MeshBenchmark(chain.getNewest().getMemberCount()).runNode(endpoint, arguments[0].equals("udp"), startNanos);
    }

    @Override
    public void onMessage(int member, int channel, Bytes message) {
        ByteBuffer input = message.asByteBuffer();
        int round = input.getInt();
        if (round >= 0 && round < ROUND_COUNT) {
            delays[channel][member][round] =
                    Math.min(delays[channel][member][round], (System.nanoTime() - input.getLong()) / 1e6);
        }
    }

    @Override
    public void onPeerConnected(int member) {}

    @SuppressWarnings("FutureReturnValueIgnored")
    private void runNode(Endpoint endpoint, boolean useDatagrams, long startNanos) throws Exception {
        Mesh mesh = new Mesh(endpoint, new MeshSettings(null, useDatagrams), this);
        mesh.start(connection -> {
            throw new RejectedConnectionException("no clients");
        });
        int memberCount = delays[0].length;
        int member = mesh.getSelf().member();
        MemberSet everyone = MemberSet.ofAll(memberCount);
        long firstStepNanos = startNanos + member * ROUND_NANOS / memberCount;
        AtomicInteger stepCount = new AtomicInteger((int) ((System.nanoTime() - startNanos) / STEP_NANOS) + 8);
        endpoint.getEventLoop()
                .scheduleAtFixedRate(
                        () -> {
                            int step = stepCount.getAndIncrement();
                            int round = step / 4 - WARMUP_ROUND_COUNT;
                            if (step % 4 == 0) {
                                sendMessage(mesh, everyone, TrafficClass.CHUNK, round, BLOCK_BYTES / DATA_CHUNK_COUNT);
                                // The busiest member sends a fifth of the load.
                                sendMessage(
                                        mesh,
                                        MemberSet.of(0),
                                        TrafficClass.FORWARD,
                                        round,
                                        BLOCK_BYTES / (member == memberCount - 1 ? 5 : 55));
                            } else {
                                sendMessage(mesh, everyone, TrafficClass.VOTE, step % 4 == 1 ? round : -1, VOTE_BYTES);
                            }
                        },
                        Math.max(0, firstStepNanos + stepCount.get() * STEP_NANOS - System.nanoTime()),
                        STEP_NANOS,
                        TimeUnit.NANOSECONDS);
        TimeUnit.NANOSECONDS.sleep(startNanos + WARMUP_ROUND_COUNT * ROUND_NANOS - System.nanoTime());
        long startCpuNanos = getCpuNanos();
        long startBytes = getSentBytes(endpoint);
        TimeUnit.NANOSECONDS.sleep(ROUND_COUNT * ROUND_NANOS);
        System.out.printf(
                "member=%d cores=%.3f sent_per_entry_byte=%.3f",
                member,
                (double) (getCpuNanos() - startCpuNanos) / (ROUND_COUNT * ROUND_NANOS),
                (double) (getSentBytes(endpoint) - startBytes) / ROUND_COUNT / BLOCK_BYTES);
        Thread.sleep(2000);
        endpoint.close();
        printResults(member);
        for (Counter counter : List.of(
                Counter.FALLBACK_MESSAGES,
                Counter.BREAKER_TRIPS,
                Counter.REPLACED_CONNECTIONS,
                Counter.DROPPED_MESSAGES)) {
            System.out.printf(
                    " %s=%d",
                    counter.name().toLowerCase(Locale.ROOT),
                    endpoint.getCounters().get(counter));
        }
        System.out.println();
    }

    private void printResults(int ownMember) {
        for (int index = 0; index < (ownMember == 0 ? 3 : 2); index++) {
            List<double[]> rows = new ArrayList<>(List.of(delays[index]));
            rows.remove(ownMember);
            for (double[] row : rows) {
                double minimum = Math.min(Arrays.stream(row).min().orElseThrow(), Double.MAX_VALUE);
                Arrays.setAll(row, round -> row[round] - minimum);
            }
            String name = CLASSES.get(index).name().toLowerCase(Locale.ROOT);
            printPercentiles(name, rows.stream().flatMapToDouble(Arrays::stream).toArray());
            printPercentiles(
                    name.equals("forward") ? "busiest_forward" : "two_thirds_of_" + name + "s",
                    name.equals("forward")
                            ? rows.getLast()
                            : IntStream.range(0, ROUND_COUNT)
                                    .mapToDouble(round -> rows.stream()
                                            .mapToDouble(row -> row[round])
                                            .sorted()
                                            .toArray()[2 * rows.size() / 3])
                                    .toArray());
        }
    }

    private static void printPercentiles(String name, double[] values) {
        double[] sorted = Arrays.stream(values).sorted().toArray();
        System.out.printf(
                " %1$s_p50_ms=%2$.1f %1$s_p99_ms=%3$.1f %1$s_lost=%4$.4f",
                name,
                sorted[sorted.length / 2],
                sorted[sorted.length * 99 / 100],
                (double) Arrays.stream(sorted).filter(Double::isInfinite).count() / sorted.length);
    }

    private static void sendMessage(Mesh mesh, MemberSet recipients, TrafficClass trafficClass, int round, int length) {
        mesh.send(
                recipients,
                trafficClass,
                CLASSES.indexOf(trafficClass),
                Bytes.wrap(ByteBuffer.allocate(length)
                        .putInt(round)
                        .putLong(System.nanoTime())
                        .array()));
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static long getSentBytes(Endpoint endpoint) {
        return endpoint.getCounters().get(Counter.STREAM_SENT_BYTES)
                + endpoint.getCounters().get(Counter.DATAGRAM_SENT_BYTES);
    }
}
