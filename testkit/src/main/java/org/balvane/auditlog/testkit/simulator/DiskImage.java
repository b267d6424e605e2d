package org.balvane.auditlog.testkit.simulator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.consensus.StoredState;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/** The content of one node's disk. It outlives the node's processes. */
public final class DiskImage {
    /** The newest commits are unsynced, and a power loss discards a suffix of them. */
    private static final int MAX_UNSYNCED_COMMIT_COUNT = 4;

    private static final int RANGE_PAYLOAD_BYTES = 4 * 1024 * 1024;

    private record Commit(CertifiedHeader certified, Supplier<Snapshot> snapshot) {
        long getHeight() {
            return certified.header().height();
        }
    }

    private final Settings settings;
    private final NavigableMap<Long, Block> committedBlocks = new TreeMap<>();
    private final Map<Long, SignedHeader> prunedHeaders = new HashMap<>();
    private final NavigableMap<Long, CertifiedHeader> checkpoints = new TreeMap<>();
    private final Deque<Commit> unsyncedCommits = new ArrayDeque<>();

    /** Every durable block above {@link #snapshotCommit}, in write order. */
    private final List<Block> tailBlocks = new ArrayList<>();

    private final Set<Long> installedSnapshotHeights = new HashSet<>();
    /** The heights that left {@link #tailBlocks} as committed blocks, and are in the log or the archive. */
    private final BitSet loggedHeights = new BitSet();
    /** The blocks that left {@link #tailBlocks} when a snapshot was installed. */
    private final Set<BlockHeader> retainedBlocks = new HashSet<>();

    private @Nullable Commit snapshotCommit;
    private @Nullable Commit syncedCommit;
    private Bytes voteState = Bytes.EMPTY;
    private RetainedHeaders retainedHeaders = RetainedHeaders.EMPTY;
    private boolean intact;

    /** Creates a disk that is initialized for genesis if {@code intact}, and empty otherwise. */
    DiskImage(Settings settings, boolean intact) {
        this.settings = settings;
        this.intact = intact;
    }

    /** Returns a backup of this disk. */
    public DiskImage copy() {
        DiskImage copy = new DiskImage(settings, intact);
        copy.committedBlocks.putAll(committedBlocks);
        copy.prunedHeaders.putAll(prunedHeaders);
        copy.checkpoints.putAll(checkpoints);
        copy.unsyncedCommits.addAll(unsyncedCommits);
        copy.tailBlocks.addAll(tailBlocks);
        copy.installedSnapshotHeights.addAll(installedSnapshotHeights);
        copy.loggedHeights.or(loggedHeights);
        copy.retainedBlocks.addAll(retainedBlocks);
        copy.snapshotCommit = snapshotCommit;
        copy.syncedCommit = syncedCommit;
        copy.voteState = voteState;
        copy.retainedHeaders = retainedHeaders;
        return copy;
    }

    /** Returns this disk as storage presents it after damage to the vote state and to the blocks above the checkpoint. */
    DiskImage copyDamaged(RandomGenerator random) {
        DiskImage copy = copy();
        copy.intact = false;
        if (random.nextBoolean()) {
            copy.voteState = Bytes.EMPTY;
        }
        copy.unsyncedCommits.clear();
        long lastHeight = (syncedCommit == null ? 0 : syncedCommit.getHeight()) + random.nextInt(8);
        copy.tailBlocks.removeIf(block -> block.header().height() > lastHeight);
        return copy;
    }

    public boolean isIntact() {
        return intact;
    }

    Bytes getVoteState() {
        return voteState;
    }

    public RetainedHeaders getRetainedHeaders() {
        return retainedHeaders;
    }

    public Collection<Block> getCommittedBlocks() {
        return committedBlocks.values();
    }

    /** Returns whether the blocks below {@code height} were pruned or skipped by a snapshot. */
    public boolean startsAfterGap(long height) {
        return installedSnapshotHeights.contains(height - 1)
                || height <= getSnapshotHeight() - settings.retainedBlockCount;
    }

    /** Returns whether a power loss would leave the block of {@code header}, or a snapshot that covers it. */
    public boolean holdsDurably(BlockHeader header) {
        return header.height() <= getSnapshotHeight() || isInTail(header);
    }

    /** Returns whether the disk or its archive durably holds the bytes of the committed block of {@code header}. */
    public boolean holdsBlock(BlockHeader header) {
        return loggedHeights.get(Math.toIntExact(header.height()))
                || isInTail(header)
                || retainedBlocks.contains(header);
    }

    private boolean isInTail(BlockHeader header) {
        for (Block block : tailBlocks.reversed()) {
            if (block.header().height() == header.height() && block.header().equals(header)) {
                return true;
            }
        }
        return false;
    }

