package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Signature;

/**
 * A signature that the pads of any quorum of {@code padSenders} decrypt.
 *
 * @param corrections turn the pads of the voters beyond the first quorum into the parity of that quorum's pads
 * @param ciphertext the signature and eight zero bytes, encrypted
 */
public record EscrowedSignature(MemberSet padSenders, Bytes corrections, Bytes ciphertext) implements Encodable {
    public static final int CIPHERTEXT_LENGTH = Signature.LENGTH + 8;

    static EscrowedSignature readFrom(Decoder decoder) {
        return new EscrowedSignature(
                MemberSet.readFrom(decoder),
                decoder.readBytes("escrow corrections", Limits.MAX_MEMBER_COUNT * EscrowPads.MAX_PAD_LENGTH)
                        .copy(),
                decoder.readRaw(CIPHERTEXT_LENGTH).copy());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(padSenders).write(corrections).writeRaw(ciphertext);
    }
}
