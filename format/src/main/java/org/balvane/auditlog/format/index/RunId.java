package org.balvane.auditlog.format.index;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;

/** The entries of one run of the lookup index: {@code 1,024 * 16^level} of them, from a multiple of that number. */
public record RunId(int level, long firstIndex) implements Encodable {
    public static final int MIN_ENTRY_COUNT = 1024;
    public static final int CHILD_COUNT = 16;

    /** The offsets of a higher level would not fit in a posting. */
    public static final int MAX_LEVEL = 5;

    public RunId {
        FormatException.checkRange("run level", level, 0, MAX_LEVEL);
        if (firstIndex < 0 || firstIndex > Long.MAX_VALUE / 2 || firstIndex % computeEntryCount(level) != 0) {
            throw new FormatException("a run of level " + level + " starts at index " + firstIndex
                    + "; expected a multiple of " + computeEntryCount(level));
        }
    }

    /** Returns the run of {@code level} that holds {@code index}. */
    public static RunId findEnclosing(int level, long index) {
        return new RunId(level, index - index % computeEntryCount(level));
    }

    public static RunId readFrom(Decoder decoder) {
        return new RunId(decoder.readU8(), decoder.readU64());
    }

    public int getEntryCount() {
        return computeEntryCount(level);
    }

    public long getEndIndex() {
        return firstIndex + getEntryCount();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(level).writeI64(firstIndex);
    }

    @Override
    public String toString() {
        return "the index run from " + firstIndex + " to " + getEndIndex();
    }

    private static int computeEntryCount(int level) {
        return MIN_ENTRY_COUNT << (Integer.numberOfTrailingZeros(CHILD_COUNT) * level);
    }
}
