package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * One node's data directory: its blocks, checkpoints and vote state. Thread-safe. No method but {@link #close} and {@link #readSignedHeader} waits
 * for the disk. Callbacks run on the store's threads and must not block; none runs after a failure.
 */
public final class LogStore implements Closeable {
    public static final long DEFAULT_SEGMENT_BYTES = 128L * 1024 * 1024;
    public static final int MIN_SEGMENT_BYTES = 16 * 1024;
    public static final int MAX_SEGMENT_BYTES = 512 * 1024 * 1024;

    public static final String UPGRADE_CONSENT_FILE_NAME = "upgrade-consent";

    /** These two bound the memory of the open segment's index. */
    static final int MAX_SEGMENT_ENTRY_COUNT = 192 * 1024;

    static final int MAX_SEGMENT_BLOCK_COUNT = 16 * 1024;

    /** Checkpoints that add no entry or revocation are stored only this often. */
    static final int CHECKPOINT_INTERVAL_BLOCKS = 64;

    /** These bound the blocks that a restart replays. */
    private static final int SNAPSHOT_INTERVAL_BLOCKS = 1024;

    private static final int MIN_SNAPSHOT_INTERVAL_BYTES = 4 * 1024 * 1024;
    private static final int MAX_SNAPSHOT_INTERVAL_BYTES = 32 * 1024 * 1024;

    private final DirectoryLock lock;
    private final SegmentCatalog catalog;
    private final long segmentBytes;
    /** The end of the sealed segments at start-up. The open segment starts below it only if its predecessor was lost. */
    private final long initialSealedHeight;

    private final LogWriter logWriter;
    private final VoteWriter voteWriter;
    private final DataGeneration generation;
    private final StoreHealth health;
    private final RetainedHeaders recoveredHeaders;
    private final RecentBlocks recentBlocks = new RecentBlocks();
    private final LogHistory history;
    private final HistoryMaintenance maintenance;
    private final AtomicBoolean closed = new AtomicBoolean();
    private @Nullable RecoveredState recoveredState;
    private volatile @Nullable Thread headerWriter;
    private OpenSegment segment;

    /** The share of each limit at which the open segment is sealed. It varies, so that a quorum never pauses for a seal at once. */
    private double sealFraction;

    private boolean sealRequested;
    private long storedCheckpointHeight;
    private long nextSnapshotHeight;
    private long nextSnapshotLength;

    /** The snapshot at the committed height; null if the segment has no committed block, or awaits the replay of its commits. */
    private @Nullable Supplier<Snapshot> committedSnapshot;

    private LogStore(
            DirectoryLock lock,
            SegmentCatalog catalog,
            int member,
            long segmentBytes,
            StoreListener listener,
            DataGeneration generation)
            throws IOException {
        this.lock = lock;
        this.generation = generation;
        this.catalog = catalog;
        this.segmentBytes = segmentBytes;
        Recovery.Result result = new Recovery(catalog, member, listener, generation).recover();
        if (result.state().intact()) {
            generation.startVoting();
        }
        recoveredState = result.state();
        recoveredHeaders = RetainedHeaderFile.recover(catalog.getDisk(), catalog.getLayout(), listener);
        segment = result.segment();
        // All nodes may have begun this segment at the same height.
        sealFraction = 1 - member % 32 / 64.0;
        storedCheckpointHeight = segment.getCommittedHeight();
        initialSealedHeight = Objects.requireNonNullElse(catalog.findLastSealed(), SegmentRange.EMPTY)
                .lastHeight();
        Snapshot snapshot = result.state().snapshot();
        if (snapshot != null) {
            restoreCommittedSnapshot(snapshot.header().height(), () -> snapshot);
        }
        publishIndex();
        health = new StoreHealth(listener);
        VoteFile voteFile = new VoteFile(catalog.getDisk(), catalog.getLayout());
        try {
            logWriter = new LogWriter(catalog, health, result.slot().syncedPosition());
        } catch (IOException e) {
            voteFile.close();
            throw e;
        }
        voteWriter = new VoteWriter(voteFile, result.slot(), logWriter::getSyncedPosition, health, generation);
        maintenance = new HistoryMaintenance(catalog, segmentBytes, listener, this::requestSeal);
        history = new LogHistory(
                new LocalSegments(catalog, logWriter, maintenance), recentBlocks, maintenance::getCodedHistory);
    }

