package org.balvane.auditlog.consensus.safety;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** The checkpointed state, which is the root, and the blocks that may still extend it. */
public final class BlockTree {
    /** Proposals further above the root than this are left to catch-up. */
    public static final int MAX_PROPOSAL_DEPTH = 256;

    /** Is told when a block gains a part, or is needed in a new term. */
    public interface Observer {
        default void onHeader(PendingBlock block) {}

        default void onPayload(PendingBlock block) {}

        default void onRequired(PendingBlock block) {}
    }

    private final Context context;
    private final List<Observer> observers = new ArrayList<>();
    private final List<BlockTable<?>> tables = new ArrayList<>();
    private final NavigableMap<BlockKey, PendingBlock> blocks = new TreeMap<>();
    private @Nullable List<PendingBlock> orderedBlocks;
    private LedgerState root;
    private @Nullable CertifiedHeader rootCheckpoint;
    private long committedHeight;

    /** While a snapshot is being installed, nothing may be written or committed. */
    private boolean frozen;

    public BlockTree(Context context, LedgerState root, @Nullable CertifiedHeader rootCheckpoint) {
        this.context = context;
        this.root = root;
        this.rootCheckpoint = rootCheckpoint;
    }

    public LedgerState getRoot() {
        return root;
    }

    public long getRootHeight() {
        return root.getHeader().height();
    }

    /** Returns the greatest height that is known to be committed, with or without a checkpoint. A block that ends its term does not count. */
    public long getCommittedHeight() {
        return committedHeight;
    }

    /** Returns null at genesis. */
    public @Nullable CertifiedHeader getRootCheckpoint() {
        return rootCheckpoint;
    }

    /** Returns the blocks in ascending height. Later changes to the tree do not affect the list. */
    public List<PendingBlock> getBlocks() {
        if (orderedBlocks == null) {
            orderedBlocks = List.copyOf(blocks.values());
        }
        return orderedBlocks;
    }

    public @Nullable PendingBlock find(BlockKey key) {
        return blocks.get(key);
    }

    public @Nullable LedgerState findState(BlockKey key) {
        PendingBlock block = blocks.get(key);
        return block != null ? block.state : isRoot(key) ? root : null;
    }

    /** Returns the newest valid state of {@code term}, or the root if there is none. */
    public LedgerState getTipState(long term) {
        return getNewestState(term, _ -> true);
    }

    /**
     * Like {@link #getTipState}, among the blocks that f + 1 honest nodes hold. Every other honest node then
     * fetches such a block, so it commits without the leader's help.
     */
    public LedgerState getPreparedState(long term) {
        int faultLimit = context.getCommittee().getFaultLimit();
        return getNewestState(term, block -> block.committed || block.holders.size() > 2 * faultLimit);
    }

    /**
     * Returns when the oldest proposed block was first seen, or {@code defaultMillis} if there is none. Blocks more than one
     * above the newest checkpoint and the tip of {@code term} do not count: a leader can send headers whose parents do not exist.
     */
    public long getOldestProposalMillis(long term, long defaultMillis) {
        long height = getBlocks().stream()
                .filter(block -> block.findCheckpointSignatures() != null)
                .mapToLong(PendingBlock::getHeight)
                .reduce(getTipState(term).getHeader().height(), Math::max);
        return getBlocks().stream()
                .filter(block -> block.isProposed() && block.getHeight() <= height + 1)
                .mapToLong(PendingBlock::getFirstSeenMillis)
                .min()
                .orElse(defaultMillis);
    }

    /** Returns the heap that the blocks which came from a leader occupy. */
    public long sumProposedBytes() {
        return getBlocks().stream()
                .filter(PendingBlock::isProposed)
                .mapToLong(PendingBlock::getRetainedBytes)
                .sum();
    }

    public long sumPayloadBytes(Predicate<PendingBlock> filter) {
        return getBlocks().stream()
                .filter(filter)
                .mapToLong(PendingBlock::getPayloadLength)
                .sum();
    }

