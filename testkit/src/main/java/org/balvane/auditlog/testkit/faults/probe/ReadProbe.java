package org.balvane.auditlog.testkit.faults.probe;

import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.balvane.auditlog.checker.proof.Hashes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.receipt.SignedNote;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.loadgen.HistoryWriter;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/** Reads from each node in turn, at random positions, and records each answer as the node gave it. */
public final class ReadProbe implements AutoCloseable {
    private static final long INTERVAL_MILLIS = 20;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_PAGE_BYTES = 8 * 1024;

    private final Observer observer;
    private final HistoryWriter history;
    private final Supplier<List<NodeId>> targets;
    private final Map<Integer, Long> largestTreeSizes = new ConcurrentHashMap<>();
    private final Map<NodeId, NodeClient> clients = new ConcurrentHashMap<>();
    /** The nodes with a read outstanding. */
    private final Set<NodeId> busyNodes = ConcurrentHashMap.newKeySet();

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private int readCount;

    public ReadProbe(Observer observer, HistoryWriter history, Supplier<List<NodeId>> targets) {
        this.observer = observer;
        this.history = history;
        this.targets = targets;
        var _ = timer.scheduleWithFixedDelay(this::sendRead, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        timer.close();
    }

    private void sendRead() {
        List<NodeId> nodes = targets.get();
        if (nodes.isEmpty()) {
            return;
        }
        NodeId node = nodes.get(readCount++ % nodes.size());
        if (!busyNodes.add(node)) {
            return;
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long knownSize = largestTreeSizes.getOrDefault(node.shard(), 0L);
        // Most reads present nothing, so that only the node's own confirmation prevents a stale answer.
        Freshness freshness = random.nextInt(4) == 0 ? new Freshness(knownSize, false) : new Freshness(0, true);
        long firstIndex = random.nextLong(knownSize + 1);
        Request request = random.nextBoolean()
                ? new Request.Read(freshness, firstIndex, MAX_PAGE_BYTES, false)
                : new Request.GetCheckpoint(freshness);
        long sentUs = history.readClockMicros();
        var _ = clients.computeIfAbsent(node, observer::createClient)
                .call(request, TIMEOUT)
                .whenComplete((response, error) -> {
                    busyNodes.remove(node);
                    switch (response) {
                        case Response.Head head -> recordAnswer(node, sentUs, freshness, head, firstIndex, List.of());
                        case Response.Page page ->
                            recordAnswer(node, sentUs, freshness, page.head(), firstIndex, listEntries(page));
                        case null, default ->
                            history.write(new Event.FailedRead(
                                    node.member(),
                                    node.shard(),
                                    node.member(),
                                    sentUs,
                                    history.readClockMicros(),
                                    String.valueOf(error == null ? response : error)));
                    }
                });
    }

    private void recordAnswer(
            NodeId node, long sentUs, Freshness freshness, Response.Head head, long firstIndex, List<Entry> entries) {
        largestTreeSizes.merge(node.shard(), head.getTreeSize(), Math::max);
        history.write(new Event.Read(
                node.member(),
                node.shard(),
                node.member(),
                sentUs,
                history.readClockMicros(),
                freshness.confirm(),
                freshness.knownTreeSize(),
                SignedNote.format(head.certified(), observer.getChain()),
                firstIndex,
                entries.size(),
                computeDigest(entries),
                false));
    }

    /** Returns the {@code digest} of an {@link Event.Read}. */
    public static String computeDigest(List<Entry> entries) {
        MessageDigest digest = Hashes.createDigest();
        for (Entry entry : entries) {
            digest.update(Hashes.computeHash(entry.data().toByteArray()));
            digest.update(entry.key().toByteArray());
        }
        return Hashes.formatHex(digest.digest());
    }

    private static List<Entry> listEntries(Response.Page page) {
        return page.excerpt() == null
                ? List.of()
                : page.excerpt().runs().stream()
                        .flatMap(run -> run.entries().stream())
                        .toList();
    }
}
