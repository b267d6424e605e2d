package org.balvane.auditlog.audit;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.storage.SegmentFile;
import org.jspecify.annotations.Nullable;

/** The verified checkpoint at each height of one shard, on disk. Every comparison between sources goes through it. */
final class CheckpointTable implements Closeable {
    private static final int ROW_LENGTH = Hash.LENGTH + Integer.BYTES;

    private final ScratchFile rows = new ScratchFile(ROW_LENGTH);
    private final List<SegmentFile> sources = new ArrayList<>();

    /** A checkpoint's digest and a segment that holds it. */
    record Row(long height, Hash digest, SegmentFile source) {}

    CheckpointTable() throws IOException {}

    static Hash computeDigest(Checkpoint checkpoint) {
        return Hash.compute(checkpoint.encode());
    }

    /** Returns null if no verified segment covers {@code height}. */
    @Nullable
    Row findRow(long height) throws IOException {
        return readRow(rows.readRows(height, 1), height);
    }

    /** Adds consecutive digests, or changes nothing and returns the first row that contradicts them. */
    @Nullable
    Row addRows(long firstHeight, List<Hash> digests, SegmentFile source) throws IOException {
        Decoder existingRows = rows.readRows(firstHeight, digests.size());
        Encoder newRows = new Encoder();
        for (int i = 0; i < digests.size(); i++) {
            Row existing = readRow(existingRows, firstHeight + i);
            if (existing != null && !existing.digest().equals(digests.get(i))) {
                return existing;
            }
            newRows.write(digests.get(i)).writeU32(sources.size() + 1);
        }
        sources.add(source);
        // The first row is the segment's start state. An existing row is kept, since its source may hold the block.
        int keptCount = findRow(firstHeight) == null ? 0 : 1;
        rows.writeRows(
                firstHeight + keptCount,
                newRows.toBytes().slice(keptCount * ROW_LENGTH, (digests.size() - keptCount) * ROW_LENGTH));
        return null;
    }

    @Override
    public void close() throws IOException {
        rows.close();
    }

    private @Nullable Row readRow(Decoder decoder, long height) {
        Hash digest = decoder.readHash();
        int sourceNumber = decoder.readU32();
        return sourceNumber == 0 ? null : new Row(height, digest, sources.get(sourceNumber - 1));
    }
}
