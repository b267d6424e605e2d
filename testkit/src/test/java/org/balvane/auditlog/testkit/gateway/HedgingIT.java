package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientInternals;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.loadgen.ClientPool;
import org.balvane.auditlog.node.monitoring.Health;
import org.balvane.auditlog.testkit.Auditlog;
import org.balvane.auditlog.testkit.faults.system.Shim;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Hedging on four real nodes. Every member appends through the library, and {@link #HOME} also through both paths of its
 * gateway. Each test has new producers, because a producer avoids a node for longer after each hedge, and ends by
 * comparing the log with what was sent.
 */
final class HedgingIT {
    private static final int MEMBER_COUNT = 4;
    private static final int HOME = 0;
    private static final List<NodeId> HOME_NODE = List.of(new NodeId(HOME, 0));
    private static final int BATCH_ENTRY_COUNT = 5;

    /** Longer than a producer needs to dial its standby node, and to return to its home node. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

    /** While receipts are late, a producer must hedge if its node answers 41 ms after the standby. A busy machine causes such delays. */
    private static final Duration HEDGED_SILENCE = Duration.ofMillis(35);

    /** Shorter than the slowest sync of these tests and than an election. */
    private static final Duration BLOCKED_SILENCE = Duration.ofMillis(300);

    @TempDir
    static Path root;

    private static Shim shim;
    private static LocalCluster cluster;
    private static int senderCount;

    private final List<Sender> senders = new ArrayList<>();
    private GatewayProcess gateway;
    private ClientPool clients;
    private volatile boolean isStopped;

    private interface BatchAppender {
        /** Returns the log index in each entry's receipt. */
        CompletableFuture<List<Long>> appendBatch(String key, List<String> texts) throws Exception;
    }

    private record HedgeCounts(long library, long gateway) {}

    @BeforeAll
    static void startCluster() throws Exception {
        ExternalPrograms.requireProgram("cc", "gcc");
        shim = new Shim(root.resolve("shim"), MEMBER_COUNT);
        cluster = LocalCluster.startNew(root.resolve("cluster"), MEMBER_COUNT, 1, new LaunchHooks() {
            @Override
            public List<String> getCommandPrefix(NodeId node) {
                return shim.getCommandPrefix(node.member());
            }
        });
    }

    @AfterAll
    static void stopCluster() throws IOException {
        if (cluster != null) {
            cluster.close();
        }
    }

    @BeforeEach
    void startProducers() throws Exception {
        waitUntil(
                "every node is ready",
                () -> cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2))
                        .isEmpty());
        if (getLeader() == HOME) {
            Auditlog.runSuccessfully(
                    "handover",
                    "--client",
                    cluster.getDirectory().getMember(HOME).getOperatorFile());
        }
        gateway = new GatewayProcess(cluster, HOME).logNodeChanges();
        Files.deleteIfExists(gateway.getFile("gateway.log"));
        gateway.start();
        clients = new ClientPool(cluster.getDirectory(), MemberSet.ofAll(MEMBER_COUNT), ClientOptions.DEFAULT, 2);
        for (int member = 0; member < MEMBER_COUNT; member++) {
            AuditLogClient client = clients.getClient(member);
            senders.add(new Sender(BATCH_ENTRY_COUNT, (key, texts) -> appendThroughLibrary(client, key, texts)));
        }
        senders.add(new Sender(1, (key, texts) -> postBatch("/v1/entries", key, texts)));
        senders.add(new Sender(BATCH_ENTRY_COUNT, (key, texts) -> postBatch("/v1/batches", key, texts)));
        waitForNewReceipts();
        Thread.sleep(SETTLING_TIME);
    }

    /** Also ends every fault, so that a failed test leaves the next one a whole cluster. */
    @AfterEach
    void stopProducers() throws Exception {
        isStopped = true;
        try (GatewayProcess _ = gateway;
                ClientPool _ = clients) {
            setSyncDelay(Duration.ZERO);
            cluster.start(cluster.getNodes());
            expectEachEntryOnceAndInOrder();
        }
    }

    private void expectEachEntryOnceAndInOrder() throws Exception {
        for (Sender sender : senders) {
            sender.receiptIndexes.get();
        }
        Map<String, List<JsonNode>> entriesByKey = gateway.readAllEntries().stream()
                .collect(Collectors.groupingBy(entry -> GatewayProcess.decodeField(entry, "key")));
        for (Sender sender : senders) {
            List<Long> indexes = sender.receiptIndexes.get();
            List<JsonNode> entries = entriesByKey.get(sender.key);
            assertThat(entries.stream().map(entry -> GatewayProcess.decodeField(entry, "entry")))
                    .as("the entries of %s in the log", sender.key)
                    .containsExactlyElementsOf(createTexts(0, indexes.size()));
            assertThat(entries.stream().map(entry -> entry.get("index").asLong()))
                    .as("the log indexes of %s", sender.key)
                    .containsExactlyElementsOf(indexes);
        }
    }

    /** A resumed node forwards the bundles that it had received, so the leader gets them twice. */
    @Test
    void pausedHomeNodeIsHedged() throws Exception {
        for (int round = 0; round < 3; round++) {
            HedgeCounts before = waitUntilProducersAreHome();
            cluster.pause(HOME_NODE);
            try {
                waitForNewReceipts();
            } finally {
                cluster.resume(HOME_NODE);
            }
            assertThat(clients.getClient(HOME).getHedgeCount()).isGreaterThan(before.library());
            assertThat(readGatewayHedgeTimes())
                    .as("the hedges in the gateway's log")
                    .isNotEmpty();
            assertThat(readHedgeCounts().gateway())
                    .as("hedges of the gateway's direct and spooled producers")
                    .isGreaterThanOrEqualTo(before.gateway() + 2);
            Thread.sleep(SETTLING_TIME);
        }
    }

    /** The node resumes before, during and after the hedge. */
    @Test
    void shortPausesRaceWithHedges() throws Exception {
        for (int pauseMillis : List.of(150, 250, 400, 800)) {
            cluster.pause(HOME_NODE);
            Thread.sleep(pauseMillis);
            cluster.resume(HOME_NODE);
            Thread.sleep(SETTLING_TIME);
        }
        waitForNewReceipts();
    }

    @Test
    void killedHomeNodeIsReplaced() throws Exception {
        cluster.kill(HOME_NODE);
        waitForNewReceipts();
    }

    @Test
    @Tag("exclusive")
    void failedLeaderCausesNoHedgeByOtherMembers() throws Throwable {
        int leader = getLeader();
        List<NodeId> leaderNode = List.of(new NodeId(leader, 0));
        expectNoHedgeFromResponsiveNodes(MemberSet.ofAll(MEMBER_COUNT).without(leader), () -> {
            cluster.pause(leaderNode);
            waitForNewReceipts();
        });
        cluster.kill(leaderNode);
    }

    /** Slow syncs on every node make all receipts several times as late as the clients expect. */
    @Test
    @Tag("exclusive")
    void overloadCausesNoHedge() throws Throwable {
        expectNoHedgeFromResponsiveNodes(MemberSet.ofAll(MEMBER_COUNT), () -> {
            for (int delayMillis : List.of(150, 400)) {
                setSyncDelay(Duration.ofMillis(delayMillis));
                Thread.sleep(SETTLING_TIME);
                waitForNewReceipts();
            }
        });
    }

    /**
     * A producer of {@code members} may hedge during {@code fault} only while a monitor sees its home node silent, and the fault itself
     * must not block that node. Other silences are rare only on an idle machine, so the callers run alone.
     */
    private void expectNoHedgeFromResponsiveNodes(MemberSet members, Executable fault) throws Throwable {
        waitUntil("the producers use their home nodes", () -> areProducersAtHome(members));
        Map<Integer, SilenceMonitor> monitors = new TreeMap<>();
        List<Instant> gatewayHedgeTimes;
        try {
            for (int member : members) {
                monitors.put(member, new SilenceMonitor(clients.getClient(member), member));
            }
            Instant start = Instant.now();
            fault.execute();
            gatewayHedgeTimes =
                    readGatewayHedgeTimes().stream().filter(start::isBefore).toList();
        } finally {
            monitors.values().forEach(SilenceMonitor::close);
        }
        for (int member : members) {
            SilenceMonitor monitor = monitors.get(member);
            assertThat(monitor.computeSilentShare(BLOCKED_SILENCE))
                    .as("the share of the time in which node %d was blocked", member)
                    .isLessThan(0.5);
            List<Instant> hedgeTimes = new ArrayList<>(monitor.listHedgeTimes());
            hedgeTimes.addAll(member == HOME ? gatewayHedgeTimes : List.of());
            for (Instant time : hedgeTimes) {
                assertThat(monitor.wasSilentAt(time, HEDGED_SILENCE))
                        .as("node %d was silent when its member hedged at %s", member, time)
                        .isTrue();
            }
        }
    }

    /** Returns when the gateway's producers hedged away from their home node. */
    private List<Instant> readGatewayHedgeTimes() throws IOException {
        return gateway.readLog()
                .lines()
                .filter(line -> line.matches(
                        ".* leaving member " + HOME + " .* (is silent|is behind its shard|has a slow uplink), .*"))
                .map(line -> Instant.parse(line.substring(0, line.indexOf(' '))))
                .toList();
    }

    private static void setSyncDelay(Duration delay) throws IOException {
        for (int member = 0; member < MEMBER_COUNT; member++) {
            shim.setSyncDelay(MemberSet.of(member), delay);
        }
    }

    /** Returns counts that were read before the producers of {@link #HOME} were seen at home, so that every later hedge adds to them. */
    private HedgeCounts waitUntilProducersAreHome() throws Exception {
        AtomicReference<HedgeCounts> counts = new AtomicReference<>();
        waitUntil("the producers use their home node", () -> {
            counts.set(readHedgeCounts());
            return areProducersAtHome(MemberSet.of(HOME));
        });
        return counts.get();
    }

    private HedgeCounts readHedgeCounts() throws Exception {
        return new HedgeCounts(clients.getClient(HOME).getHedgeCount(), (long) gateway.readMetric("hedges_total"));
    }

    /** Covers the gateway, and the library's producers of {@code members}. */
    private boolean areProducersAtHome(MemberSet members) throws IOException {
        return countGatewayProducersAtHome() >= 2
                && IntStream.of(members.toArray())
                        .allMatch(
                                member -> ClientInternals.getLastAppendMember(clients.getClient(member), 0) == member);
    }

    private long countGatewayProducersAtHome() throws IOException {
        List<String> lines = gateway.readLog().lines().toList();
        return lines.stream()
                        .filter(line -> line.contains("appending to member " + HOME + " "))
                        .count()
                - lines.stream()
                        .filter(line -> line.contains("leaving member " + HOME + " "))
                        .count();
    }

    private static int getLeader() throws Exception {
        AtomicInteger leader = new AtomicInteger();
        waitUntil("the home node knows a leader", () -> {
            leader.set(cluster.getProbe(HOME_NODE.getFirst())
                    .readHealth()
                    .map(Health::leader)
                    .orElse(-1));
            return leader.get() >= 0;
        });
        return leader.get();
    }

    /** Waits until every sender has the receipts of a batch that it sent after this call. */
    private void waitForNewReceipts() throws Exception {
        List<Integer> sentCounts =
                senders.stream().map(sender -> sender.sentBatchCount.get()).toList();
        for (int index = 0; index < senders.size(); index++) {
            Sender sender = senders.get(index);
            int sentCount = sentCounts.get(index);
            waitUntil("new receipts of " + sender.key, () -> {
                assertThat(sender.receiptIndexes).isNotDone();
                return sender.savedBatchCount.get() > sentCount;
            });
        }
    }

    private static List<String> createTexts(int firstNumber, int count) {
        return IntStream.range(firstNumber, firstNumber + count)
                .mapToObj(number -> "event " + number)
                .toList();
    }

    private static CompletableFuture<List<Long>> appendThroughLibrary(
            AuditLogClient client, String key, List<String> texts) throws Exception {
        List<CompletableFuture<SavedEntry>> results = new ArrayList<>();
        for (String text : texts) {
            results.add(client.append(new Entry(Bytes.fromUtf8(key), Bytes.fromUtf8(text))));
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
                .thenApply(_ ->
                        results.stream().map(result -> result.join().getIndex()).toList());
    }

    /** Blocks until the response, since concurrent requests have no order. */
    private CompletableFuture<List<Long>> postBatch(String path, String key, List<String> texts) throws Exception {
        HttpResponse<String> response =
                gateway.post(path, String.join("\n", texts), "Routing-Key", key, "Content-Type", "text/plain");
        assertThat(response.statusCode()).as(response.body()).isIn(200, 201);
        return CompletableFuture.completedFuture(response.body()
                .lines()
                .map(line -> GatewayProcess.JSON.readTree(line).get("index").asLong())
                .toList());
    }

    /** Appends numbered entries under a routing key of its own until the test ends. */
    private final class Sender {
        final String key = "sender-" + senderCount++;
        final AtomicInteger sentBatchCount = new AtomicInteger();
        final AtomicInteger savedBatchCount = new AtomicInteger();
        final FutureTask<List<Long>> receiptIndexes;

        Sender(int batchEntryCount, BatchAppender appender) {
            receiptIndexes = new FutureTask<>(() -> appendUntilStopped(batchEntryCount, appender));
            Thread.ofPlatform().daemon().start(receiptIndexes);
        }

        private List<Long> appendUntilStopped(int batchEntryCount, BatchAppender appender) throws Exception {
            List<CompletableFuture<List<Long>>> results = new ArrayList<>();
            while (!isStopped) {
                List<String> texts = createTexts(sentBatchCount.getAndIncrement() * batchEntryCount, batchEntryCount);
                results.add(appender.appendBatch(key, texts).whenComplete((_, _) -> savedBatchCount.incrementAndGet()));
                Thread.sleep(20);
            }
            return results.stream().flatMap(result -> result.join().stream()).toList();
        }
    }
}
