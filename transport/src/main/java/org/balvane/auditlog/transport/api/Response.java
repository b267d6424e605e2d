package org.balvane.auditlog.transport.api;

import java.util.List;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.TaggedCodec;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.receipt.Receipt;
import org.jspecify.annotations.Nullable;

/** A message from a node to a client. A client believes none of it without verification. */
public sealed interface Response extends Encodable
        permits IndexResponse,
                Response.Accepted,
                Response.Refusal,
                Response.NodeLoad,
                Response.NewConfiguration,
                Response.Receipts,
                Response.Conflict,
                Response.ProducerEnd,
                Response.ClientState,
                Response.ProducerList,
                Response.Head,
                Response.Page,
                Response.Inclusion,
                Response.EvidenceList,
                Response.KeyMatches,
                Response.TimeBoundary,
                Response.LeafIndex,
                Response.PrunedConflict,
                Response.HistoryStatus,
                ReleaseStatus,
                CustodyStatus,
                CeremonyFile,
                VoteDelays,
                NodeStatus {
    int MAX_TEXT_BYTES = 4096;

    TaggedCodec<Response> CODEC = new TaggedCodec<Response>("response")
            .register(0, Accepted.class, decoder -> new Accepted())
            .register(
                    1, Refusal.class, decoder -> new Refusal(decoder.readEnum(RefusalReason.class), readText(decoder)))
            .register(2, NewConfiguration.class, decoder -> new NewConfiguration(SignedConfiguration.readFrom(decoder)))
            .register(
                    3,
                    Receipts.class,
                    decoder -> new Receipts(
                            CertifiedCheckpoint.readFrom(decoder),
                            decoder.readList("run", Integer.MAX_VALUE, IncludedRun::readFrom)))
            .register(4, Conflict.class, decoder -> new Conflict(Receipt.readFrom(decoder)))
            .register(5, ProducerEnd.class, decoder -> new ProducerEnd(ProducerState.readFrom(decoder)))
            .register(6, Head.class, Head::readFrom)
            .register(
                    7,
                    Page.class,
                    decoder -> new Page(Head.readFrom(decoder), decoder.readNullable(LogExcerpt::readFrom)))
            .register(
                    8,
                    Inclusion.class,
                    decoder -> new Inclusion(Head.readFrom(decoder), decoder.readHash(), readProof(decoder)))
            .register(
                    9,
                    EvidenceList.class,
                    decoder -> new EvidenceList(decoder.readList("evidence", Integer.MAX_VALUE, Evidence::readFrom)))
            .register(10, NodeStatus.class, NodeStatus::readFrom)
            .register(11, KeyMatches.class, KeyMatches::readFrom)
            .register(12, TimeBoundary.class, decoder -> new TimeBoundary(CertifiedRange.readFrom(decoder)))
            .register(13, LeafIndex.class, decoder -> new LeafIndex(decoder.readU64()))
            .register(14, PrunedConflict.class, decoder -> new PrunedConflict(decoder.readU64()))
            .register(15, ClientState.class, decoder -> new ClientState(decoder.readBoolean()))
            .register(45, IndexResponse.Runs.class, IndexResponse.Runs::readFrom)
            .register(46, IndexResponse.Hashes.class, IndexResponse.Hashes::readFrom)
            .register(47, IndexResponse.Proofs.class, IndexResponse.Proofs::readFrom)
            .register(40, CeremonyFile.class, CeremonyFile::readFrom)
            .register(55, NodeLoad.class, decoder -> new NodeLoad(decoder.readU16(), decoder.readBoolean()))
            .register(20, CustodyStatus.class, CustodyStatus::readFrom)
            .register(63, VoteDelays.class, VoteDelays::readFrom)
            .register(18, ReleaseStatus.class, ReleaseStatus::readFrom)
            .register(16, HistoryStatus.class, HistoryStatus::readFrom)
            .register(
                    17,
                    ProducerList.class,
                    decoder -> new ProducerList(
                            decoder.readList("producer", ProducerList.MAX_COUNT, ProducerId::readFrom)));

    /** Reads a node's free text, and replaces the control characters with which it could forge terminal or log output. */
    static String readText(Decoder decoder) {
        return decoder.readString("text", MAX_TEXT_BYTES).replaceAll("[\\p{Cc}\\p{Cf}]", "?");
    }

    private static List<Hash> readProof(Decoder decoder) {
        return decoder.readList("proof hash", MerkleProofs.MAX_PROOF_LENGTH, Decoder::readHash);
    }

    /** The node acted on the request. */
    record Accepted() implements Response {
        @Override
        public void writeTo(Encoder encoder) {}
    }

    /**
     * What may explain a producer's late receipts, other than an overload of the shard.
     *
     * @param warmupMillis how much more load the node needs after its start to reach its usual speed
     * @param hasSlowUplink whether its bundles for the leader queue for its own link, which is much slower than its peers'
     */
    record NodeLoad(int warmupMillis, boolean hasSlowUplink) implements Response {
        public static final int MAX_WARMUP_MILLIS = 20_000;

        public NodeLoad {
            FormatException.checkRange("warmupMillis", warmupMillis, 0, MAX_WARMUP_MILLIS);
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU16(warmupMillis).writeBoolean(hasSlowUplink);
        }
    }

    record Refusal(RefusalReason reason, String detail) implements Response {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeEnum(reason).writeString(detail);
        }
    }

    /** A notification of the next epoch. */
    record NewConfiguration(SignedConfiguration configuration) implements Response {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(configuration);
        }
    }

    /** A notification that entries submitted on this connection are in the tree of {@code certified}. */
    record Receipts(CertifiedCheckpoint certified, List<IncludedRun> runs) implements Response {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(certified).writeList(runs);
        }
    }

    /** A notification that the log holds another leaf at a sequence number that a submitted bundle uses or follows. */
    record Conflict(Receipt proof) implements Response {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(proof);
        }
    }

    /** The end of a producer's sequence. It has no proof: a client needs the same answer from f+1 nodes. */
    record ProducerEnd(ProducerState state) implements Response {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(state);
        }
    }

    /** {@code hasEnded} says that the log accepts no further entry under the client's credential. */
    record ClientState(boolean hasEnded) implements Response {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeBoolean(hasEnded);
        }
    }

    /** Producers with entries in the shard, pruned or not, in ascending order. */
    record ProducerList(List<ProducerId> producers) implements Response {
        public static final int MAX_COUNT = 16;

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeList(producers);
        }
    }

    /** The node's newest checkpoint, with its proof of consistency with {@link Freshness#knownTreeSize}. */
    record Head(CertifiedCheckpoint certified, List<Hash> consistencyProof) implements Response {
        static Head readFrom(Decoder decoder) {
            return new Head(CertifiedCheckpoint.readFrom(decoder), readProof(decoder));
        }

        public long getTreeSize() {
            return certified.checkpoint().treeSize();
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(certified).writeList(consistencyProof);
        }
    }

    /** Entries from {@link Request.Read#firstIndex}; {@code excerpt} is null if the tree of {@code head} has none. */
    record Page(Head head, @Nullable LogExcerpt excerpt) implements Response {
        private static final int MAX_HEAD_BYTES = 10 * 1024;

        int estimateLength() {
            return MAX_HEAD_BYTES + (excerpt == null ? 0 : excerpt.estimateLength());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(head).writeNullable(excerpt);
        }
    }

    /** The inclusion proof of one index in the tree of {@code head}. */
    record Inclusion(Head head, Hash leafHash, List<Hash> proof) implements Response {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(head).write(leafHash).writeList(proof);
        }
    }

    /** The proofs of equivocation that the node holds. */
    record EvidenceList(List<Evidence> evidence) implements Response {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeList(evidence);
        }
    }

    /** The unproved position of a leaf. */
    record LeafIndex(long index) implements Response {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(index);
        }
    }

    /** The log holds another leaf at the session's {@code sequence}, but the node lacks the block with which to prove it. */
    record PrunedConflict(long sequence) implements Response {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(sequence);
        }
    }

    /** An index's unproved answer: the time range starts at {@code startIndex}, and the search continues at {@code nextIndex}. */
    record KeyMatches(long startIndex, List<Long> indexes, long nextIndex) implements Response {
        public static final int MAX_INDEX_COUNT = 128;

        static KeyMatches readFrom(Decoder decoder) {
            return new KeyMatches(
                    decoder.readU64(), decoder.readList("match", MAX_INDEX_COUNT, Decoder::readU64), decoder.readU64());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(startIndex).writeU32(indexes.size());
            indexes.forEach(encoder::writeI64);
            encoder.writeI64(nextIndex);
        }
    }

    /** Holds the first header that reaches a log time, and its parent; or the newest header if none reaches it. */
    record TimeBoundary(CertifiedRange headers) implements Response {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(headers);
        }
    }

    /**
     * Which old blocks a node lacks.
     *
     * @param gaps the heights that are, or may be, in the node's gaps and damaged segments
     * @param prunedHeight the node's member has archived and pruned, or expired, the heights up to this one that are in no gap
     */
    record HistoryStatus(List<Gap> gaps, long prunedHeight) implements Response {
        public static final int MAX_GAP_COUNT = 16;
        public static final HistoryStatus COMPLETE = new HistoryStatus(List.of(), 0);

        /** {@code hasPartialCopy} says that the node may hold some of the heights all the same, as in a retained or damaged file. */
        public record Gap(long firstHeight, long lastHeight, boolean hasPartialCopy) implements Encodable {
            public boolean contains(long height) {
                return firstHeight <= height && height <= lastHeight;
            }

            @Override
            public void writeTo(Encoder encoder) {
                encoder.writeI64(firstHeight).writeI64(lastHeight).writeBoolean(hasPartialCopy);
            }
        }

        public static HistoryStatus readFrom(Decoder decoder) {
            return new HistoryStatus(
                    decoder.readList(
                            "gap",
                            MAX_GAP_COUNT,
                            input -> new Gap(input.readU64(), input.readU64(), input.readBoolean())),
                    decoder.readU64());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeList(gaps).writeI64(prunedHeight);
        }
    }
}
