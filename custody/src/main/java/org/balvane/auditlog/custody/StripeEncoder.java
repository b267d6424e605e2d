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

/** Codes a stream of content. It hashes every fragment and writes some, stripe by stripe, and holds one stripe in memory. Not thread-safe. */
final class StripeEncoder {
    private final CodeParameters code;
    private final List<Integer> fragmentIndexes;
    private final OutputStream output;
    private final ByteBuffer stripe;
    private final List<MerkleFrontier> fragmentTrees;
    private final List<List<Hash>> cellHashes;
    private int contentLength;

    record Result(
            int contentLength, Hash fragmentRoot, List<RangeSummary.Fragment> fragments, List<Hash> fragmentRoots) {}

    StripeEncoder(CodeParameters code, List<Integer> fragmentIndexes, OutputStream output) {
        this.code = code;
        this.fragmentIndexes = fragmentIndexes;
        this.output = output;
        cellHashes =
                fragmentIndexes.stream().<List<Hash>>map(_ -> new ArrayList<>()).toList();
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
        List<Hash> roots =
                fragmentTrees.stream().map(MerkleFrontier::computeRoot).toList();
        List<RangeSummary.Fragment> fragments = new ArrayList<>();
        for (int index : fragmentIndexes) {
            fragments.add(new RangeSummary.Fragment(index, cellHashes.get(fragments.size())));
        }
        return new Result(contentLength, new MemoryTree(roots).computeRoot(), fragments, roots);
    }

    private void encodeStripe() throws IOException {
        List<Bytes> cells = ReedSolomon.encode(
                Bytes.wrap(stripe.array(), 0, stripe.position()), code.dataCount(), code.getFragmentCount());
        for (int index = 0; index < cells.size(); index++) {
            Bytes cell = cells.get(index);
            Hash hash = MerkleHashes.hashLeaf(cell);
            fragmentTrees.set(index, fragmentTrees.get(index).append(hash.toBytes()));
            int ordinal = fragmentIndexes.indexOf(index);
            if (ordinal >= 0) {
                cellHashes.get(ordinal).add(hash);
                output.write(cell.array(), cell.offset(), cell.length());
            }
        }
        stripe.clear();
    }
}
