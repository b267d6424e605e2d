package org.balvane.auditlog.consensus.safety;

import java.util.function.LongSupplier;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.MemberSignatures;
import org.jspecify.annotations.Nullable;

/** The newest certified checkpoint that this node knows of. It is ahead of the root while the node lacks blocks. */
public final class CertifiedHead {
    /** Votes and proposals further above every proven block than this are dropped. */
    public static final int VOTE_WINDOW_BLOCKS = BlockTree.MAX_PROPOSAL_DEPTH / 2;

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final LongSupplier healthClock;
    private @Nullable CertifiedHeader newest;
    private long advancedHealthMillis;

    public CertifiedHead(Context context, BlockTree tree, VoteJournal votes, LongSupplier healthClock) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.healthClock = healthClock;
        this.newest = tree.getRootCheckpoint();
    }

    /** Returns null at genesis. */
    public @Nullable CertifiedHeader get() {
        return newest;
    }

    public BlockHeader getHeader() {
        return newest == null ? tree.getRoot().getHeader() : newest.header();
    }

    public long getHeight() {
        return getHeader().height();
    }

    public long getAdvancedHealthMillis() {
        return advancedHealthMillis;
    }

    /** Returns whether the current term's leader has produced a certified checkpoint. */
    public boolean isTermEstablished() {
        return newest != null
                && votes.isCurrent(newest.header().epoch(), newest.header().term());
    }

    /** Returns the greatest height for which votes and proposals are accepted. */
    public long getHorizon() {
        Election election = votes.getElection();
        long parentHeight = election == null || election.highestLock() == null
                ? 0
                : election.highestLock().block().height();
        return Math.max(getHeight(), parentHeight) + VOTE_WINDOW_BLOCKS;
    }

    /** Records a verified checkpoint, and attaches it to its block if that is near the root or tracked already. */
    public void accept(CertifiedHeader certified) {
        BlockHeader header = certified.header();
        if (header.height() > getHeight()) {
            newest = certified;
            advancedHealthMillis = healthClock.getAsLong();
            context.markChanged();
        }
        BlockKey key = new BlockKey(header.height(), header.computeHash());
        if (header.height() <= tree.getRootHeight() + BlockTree.MAX_PROPOSAL_DEPTH || tree.find(key) != null) {
            PendingBlock block = attach(key, certified.signatures());
            if (block != null) {
                tree.setHeader(block, header);
            }
        }
    }

    /** Marks the block at {@code key} as certified by verified {@code signatures}. */
    @Nullable
    PendingBlock attach(BlockKey key, MemberSignatures signatures) {
        PendingBlock block = tree.trackEndorsed(key, signatures.signers());
        if (block != null) {
            tree.commitByCheckpoint(block, signatures);
        }
        return block;
    }

    /** Picks up a checkpoint whose signatures arrived before its header. */
    public void advance() {
        for (PendingBlock block : tree.getBlocks()) {
            if (block.getHeight() > getHeight() && block.header != null && block.checkpointSignatures != null) {
                accept(new CertifiedHeader(block.header, block.checkpointSignatures));
            }
        }
    }
}