    /** Marks an empty or missing directory as that of a node in a new cluster, which has never voted. */
    public static void initialize(Path directory, Origin origin, int member) throws IOException {
        initialize(new Disk(), directory, origin, member);
    }

    /**
     * Opens and recovers a directory. An empty or missing one is a lost disk. Throws {@link FileSystemException} if it
     * is in use, or belongs to another cluster, shard or member.
     *
     * @param segmentBytes the approximate size at which a segment is sealed
     */
    public static LogStore open(Path directory, Origin origin, int member, long segmentBytes, StoreListener listener)
            throws IOException {
        return open(new Disk(), directory, origin, member, segmentBytes, listener);
    }

    /**
     * Like {@link #open(Path, Origin, int, long, StoreListener)}, but a directory that is older than the one that the node last voted
     * from is a lost disk too.
     *
     * @param generationRecord the node's file outside {@code directory} that identifies the latter
     */
    public static LogStore open(
            Path directory, Path generationRecord, Origin origin, int member, long segmentBytes, StoreListener listener)
            throws IOException {
        return open(new Disk(), directory, generationRecord, origin, member, segmentBytes, listener);
    }

    static void initialize(Disk disk, Path directory, Origin origin, int member) throws IOException {
        DataLayout layout = new DataLayout(directory);
        // An interrupted call leaves the temporary directory.
        if (!Disk.list(directory).stream()
                .allMatch(path -> path.endsWith("lost+found") || path.equals(layout.getTemporaryDirectory()))) {
            throw new FileSystemException(directory.toString(), null, "the data directory is not empty");
        }
        disk.createDirectories(layout.getTemporaryDirectory());
        VoteFile.create(disk, layout, new VoteSlot(origin, member, true, LogPosition.ZERO, Bytes.EMPTY));
    }

    public static LogStore open(
            Disk disk, Path directory, Origin origin, int member, long segmentBytes, StoreListener listener)
            throws IOException {
        return open(disk, directory, null, origin, member, segmentBytes, listener);
    }

