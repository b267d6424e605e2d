package org.balvane.auditlog.gateway.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.receipt.Receipt;

/**
 * The stored form of nearby receipts with one checkpoint, keyed by the last index. It has the checkpoint's height, and the leaf and proof of
 * the last receipt. Each earlier receipt follows with its distance, its leaf, and the hashes that its proof does not share with the next.
 */
final class ReceiptRow {
    /** The indexes of one row differ by less than this. */
    static final int MAX_INDEX_SPAN = 64;

    private static final int TYPICAL_RECEIPT_BYTES = 192;

    private ReceiptRow() {}

    /** Returns whether {@code next} can follow the receipts of {@code row}, which is not empty. */
    static boolean canAppend(List<Receipt> row, Receipt next) {
        return next.index() > row.getLast().index()
                && next.index() - row.getFirst().index() < MAX_INDEX_SPAN
                && next.certified().equals(row.getLast().certified());
    }

    static Bytes encodeReceipts(List<Receipt> row) {
        Receipt later = row.getLast();
        Encoder encoder = new Encoder(1024 + TYPICAL_RECEIPT_BYTES * row.size())
                .writeI64(later.certified().checkpoint().height())
                .write(later.leaf())
                .writeList(later.proof());
        for (Receipt receipt : row.subList(0, row.size() - 1).reversed()) {
            List<Hash> proof = receipt.proof();
            int sharedCount = countSharedHashes(proof.reversed(), later.proof().reversed());
            encoder.writeU8((int) (later.index() - receipt.index()))
                    .write(receipt.leaf())
                    .writeList(proof.subList(0, proof.size() - sharedCount))
                    .writeU8(sharedCount);
            later = receipt;
        }
        return encoder.toBytes();
    }

    /** Returns the receipts in ascending order. {@code checkpoints} takes a height. */
    static List<Receipt> decodeReceipts(long lastIndex, Bytes value, LongFunction<CertifiedCheckpoint> checkpoints) {
        Decoder decoder = new Decoder(value);
        CertifiedCheckpoint certified = checkpoints.apply(decoder.readU64());
        List<Receipt> row = new ArrayList<>();
        row.add(new Receipt(lastIndex, Leaf.readFrom(decoder), readHashes(decoder), certified));
        while (decoder.getRemainingLength() > 0) {
            Receipt later = row.getLast();
            long index = later.index() - decoder.readU8();
            Leaf leaf = Leaf.readFrom(decoder);
            List<Hash> proof = new ArrayList<>(readHashes(decoder));
            proof.addAll(later.proof()
                    .subList(
                            later.proof().size() - decoder.readU8(),
                            later.proof().size()));
            row.add(new Receipt(index, leaf, proof, certified));
        }
        return row.reversed();
    }

    private static List<Hash> readHashes(Decoder decoder) {
        return decoder.readList("proof hash", MerkleProofs.MAX_PROOF_LENGTH, Decoder::readHash);
    }

    private static int countSharedHashes(List<Hash> first, List<Hash> second) {
        int count = 0;
        while (count < Math.min(first.size(), second.size()) && first.get(count).equals(second.get(count))) {
            count++;
        }
        return count;
    }
}
