package org.balvane.auditlog.node.history;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.balvane.auditlog.custody.BackgroundLoops;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.transport.api.Response;

/** Keeps a store's old history complete and intact, and serves it to peers. It works beside the replica, never in it. */
public final class HistoryService implements AutoCloseable {
    public static final int DEFAULT_SCRUB_BYTES_PER_SECOND = 4 * 1024 * 1024;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final HistoryServer server;
    private final HistoryClient client;
    private final HistoryMaintenance maintenance;
    private final BackgroundLoops loops = new BackgroundLoops();
    private final HistoryStatusTracker tracker;

    /**
     * Starts the service. Close it before the store.
     *
     * @param configurations supplies the newest known chain, on any thread
     */
    public HistoryService(
            LogStore store,
            int shard,
            Supplier<ConfigurationChain> configurations,
            HistoryNetwork network,
            Archive.Opener archives,
            long scrubBytesPerSecond) {

        client = new HistoryClient(network, HistoryClient.MIN_TIMEOUT);
        maintenance = store.getMaintenance();
        tracker = new HistoryStatusTracker(maintenance, client, configurations);
        server = new HistoryServer(store.getHistory(), tracker::getStatus, network);
        PeerScheduler scheduler = new PeerScheduler(System::nanoTime);
        Repairer repairer = new Repairer(
                maintenance,
                new SegmentFetcher(store, shard, configurations, client, scheduler),
                new ArchiveRestorer(maintenance, shard, archives),
                client,
                scheduler,
                tracker);
        loops.start("history-poller", this::pollOperatorActions);
        loops.start("history-repairer", repairer::runRound);
        loops.start("history-scrubber", new Scrubber(store, scrubBytesPerSecond)::scrubNextSegment);
    }

    /** Returns whether a message is a request or may answer one; throws {@link FormatException} if it is too long. */
    public boolean admitMessage(int member, int tag, int length) {
        return HistoryMessage.Request.class.isAssignableFrom(HistoryMessage.CODEC.checkType(tag, length))
                || client.isWaitingFor(member);
    }

    /** Does not block; throws {@link FormatException} for a malformed message. */
    public void onMessage(int member, Bytes encoded) {
        if (HistoryMessage.Request.class.isAssignableFrom(HistoryMessage.CODEC.checkType(encoded))) {
            server.onRequest(member, (HistoryMessage.Request) HistoryMessage.CODEC.decode(encoded));
        } else {
            client.onResponse(member, encoded);
        }
    }

    /** Returns the number of blocks in gaps and damaged segments, without those that this node or its peers have pruned. */
    public long countMissingBlocks() {
        return tracker.countMissingBlocks();
    }

    public Response.HistoryStatus getStatus() {
        return tracker.getStatus();
    }

    @Override
    public void close() {
        server.stop();
        loops.close();
    }

    /** Has its own thread, because the repairer waits for peers. */
    private void pollOperatorActions() throws IOException, InterruptedException {
        maintenance.pollSealRequest();
        tracker.pollDisk();
        Thread.sleep(POLL_INTERVAL);
    }
}
