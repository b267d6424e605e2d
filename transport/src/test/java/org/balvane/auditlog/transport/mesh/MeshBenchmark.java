package org.balvane.auditlog.transport.mesh;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
 * One node's traffic at peak load, without consensus. Every 25 ms, member 0 exchanges one chunk and three votes with each
 * of 44 peers, and each peer forwards its share of a block. The peers run in a second process on the same machine, and
 * so on the same monotonic clock. Member 0 prints its CPU use and the delays above each peer's smallest delay; a lost
 * message counts as infinite. mesh-benchmark.sh runs it.
 */
public final class MeshBenchmark implements MeshListener {
    private static final int MEMBER_COUNT = 45;
    private static final long ROUND_NANOS = 25_000_000;
    private static final long STEP_NANOS = ROUND_NANOS / 4;
    private static final int WARMUP_ROUND_COUNT = 1400;
    private static final int ROUND_COUNT = 800;
    private static final int VOTE_BYTES = 150;
    private static final int BLOCK_BYTES = 320_000;
    private static final int DATA_CHUNK_COUNT = 22;
    private static final int QUORUM_PEER_COUNT = 30;

    /** A class's index is its channel. */
    private static final List<TrafficClass> CLASSES =
            List.of(TrafficClass.CHUNK, TrafficClass.VOTE, TrafficClass.FORWARD);

    /** In milliseconds, by channel, sender - 1 and round; only member 0 has them. */
    private final double[][][] delays;

    private final Endpoint endpoint;
    private final Mesh mesh;
    private final int member;
    private int step;

    private MeshBenchmark(Endpoint endpoint, boolean useDatagrams) throws CertificateException {
        this.endpoint = endpoint;
        mesh = new Mesh(endpoint, new MeshSettings(null, useDatagrams), this);
        member = mesh.getSelf().member();
        delays = new double[member == 0 ? CLASSES.size() : 0][MEMBER_COUNT - 1][ROUND_COUNT];
        Stream.of(delays).flatMap(Stream::of).forEach(row -> Arrays.fill(row, Double.POSITIVE_INFINITY));
    }

