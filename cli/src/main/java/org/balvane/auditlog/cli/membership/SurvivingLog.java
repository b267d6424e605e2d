package org.balvane.auditlog.cli.membership;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.safety.VoteState;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerRule;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Validation;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.RecoveredState;
import org.jspecify.annotations.Nullable;

/**
 * The end of one surviving copy of a shard's log. It is all that a node needs to restart there, so its member can withhold nothing.
 *
 * @param lockedBlocks the chain from the child of {@code snapshot} to the block of {@code lock}
 * @param lock null if the copy has none above its checkpoint
 */
record SurvivingLog(
        Snapshot snapshot,
        List<Block> lockedBlocks,
        @Nullable PrepareCertificate lock) {
    /** Returns null if {@code stored} has no checkpoint. */
    static @Nullable SurvivingLog fromDisk(RecoveredState stored, ConfigurationChain chain, int shard)
            throws VerificationException {
        VoteState votes = VoteState.decode(stored.voteState());
        LedgerState state = stored.snapshot() == null
                ? LedgerState.createGenesis(chain, shard)
                : LedgerState.restore(chain, shard, stored.snapshot());
        Map<Hash, Block> blocksByHash = new HashMap<>();
        stored.blocks().forEach(block -> blocksByHash.put(block.header().computeHash(), block));
        Snapshot snapshot = stored.snapshot();
        for (CertifiedHeader checkpoint : Stream.concat(
                        Stream.ofNullable(stored.checkpoint()), votes.epochEnds().stream())
                .toList()) {
            List<Block> blocks =
                    findChain(blocksByHash, state, checkpoint.header().computeHash());
            for (Block block : blocks) {
                state = state.apply(block, Validation.TRUSTED);
            }
            snapshot = blocks.isEmpty() ? snapshot : state.toSnapshot(checkpoint.signatures());
        }
        PrepareCertificate lock = votes.lock();
        List<Block> locked = lock == null
                ? List.of()
                : findChain(blocksByHash, state, lock.block().hash());
        return snapshot == null ? null : new SurvivingLog(snapshot, locked, locked.isEmpty() ? null : lock);
    }

    /** Returns the state at the tip. A quorum can prepare an invalid block, so the locked ones are validated. */
    LedgerState verify(ConfigurationChain chain, int shard) throws VerificationException {
        LedgerState state = LedgerState.restore(chain, shard, snapshot);
        for (Block block : lockedBlocks) {
            if (!block.isPayloadIntact()) {
                throw new VerificationException(
                        "the payload at height " + block.header().height() + " is altered");
            }
            state = state.apply(block, Validation.FULL);
        }
        if (lock != null && lock.block().equals(getTip())) {
            lock.verify(chain.findCommittee(chain.getOrigin(shard), lock.block().epoch()));
        } else if (!lockedBlocks.isEmpty()) {
            throw new VerificationException("no lock certifies the block at height " + getTip().height());
        }
        if (!state.isActive(LedgerRule.CONFIGURATION_EXTENSION)) {
            throw new FormatException("this copy of shard " + shard + " is at ledger version " + state.getVersion()
                    + "; a restart needs version 4");
        }
        return state;
    }

    BlockId getTip() {
        return getTipHeader().computeId();
    }

    BlockHeader getTipHeader() {
        return lockedBlocks.isEmpty()
                ? snapshot.header()
                : lockedBlocks.getLast().header();
    }

    /** Durably continues {@code store}, which must end before this log's tip. It gets a gap if it lacks this log's checkpoint. */
    void installIn(LogStore store) {
        store.installSnapshot(snapshot, () -> {});
        lockedBlocks.forEach(block -> store.writeBlock(block, () -> {}));
    }

    /** Returns the blocks after {@code base} up to that of {@code hash}, or none unless they are all present. */
    private static List<Block> findChain(Map<Hash, Block> blocksByHash, LedgerState base, Hash hash) {
        Deque<Block> blocks = new ArrayDeque<>();
        for (Block block = blocksByHash.get(hash);
                block != null && block.header().height() > base.getHeader().height();
                block = blocksByHash.get(block.header().parentHash())) {
            blocks.addFirst(block);
        }
        return !blocks.isEmpty()
                        && blocks.getFirst()
                                .header()
                                .parentHash()
                                .equals(base.getHeader().computeHash())
                ? List.copyOf(blocks)
                : List.of();
    }
}