    private static LogStore open(
            Disk disk,
            Path directory,
            @Nullable Path generationRecord,
            Origin origin,
            int member,
            long segmentBytes,
            StoreListener listener)
            throws IOException {
        FormatException.checkRange("segment size in bytes", segmentBytes, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        DataLayout layout = new DataLayout(directory);
        disk.createDirectories(layout.getTemporaryDirectory());
        DirectoryLock lock = DirectoryLock.acquire(layout);
        try {
            return new LogStore(
                    lock,
                    new SegmentCatalog(disk, layout, origin),
                    member,
                    segmentBytes,
                    listener,
                    new DataGeneration(disk, layout, origin.genesisHash(), generationRecord));
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Returns what the directory held. It can be called once, so that the store does not retain the blocks. */
    public synchronized RecoveredState takeRecoveredState() {
        RecoveredState state = Objects.requireNonNull(recoveredState, "the recovered state was already taken");
        recoveredState = null;
        return state;
    }

    /** Makes a later start on a snapshot of the directory, taken before this call, a lost disk. Blocks on the disk. */
    public void renewGeneration() throws IOException {
        generation.renew();
    }

    /** Returns the retained headers that the directory held when it was opened. */
    public RetainedHeaders getRecoveredHeaders() {
        return recoveredHeaders;
    }

    public LogHistory getHistory() {
        return history;
    }

    public HistoryMaintenance getMaintenance() {
        return maintenance;
    }

    /** Reads the header of a committed block, even a pruned one. Blocks on the disk, and throws as {@link LogHistory} does. */
    public SignedHeader readSignedHeader(long height) {
        try {
            return history.readSignedHeader(height);
        } catch (HistoryUnavailableException e) {
            try {
                SegmentRange range = catalog.findSealedCeiling(height);
                if (range != null && range.firstHeight() <= height) {
                    return PrunedHeaderFile.readHeader(catalog.getLayout().getPrunedHeaders(range), range, height);
                }
            } catch (IOException | FormatException cause) {
                e.addSuppressed(cause);
            }
            throw e;
        }
    }

    /** Stores a block whose parent was written or is committed. Callbacks run in call order. */
    public synchronized void writeBlock(Block block, Runnable onDurable) {
        Hash hash = block.header().computeHash();
        if (block.header().height() <= segment.getCommittedHeight() || segment.hasPending(hash)) {
            logWriter.sync(onDurable);
        } else {
            logWriter.append(segment.addBlock(hash, block), onDurable);
        }
    }

    /** Atomically replaces the vote state, of at most 128 KiB. Call it again only after {@code onDurable}. */
    public void writeVoteState(Bytes voteState, Runnable onDurable) {
        voteWriter.write(voteState, onDurable);
    }

    /** Atomically replaces the retained headers. Call it again only after {@code onDurable}. */
    public synchronized void writeRetainedHeaders(RetainedHeaders headers, Runnable onDurable) {
        if (!closed.get()) {
            headerWriter = health.startThread("header-writer", Thread.NORM_PRIORITY, () -> {
                RetainedHeaderFile.write(catalog.getDisk(), catalog.getLayout(), headers);
                health.acknowledge(onDurable);
            });
        }
    }

    /**
     * Appends the written block of {@code certified} and its ancestors to the log, and abandons the blocks that do not
     * descend from it. The history shows them when this returns. A height that is already committed only supplies its snapshot.
     *
     * @param snapshot the snapshot at {@code certified}; it may be evaluated on any thread, or never
     */
    public synchronized void commit(CertifiedHeader certified, Supplier<Snapshot> snapshot) {
        BlockHeader header = certified.header();
        if (header.height() <= segment.getCommittedHeight()) {
            restoreCommittedSnapshot(header.height(), snapshot);
            return;
        }
        int previousEntryCount = segment.getEntryCount();
        List<Block> blocks = segment.commit(certified);
        committedSnapshot = snapshot;
        recentBlocks.addAll(blocks);
        publishIndex();
        if (sealRequested
                || header.handover() == Handover.CONFIGURATION
                || (segment.getStart().getHeight() < initialSealedHeight && header.height() >= initialSealedHeight)
                || segment.getCommittedLength() >= sealFraction * (double) segmentBytes
                || segment.getEntryCount() >= sealFraction * MAX_SEGMENT_ENTRY_COUNT
                || header.height() - segment.getStart().getHeight() >= sealFraction * MAX_SEGMENT_BLOCK_COUNT) {
            startSegment(snapshot.get());
        } else if (header.height() >= nextSnapshotHeight || segment.getLength() >= nextSnapshotLength) {
            storeSnapshot(snapshot.get());
        } else if (segment.getEntryCount() > previousEntryCount
                || blocks.stream().anyMatch(LogStore::holdsRevocation)
                || header.height() >= storedCheckpointHeight + CHECKPOINT_INTERVAL_BLOCKS) {
            storeCheckpoint();
        }
    }

    /** Continues the log from a verified snapshot above the committed height, leaving a gap in the history. Written blocks stay on the disk until the log covers their heights. */
    public synchronized void installSnapshot(Snapshot snapshot, Runnable onDurable) {
        if (snapshot.header().height() > segment.getCommittedHeight()) {
            if (committedSnapshot != null) {
                // The retained blocks can then be sealed without the committed ones before them.
                storeSnapshot(committedSnapshot.get());
            }
            startSegment(snapshot);
            maintenance.noteSnapshot(snapshot.header().height());
        }
        logWriter.sync(onDurable);
    }

    /** Seals the open segment if it holds entries or is the log's first, finishes the queued writes, and releases the directory. */
    @Override
    public void close() throws IOException {
        if (closed.getAndSet(true)) {
            return;
        }
        synchronized (this) {
            if (segment.getEntryCount() > 0 || segment.getStart().getHeight() == 0) {
                requestSeal();
            }
            storeCheckpoint();
        }
        try (lock) {
            logWriter.stop();
            voteWriter.stop();
            Thread lastHeaderWriter = headerWriter;
            if (lastHeaderWriter != null) {
                lastHeaderWriter.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(
                    "interrupted while closing " + catalog.getLayout().directory());
        }
    }

    /** A restarted node enforces a revocation before it has recovered, so it needs that block's checkpoint. */
    private static boolean holdsRevocation(Block block) {
        return block.payload().records().stream().anyMatch(Revocation.class::isInstance);
    }

    private void restoreCommittedSnapshot(long height, Supplier<Snapshot> snapshot) {
        if (height == segment.getCommittedHeight()
                && height > segment.getStart().getHeight()) {
            committedSnapshot = snapshot;
        }
    }

    /** Seals the open segment now or, if its snapshot is unknown, at the next commit. */
    private synchronized void requestSeal() {
        if (committedSnapshot != null) {
            startSegment(committedSnapshot.get());
        } else {
            sealRequested = segment.getCommittedHeight() > segment.getStart().getHeight();
        }
    }

    private void storeSnapshot(Snapshot snapshot) {
        storeCheckpoint();
        DiskRecord record = DiskRecord.of(DiskRecord.Type.SNAPSHOT, snapshot);
        segment.allocate(record);
        logWriter.append(record, null);
        scheduleSnapshot(record.getLength());
    }

    private void storeCheckpoint() {
        SegmentIndex index = segment.getIndex();
        if (index != null && storedCheckpointHeight < segment.getCommittedHeight()) {
            logWriter.append(segment.addCheckpoint(index.end()), null);
            storedCheckpointHeight = segment.getCommittedHeight();
        }
    }

    /** Starts a segment at {@code snapshot}. It takes over the pending blocks, which sealing cuts from the old one. */
    private void startSegment(Snapshot snapshot) {
        storeCheckpoint();
        // Another process can prune the old segment as soon as it is sealed, and does not notify this one.
        recentBlocks.clear();
        long keptLength = snapshot.header().height() == segment.getCommittedHeight() ? 0 : segment.getLength();
        SegmentStart previousStart = segment.getStart();
        SegmentIndex previousIndex = segment.getIndex();
        Map<Hash, OpenSegment.PendingBlock> pendingBlocks =
                segment.retainDescendants(snapshot.header().computeHash());
        SegmentStart start = new SegmentStart(catalog.getOrigin(), snapshot);
        List<DiskRecord> records = new ArrayList<>(List.of(start.toRecord()));
        segment = new OpenSegment(
                start,
                new IndexBuilder(start),
                snapshot.certified(),
                records.getFirst().getLength());
        pendingBlocks.forEach((hash, pending) -> records.add(segment.addBlock(hash, pending.block())));
        publishIndex();
        logWriter.startSegment(start.getHeight(), records, () -> {
            catalog.seal(previousStart, previousIndex, keptLength);
            maintenance.noteSeal();
            if (previousStart.getHeight() < initialSealedHeight) {
                maintenance.noteGap();
            }
        });
        sealFraction = ThreadLocalRandom.current().nextDouble(0.875, 1);
        sealRequested = false;
        committedSnapshot = null;
        storedCheckpointHeight = start.getHeight();
        scheduleSnapshot(records.getFirst().getLength());
    }

    private void scheduleSnapshot(int snapshotLength) {
        nextSnapshotHeight = segment.getCommittedHeight() + SNAPSHOT_INTERVAL_BLOCKS;
        nextSnapshotLength = segment.getLength()
                + Math.clamp(100L * snapshotLength, MIN_SNAPSHOT_INTERVAL_BYTES, MAX_SNAPSHOT_INTERVAL_BYTES);
    }

    private void publishIndex() {
        SegmentIndex index = segment.getIndex();
        if (index != null) {
            catalog.putOpenIndex(index);
        }
    }
}
