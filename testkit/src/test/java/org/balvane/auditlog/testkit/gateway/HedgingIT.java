package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Hedging on four real nodes. Every member appends through the library, and {@link #HOME} also through both paths of its
 * gateway. Each test ends by comparing the log with what was sent.
 */
final class HedgingIT {
    private static final int MEMBER_COUNT = 4;
    private static final int HOME = 0;
    private static final List<NodeId> HOME_NODE = List.of(new NodeId(HOME, 0));
    private static final int BATCH_ENTRY_COUNT = 5;

    /** Longer than a producer needs to dial its standby node, and to return to its home node. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

    @TempDir
    static Path root;

    private static Shim shim;
    private static LocalCluster cluster;
    private static GatewayProcess gateway;
    private static ClientPool clients;
    private static int senderCount;

    private final List<Sender> senders = new ArrayList<>();
    private volatile boolean isStopped;

    private interface BatchAppender {
        /** Returns the log index in each entry's receipt. */
        CompletableFuture<List<Long>> appendBatch(String key, List<String> texts) throws Exception;
    }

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
        gateway = new GatewayProcess(cluster, HOME).logNodeChanges().start();
        clients = new ClientPool(cluster.getDirectory(), MemberSet.ofAll(MEMBER_COUNT), ClientOptions.DEFAULT, 2);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        try (LocalCluster _ = cluster;
                GatewayProcess _ = gateway) {
            if (clients != null) {
                clients.close();
            }
        }
    }

    @BeforeEach
    void startSenders() throws Exception {
        cluster.waitUntilReady(cluster.getNodes(), Duration.ofMinutes(2));
        if (getLeader() == HOME) {
            Auditlog.runSuccessfully(
                    "handover",
                    "--client",
                    cluster.getDirectory().getMember(HOME).getOperatorFile());
        }
        for (int member = 0; member < MEMBER_COUNT; member++) {
            AuditLogClient client = clients.getClient(member);
            senders.add(new Sender(BATCH_ENTRY_COUNT, (key, texts) -> appendThroughLibrary(client, key, texts)));
        }
        senders.add(new Sender(1, (key, texts) -> postBatch("/v1/entries", key, texts)));
        senders.add(new Sender(BATCH_ENTRY_COUNT, (key, texts) -> postBatch("/v1/batches", key, texts)));
        waitForNewReceipts();
        Thread.sleep(SETTLING_TIME);
    }

    @AfterEach
    void expectEachEntryOnceAndInOrder() throws Exception {
        isStopped = true;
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
            waitUntil("the gateway's producers use their home node", () -> countGatewayProducersAtHome() >= 2);
            waitUntil(
                    "the library's producer uses its home node",
                    () -> ClientInternals.getLastAppendMember(clients.getClient(HOME), 0) == HOME);
            long libraryHedgeCount = clients.getClient(HOME).getHedgeCount();
            double gatewayHedgeCount = gateway.readMetric("hedges_total");
            cluster.pause(HOME_NODE);
            try {
                waitForNewReceipts();
            } finally {
                cluster.resume(HOME_NODE);
            }
            assertThat(clients.getClient(HOME).getHedgeCount()).isGreaterThan(libraryHedgeCount);
            assertThat(gateway.readMetric("hedges_total"))
                    .as("hedges of the gateway's direct and spooled producers")
                    .isGreaterThanOrEqualTo(gatewayHedgeCount + 2);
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
        cluster.start(HOME_NODE);
    }

    @Test
    void failedLeaderCausesNoHedgeByOtherMembers() throws Exception {
        int leader = getLeader();
        List<NodeId> leaderNode = List.of(new NodeId(leader, 0));
        MemberSet followers = MemberSet.ofAll(MEMBER_COUNT).without(leader);
        long hedgeCount = countHedges(followers);
        cluster.pause(leaderNode);
        waitForNewReceipts();
        assertThat(countHedges(followers)).isEqualTo(hedgeCount);
        cluster.kill(leaderNode);
        cluster.start(leaderNode);
    }

    /** Slow syncs on every node make all receipts several times as late as the clients expect. */
    @Test
    void overloadCausesNoHedge() throws Exception {
        long hedgeCount = countHedges(MemberSet.ofAll(MEMBER_COUNT));
        try {
            for (int delayMillis : List.of(150, 400)) {
                setSyncDelay(Duration.ofMillis(delayMillis));
                Thread.sleep(SETTLING_TIME);
                waitForNewReceipts();
            }
        } finally {
            setSyncDelay(Duration.ZERO);
        }
        assertThat(countHedges(MemberSet.ofAll(MEMBER_COUNT))).isEqualTo(hedgeCount);
    }

    private static void setSyncDelay(Duration delay) throws IOException {
        for (int member = 0; member < MEMBER_COUNT; member++) {
            shim.setSyncDelay(MemberSet.of(member), delay);
        }
    }

    /** Includes the hedges of the gateway. */
    private static long countHedges(MemberSet members) throws Exception {
        long hedgeCount = (long) gateway.readMetric("hedges_total");
        for (int member : members) {
            hedgeCount += clients.getClient(member).getHedgeCount();
        }
        return hedgeCount;
    }

    private static long countGatewayProducersAtHome() throws IOException {
        List<String> lines = gateway.readLog().lines().toList();
        return lines.stream()
                        .filter(line -> line.contains("appending to member " + HOME + " "))
                        .count()
                - lines.stream()
                        .filter(line -> line.contains("leaving member " + HOME + " "))
                        .count();
    }

    private static int getLeader() throws IOException {
        return cluster.getProbe(HOME_NODE.getFirst())
                .readHealth()
                .map(Health::leader)
                .orElseThrow();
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
    private static CompletableFuture<List<Long>> postBatch(String path, String key, List<String> texts)
            throws Exception {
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
