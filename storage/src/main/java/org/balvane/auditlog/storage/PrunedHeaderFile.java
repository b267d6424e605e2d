package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.SignedHeader;

/** The signed headers of a pruned segment, which can still prove an equivocation: one record per height, in slots of equal length. */
final class PrunedHeaderFile {
    private PrunedHeaderFile() {}

    /** Returns the file's content for the verified {@code segment}. */
    static Bytes encodeHeaders(Path segment, SegmentRange range) throws IOException {
        List<Bytes> headers = new ArrayList<>();
        try (ReadableFile input = ReadableFile.open(segment)) {
            SegmentScan scan = new SegmentScan(input, Long.MAX_VALUE);
            for (long height = range.firstHeight(); height <= range.lastHeight(); height++) {
                SegmentScan.BlockLocation block = scan.findCommittedBlock(height);
                if (block == null) {
                    throw new FormatException(segment + " lacks the block at height " + height);
                }
                headers.add(BlockRecord.readSignedHeader(input, block.frame()).encode());
            }
        }

        int slotBytes = DiskRecord.FRAME_BYTES
                + headers.stream().mapToInt(Bytes::length).max().orElse(0);
        ByteBuffer content = ByteBuffer.allocate(Math.multiplyExact(slotBytes, headers.size()));
        for (int slot = 0; slot < headers.size(); slot++) {
            content.position(slot * slotBytes)
                    .put(new DiskRecord(DiskRecord.Type.HEADERS, List.of(headers.get(slot)))
                            .encodeFrame()
                            .asByteBuffer())
                    .put(headers.get(slot).asByteBuffer());
        }
        return Bytes.wrap(content.array());
    }

    /** Throws {@link FormatException} if the slot of {@code height} is damaged. */
    static SignedHeader readHeader(Path file, SegmentRange range, long height) throws IOException {
        try (ReadableFile input = ReadableFile.open(file)) {
            long slotBytes = input.getSize() / (range.lastHeight() - range.firstHeight() + 1);
            SignedHeader signed = DiskRecord.Frame.read(input, (height - range.firstHeight()) * slotBytes)
                    .decodeBody(input, DiskRecord.Type.HEADERS, SignedHeader::readFrom);
            if (signed.header().height() != height) {
                throw new FormatException(
                        file + " has height " + signed.header().height() + " in the slot of " + height);
            }
            return signed;
        }
    }
}
