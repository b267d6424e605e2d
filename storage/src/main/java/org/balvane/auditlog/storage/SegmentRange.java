package org.balvane.auditlog.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The content of a sealed segment, which is also its file name: the blocks from {@code firstHeight} to
 * {@code lastHeight}, inclusive, and the leaves from {@code firstIndex} to {@code endIndex}, exclusive.
 */
public record SegmentRange(long firstHeight, long lastHeight, long firstIndex, long endIndex) {
    /** The empty range at genesis. */
    public static final SegmentRange EMPTY = new SegmentRange(1, 0, 0, 0);

    private static final Pattern FILE_NAME = Pattern.compile(
            "([0-9]{12,18})-([0-9]{12,18})-([0-9]{15,18})-([0-9]{15,18})\\.(segment|index|pruned|headers|expired)");

    /** Bounds the size of a directory listing. */
    private static final int BUCKET_HEIGHT_BITS = 18;

    static @Nullable SegmentRange parse(Path file) {
        return parse(String.valueOf(file.getFileName()));
    }

    /** Returns null if {@code fileName} is not that of a sealed segment or of a file that belongs to one. */
    public static @Nullable SegmentRange parse(String fileName) {
        Matcher matcher = FILE_NAME.matcher(fileName);
        return matcher.matches()
                ? new SegmentRange(
                        Long.parseLong(matcher.group(1)),
                        Long.parseLong(matcher.group(2)),
                        Long.parseLong(matcher.group(3)),
                        Long.parseLong(matcher.group(4)))
                : null;
    }

    /** Returns the parts of this range that none of {@code ranges} holds. */
    public List<SegmentRange> findGaps(Collection<SegmentRange> ranges) {
        List<SegmentRange> gaps = new ArrayList<>();
        long nextHeight = firstHeight;
        long nextIndex = firstIndex;
        for (SegmentRange range : ranges.stream()
                .sorted(Comparator.comparingLong(SegmentRange::firstHeight))
                .toList()) {
            if (range.firstHeight > lastHeight) {
                break;
            }
            if (range.firstHeight > nextHeight) {
                gaps.add(new SegmentRange(nextHeight, range.firstHeight - 1, nextIndex, range.firstIndex));
            }
            if (range.lastHeight >= nextHeight) {
                nextHeight = range.lastHeight + 1;
                nextIndex = range.endIndex;
            }
        }
        if (nextHeight <= lastHeight) {
            gaps.add(new SegmentRange(nextHeight, lastHeight, nextIndex, endIndex));
        }
        return gaps;
    }

    /** Returns this range, extended to the end of the last of {@code ranges}. */
    public SegmentRange extendTo(Collection<SegmentRange> ranges) {
        SegmentRange last =
                ranges.stream().reduce(this, BinaryOperator.maxBy(Comparator.comparingLong(SegmentRange::lastHeight)));
        return new SegmentRange(firstHeight, last.lastHeight, firstIndex, last.endIndex);
    }

    static long getBucket(long height) {
        return height >> BUCKET_HEIGHT_BITS;
    }

    static String getBucketName(long bucket) {
        return String.format(Locale.ROOT, "%07d", bucket);
    }

    /** Returns the segment's path below a data directory's {@code segments} or below a shard of an archive. */
    String getRelativePath() {
        return getRelativePath("segment");
    }

    String getRelativePath(String extension) {
        return getBucketName(getBucket(lastHeight)) + "/" + getFileName(extension);
    }

    public String getFileName(String extension) {
        return String.format(
                Locale.ROOT, "%012d-%012d-%015d-%015d.%s", firstHeight, lastHeight, firstIndex, endIndex, extension);
    }

    public boolean contains(SegmentRange other) {
        return firstHeight <= other.firstHeight && other.lastHeight <= lastHeight;
    }

    @Override
    public String toString() {
        return "heights " + firstHeight + " to " + lastHeight + " (leaves [" + firstIndex + ", " + endIndex + "))";
    }

    /** Returns the fewest of {@code ranges} that together hold this one, in order: itself if it is one, and none if they leave a gap. */
    public List<SegmentRange> findCover(Collection<SegmentRange> ranges) {
        if (ranges.contains(this)) {
            return List.of(this);
        }
        List<SegmentRange> cover = new ArrayList<>();
        for (long height = firstHeight; height <= lastHeight; height = cover.getLast().lastHeight + 1) {
            long nextHeight = height;
            SegmentRange longest = ranges.stream()
                    .filter(range -> range.firstHeight <= nextHeight && nextHeight <= range.lastHeight)
                    .max(Comparator.comparingLong(SegmentRange::lastHeight))
                    .orElse(null);
            if (longest == null) {
                return List.of();
            }
            cover.add(longest);
        }
        return cover;
    }
}
