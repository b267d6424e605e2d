package org.balvane.auditlog.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Validation;
import org.balvane.auditlog.storage.DamagedSegmentException;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/**
 * Replays one segment from its certified start state.
 *
 * <p>Headers, and each producer's leaves, form hash chains, so the last signature of a chain authenticates all of it.
 * The fast pass checks only those last signatures. If it fails, a pass over every signature finds the first bad
 * position. See journal/offline-verification.md.
 */
final class SegmentVerifier {
    /** Keeps file offsets in a {@link CheckpointTable} below 4 TiB; 87 years at 25 blocks a second. */
    private static final long MAX_HEIGHT = 1L << 36;

    private final ConfigurationChain genesis;
    private final SegmentFile file;
    private final boolean allSignatures;
    private final Consumer<Block> onBlock;
    private final List<Hash> checkpointDigests = new ArrayList<>();
    private final List<AnchorRow> anchors = new ArrayList<>();
    private final Set<Long> windowTimes = new HashSet<>();
    private final ShardHistory history = new ShardHistory();
    private final Map<ProducerId, SignedTip> uncheckedTips = new HashMap<>();
    private @Nullable Integer shard;
    private long currentHeight;
    private long currentIndex;

    /** A producer's newest bundle, reduced so that it does not retain its block. */
    private record SignedTip(PublicKey key, Hash lastLeafHash, Signature signature) {}

    private SegmentVerifier(
            ConfigurationChain genesis, SegmentFile file, boolean allSignatures, Consumer<Block> onBlock) {
        this.onBlock = onBlock;
        this.genesis = genesis;
        this.file = file;
        this.allSignatures = allSignatures;
        currentHeight = file.firstHeight();
        currentIndex = file.range() == null ? 0 : file.range().firstIndex();
    }

    static SegmentResult verify(ConfigurationChain genesis, SegmentFile file, boolean allSignatures) {
        return verify(genesis, file, allSignatures, _ -> {});
    }

