package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.HashBatch;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleFrontier;

/** Codes a stream of content. It hashes every fragment and writes some, stripe by stripe, and holds one stripe in memory. Not thread-safe. */
final class StripeEncoder {
    private final CodeParameters code;
    private final List<Integer> fragmentIndexes;
    private final OutputStream output;
    private final ByteBuffer stripe;
    private final List<MerkleFrontier> fragmentTrees;
    private final List<List<Hash>> cellHashes;

    /** Reused for each stripe. Each cell follows a zero byte, which makes it a Merkle leaf. */
    private final byte[][] leaves;

    private final byte[] leafHashes;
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
        leaves = new byte[code.getFragmentCount()][1 + CodeParameters.CELL_BYTES];
        leafHashes = new byte[leaves.length * Hash.LENGTH];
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
        int cellLength = ReedSolomon.getChunkLength(stripe.position(), code.dataCount());
        Arrays.fill(stripe.array(), stripe.position(), code.dataCount() * cellLength, (byte) 0);
        Bytes[] cells = new Bytes[leaves.length];
        for (int index = 0; index < cells.length; index++) {
            cells[index] = Bytes.wrap(leaves[index], 1, cellLength);
            if (index < code.dataCount()) {
                System.arraycopy(stripe.array(), index * cellLength, leaves[index], 1, cellLength);
            }
        }
        ReedSolomon.computeParity(cells, code.dataCount());
        HashBatch batch = new HashBatch(cells.length, (long) cells.length * (1 + cellLength));
        for (int index = 0; index < cells.length; index++) {
            batch.addMessage(Bytes.wrap(leaves[index], 0, 1 + cellLength), leafHashes, index * Hash.LENGTH);
        }
        batch.flush();
        for (int index = 0; index < cells.length; index++) {
            Bytes cell = cells[index];
            Hash hash = Hash.readFrom(leafHashes, index * Hash.LENGTH);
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
