package org.balvane.auditlog.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import org.balvane.auditlog.client.SignedSequence.SignedBundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.TestCluster;

/** Producers with a real {@link SendWindow} each, in virtual time. They share one FIFO queue, from which a shard cuts blocks. */
final class SendWindowModel {
    private static final int STEP_MILLIS = 20;
    private static final int STALL_TIMEOUT_MILLIS = 2000;
    private static final Entry ENTRY = new Entry(Bytes.fromUtf8("key"), Bytes.fromUtf8("x".repeat(1000)));

    private record Submission(Client client, SignedBundle signed) {}

    private record Block(long height, long certifiedMillis, List<Submission> submissions) {}

    private final Signer key = new TestCluster(4, 1).signingKeys.getFirst();
    private final List<Client> clients = new ArrayList<>();
    private final Deque<Submission> queue = new ArrayDeque<>();
    private final Deque<Block> blocks = new ArrayDeque<>();
    private final Random random = new Random(1);
    private long nowMillis;
    private long cutMillis;
    private long height;
    private long creditBytes;
    private long resumeMillis;
    private long nextPauseMillis;

    long blockIntervalMillis = 40;

    /** The time from cutting a block to its receipts. */
    long latencyMillis = 100;

    /** About once a second a block takes up to this much longer, and delays its successors. */
    long jitterMillis;

    /** Checkpoints arrive in bursts at multiples of this time. */
    long syncMillis = 1;

    /** The producers are descheduled for random times up to this, and then run for a third as long. */
    long maxPauseMillis;

    long bytesPerSecond = 10_000_000;

    /** The longest times to a receipt in the last {@link #run}: from an entry's creation, and from signing its bundle. */
    long maxEntryWaitMillis;

    long maxBundleWaitMillis;
    long savedEntryCount;

    SendWindowModel(int producerCount, int entriesPerSecond) {
        while (clients.size() < producerCount) {
            clients.add(new Client(entriesPerSecond));
        }
    }

    void run(long durationMillis) {
        maxEntryWaitMillis = 0;
        maxBundleWaitMillis = 0;
        savedEntryCount = 0;
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += STEP_MILLIS) {
            if (maxPauseMillis > 0 && nowMillis >= nextPauseMillis) {
                resumeMillis = nowMillis + random.nextLong(maxPauseMillis);
                nextPauseMillis = resumeMillis + STEP_MILLIS + random.nextLong(maxPauseMillis / 3);
            }
            boolean isRunning = nowMillis >= resumeMillis;
            while (isRunning && !blocks.isEmpty() && blocks.getFirst().certifiedMillis() <= nowMillis) {
                Block block = blocks.removeFirst();
                // A node reports only the last checkpoint of a burst.
                long lastHeight = block.height()
                        + blocks.stream()
                                .takeWhile(next -> next.certifiedMillis() <= nowMillis)
                                .count();
                block.submissions().forEach(saved -> saved.client().handleReceipt(lastHeight, saved.signed()));
            }
            if (isRunning) {
                clients.forEach(Client::sendEntries);
            }
            if (nowMillis - cutMillis >= blockIntervalMillis) {
                cutBlock();
            }
        }
    }

    /** Gives each producer {@code entryCount} further entries at once. */
    void addBacklog(int entryCount) {
        clients.forEach(client -> client.backlogCount += entryCount);
    }

    private void cutBlock() {
        cutMillis = nowMillis;
        creditBytes = Math.min(0, creditBytes) + bytesPerSecond * blockIntervalMillis / 1000;
        List<Submission> submissions = new ArrayList<>();
        while (creditBytes > 0 && !queue.isEmpty()) {
            submissions.add(queue.removeFirst());
            creditBytes -= submissions.getLast().signed().bundle.getEncodedLength();
        }
        long delayMillis =
                latencyMillis + (random.nextInt(1000) < blockIntervalMillis ? random.nextLong(jitterMillis + 1) : 0);
        blocks.addLast(
                new Block(++height, Math.ceilDiv(nowMillis + delayMillis, syncMillis) * syncMillis, submissions));
    }

    /** Follows {@link AppendPipeline}. A resent bundle keeps its position in the queue. */
    private final class Client {
        private final SendWindow window = new SendWindow(() -> nowMillis);
        private final SignedSequence sequence =
                new SignedSequence(new Origin(Hash.ZERO, 0), new ProducerId(0, 0, 0), key, ProducerState.INITIAL);
        private final Deque<PendingEntry> unsigned = new ArrayDeque<>();
        private final Deque<SignedBundle> unsaved = new ArrayDeque<>();
        private final int entriesPerSecond;
        private long createdCount;
        private long backlogCount;
        private long progressMillis;

        Client(int entriesPerSecond) {
            this.entriesPerSecond = entriesPerSecond;
        }

        void handleReceipt(long blockHeight, SignedBundle signed) {
            window.recordCheckpoint(blockHeight);
            window.removeSaved(unsaved.removeFirst());
            progressMillis = nowMillis;
            savedEntryCount += signed.entries.size();
            maxBundleWaitMillis = Math.max(maxBundleWaitMillis, nowMillis - signed.signedMillis);
            resendBundles();
        }

        void sendEntries() {
            for (; (createdCount - backlogCount) * 1000 / entriesPerSecond <= nowMillis; createdCount++) {
                unsigned.addLast(new PendingEntry(ENTRY, 0));
            }
            long oldestSequence = unsaved.isEmpty()
                    ? createdCount - unsigned.size()
                    : unsaved.getFirst().bundle.getFirstSequence();
            maxEntryWaitMillis = Math.max(maxEntryWaitMillis, nowMillis - oldestSequence * 1000 / entriesPerSecond);
            if (!unsaved.isEmpty()
                    && nowMillis - Math.max(progressMillis, unsaved.getFirst().signedMillis) > STALL_TIMEOUT_MILLIS) {
                progressMillis = nowMillis;
                window.shrink();
                window.clear();
            }
            resendBundles();
            while (window.hasRoom() && !unsigned.isEmpty()) {
                SignedBundle signed = sequence.signNext(unsigned, window.getMaxBundleBytes(), nowMillis);
                unsaved.addLast(signed);
                window.add(signed);
                queue.addLast(new Submission(this, signed));
            }
        }

        private void resendBundles() {
            for (SignedBundle signed : unsaved) {
                if (signed.bundle.getFirstSequence() >= window.getEndSequence() && window.hasRoom()) {
                    window.add(signed);
                }
            }
        }
    }
}
