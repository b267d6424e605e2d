package org.balvane.auditlog.format;

import java.util.List;

/** The blocks from {@code firstHeight} to {@code lastHeight}, inclusive, with the leaves from {@code firstIndex} to {@code endIndex}, exclusive. */
public record LogSpan(long firstHeight, long lastHeight, long firstIndex, long endIndex) implements Encodable {
    public static LogSpan readFrom(Decoder decoder) {
        return new LogSpan(decoder.readU64(), decoder.readU64(), decoder.readU64(), decoder.readU64());
    }

    public boolean containsHeight(long height) {
        return overlapsHeights(height, height);
    }

    public boolean overlapsHeights(long otherFirstHeight, long otherLastHeight) {
        return otherLastHeight >= firstHeight && otherFirstHeight <= lastHeight;
    }

    /** Returns the lowest height from {@code height} on that none of the ascending {@code spans} has. */
    public static long skipHeights(List<LogSpan> spans, long height) {
        long next = height;
        for (LogSpan span : spans) {
            next = span.containsHeight(next) ? span.lastHeight + 1 : next;
        }
        return next;
    }

    /** Returns the span from the start of this one to the end of {@code later}. */
    public LogSpan extendTo(LogSpan later) {
        return new LogSpan(firstHeight, later.lastHeight, firstIndex, later.endIndex);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(firstHeight).writeI64(lastHeight).writeI64(firstIndex).writeI64(endIndex);
    }

    @Override
    public String toString() {
        return "heights " + firstHeight + " to " + lastHeight + " ("
                + (endIndex == firstIndex ? "no entry" : "indexes " + firstIndex + " to " + (endIndex - 1)) + ")";
    }
}
