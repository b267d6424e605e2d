package org.balvane.auditlog.format.history;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;

/**
 * A run of committed blocks that is certified as a unit: the heights from {@code firstHeight} to {@code lastHeight},
 * inclusive, with the leaves from {@code firstIndex} to {@code endIndex}, exclusive.
 *
 * @param timeMillis the log time of the last block
 * @param headerHash the hash of the last block's header
 * @param keyRoot the root of the range's {@link KeyIndex}
 */
public record RangeDescriptor(
        long number,
        long firstHeight,
        long lastHeight,
        long firstIndex,
        long endIndex,
        long timeMillis,
        Hash headerHash,
        Hash keyRoot)
        implements Encodable {
    public static final int LENGTH = 6 * Long.BYTES + 2 * Hash.LENGTH;
    public static final int MAX_BLOCK_COUNT = 8192;

    public RangeDescriptor {
        FormatException.checkRange("the range's block count", lastHeight - firstHeight + 1, 1, MAX_BLOCK_COUNT);
        FormatException.checkRange("the range's entry count", endIndex - firstIndex, 0, KeyIndex.MAX_ENTRY_COUNT);
    }

    public static RangeDescriptor readFrom(Decoder decoder) {
        return new RangeDescriptor(
                decoder.readU64(),
                decoder.readU64(),
                decoder.readU64(),
                decoder.readU64(),
                decoder.readU64(),
                decoder.readU64(),
                decoder.readHash(),
                decoder.readHash());
    }

    public int getEntryCount() {
        return (int) (endIndex - firstIndex);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(number)
                .writeI64(firstHeight)
                .writeI64(lastHeight)
                .writeI64(firstIndex)
                .writeI64(endIndex)
                .writeI64(timeMillis)
                .write(headerHash)
                .write(keyRoot);
    }

    @Override
    public String toString() {
        return "range " + number + " (heights " + firstHeight + " to " + lastHeight + ")";
    }
}
