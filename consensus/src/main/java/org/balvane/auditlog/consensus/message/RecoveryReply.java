package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.PrepareCertificate;
import org.jspecify.annotations.Nullable;

/** The sender's state with proofs, and the requester's newest prepare vote. {@code intact} is false after a lost disk. */
public record RecoveryReply(
        long nonce,
        boolean intact,
        Status status,
        @Nullable TermProof proof,
        @Nullable PrepareCertificate lock,
        @Nullable CertifiedHeader checkpoint,
        @Nullable Prepare requesterVote)
        implements Message {

    static RecoveryReply readFrom(Decoder decoder) {
        return new RecoveryReply(
                decoder.readI64(),
                decoder.readBoolean(),
                Status.readFrom(decoder),
                decoder.readNullable(TermProof.CODEC::readFrom),
                decoder.readNullable(PrepareCertificate::readFrom),
                decoder.readNullable(CertifiedHeader::readFrom),
                decoder.readNullable(Prepare::readFrom));
    }

    @Override
    public int getDataLength() {
        return encode().length();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(nonce)
                .writeBoolean(intact)
                .write(status)
                .writeNullable(proof == null ? null : TermProof.CODEC.tag(proof))
                .writeNullable(lock)
                .writeNullable(checkpoint)
                .writeNullable(requesterVote);
    }
}