    /** Returns the block at {@code key}, adding a placeholder if needed, or null if the root has passed its height. */
    @Nullable
    PendingBlock track(BlockKey key) {
        if (key.height() <= getRootHeight()) {
            return null;
        }
        PendingBlock block = blocks.get(key);
        if (block == null) {
            block = new PendingBlock(key, context.getTimeMillis());
            blocks.put(key, block);
            orderedBlocks = null;
            context.markChanged();
        }
        return block;
    }

    /** Tracks a block that an honest node has validated, and which {@code holders} may be able to supply. */
    @Nullable
    PendingBlock trackEndorsed(BlockKey key, MemberSet holders) {
        PendingBlock block = track(key);
        if (block != null) {
            block.holders = block.holders.union(holders);
            endorse(block);
        }
        return block;
    }

    /** Has a block and its ancestors fetched, from {@code holders} if possible, and fully validated, until {@code term} ends. */
    public @Nullable PendingBlock trackRequired(BlockKey key, MemberSet holders, long term) {
        PendingBlock block = track(key);
        for (PendingBlock current = block; current != null && current.state == null; current = current.parent) {
            current.holders = current.holders.union(holders);
            if (!current.isRequired(term)) {
                current.requiredMillis = context.getTimeMillis();
                context.markChanged();
            }
            if (current.requiredTerm != term) {
                current.requiredTerm = term;
                for (Observer observer : observers) {
                    observer.onRequired(current);
                }
            }
        }
        return block;
    }

    /**
     * Returns whether a peer's lock is usable: its block is valid and on disk, or the root has reached it. Otherwise has
     * it fetched during {@code term}. An honest node holds the block of its own lock, but a liar's may never arrive.
     */
    public boolean tryObtainLock(BlockId lock, MemberSet holders, long term) {
        if (!lock.isAfter(root.getId())) {
            return true;
        }
        PendingBlock block = trackRequired(BlockKey.of(lock), holders, term);
        return block != null && block.durable;
    }

    /** Requires that {@code header} hashes to the block's key. */
    void setHeader(PendingBlock block, BlockHeader header) {
        if (block.header != null) {
            return;
        }
        block.header = header;
        observers.forEach(observer -> observer.onHeader(block));
        block.parent = track(BlockKey.ofParent(header));
        if (block.parent != null) {
            block.parent.holders = block.parent.holders.union(block.holders).with(header.leader());
            if (block.endorsed) {
                endorse(block.parent);
            } else if (block.requiredTerm > block.parent.requiredTerm) {
                trackRequired(block.parent.key, block.holders, block.requiredTerm);
            }
        }
        context.markChanged();
    }

    public void setSignedHeader(PendingBlock block, SignedHeader signedHeader) {
        setHeader(block, signedHeader.header());
        block.signedHeader = signedHeader;
    }

    /** Requires an intact payload. */
    public void setBlock(PendingBlock pending, Block block) {
        setSignedHeader(pending, block.signedHeader());
        pending.block = block;
        pending.parsedBytes = block.estimateRetainedBytes();
        observers.forEach(observer -> observer.onPayload(pending));
        context.markChanged();
    }

    /** Moves the root up and removes the blocks that cannot descend from it. */
    void setRoot(LedgerState state, CertifiedHeader checkpoint) {
        root = state;
        rootCheckpoint = checkpoint;
        for (PendingBlock block : getBlocks()) {
            boolean isChildOfRoot = block.header != null && isRoot(BlockKey.ofParent(block.header));
            if (isSuperseded(block) || (!isChildOfRoot && block.parent != null && block.parent.removed)) {
                block.removed = true;
                blocks.remove(block.key);
                tables.forEach(table -> table.remove(block));
            }
            if (isChildOfRoot || block.removed) {
                block.parent = null;
            }
        }
        orderedBlocks = null;
        context.markChanged();
    }

    public void addObserver(Observer observer) {
        observers.add(observer);
    }