    /** Reads the disk as a starting process does; the first {@code survivingCommitCount} unsynced commits remain. */
    StoredState open(int survivingCommitCount) {
        unsyncedCommits.stream().limit(survivingCommitCount).forEach(this::syncCommit);
        unsyncedCommits.clear();
        long height = syncedCommit == null ? 0 : syncedCommit.getHeight();
        committedBlocks.tailMap(height, false).clear();
        checkpoints.tailMap(height, false).clear();
        tailBlocks.removeIf(this::isAbandoned);
        return new StoredState(
                intact,
                voteState,
                snapshotCommit == null ? null : snapshotCommit.snapshot().get(),
                List.copyOf(tailBlocks),
                syncedCommit == null ? null : syncedCommit.certified(),
                retainedHeaders);
    }

    void writeBlock(Block block) {
        if (!holdsDurably(block.header())) {
            tailBlocks.add(block);
        }
    }

    void writeVoteState(Bytes newVoteState) {
        voteState = newVoteState;
        intact = true;
    }

    void writeRetainedHeaders(RetainedHeaders headers) {
        retainedHeaders = headers;
    }

    void commit(List<Block> blocks, CertifiedHeader certified, Supplier<Snapshot> snapshot) {
        for (Block block : blocks) {
            committedBlocks.put(block.header().height(), block);
        }
        checkpoints.put(certified.header().height(), certified);
        unsyncedCommits.add(new Commit(certified, snapshot));
        if (unsyncedCommits.size() > MAX_UNSYNCED_COMMIT_COUNT) {
            syncCommit(unsyncedCommits.remove());
        }
    }

    void installSnapshot(Snapshot snapshot) {
        unsyncedCommits.forEach(this::syncCommit);
        unsyncedCommits.clear();
        Commit commit = new Commit(snapshot.certified(), () -> snapshot);
        if (syncedCommit == null || commit.getHeight() > syncedCommit.getHeight()) {
            syncedCommit = commit;
            installedSnapshotHeights.add(commit.getHeight());
            tailBlocks.forEach(block -> retainedBlocks.add(block.header()));
            takeSnapshot(commit);
        }
    }

    @Nullable
    Block readBlock(long height) {
        return committedBlocks.get(height);
    }

    @Nullable
    SignedHeader readSignedHeader(long height) {
        Block block = readBlock(height);
        return block != null ? block.signedHeader() : prunedHeaders.get(height);
    }

    @Nullable
    CertifiedRange readHeaders(long firstHeight, int blockCount) {
        List<BlockHeader> headers = new ArrayList<>();
        CertifiedHeader last = null;
        long payloadBytes = 0;
        for (long height = firstHeight; ; height++) {
            Block block = committedBlocks.get(height);
            if (block == null
                    || (!headers.isEmpty()
                            && block.header().epoch() != headers.getFirst().epoch())) {
                break;
            }
            headers.add(block.header());
            payloadBytes += block.encodedPayload().length();
            last = checkpoints.getOrDefault(height, last);
            if (checkpoints.containsKey(height)
                    && (headers.size() >= blockCount || payloadBytes >= RANGE_PAYLOAD_BYTES)) {
                break;
            }
        }
        return last == null
                ? null
                : new CertifiedRange(
                        List.copyOf(headers.subList(0, (int) (last.header().height() - firstHeight))), last);
    }

    private void syncCommit(Commit commit) {
        if (syncedCommit == null || commit.getHeight() > syncedCommit.getHeight()) {
            syncedCommit = commit;
            if (commit.getHeight() >= getSnapshotHeight() + settings.snapshotIntervalBlocks) {
                takeSnapshot(commit);
            }
        }
    }

    private void takeSnapshot(Commit commit) {
        committedBlocks
                .subMap(getSnapshotHeight(), false, commit.getHeight(), true)
                .keySet()
                .forEach(height -> loggedHeights.set(Math.toIntExact(height)));
        snapshotCommit = commit;
        tailBlocks.removeIf(block -> block.header().height() <= commit.getHeight());
        long firstRetainedHeight = commit.getHeight() - settings.retainedBlockCount;
        committedBlocks
                .headMap(firstRetainedHeight)
                .forEach((height, block) -> prunedHeaders.put(height, block.signedHeader()));
        committedBlocks.headMap(firstRetainedHeight).clear();
        checkpoints.headMap(firstRetainedHeight).clear();
    }

    private long getSnapshotHeight() {
        return snapshotCommit == null ? 0 : snapshotCommit.getHeight();
    }

    private boolean isAbandoned(Block block) {
        Block committed = committedBlocks.get(block.header().height());
        return committed != null && !committed.header().equals(block.header());
    }
}
