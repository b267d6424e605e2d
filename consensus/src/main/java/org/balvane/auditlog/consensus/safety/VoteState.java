package org.balvane.auditlog.consensus.safety;

import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/**
 * What a node must remember across a crash, apart from its blocks. Term votes are absent: after a restart a node casts
 * none in the term that it recovers.
 *
 * @param proof null in the first term of an epoch, until it has an election
 * @param lock null if the node has no lock in this epoch
 * @param earlyTip the highest block that this node may have prepared early, in any term; null once a stored block has reached it
 * @param earlyHeaders the headers of the blocks that this node prepared early and had not stored, kept as possible evidence
 * @param epochEnds the checkpoints that closed the latest epochs; the store need not have synced them
 */
public record VoteState(
        int epoch,
        long term,
        @Nullable TermProof proof,
        @Nullable PrepareCertificate lock,
        @Nullable BlockId earlyTip,
        List<SignedHeader> earlyHeaders,
        List<Evidence> evidence,
        List<CertifiedHeader> epochEnds)
        implements Encodable {
    static final VoteState INITIAL = new VoteState(0, 0, null, null, null, List.of(), List.of(), List.of());

    /** Version 1 has no {@code earlyTip}, and version 2 always has one. Version 4 adds {@code earlyHeaders}, and version 5 an optional trailer, which is no longer used. */
    private static final int VERSION = 5;

    /** This many blocks take about as long as a header needs to reach the header file. */
    static final int MAX_EARLY_HEADER_COUNT = 32;

    private static final int MAX_EPOCH_END_COUNT = 2;
    private static final int TRAILER_LENGTH = 12;

    public static VoteState decode(Bytes encoded) {
        return encoded.length() == 0 ? INITIAL : Decoder.decode(encoded, VoteState::readFrom);
    }

    private static VoteState readFrom(Decoder decoder) {
        int version = FormatException.checkRange("vote state version", decoder.readU8(), 1, VERSION);
        VoteState state = new VoteState(
                decoder.readU32(),
                decoder.readU64(),
                decoder.readNullable(TermProof.CODEC::readFrom),
                decoder.readNullable(PrepareCertificate::readFrom),
                switch (version) {
                    case 1 -> null;
                    case 2 -> BlockId.readFrom(decoder);
                    default -> decoder.readNullable(BlockId::readFrom);
                },
                version < 4
                        ? List.of()
                        : decoder.readList("early header", MAX_EARLY_HEADER_COUNT, SignedHeader::readFrom),
                decoder.readList("evidence", Limits.MAX_MEMBER_COUNT, Evidence::readFrom),
                decoder.readList("epoch end", MAX_EPOCH_END_COUNT, CertifiedHeader::readFrom));
        if (version >= 5) {
            decoder.readNullable(input -> input.readRaw(TRAILER_LENGTH));
        }
        return state;
    }

    VoteState withProof(TermProof newProof) {
        return new VoteState(epoch, newProof.getTerm(), newProof, lock, earlyTip, earlyHeaders, evidence, epochEnds);
    }

    VoteState withTerm(long newTerm) {
        return new VoteState(epoch, newTerm, null, lock, earlyTip, earlyHeaders, evidence, epochEnds);
    }

    public VoteState withLock(@Nullable PrepareCertificate newLock) {
        return new VoteState(epoch, term, proof, newLock, earlyTip, earlyHeaders, evidence, epochEnds);
    }

    VoteState withEarlyTip(@Nullable BlockId newTip, List<SignedHeader> newHeaders) {
        return new VoteState(epoch, term, proof, lock, newTip, newHeaders, evidence, epochEnds);
    }

    VoteState withEvidence(List<Evidence> newEvidence) {
        return new VoteState(epoch, term, proof, lock, earlyTip, earlyHeaders, newEvidence, epochEnds);
    }

    /** Returns the state in {@code newEpoch}, which {@code checkpoint} either opens or belongs to. */
    VoteState withEpoch(int newEpoch, CertifiedHeader checkpoint) {
        boolean isEpochEnd = checkpoint.header().epoch() < newEpoch;
        List<CertifiedHeader> ends = Stream.concat(
                        epochEnds.stream().skip(Math.max(0, epochEnds.size() + 1 - MAX_EPOCH_END_COUNT)),
                        Stream.of(checkpoint))
                .toList();
        // Inside an epoch the checkpoint's term is proven by its election, which peers supply.
        return new VoteState(
                newEpoch,
                isEpochEnd ? checkpoint.header().term() + 1 : 0,
                null,
                null,
                earlyTip,
                earlyHeaders,
                evidence,
                isEpochEnd ? ends : List.of());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(VERSION)
                .writeU32(epoch)
                .writeI64(term)
                .writeNullable(proof == null ? null : TermProof.CODEC.tag(proof))
                .writeNullable(lock)
                .writeNullable(earlyTip)
                .writeList(earlyHeaders)
                .writeList(evidence)
                .writeList(epochEnds)
                .writeNullable(null);
    }
}
