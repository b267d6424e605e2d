package org.balvane.auditlog.consensus.lanes;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.message.LaneChunk;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.jspecify.annotations.Nullable;

/** Verifies the chunks of other lanes' batches, and rebuilds each batch once. */
final class ChunkCollector {
    private static final class PartialBatch {
        final Signature signature;
        final long createdMillis;
        final Map<Integer, Bytes> chunks = new TreeMap<>();

        /** What each sender has been charged for it. */
        final Map<Integer, Integer> bytesBySender = new TreeMap<>();

        boolean isComplete;

        PartialBatch(Signature signature, long createdMillis) {
            this.signature = signature;
            this.createdMillis = createdMillis;
        }
    }

    private final Context context;
    private final SequencedMap<LaneChunk.Descriptor, PartialBatch> batches = new LinkedHashMap<>();

    /** The memory is charged to relays and not to lanes, so that replayed chunks take nothing from their lane. */
    private final long[] bytesBySender;

    ChunkCollector(Context context) {
        this.context = context;
        this.bytesBySender = new long[context.getCommittee().getMemberCount()];
    }

    /** Returns whether the lane's owner has signed {@code chunk} and {@code sender} has room for it. */
    boolean admit(int sender, LaneChunk chunk) {
        LaneChunk.Descriptor descriptor = chunk.batch();
        if (descriptor.epoch() != context.getEpoch()
                || bytesBySender[sender] > 2 * DeliveryWindow.MAX_BYTES / bytesBySender.length) {
            return false;
        }
        PartialBatch batch = batches.get(descriptor);
        boolean isSigned = (batch != null && batch.signature.equals(chunk.signature()))
                || (context.getCommittee().hasMember(descriptor.lane())
                        && context.getCommittee()
                                .isSignedBy(
                                        descriptor.lane(),
                                        descriptor.getSignedMessage(context.getOrigin()),
                                        chunk.signature()));
        if (!isSigned
                || chunk.index() >= descriptor.chunkCount()
                || chunk.data().length()
                        != ReedSolomon.getChunkLength(descriptor.length(), descriptor.dataChunkCount())) {
            context.reject(
                    sender,
                    "chunk " + chunk.index() + " of lane " + descriptor.lane()
                            + " has an invalid signature, index or length");
            return false;
        }
        return context.verify(
                sender,
                () -> MerkleProofs.verifyInclusion(
                        MerkleHashes.hashLeaf(chunk.data()),
                        chunk.index(),
                        descriptor.chunkCount(),
                        chunk.proof(),
                        descriptor.chunkRoot()));
    }

    /** Adds an admitted chunk. Returns the content of its batch if it completes it, or else null. */
    @Nullable
    Bytes add(int sender, LaneChunk chunk) {
        LaneChunk.Descriptor descriptor = chunk.batch();
        PartialBatch batch = batches.computeIfAbsent(
                descriptor,
                _ -> new PartialBatch(
                        Decoder.decode(chunk.signature().encode(), Signature::readFrom), context.getTimeMillis()));
        if (batch.isComplete || batch.chunks.putIfAbsent(chunk.index(), chunk.data()) != null) {
            return null;
        }
        bytesBySender[sender] += chunk.estimateWireBytes();
        batch.bytesBySender.merge(sender, chunk.estimateWireBytes(), Integer::sum);
        if (batch.chunks.size() < descriptor.dataChunkCount()) {
            return null;
        }
        @Nullable Bytes[] chunks = new Bytes[descriptor.chunkCount()];
        batch.chunks.forEach((index, data) -> chunks[index] = data);
        batch.isComplete = true;
        release(batch);
        return ReedSolomon.decode(chunks, descriptor.dataChunkCount(), descriptor.length());
    }

    void removeExpired() {
        while (!batches.isEmpty()
                && context.getTimeMillis() - batches.firstEntry().getValue().createdMillis
                        > ProgressTracker.SILENCE_MILLIS) {
            release(batches.pollFirstEntry().getValue());
        }
    }

    private void release(PartialBatch batch) {
        batch.bytesBySender.forEach((sender, byteCount) -> bytesBySender[sender] -= byteCount);
        batch.bytesBySender.clear();
        batch.chunks.clear();
    }
}
