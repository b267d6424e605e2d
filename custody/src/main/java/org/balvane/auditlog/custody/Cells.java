package org.balvane.auditlog.custody;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.merkle.RangeProof;

/**
 * One fragment's cells of a {@link StripeRun}, with the proof that they are part of the certified code.
 *
 * @param cellProof leads from the cells to {@code fragmentHash}
 * @param fragmentProof leads from {@code fragmentHash} to the certified fragment root
 */
record Cells(int fragmentIndex, Bytes data, RangeProof cellProof, Hash fragmentHash, List<Hash> fragmentProof)
        implements Encodable {
    static final int MAX_LENGTH = StripeRun.MAX_STRIPE_COUNT * CodeParameters.CELL_BYTES + 4096;

    /** A member's fragments are no longer than the content, and each has its proofs. */
    static final int MAX_LIST_LENGTH = StripeRun.TARGET_CONTENT_BYTES + CodeParameters.MAX_DATA_COUNT * 4096;

    static Cells readFrom(Decoder decoder) {
        return new Cells(
                decoder.readU8(),
                decoder.readBytes("cells", MAX_LENGTH),
                RangeProof.readFrom(decoder),
                decoder.readHash(),
                decoder.readList("fragment proof hash", MerkleProofs.MAX_PROOF_LENGTH, Decoder::readHash));
    }

    /** Decodes the cells of all of a member's fragments. */
    static List<Cells> decodeList(Bytes encoded) {
        return Decoder.decode(
                encoded, decoder -> decoder.readList("fragment", CodeParameters.MAX_FRAGMENT_COUNT, Cells::readFrom));
    }

    Bytes getCell(int index) {
        int offset = index * CodeParameters.CELL_BYTES;
        return data.slice(offset, Math.min(CodeParameters.CELL_BYTES, data.length() - offset));
    }

    void verify(StripeRun run) throws VerificationException {
        Custody custody = run.custody();
        if (data.length() != run.getFragmentLength()) {
            throw new VerificationException(
                    "the cells have " + data.length() + " bytes; expected " + run.getFragmentLength());
        }
        Encoder hashes = new Encoder();
        for (int index = 0; index < run.stripeCount(); index++) {
            hashes.write(MerkleHashes.hashLeaf(getCell(index)));
        }
        cellProof.verify(run.firstStripe(), hashes.toBytes(), custody.getStripeCount(), fragmentHash);
        MerkleProofs.verifyInclusion(
                fragmentHash, fragmentIndex, custody.code().getFragmentCount(), fragmentProof, custody.fragmentRoot());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(fragmentIndex)
                .write(data)
                .write(cellProof)
                .write(fragmentHash)
                .writeList(fragmentProof);
    }
}