    /** Takes {@code create DIRECTORY NODE_HOST PEER_HOST BASE_PORT} or {@code node|peers DIRECTORY tcp|udp EPOCH_SECONDS}. */
    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[1]);
        if (arguments[0].equals("create")) {
            createCluster(
                    directory,
                    IntStream.range(0, MEMBER_COUNT)
                            .mapToObj(member ->
                                    arguments[member == 0 ? 2 : 3] + ":" + (Integer.parseInt(arguments[4]) + member))
                            .toList());
            return;
        }
        long startNanos =
                System.nanoTime() + (Long.parseLong(arguments[3]) * 1000 - System.currentTimeMillis()) * 1_000_000;
        ConfigurationChain chain = GenesisFile.read(directory.resolve("genesis.json"));
        boolean isNode = arguments[0].equals("node");
        EventLoopGroup loops = Sockets.createEventLoops("benchmark", isNode ? 1 : 4);
        List<MeshBenchmark> nodes = new ArrayList<>();
        for (int member = isNode ? 0 : 1; member < (isNode ? 1 : MEMBER_COUNT); member++) {
            Credentials credentials = Credentials.read(directory.resolve(member + ".pem"));
            nodes.add(new MeshBenchmark(new Endpoint(loops.next(), chain, credentials, 1), arguments[2].equals("udp")));
            nodes.getLast().startTraffic(startNanos);
        }
        TimeUnit.NANOSECONDS.sleep(startNanos + WARMUP_ROUND_COUNT * ROUND_NANOS - System.nanoTime());
        nodes.getFirst().measureTraffic();
    }

    @Override
    public void onMessage(int sender, int channel, Bytes message) {
        ByteBuffer input = message.asByteBuffer();
        int round = input.getInt();
        if (member == 0 && round >= 0 && round < ROUND_COUNT) {
            double[] row = delays[channel][sender - 1];
            row[round] = Math.min(row[round], (System.nanoTime() - input.getLong()) / 1e6);
        }
    }

    @Override
    public void onPeerConnected(int peer) {}

    private static void createCluster(Path directory, List<String> addresses) throws IOException {
        try (TestNetwork network = new TestNetwork(MEMBER_COUNT, 1, addresses)) {
            GenesisFile.write(directory.resolve("genesis.json"), network.chain);
            for (int member = 0; member < MEMBER_COUNT; member++) {
                network.authorities.get(member).issueNode(0).write(directory.resolve(member + ".pem"));
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void startTraffic(long startNanos) throws IOException {
        mesh.start(connection -> {
            throw new RejectedConnectionException("this node serves no clients");
        });
        step = (int) ((System.nanoTime() - startNanos) / STEP_NANOS) + 100;
        long delayNanos = startNanos + step * STEP_NANOS + member * ROUND_NANOS / MEMBER_COUNT - System.nanoTime();
        endpoint.getEventLoop()
                .scheduleAtFixedRate(this::sendStep, Math.max(0, delayNanos), STEP_NANOS, TimeUnit.NANOSECONDS);
    }

    private void sendStep() {
        int round = step / 4 - WARMUP_ROUND_COUNT;
        if (step % 4 == 0) {
            sendMessage(TrafficClass.CHUNK, round, BLOCK_BYTES / DATA_CHUNK_COUNT);
        } else {
            sendMessage(TrafficClass.VOTE, step % 4 == 1 ? round : -1, VOTE_BYTES);
        }
        if (step % 4 == 2 && member > 0) {
            // Member 1 is the busiest, with a fifth of the load.
            sendMessage(TrafficClass.FORWARD, round, BLOCK_BYTES / (member == 1 ? 5 : 54));
        }
        step++;
    }

    private void sendMessage(TrafficClass trafficClass, int round, int length) {
        Bytes message = Bytes.wrap(ByteBuffer.allocate(length)
                .putInt(round)
                .putLong(System.nanoTime())
                .array());
        mesh.send(
                member == 0 ? MemberSet.ofAll(MEMBER_COUNT) : MemberSet.of(0),
                trafficClass,
                CLASSES.indexOf(trafficClass),
                message);
    }

    private void measureTraffic() throws InterruptedException {
        long startCpuNanos = getCpuNanos();
        long startBytes = getSentBytes();
        TimeUnit.NANOSECONDS.sleep(ROUND_COUNT * ROUND_NANOS);
        double coreCount = (double) (getCpuNanos() - startCpuNanos) / (ROUND_COUNT * ROUND_NANOS);
        double byteRatio = (double) (getSentBytes() - startBytes) / ROUND_COUNT / BLOCK_BYTES;
        Thread.sleep(member == 0 ? 2000 : 3000);
        if (member > 0) {
            return;
        }
        endpoint.close();
        System.out.printf("%.3f cores, %.3f bytes sent per block byte%n", coreCount, byteRatio);
        for (double[] row : Stream.of(delays).flatMap(Stream::of).toList()) {
            double minimum = Math.min(Arrays.stream(row).min().orElseThrow(), Double.MAX_VALUE);
            Arrays.setAll(row, round -> row[round] - minimum);
        }
        for (int channel = 0; channel < CLASSES.size(); channel++) {
            double[][] rows = delays[channel];
            printPercentiles(
                    CLASSES.get(channel) + ", any peer",
                    Stream.of(rows).flatMapToDouble(Arrays::stream).toArray());
            if (CLASSES.get(channel) == TrafficClass.FORWARD) {
                printPercentiles("FORWARD, busiest peer", rows[0]);
            } else {
                printPercentiles(
                        CLASSES.get(channel) + ", fastest " + QUORUM_PEER_COUNT,
                        IntStream.range(0, ROUND_COUNT)
                                .mapToDouble(round -> Stream.of(rows)
                                        .mapToDouble(row -> row[round])
                                        .sorted()
                                        .toArray()[QUORUM_PEER_COUNT - 1])
                                .toArray());
            }
        }
        for (Counter counter :
                List.of(Counter.FALLBACK_MESSAGES, Counter.BREAKER_TRIPS, Counter.REPLACED_CONNECTIONS)) {
            System.out.println(
                    counter + " since the start: " + endpoint.getCounters().get(counter));
        }
    }

    private static void printPercentiles(String name, double[] values) {
        double[] sorted = Arrays.stream(values).sorted().toArray();
        System.out.printf(
                "%-22s p50 %.1f ms, p99 %.1f ms, lost %.3f%%%n",
                name,
                sorted[sorted.length / 2],
                sorted[sorted.length * 99 / 100],
                100.0 * Arrays.stream(sorted).filter(Double::isInfinite).count() / sorted.length);
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private long getSentBytes() {
        return endpoint.getCounters().get(Counter.STREAM_SENT_BYTES)
                + endpoint.getCounters().get(Counter.DATAGRAM_SENT_BYTES);
    }
}
