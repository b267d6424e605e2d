package org.balvane.auditlog.checker.proof;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** SHA-256, and the Merkle tree hashes of RFC 9162. */
public final class Hashes {
    static final int LENGTH = 32;

    private Hashes() {}

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    public static byte[] computeHash(byte[]... parts) {
        MessageDigest digest = createDigest();
        Arrays.stream(parts).forEach(digest::update);
        return digest.digest();
    }

    public static String formatHex(byte[] bytes) {
        return HexFormat.of().formatHex(bytes);
    }

    static byte[] hashLeaf(byte[] leaf) {
        return computeHash(new byte[] {0}, leaf);
    }

    static byte[] hashChildren(byte[] left, byte[] right) {
        return computeHash(new byte[] {1}, left, right);
    }

    /** Returns the root to which {@code proof} leads, by the recursive definition of RFC 9162, section 2.1.3.1. */
    static byte[] computeRoot(byte[] leafHash, long index, long treeSize, List<byte[]> proof) {
        ProofException.requireTrue(index >= 0 && index < treeSize, "the index is outside the tree");
        ProofException.requireTrue(proof.isEmpty() == (treeSize == 1), "the inclusion proof has a wrong length");
        if (treeSize == 1) {
            return leafHash;
        }
        long leftSize = Long.highestOneBit(treeSize - 1);
        List<byte[]> lowerProof = proof.subList(0, proof.size() - 1);
        return index < leftSize
                ? hashChildren(computeRoot(leafHash, index, leftSize, lowerProof), proof.getLast())
                : hashChildren(
                        proof.getLast(), computeRoot(leafHash, index - leftSize, treeSize - leftSize, lowerProof));
    }
}
