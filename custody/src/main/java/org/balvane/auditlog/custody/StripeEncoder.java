package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.HashBatch;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.storage.HistoryMaintenance;

/** Codes a stream of content. It hashes every fragment and writes some, stripe by stripe, and holds one stripe in memory. Not thread-safe. */
final class StripeEncoder {
    private final CodeParameters code;
    private final List<Integer> fragmentIndexes;
    private final OutputStream output;
    private final HistoryMaintenance.Throttle throttle;
    private final ByteBuffer stripe;
    private final List<Encoder> cellHashes;

    /**
     * Cells wait here until they fill the lanes of a {@link HashBatch}, which a stripe's cells rarely do exactly. Unlike all of those,
     * they also fit in the processor's cache. Each follows a zero byte, which makes it a Merkle leaf.
     */
    private final byte[][] leaves = new byte[HashBatch.LANE_COUNT][1 + CodeParameters.CELL_BYTES];

    private final List<QueuedCell> queuedCells = new ArrayList<>();
    private final byte[] leafHashes = new byte[leaves.length * Hash.LENGTH];
    private int contentLength;

    private record QueuedCell(int fragmentIndex, Bytes leaf) {}

    record Result(
            int contentLength, Hash fragmentRoot, List<RangeSummary.Fragment> fragments, List<Hash> fragmentRoots) {}

    StripeEncoder(
            CodeParameters code,
            List<Integer> fragmentIndexes,
            OutputStream output,
            HistoryMaintenance.Throttle throttle) {
        this.code = code;
        this.fragmentIndexes = fragmentIndexes;
        this.output = output;
        this.throttle = throttle;
        stripe = ByteBuffer.allocate(code.getStripeBytes());
        cellHashes =
                Stream.generate(Encoder::new).limit(code.getFragmentCount()).toList();
    }

    void append(Bytes content) throws IOException, InterruptedException {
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

    Result finish() throws IOException, InterruptedException {
        if (stripe.position() > 0) {
            encodeStripe();
        }
        hashQueuedCells(new HashBatch(queuedCells.size(), (long) queuedCells.size() * CodeParameters.CELL_BYTES));
        List<Hash> roots = cellHashes.stream()
                .map(hashes -> MerkleFrontier.EMPTY.append(hashes.toBytes()).computeRoot())
                .toList();
        List<RangeSummary.Fragment> fragments = new ArrayList<>();
        for (int index : fragmentIndexes) {
            Bytes hashes = cellHashes.get(index).toBytes();
            fragments.add(new RangeSummary.Fragment(
                    index,
                    IntStream.range(0, hashes.length() / Hash.LENGTH)
                            .mapToObj(cell -> Hash.fromBytes(hashes.slice(cell * Hash.LENGTH, Hash.LENGTH)))
                            .toList()));
        }
        return new Result(contentLength, new MemoryTree(roots).computeRoot(), fragments, roots);
    }

    private void encodeStripe() throws IOException, InterruptedException {
        int cellLength = ReedSolomon.getChunkLength(stripe.position(), code.dataCount());
        Arrays.fill(stripe.array(), stripe.position(), code.dataCount() * cellLength, (byte) 0);
        Bytes[] dataCells = new Bytes[code.dataCount()];
        Arrays.setAll(dataCells, index -> Bytes.wrap(stripe.array(), index * cellLength, cellLength));
        HashBatch batch = HashBatch.createForFullLanes((long) code.getFragmentCount() * cellLength);
        for (int firstIndex = 0; firstIndex < code.getFragmentCount(); ) {
            Bytes[] cells =
                    new Bytes[Math.min(leaves.length - queuedCells.size(), code.getFragmentCount() - firstIndex)];
            Arrays.setAll(cells, row -> Bytes.wrap(leaves[queuedCells.size() + row], 1, cellLength));
            ReedSolomon.computeChunks(dataCells, firstIndex, cells);
            for (Bytes cell : cells) {
                if (fragmentIndexes.contains(firstIndex)) {
                    output.write(cell.array(), cell.offset(), cell.length());
                }
                queuedCells.add(new QueuedCell(firstIndex++, Bytes.wrap(cell.array(), 0, 1 + cellLength)));
            }
            if (queuedCells.size() == leaves.length) {
                hashQueuedCells(batch);
            }
        }
        throttle.acquire(stripe.position());
        stripe.clear();
    }

    private void hashQueuedCells(HashBatch batch) {
        for (int row = 0; row < queuedCells.size(); row++) {
            batch.addMessage(queuedCells.get(row).leaf(), leafHashes, row * Hash.LENGTH);
        }
        batch.flush();
        for (int row = 0; row < queuedCells.size(); row++) {
            cellHashes
                    .get(queuedCells.get(row).fragmentIndex())
                    .writeRaw(Bytes.wrap(leafHashes, row * Hash.LENGTH, Hash.LENGTH));
        }
        queuedCells.clear();
    }
}