    public <T> BlockTable<T> createTable(Supplier<T> factory) {
        BlockTable<T> table = new BlockTable<>(factory);
        tables.add(table);
        return table;
    }

    public boolean isFrozen() {
        return frozen;
    }

    /** Freezes the tree until the verified {@code snapshot} is on disk. */
    public void installSnapshot(Snapshot snapshot, Runnable onDurable) {
        frozen = true;
        context.store.installSnapshot(snapshot, context.trackWrite(() -> {
            frozen = false;
            onDurable.run();
        }));
    }

    /** Tracks an authentic header of the current leader. Returns null if the root has passed its height. */
    public @Nullable PendingBlock trackProposal(BlockKey key, SignedHeader header) {
        PendingBlock block = track(key);
        if (block != null) {
            block.proposed = true;
            setSignedHeader(block, header);
        }
        return block;
    }

    /** Tracks the headers of a verified range, whose blocks {@code sender} may be able to supply. */
    public void trackRange(CertifiedRange range, int sender) {
        for (BlockHeader header : range.getHeaders()) {
            PendingBlock block =
                    trackEndorsed(new BlockKey(header.height(), header.computeHash()), MemberSet.of(sender));
            if (block != null) {
                setHeader(block, header);
                block.ranged = true;
            }
        }
    }

    /** Runs {@code task} on another thread; {@code block} is busy meanwhile. */
    public <T> void compute(PendingBlock block, Supplier<T> task, Consumer<T> callback) {
        block.busy = true;
        context.compute(task, result -> {
            block.busy = false;
            callback.accept(result);
        });
    }

    /** Commits {@code block} if {@code voters}, whose commit votes of one term count for it, are a quorum. */
    void commitByCommitVotes(PendingBlock block, MemberSet voters) {
        if (voters.size() >= context.getQuorum()) {
            trackEndorsed(block.key, voters);
            markCommitted(block);
        }
    }

    /** Commits {@code block} if {@code voters}, who signed its checkpoint, include an honest node. */
    void commitByCheckpointVotes(PendingBlock block, MemberSet voters) {
        if (voters.size() > context.getCommittee().getFaultLimit() && !block.committed) {
            markCommitted(block);
        }
    }

    /** Commits {@code block} with the verified {@code signatures} of a quorum on its checkpoint. */
    void commitByCheckpoint(PendingBlock block, MemberSignatures signatures) {
        if (block.checkpointSignatures == null) {
            block.checkpointSignatures = signatures;
            block.certifiedMillis = context.getTimeMillis();
            markCommitted(block);
        }
    }

    void commitAncestors() {
        for (PendingBlock block : getBlocks().reversed()) {
            if (block.committed && block.parent != null) {
                block.parent.committed = true;
            }
        }
    }

    private void markCommitted(PendingBlock block) {
        block.committed = true;
        if (block.header != null && block.header.handover() == Handover.NONE) {
            committedHeight = Math.max(committedHeight, block.getHeight());
        }
        context.markChanged();
    }

    private LedgerState getNewestState(long term, Predicate<PendingBlock> filter) {
        for (PendingBlock block : getBlocks().reversed()) {
            if (block.state != null && block.isInTerm(context.getEpoch(), term) && filter.test(block)) {
                return block.state;
            }
        }
        return root;
    }

    private boolean isSuperseded(PendingBlock block) {
        if (block.getHeight() <= getRootHeight()) {
            return true;
        }
        return block.header != null
                && (block.header.epoch() < root.getConfigurations().getEpoch()
                        || !block.getId().isAfter(root.getId()));
    }

    private boolean isRoot(BlockKey key) {
        return key.equals(BlockKey.of(root.getId()));
    }

    private void endorse(PendingBlock block) {
        for (PendingBlock current = block; current != null && !current.endorsed; current = current.parent) {
            current.endorsed = true;
            if (current.requiredMillis == Context.NEVER) {
                current.requiredMillis = context.getTimeMillis();
            }
            current.holders = current.holders.union(block.holders);
            context.markChanged();
        }
    }
}