    /** {@code onBlock} receives the blocks of each pass. */
    static SegmentResult verify(
            ConfigurationChain genesis, SegmentFile file, boolean allSignatures, Consumer<Block> onBlock) {
        try {
            SegmentResult result = new SegmentVerifier(genesis, file, allSignatures, onBlock).run();
            SegmentFile current = SegmentSource.findCurrent(file);
            if (current == null) {
                return new SegmentResult.Vanished();
            }
            if (file.range() == null && (current.range() != null || current.syncedLength() < file.syncedLength())) {
                // The node began to seal the file, which rewrites its end and renames it.
                return verify(genesis, current, allSignatures, onBlock);
            }
            return allSignatures || result instanceof SegmentResult.Valid
                    ? result
                    : verify(genesis, current, true, onBlock);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private SegmentResult run() throws IOException {
        try (SegmentReader reader = SegmentSource.openListed(file)) {
            return reader == null ? new SegmentResult.Vanished() : replay(reader);
        } catch (NoSuchFileException _) {
            return new SegmentResult.Vanished();
        } catch (DamagedSegmentException e) {
            return createInvalid(e.getHeight(), e.getLeafIndex(), String.valueOf(e.getMessage()));
        } catch (VerificationException | FormatException e) {
            return createInvalid(currentHeight, currentIndex, file.path() + ": " + e.getMessage());
        }
    }

    private SegmentResult createInvalid(long height, long index, String message) {
        return new SegmentResult.Invalid(new Finding(Finding.Kind.INVALID_SEGMENT, shard, height, index, message));
    }

    private SegmentResult replay(SegmentReader reader) throws IOException, VerificationException {
        Origin origin = genesis.findCommittee(reader.getOrigin(), 0).origin();
        shard = origin.shard();
        Snapshot snapshot = reader.getStart();
        LedgerState state = snapshot == null
                ? LedgerState.createGenesis(genesis, origin.shard())
                : LedgerState.restore(genesis, origin.shard(), snapshot);
        BlockHeader start = state.getHeader();
        if (start.height() > MAX_HEIGHT) {
            throw new VerificationException(
                    "the start height is " + start.height() + "; expected at most " + MAX_HEIGHT);
        }
        checkpointDigests.add(CheckpointTable.computeDigest(start.toCheckpoint()));
        StoredBlock previous = null;
        for (StoredBlock stored = reader.readNextInPlace(); stored != null; stored = reader.readNextInPlace()) {
            if (previous != null && stored.getBlock().header().isTermStart()) {
                verifyLeaderSignature(previous.getBlock(), state);
            }
            state = applyBlock(stored, state);
            onBlock.accept(stored.getBlock());
            previous = stored;
        }
        if (previous != null) {
            verifyChainEnds(previous, state);
        }
        if (allSignatures) {
            ConfigurationChain chain = state.getConfigurations();
            reader.checkRedundantRecords(
                    certified -> certified.verify(
                            chain.findCommittee(origin, certified.header().epoch())),
                    stored -> LedgerState.restore(genesis, origin.shard(), stored));
        }
        return new SegmentResult.Valid(
                start,
                state,
                checkpointDigests,
                findUncommitted(reader, state),
                reader.readSignedHeaders(false),
                anchors,
                windowTimes,
                history);
    }

    /** A node stores a block before it learns of the block's checkpoint, so a killed node may lack only the latter. */
    private static Set<Checkpoint> findUncommitted(SegmentReader reader, LedgerState end) throws IOException {
        Set<Hash> linkedHashes = new HashSet<>(Set.of(end.getId().hash()));
        Set<Checkpoint> checkpoints = new HashSet<>();
        reader.readUncommittedBlocks(block -> {
            if (linkedHashes.contains(block.header().parentHash()) && block.isPayloadIntact()) {
                Checkpoint checkpoint = block.header().toCheckpoint();
                linkedHashes.add(checkpoint.headerHash());
                checkpoints.add(checkpoint);
            }
        });
        return checkpoints;
    }

    private LedgerState applyBlock(StoredBlock stored, LedgerState parent) throws VerificationException {
        Block block = stored.getBlock();
        BlockHeader header = block.header();
        currentHeight = parent.getHeader().height() + 1;
        currentIndex = parent.getHeader().treeSize();
        if (!block.isPayloadIntact()) {
            currentIndex = stored.findFirstAlteredIndex().orElse(currentIndex);
            throw new VerificationException(
                    "the entries or records differ from the payload hash in the block's header");
        }
        if (header.epoch() != parent.getConfigurations().getEpoch()) {
            throw new VerificationException("the block has epoch " + header.epoch() + ", but only the keys of epoch "
                    + parent.getConfigurations().getEpoch() + " count at this position");
        }
        LedgerState state = parent.apply(block, allSignatures ? Validation.FULL : Validation.TRUSTED);
        if (allSignatures) {
            verifyLeaderSignature(block, state);
            if (stored.getCertified() != null) {
                stored.getCertified().verify(getCommittee(state));
            }
        } else {
            verifyRecordsAndDeferBundles(block, parent, state);
        }
        if (state.isEpochClosed()) {
            verifyChainEnds(stored, state);
        }
        for (ControlRecord record : block.payload().records()) {
            if (record instanceof Anchor anchor) {
                anchors.add(new AnchorRow(
                        header.origin().shard(),
                        header.height(),
                        header.summary().timeMillis(),
                        anchor.certified().checkpoint()));
            }
        }
        checkpointDigests.add(CheckpointTable.computeDigest(header.toCheckpoint()));
        windowTimes.add(header.summary().timeMillis());
        history.addBlock(parent.getHeader(), block, state);
        return state;
    }

    /** Skips anchors: one that equals a verified checkpoint of its shard needs no signatures of its own. */
    private void verifyRecordsAndDeferBundles(Block block, LedgerState parent, LedgerState state)
            throws VerificationException {
        for (ControlRecord record : block.payload().records()) {
            if (!(record instanceof Anchor) && !parent.isAuthentic(record)) {
                throw new VerificationException("a control record has an invalid signature");
            }
        }
        for (Bundle bundle : block.payload().bundles()) {
            PublicKey key = Objects.requireNonNull(
                    state.findClientKey(bundle.getProducer().getClientId()));
            uncheckedTips.put(
                    bundle.getProducer(), new SignedTip(key, bundle.getEnd().lastLeafHash(), bundle.getSignature()));
        }
    }

    /** Verifies the last signature of every chain, at the end of the segment or of an epoch, when keys may change. */
    private void verifyChainEnds(StoredBlock last, LedgerState state) throws VerificationException {
        Committee committee = getCommittee(state);
        CertifiedHeader certified = last.getCertified();
        if (certified == null) {
            throw new VerificationException("the last block of the segment or epoch has no checkpoint");
        }
        certified.verify(committee);
        verifyLeaderSignature(last.getBlock(), state);
        for (SignedTip tip : uncheckedTips.values()) {
            if (!committee
                    .verifier()
                    .verify(
                            tip.key(),
                            Bundle.getSignedMessage(committee.origin(), tip.lastLeafHash()),
                            tip.signature())) {
                throw new VerificationException("a bundle has an invalid signature");
            }
        }
        uncheckedTips.clear();
    }

    private static void verifyLeaderSignature(Block block, LedgerState state) throws VerificationException {
        if (!block.signedHeader().isAuthentic(getCommittee(state))) {
            throw new VerificationException("the header lacks a valid signature of its leader, member "
                    + block.header().leader());
        }
    }

    private static Committee getCommittee(LedgerState state) throws VerificationException {
        return state.getConfigurations()
                .findCommittee(state.getHeader().origin(), state.getHeader().epoch());
    }
}
