package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/**
 * A commit vote with the sender's checkpoint signature, which only a quorum of these votes decrypts.
 *
 * @param seed expands to the {@link EscrowPads} that the sender gave every member for this term and height
 */
public record EscrowCommit(BlockId block, Bytes seed, EscrowedSignature signature) implements CommitVote {
    public static final int SEED_LENGTH = 16;

    static EscrowCommit readFrom(Decoder decoder) {
        return new EscrowCommit(
                BlockId.readFrom(decoder), decoder.readRaw(SEED_LENGTH).copy(), EscrowedSignature.readFrom(decoder));
    }

    @Override
    public int estimateWireBytes() {
        return CommitVote.super.estimateWireBytes()
                + signature.corrections().length()
                + EscrowedSignature.CIPHERTEXT_LENGTH;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(block).writeRaw(seed).write(signature);
    }
}
