package org.balvane.auditlog.consensus.lanes;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.balvane.auditlog.consensus.message.BundleDigest;
import org.balvane.auditlog.consensus.message.LaneChunk;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;

/** Spreads the upload of a large batch: codes it into chunks, each of which one peer relays to all nodes. */
final class Disperser {
    /** A batch has one spare chunk, and another for this many data chunks. */
    private static final int DATA_CHUNKS_PER_SPARE = 8;

    /** A batch whose chunks have not all come back from their relays. */
    private static final class Dispersal {
        final LaneChunk.Descriptor descriptor;
        final List<BundleDigest> digests;
        final long sentMillis;
        MemberSet awaitedRelays;

        Dispersal(LaneChunk.Descriptor descriptor, List<BundleDigest> digests, long sentMillis, MemberSet relays) {
            this.descriptor = descriptor;
            this.digests = digests;
            this.sentMillis = sentMillis;
            this.awaitedRelays = relays;
        }

        int countMissingChunks() {
            return descriptor.dataChunkCount() - (descriptor.chunkCount() - awaitedRelays.size());
        }
    }

    private final Context context;
    private final ProgressTracker progress;
    private final NetworkEstimator estimator;
    private final Timeouts timeouts;
    private final VoteJournal votes;
    private final LaneRates rates;
    private final Deque<Dispersal> dispersals = new ArrayDeque<>();

    /** By relay: the time for which it is avoided. A missed chunk doubles it, and a relayed one takes a tick off. */
    private final long[] backoffMillis;

    private final long[] missedMillis;

    Disperser(
            Context context,
            ProgressTracker progress,
            NetworkEstimator estimator,
            Timeouts timeouts,
            VoteJournal votes,
            LaneRates rates) {
        this.context = context;
        this.progress = progress;
        this.estimator = estimator;
        this.timeouts = timeouts;
        this.votes = votes;
        this.rates = rates;
        this.backoffMillis = new long[context.getCommittee().getMemberCount()];
        this.missedMillis = new long[backoffMillis.length];
    }

    /**
     * Returns false if there are too few relays, or the batch is too short for the code.
     *
     * @param isCautious whether to use a code that tolerates f faulty relays
     */
    boolean tryDisperse(Bytes content, List<BundleDigest> digests, boolean isCautious) {
        List<Integer> candidates = rankRelays();
        int spareCount = isCautious
                ? context.getCommittee().getFaultLimit() + 1
                : 1 + candidates.size() / (DATA_CHUNKS_PER_SPARE + 1);
        long chunkBytes = isCautious
                ? 2L * Message.PACKET_BYTES
                : (long) (rates.getDirectRate() * (double) rates.getIntervalMillis());
        int dataChunkCount = (int) Math.min(Math.ceilDiv(content.length(), chunkBytes), candidates.size() - spareCount);
        if (!isCautious) {
            spareCount = 1 + dataChunkCount / DATA_CHUNKS_PER_SPARE;
        }
        if (dataChunkCount < Math.max(2, spareCount / 2)) {
            return false;
        }
        List<Integer> relays = candidates.subList(0, dataChunkCount + spareCount);
        List<Bytes> chunks = ReedSolomon.encode(content, dataChunkCount, relays.size());
        MemoryTree chunkTree =
                new MemoryTree(chunks.stream().map(MerkleHashes::hashLeaf).toList());
        LaneChunk.Descriptor descriptor = new LaneChunk.Descriptor(
                context.getEpoch(),
                context.self,
                content.length(),
                dataChunkCount,
                chunks.size(),
                MerkleProofs.computeRoot(chunkTree, chunks.size()));
        Signature signature = context.getSigner().sign(descriptor.getSignedMessage(context.getOrigin()));
        for (int index = 0; index < chunks.size(); index++) {
            context.send(
                    relays.get(index),
                    new LaneChunk(
                            LaneChunk.Hop.TO_RELAY,
                            descriptor,
                            signature,
                            index,
                            MerkleProofs.buildInclusionProof(chunkTree, index, chunks.size()),
                            chunks.get(index)));
        }
        dispersals.add(new Dispersal(
                descriptor,
                digests,
                context.getTimeMillis(),
                MemberSet.select(backoffMillis.length, relays::contains)));
        return true;
    }

    /** Takes one of this lane's chunks that {@code relay} has broadcast. Returns the bundles of the batch if it completes it. */
    List<BundleDigest> onRelayedChunk(int relay, LaneChunk chunk) {
        List<BundleDigest> completed = List.of();
        for (Dispersal dispersal : dispersals) {
            if (dispersal.awaitedRelays.contains(relay) && dispersal.descriptor.equals(chunk.batch())) {
                dispersal.awaitedRelays = dispersal.awaitedRelays.without(relay);
                backoffMillis[relay] = Math.max(0, backoffMillis[relay] - Context.TICK_MILLIS);
                completed = dispersal.countMissingChunks() == 0 ? dispersal.digests : completed;
            }
        }
        return completed;
    }

    /** Ends the dispersals that have timed out. Returns the bundles of those that too few relays have broadcast. */
    List<BundleDigest> removeOverdue() {
        long now = context.getTimeMillis();
        List<BundleDigest> failed = new ArrayList<>();
        while (!dispersals.isEmpty()
                && now - dispersals.getFirst().sentMillis > getTimeoutMillis(dispersals.getFirst())) {
            Dispersal dispersal = dispersals.removeFirst();
            for (int relay : dispersal.awaitedRelays) {
                missedMillis[relay] = now;
                backoffMillis[relay] = Math.min(
                        2 * backoffMillis[relay] + timeouts.getRetransmissionMillis(), LaneProbation.DURATION_MILLIS);
            }
            if (dispersal.countMissingChunks() > 0) {
                failed.addAll(dispersal.digests);
            }
        }
        return failed;
    }

    private long getTimeoutMillis(Dispersal dispersal) {
        long relayedBytes =
                (long) dispersal.descriptor.length() * context.others.size() / dispersal.descriptor.dataChunkCount();
        return timeouts.getRetransmissionMillis()
                + timeouts.getTransferMillis(relayedBytes)
                + rates.getQueueingMillis();
    }

    /** Returns the nearest peers that upload less than the mean, then the others by their upload, then those that are late with a chunk or have missed one. */
    private List<Integer> rankRelays() {
        long now = context.getTimeMillis();
        double meanRate = rates.getMeanUploadRate();
        long[] overdueMillis = new long[backoffMillis.length];
        for (Dispersal dispersal : dispersals.reversed()) {
            dispersal.awaitedRelays.forEach(relay -> overdueMillis[relay] =
                    Math.max(0, now - dispersal.sentMillis - 2 * estimator.getHopMillis() - Context.TICK_MILLIS / 2));
        }
        return Arrays.stream(progress.getPeers(PeerState.CURRENT).toArray())
                .filter(member -> member != votes.getLeader())
                .boxed()
                .sorted(Comparator.<Integer, Boolean>comparing(
                                member -> now - missedMillis[member] < backoffMillis[member])
                        .thenComparingLong(member -> overdueMillis[member])
                        .thenComparingDouble(member -> Math.max(meanRate, rates.getUploadRate(member)))
                        .thenComparingLong(estimator::getRoundTripMillis))
                .toList();
    }
}
