package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.ClientRuntime;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.SavedEntry;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.SignedNote;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.HistoryFile;
import org.balvane.auditlog.testkit.faults.probe.ReadProbe;
import org.jspecify.annotations.Nullable;

/** The reads of one member's workload. */
final class Readers {
    private static final ClientOptions OPTIONS = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(3));
    private static final int ANY_NODE = -1;
    private static final int MAX_PROBE_INTERVAL_MILLIS = 600;
    private static final int TAIL_ENTRY_COUNT = 20;
    private static final int FOLLOW_INTERVAL_MILLIS = 250;

    private final int member;
    private final Path clientFile;
    private final ClientRuntime runtime;
    private final HistoryFile history;
    private final AtomicReferenceArray<@Nullable CertifiedCheckpoint> newestReceipts;

    Readers(int member, Path clientFile, ClientRuntime runtime, int shardCount, HistoryFile history) {
        this.member = member;
        this.clientFile = clientFile;
        this.runtime = runtime;
        this.history = history;
        newestReceipts = new AtomicReferenceArray<>(shardCount);
    }

    void offerReceipt(SavedEntry saved) {
        newestReceipts.set(saved.getShard(), saved.getCheckpoint());
    }

    /**
     * Reads from the home node or from random ones. Each read has a new client that knows no checkpoint and may not fail
     * over, so that the library cannot hide a node's stale answer.
     */
    void probeNodes(boolean onlyHomeNode) throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom();
        while (true) {
            Thread.sleep(random.nextInt(MAX_PROBE_INTERVAL_MILLIS));
            int shard = random.nextInt(newestReceipts.length());
            CertifiedCheckpoint receipt = newestReceipts.get(shard);
            ClientConfig config = ClientConfig.read(clientFile);
            int node = onlyHomeNode
                    ? config.getHomeMember()
                    : random.nextInt(config.getConfigurations().getNewest().getSlotCount());
            long knownSize = getTreeSize(receipt);
            // A reader without a receipt does not know where the tail is.
            boolean readsTail = receipt != null && random.nextInt(4) > 0;
            long firstIndex = readsTail ? Math.max(0, knownSize - TAIL_ENTRY_COUNT) : random.nextLong(knownSize + 1);
            ReadOptions options = ReadOptions.from(firstIndex).withMember(node);
            if (receipt != null && random.nextInt(4) == 0) {
                options = options.withCheckpoint(receipt);
            }
            long sentUs = HistoryFile.readWallClockMicros();
            try (AuditLogClient client = AuditLogClient.open(config, OPTIONS, runtime);
                    LogReader reader = client.read(shard, options)) {
                reader.skipEndConfirmation();
                List<LogEntry> entries = new ArrayList<>(reader.readNext());
                long completedUs = HistoryFile.readWallClockMicros();
                String note = formatNote(client, reader);
                while (readsTail && entries.addAll(reader.readNext())) {}
                history.writeEvent(new Event.Read(
                        member,
                        shard,
                        node,
                        sentUs,
                        completedUs,
                        options.checkpoint() == null,
                        getTreeSize(options.checkpoint()),
                        note,
                        firstIndex,
                        entries.size(),
                        computeDigest(entries),
                        readsTail));
            } catch (IOException e) {
                history.writeEvent(new Event.FailedRead(
                        member, shard, node, sentUs, HistoryFile.readWallClockMicros(), e.toString()));
            } catch (VerificationException e) {
                history.writeEvent(
                        new Event.Defect(sentUs / 1000, "the read from node " + node + " failed verification: " + e));
            }
        }
    }

    /** Follows the log from this process's first receipt, through failovers. */
    void followLog(int shard) throws IOException, VerificationException, InterruptedException {
        while (newestReceipts.get(shard) == null) {
            Thread.sleep(FOLLOW_INTERVAL_MILLIS);
        }
        long nextIndex = getTreeSize(newestReceipts.get(shard));
        try (AuditLogClient client = AuditLogClient.open(ClientConfig.read(clientFile), OPTIONS, runtime);
                LogReader reader =
                        client.read(shard, ReadOptions.from(nextIndex).withFollow())) {
            while (true) {
                long sentUs = HistoryFile.readWallClockMicros();
                try {
                    List<LogEntry> entries = reader.readNext();
                    history.writeEvent(new Event.Read(
                            member,
                            shard,
                            ANY_NODE,
                            sentUs,
                            HistoryFile.readWallClockMicros(),
                            false,
                            0,
                            formatNote(client, reader),
                            nextIndex,
                            entries.size(),
                            computeDigest(entries),
                            false));
                    nextIndex += entries.size();
                } catch (IOException e) {
                    history.writeEvent(new Event.FailedRead(
                            member, shard, ANY_NODE, sentUs, HistoryFile.readWallClockMicros(), e.toString()));
                }
                Thread.sleep(FOLLOW_INTERVAL_MILLIS);
            }
        }
    }

    private static long getTreeSize(@Nullable CertifiedCheckpoint certified) {
        return certified == null ? 0 : certified.checkpoint().treeSize();
    }

    private static String formatNote(AuditLogClient client, LogReader reader) {
        return SignedNote.format(Objects.requireNonNull(reader.getCheckpoint()), client.getConfigurations());
    }

    private static String computeDigest(List<LogEntry> entries) {
        return ReadProbe.computeDigest(entries.stream()
                .map(entry -> new Entry(entry.getLeaf().key(), entry.getData()))
                .toList());
    }
}
