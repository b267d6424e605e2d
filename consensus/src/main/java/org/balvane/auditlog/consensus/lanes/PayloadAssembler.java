package org.balvane.auditlog.consensus.lanes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.balvane.auditlog.consensus.dissemination.BlockReceiver;
import org.balvane.auditlog.consensus.message.BundleDigest;
import org.balvane.auditlog.consensus.message.Manifest;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/** Rebuilds the payload of each proposed block from its manifest and the lanes. */
final class PayloadAssembler {
    private final Context context;
    private final BlockTree tree;
    private final BlockReceiver receiver;
    private final LaneStore store;
    private final BlockTable<ManifestState> states;
    private final LaneRepairer repairer;

    PayloadAssembler(
            Context context,
            BlockTree tree,
            BlockReceiver receiver,
            LaneStore store,
            BlockTable<ManifestState> states,
            LaneRepairer repairer) {
        this.context = context;
        this.tree = tree;
        this.receiver = receiver;
        this.store = store;
        this.states = states;
        this.repairer = repairer;
    }

    void onManifest(int sender, Manifest manifest) {
        if (sender != manifest.header().header().leader()
                || !manifest.references().stream()
                        .allMatch(reference -> context.getCommittee().hasMember(reference.lane()))) {
            context.reject(
                    sender,
                    "the manifest at height " + manifest.header().header().height()
                            + " is another leader's or names an unknown lane");
            return;
        }
        PendingBlock block = receiver.acceptHeader(sender, manifest.header());
        if (block == null || block.findBlock() != null || states.get(block).hasArrived) {
            return;
        }
        ManifestState state = states.get(block);
        state.hasArrived = true;
        state.manifest = manifest;
        for (Manifest.Reference reference : manifest.references()) {
            StoredBundle stored = store.find(reference.digest());
            if (stored == null) {
                state.missingLanes.put(reference.digest(), reference.lane());
            } else {
                state.found.put(reference.digest(), stored.content);
            }
        }
        repairer.scheduleFirstRound(block);
        context.markChanged();
    }

    void onBundles(List<LaneBundle> bundles) {
        for (PendingBlock block : tree.getBlocks()) {
            ManifestState state = states.get(block);
            for (LaneBundle bundle : bundles) {
                if (state.missingLanes.remove(bundle.digest()) != null) {
                    state.found.put(bundle.digest(), bundle);
                    if (state.missingLanes.isEmpty()) {
                        context.markChanged();
                    }
                }
            }
        }
    }

    void advance() {
        for (PendingBlock block : tree.getBlocks()) {
            ManifestState state = states.get(block);
            Manifest manifest = state.manifest;
            SignedHeader header = block.findSignedHeader();
            if (manifest == null
                    || header == null
                    || !state.missingLanes.isEmpty()
                    || block.isBusy()
                    || block.findBlock() != null) {
                continue;
            }
            Map<BundleDigest, LaneBundle> bundles = new HashMap<>(state.found);
            state.manifest = null;
            state.found.clear();
            tree.compute(block, () -> assemble(header, manifest, bundles), assembled -> {
                if (assembled.isEmpty()) {
                    context.reject(
                            header.header().leader(),
                            "the manifest at height " + block.getHeight() + " does not match its header");
                } else if (!block.isRemoved()) {
                    receiver.retainParsedBlock(block, assembled.get());
                }
            });
        }
    }

    /** Returns the block if the references yield a payload within the limits that matches {@code header}. */
    private static Optional<Block> assemble(
            SignedHeader header, Manifest manifest, Map<BundleDigest, LaneBundle> bundles) {
        List<List<Bundle>> runs = new ArrayList<>();
        int entryCount = 0;
        for (Manifest.Reference reference : manifest.references()) {
            Bundle bundle = findSuffix(
                    Objects.requireNonNull(bundles.get(reference.digest())).bundle(), reference.entryCount());
            entryCount += reference.entryCount();
            if (bundle == null || entryCount > Limits.MAX_BLOCK_ENTRY_COUNT) {
                return Optional.empty();
            }
            Bundle previous = runs.isEmpty() ? null : runs.getLast().getLast();
            if (previous == null
                    || !previous.getProducer().equals(bundle.getProducer())
                    || !previous.getEnd().equals(bundle.getStart())) {
                runs.add(new ArrayList<>());
            }
            runs.getLast().add(bundle);
        }
        List<Bundle> joined = runs.stream().map(Bundle::concatenate).toList();
        if (joined.stream().mapToLong(Bundle::getEncodedLength).sum()
                > header.header().payload().length()) {
            return Optional.empty();
        }
        try {
            Payload payload = new Payload(
                    Decoder.decode(manifest.records(), Payload::readFrom).records(), joined);
            return Optional.of(new Block(header, payload, payload.encode())).filter(Block::isPayloadIntact);
        } catch (FormatException _) {
            return Optional.empty();
        }
    }

    private static @Nullable Bundle findSuffix(Bundle bundle, int entryCount) {
        int skipCount = bundle.getEntries().size() - entryCount;
        if (skipCount <= 0) {
            return skipCount == 0 ? bundle : null;
        }
        return bundle.findContinuation(
                new ProducerState(bundle.getFirstSequence() + skipCount, bundle.getLeafHash(skipCount - 1)));
    }
}
