package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.ReplicaStore;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/** One process's access to a {@link DiskImage}. Blocks and vote state are separate files that sync independently. */
final class SimulatedStore implements ReplicaStore {
    private static final int MAX_VOTE_STATE_BYTES = 128 * 1024;
    private static final int SLOW_DISK_POLL_MILLIS = 20;

    private record LogWrite(Runnable apply, Runnable onDurable) {}

    private final SimulatedNode node;
    private final DiskImage image;
    private final Settings settings;
    private final RandomGenerator random;
    private final Deque<LogWrite> unsyncedLogWrites = new ArrayDeque<>();
    private @Nullable Bytes unsyncedVoteState;
    private long logIdleMillis;
    private int unchargedBytes;
    private int extraSyncMillis;

    SimulatedStore(SimulatedNode node, DiskImage image, Settings settings, RandomGenerator random) {
        this.node = node;
        this.image = image;
        this.settings = settings;
        this.random = random;
    }

    int getExtraSyncMillis() {
        return extraSyncMillis;
    }

    void setExtraSyncMillis(int extraSyncMillis) {
        this.extraSyncMillis = extraSyncMillis;
    }

    /** Leaves a random prefix of the unsynced writes on the disk. */
    void losePower() {
        unsyncedLogWrites.stream()
                .limit(random.nextInt(unsyncedLogWrites.size() + 1))
                .forEach(write -> write.apply().run());
        if (unsyncedVoteState != null && random.nextBoolean()) {
            image.writeVoteState(unsyncedVoteState);
        }
    }

    @Override
    public void writeBlock(Block block, Runnable onDurable) {
        node.getShard().notifyCheckers(checker -> checker.onBlockWrite(node, block));
        Block shared = node.getShard().intern(block);
        writeLog(block.encodedPayload().length(), () -> image.writeBlock(shared), onDurable);
    }

    @Override
    public void writeVoteState(Bytes voteState, Runnable onDurable) {
        node.getShard()
                .require(
                        Property.STORE_CONTRACT,
                        unsyncedVoteState == null && voteState.length() <= MAX_VOTE_STATE_BYTES,
                        () -> node + " has two vote state writes outstanding, or one of " + voteState.length()
                                + " bytes");
        unsyncedVoteState = voteState;
        if (settings.resources != null) {
            node.getShard().getSimulation().getResources().recordOperations("vote-writes", 1);
        }
        scheduleCompletion(drawSyncMillis(), () -> {
            image.writeVoteState(voteState);
            unsyncedVoteState = null;
            onDurable.run();
        });
    }

    @Override
    public void writeRetainedHeaders(RetainedHeaders headers, Runnable onDurable) {
        scheduleCompletion(settings.maxSyncMillis, () -> {
            image.writeRetainedHeaders(headers);
            onDurable.run();
        });
    }

    @Override
    public void commit(List<Block> blocks, CertifiedHeader certified, Supplier<Snapshot> snapshot) {
        node.getShard()
                .require(
                        Property.STORE_CONTRACT,
                        !blocks.isEmpty() && blocks.getLast().header().equals(certified.header()),
                        () -> node + " commits blocks that do not end at height "
                                + certified.header().height());
        List<Block> sharedBlocks = new ArrayList<>(blocks.size());
        for (Block block : blocks) {
            node.getShard()
                    .require(
                            Property.STORE_CONTRACT,
                            image.holdsDurably(block.header()),
                            () -> node + " commits height " + block.header().height() + ", which is not durable");
            sharedBlocks.add(node.getShard().intern(block));
        }
        image.commit(sharedBlocks, certified, snapshot);
    }

    @Override
    public void installSnapshot(Snapshot snapshot, Runnable onDurable) {
        writeLog(snapshot.state().length(), () -> image.installSnapshot(snapshot), onDurable);
    }

    @Override
    public void readBlock(long height, Consumer<@Nullable Block> callback) {
        scheduleCompletion(drawSyncMillis(), () -> callback.accept(image.readBlock(height)));
    }

    @Override
    public void readSignedHeader(long height, Consumer<@Nullable SignedHeader> callback) {
        scheduleCompletion(drawSyncMillis(), () -> callback.accept(image.readSignedHeader(height)));
    }

    @Override
    public void readHeaders(long firstHeight, int blockCount, Consumer<@Nullable CertifiedRange> callback) {
        scheduleCompletion(drawSyncMillis(), () -> callback.accept(image.readHeaders(firstHeight, blockCount)));
    }

    private void writeLog(int byteCount, Runnable write, Runnable onDurable) {
        long nowMillis = node.getShard().getTimeMillis();
        logIdleMillis = Math.max(logIdleMillis, nowMillis + drawSyncMillis()) + chargeTransfer(byteCount);
        unsyncedLogWrites.add(new LogWrite(write, onDurable));
        scheduleCompletion(logIdleMillis - nowMillis, () -> {
            LogWrite oldest = unsyncedLogWrites.remove();
            oldest.apply().run();
            oldest.onDurable().run();
        });
    }

    /** Returns whole milliseconds. Under {@link Settings#resources}, the remainder is charged to the next write. */
    private int chargeTransfer(int byteCount) {
        int totalBytes = unchargedBytes + byteCount;
        if (settings.resources != null) {
            unchargedBytes = totalBytes % settings.diskBytesPerMillisecond;
            node.getProcessor().chargePayload(byteCount);
        }
        return totalBytes / settings.diskBytesPerMillisecond;
    }

    private void scheduleCompletion(long delayMillis, Runnable completion) {
        node.schedule(delayMillis, () -> completeAfterExtraDelay(0, completion));
    }

    /** Polls, so that an operation in progress completes as soon as the disk is no longer slow. */
    private void completeAfterExtraDelay(int waitedMillis, Runnable completion) {
        if (waitedMillis >= extraSyncMillis) {
            completion.run();
        } else {
            node.schedule(
                    SLOW_DISK_POLL_MILLIS,
                    () -> completeAfterExtraDelay(waitedMillis + SLOW_DISK_POLL_MILLIS, completion));
        }
    }

    private int drawSyncMillis() {
        return random.nextInt(settings.maxSyncMillis + 1);
    }
}
