package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;

/** Codes a stream of content. It hashes every fragment and writes one, and holds one stripe in memory. Not thread-safe. */
final class StripeEncoder {
    private final CodeParameters code;
    private final int fragmentIndex;
    private final OutputStream fragment;
    private final ByteBuffer stripe;
    private final List<MerkleFrontier> fragmentTrees;
    private final List<Hash> cellHashes = new ArrayList<>();
    private int contentLength;

    /** @param fragmentProof leads from the root over {@code cellHashes} to {@code fragmentRoot} */
    record Result(int contentLength, Hash fragmentRoot, List<Hash> cellHashes, List<Hash> fragmentProof) {}

    StripeEncoder(CodeParameters code, int fragmentIndex, OutputStream fragment) {
        this.code = code;
        this.fragmentIndex = fragmentIndex;
        this.fragment = fragment;
        stripe = ByteBuffer.allocate(code.getStripeBytes());
        fragmentTrees = new ArrayList<>(Collections.nCopies(code.getFragmentCount(), MerkleFrontier.EMPTY));
    }

    void append(Bytes content) throws IOException {
        contentLength = Math.addExact(contentLength, content.length());
        for (int copied = 0; copied < content.length(); ) {
            int count = Math.min(stripe.remaining(), content.length() - copied);
            stripe.put(content.array(), content.offset() + copied, count);
            copied += count;
            if (!stripe.hasRemaining()) {
                encodeStripe();
            }
        }
    }

    Result finish() throws IOException {
        if (stripe.position() > 0) {
            encodeStripe();
        }
        MemoryTree tree = new MemoryTree(
                fragmentTrees.stream().map(MerkleFrontier::computeRoot).toList());
        return new Result(
                contentLength,
                tree.computeRoot(),
                cellHashes,
                MerkleProofs.buildInclusionProof(tree, fragmentIndex, code.getFragmentCount()));
    }

    private void encodeStripe() throws IOException {
        List<Bytes> cells = ReedSolomon.encode(
                Bytes.wrap(stripe.array(), 0, stripe.position()), code.dataCount(), code.getFragmentCount());
        for (int index = 0; index < cells.size(); index++) {
            Bytes cell = cells.get(index);
            Hash hash = MerkleHashes.hashLeaf(cell);
            fragmentTrees.set(index, fragmentTrees.get(index).append(hash.toBytes()));
            if (index == fragmentIndex) {
                cellHashes.add(hash);
                fragment.write(cell.array(), cell.offset(), cell.length());
            }
        }
        stripe.clear();
    }
}
