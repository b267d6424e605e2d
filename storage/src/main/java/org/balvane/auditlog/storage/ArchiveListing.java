package org.balvane.auditlog.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.TextFiles;
import org.jspecify.annotations.Nullable;

/** The files of one shard in an archive. docs/storage.md describes them. */
public final class ArchiveListing {
    private static final Pattern MARKER_KEY =
            Pattern.compile("(.*\\.[0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{16})\\.verified");
    private static final HexFormat HEX = HexFormat.of();

    private final SortedMap<SegmentRange, Archive.StoredFile> segments =
            new TreeMap<>(Comparator.comparingLong(SegmentRange::firstHeight)
                    .thenComparingLong(range -> -range.lastHeight())
                    .thenComparingLong(SegmentRange::firstIndex)
                    .thenComparingLong(SegmentRange::endIndex));
    private final Map<SegmentRange, Archive.StoredFile> indexes = new HashMap<>();
    private final Map<String, Marker> markersByPrefix = new HashMap<>();
    private final List<String> markerKeys = new ArrayList<>();
    private final NavigableMap<Long, Archive.StoredFile> expiryRecords = new TreeMap<>();
    private final Archive archive;
    private final int shard;

    /**
     * The name of an empty file, which records that one version of a segment was read back and verified.
     *
     * @param startDigest identifies the checkpoint before the segment's first block
     * @param endDigest identifies its last checkpoint
     */
    public record Marker(long startDigest, long endDigest) {
        public String getKey(Archive.StoredFile segment) {
            return getMarkerPrefix(segment) + "-" + HEX.toHexDigits(startDigest) + "-" + HEX.toHexDigits(endDigest)
                    + ".verified";
        }
    }

    private ArchiveListing(Archive archive, int shard) {
        this.archive = archive;
        this.shard = shard;
    }

    public static ArchiveListing read(Archive archive, int shard) throws IOException {
        ArchiveListing listing = new ArchiveListing(archive, shard);
        for (Archive.StoredFile file : archive.listFiles(Archive.getPrefix(shard))) {
            listing.addFile(file);
        }
        return listing;
    }

    /** Returns the segments by first height, the longest first. They may overlap or leave gaps. */
    public List<SegmentRange> listSegments() {
        return List.copyOf(segments.keySet());
    }

    /** Returns the log from genesis to the last segment or index. An index is stored after its segment, so it shows a lost one. */
    public SegmentRange getExpectedRange() {
        return SegmentRange.EMPTY.extendTo(listSegments()).extendTo(List.copyOf(indexes.keySet()));
    }

    public Archive.@Nullable StoredFile findSegment(SegmentRange range) {
        return segments.get(range);
    }

    public Archive.@Nullable StoredFile findIndex(SegmentRange range) {
        return indexes.get(range);
    }

    /** Returns null unless the present version of the segment was verified. */
    public @Nullable Marker findMarker(SegmentRange range) {
        Archive.StoredFile segment = segments.get(range);
        return segment == null ? null : markersByPrefix.get(getMarkerPrefix(segment));
    }

    /** Reads and verifies the expiry record that reaches furthest, if there is one. */
    public @Nullable Expiry readExpiry(ConfigurationChain genesis) throws IOException, VerificationException {
        if (expiryRecords.isEmpty()) {
            return null;
        }
        String key = expiryRecords.lastEntry().getValue().key();
        try (TemporaryDirectory directory = TemporaryDirectory.create()) {
            Expiry expiry = Expiry.verify(
                    TextFiles.read(archive.fetchFile(key, directory.path().resolve("record"))), genesis);
            if (expiry.header().origin().shard() != shard) {
                throw new VerificationException(
                        "the record is of shard " + expiry.header().origin().shard());
            }
            return expiry;
        } catch (VerificationException e) {
            throw new VerificationException(key + " in " + archive + ": " + e.getMessage(), e);
        }
    }

    /** Returns the segments, indexes and markers that {@code expiry} covers, oldest first. */
    public List<String> listExpiredKeys(Expiry expiry) {
        return Stream.concat(
                        Stream.concat(segments.values().stream(), indexes.values().stream())
                                .map(Archive.StoredFile::key),
                        markerKeys.stream())
                .filter(key -> {
                    int nameStart = key.lastIndexOf('/') + 1;
                    SegmentRange range =
                            SegmentRange.parse(key.substring(nameStart, key.indexOf('.', nameStart)) + ".segment");
                    return range != null && expiry.covers(range);
                })
                .sorted()
                .toList();
    }

    private void addFile(Archive.StoredFile file) {
        String key = file.key();
        SegmentRange range = SegmentRange.parse(key.substring(key.lastIndexOf('/') + 1));
        Matcher marker = MARKER_KEY.matcher(key);
        if (range != null && key.equals(Archive.getKey(shard, range))) {
            segments.put(range, file);
        } else if (range != null && key.equals(Archive.getIndexKey(shard, range))) {
            indexes.put(range, file);
        } else if (range != null && Expiry.isRecord(key)) {
            expiryRecords.put(range.lastHeight(), file);
        } else if (marker.matches()) {
            markerKeys.add(key);
            markersByPrefix.put(
                    marker.group(1),
                    new Marker(
                            HexFormat.fromHexDigitsToLong(marker.group(2)),
                            HexFormat.fromHexDigitsToLong(marker.group(3))));
        }
    }

    private static String getMarkerPrefix(Archive.StoredFile segment) {
        return segment.key().substring(0, segment.key().lastIndexOf('.') + 1)
                + HEX.toHexDigits(
                        Hash.compute(Bytes.fromUtf8(segment.version())).word0());
    }
}
