package org.balvane.auditlog.testkit.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.gateway.GatewayProcess.waitUntil;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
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
import org.junit.jupiter.api.Test;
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

    private static final int MAX_TRIAL_COUNT = 10;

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

    private record HedgeCounts(long library, long gateway) {
        long getTotal() {
            return library + gateway;
        }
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
        senders.clear();
        isStopped = false;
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
            HedgeCounts before = waitUntilProducersAreHome(MemberSet.of(HOME));
            cluster.pause(HOME_NODE);
            try {
                waitForNewReceipts();
            } finally {
                cluster.resume(HOME_NODE);
            }
            assertThat(clients.getClient(HOME).getHedgeCount()).isGreaterThan(before.library());
            assertThat(readHedgeCounts(MemberSet.of(HOME)).gateway())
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
    void failedLeaderCausesNoHedgeByOtherMembers() throws Exception {
        expectTrialWithoutHedge(() -> {
            int leader = getLeader();
            List<NodeId> leaderNode = List.of(new NodeId(leader, 0));
            MemberSet followers = MemberSet.ofAll(MEMBER_COUNT).without(leader);
            HedgeCounts before = waitUntilProducersAreHome(followers);
            cluster.pause(leaderNode);
            waitForNewReceipts();
            long hedgeCount = readHedgeCounts(followers).getTotal() - before.getTotal();
            cluster.kill(leaderNode);
            return hedgeCount;
        });
    }

    /** Slow syncs on every node make all receipts several times as late as the clients expect. */
    @Test
    void overloadCausesNoHedge() throws Exception {
        expectTrialWithoutHedge(() -> {
            MemberSet members = MemberSet.ofAll(MEMBER_COUNT);
            HedgeCounts before = waitUntilProducersAreHome(members);
            for (int delayMillis : List.of(150, 400)) {
                setSyncDelay(Duration.ofMillis(delayMillis));
                Thread.sleep(SETTLING_TIME);
                waitForNewReceipts();
            }
            return readHedgeCounts(members).getTotal() - before.getTotal();
        });
    }

    /**
     * While receipts are late, a producer must hedge if its node answers some 40 ms after the standby, and a busy machine
     * deschedules nodes for that long. That only adds hedges, so the fault's own are the minimum over several trials.
     * {@code trial} returns its number of hedges. The client's {@code HedgingTest} covers the decision without this noise.
     */
    private void expectTrialWithoutHedge(Callable<Long> trial) throws Exception {
        List<Long> hedgeCounts = new ArrayList<>(List.of(trial.call()));
        while (hedgeCounts.getLast() > 0 && hedgeCounts.size() < MAX_TRIAL_COUNT) {
            stopProducers();
            startProducers();
            hedgeCounts.add(trial.call());
        }
        assertThat(hedgeCounts).as("the hedges in each trial").contains(0L);
    }

    private static void setSyncDelay(Duration delay) throws IOException {
        for (int member = 0; member < MEMBER_COUNT; member++) {
            shim.setSyncDelay(MemberSet.of(member), delay);
        }
    }

    /** Returns counts that were read before the producers were seen at home, so that every later hedge adds to them. */
    private HedgeCounts waitUntilProducersAreHome(MemberSet members) throws Exception {
        AtomicReference<HedgeCounts> counts = new AtomicReference<>();
        waitUntil("the producers of the gateway and of " + members + " use their home nodes", () -> {
            counts.set(readHedgeCounts(members));
            return countGatewayProducersAtHome() >= 2
                    && IntStream.of(members.toArray())
                            .allMatch(member ->
                                    ClientInternals.getLastAppendMember(clients.getClient(member), 0) == member);
        });
        return counts.get();
    }

    private HedgeCounts readHedgeCounts(MemberSet members) throws Exception {
        return new HedgeCounts(
                IntStream.of(members.toArray())
                        .mapToLong(member -> clients.getClient(member).getHedgeCount())
                        .sum(),
                (long) gateway.readMetric("hedges_total"));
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
