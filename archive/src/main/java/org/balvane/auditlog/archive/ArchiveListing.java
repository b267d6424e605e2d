package org.balvane.auditlog.archive;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.TextFiles;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.ColdStorageException;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.IndexFile;
import org.balvane.auditlog.storage.ReadableFile;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentIndex;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.storage.SegmentStart;
import org.jspecify.annotations.Nullable;

/** The files of one shard in an archive. docs/archives.md describes them. */
public final class ArchiveListing {
    private static final Pattern MARKER_KEY =
            Pattern.compile("(.*\\.[0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{16})\\.verified");
    private static final Pattern SEGMENT_FILE_KEY =
            Pattern.compile(".*/([0-9-]+)\\.(segment|index|[0-9a-f-]+\\.verified)");
    private static final Pattern EXPIRY_KEY =
            Pattern.compile(".*/[0-9]{12}-([0-9]{1,18})(?:-[0-9]+){2}((?:\\.[0-9]+-[0-9]+)?)\\.expired");
    private static final String MEMBER_SUFFIX = ".member";
    private static final HexFormat HEX = HexFormat.of();

    private final SortedMap<SegmentRange, Archive.StoredFile> segments =
            new TreeMap<>(Comparator.comparingLong(SegmentRange::firstHeight)
                    .thenComparingLong(range -> -range.lastHeight())
                    .thenComparingLong(SegmentRange::firstIndex)
                    .thenComparingLong(SegmentRange::endIndex));
    private final Map<SegmentRange, Archive.StoredFile> indexes = new HashMap<>();
    private final Map<String, Marker> markersByPrefix = new HashMap<>();
    /** The record that reaches furthest, by the part of its file name that identifies the signer. */
    private final Map<String, String> expiryKeysBySigner = new TreeMap<>();

    private final SortedSet<String> memberNames = new TreeSet<>();
    private final Archive archive;
    private final int shard;
    private boolean hasCompleteMemberList;
    private long claimedExpiryHeight;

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

    /**
     * Returns the range under which this archive holds, or should hold, a node's segment of {@code range}. If {@code expiry} ends inside
     * it, that range begins where the archive's unexpired segments do, since only there is the ledger state known.
     */
    public SegmentRange findUnexpiredPart(SegmentRange range, @Nullable Expiry expiry) {
        long expiredHeight = expiry == null ? 0 : expiry.header().height();
        if (range.firstHeight() > expiredHeight || segments.containsKey(range)) {
            return range;
        }
        SegmentRange part = range;
        for (SegmentRange held : segments.keySet()) {
            if (held.firstHeight() > range.firstHeight()
                    && held.firstHeight() <= Math.min(expiredHeight + 1, range.lastHeight())
                    && held.lastHeight() > expiredHeight) {
                part = new SegmentRange(held.firstHeight(), range.lastHeight(), held.firstIndex(), range.endIndex());
                if (segments.containsKey(part)) {
                    break;
                }
            }
        }
        return part;
    }

    /** Writes the {@code part} of {@code source} that {@link #findUnexpiredPart} returned to {@code output}, as an unverified segment. */
    public void writeUnexpiredPart(SegmentFile source, SegmentRange part, Path output) throws IOException {
        SegmentRange held = segments.keySet().stream()
                .filter(range -> range.firstHeight() == part.firstHeight())
                .findFirst()
                .orElseThrow();
        // An index begins with its segment's START record, and is not in cold storage.
        Archive.StoredFile file =
                readIndexedEnd(SegmentStart.read(source.path()).origin(), held) != null
                        ? indexes.get(held)
                        : segments.get(held);
        try (ReadableFile input = archive.openFile(Objects.requireNonNull(file))) {
            SegmentFiles.copyTail(source.path(), SegmentStart.read(input), output);
        }
    }

    /** Returns null unless the present version of the segment was verified. */
    public @Nullable Marker findMarker(SegmentRange range) {
        Archive.StoredFile segment = segments.get(range);
        return segment == null ? null : markersByPrefix.get(getMarkerPrefix(segment));
    }

    /** Makes later runs verify a segment again. It fills the marker, because a deletion may not be permitted. */
    public void revokeMarker(SegmentRange range) throws IOException {
        Marker marker = findMarker(range);
        if (marker != null) {
            archive.writeFile(
                    marker.getKey(Objects.requireNonNull(segments.get(range))),
                    "revoked\n".getBytes(StandardCharsets.UTF_8));
        }
    }

    /** Returns the ranges that have an index and no segment. */
    List<SegmentRange> listLostSegments() {
        return indexes.keySet().stream()
                .filter(range -> !segments.containsKey(range))
                .sorted(segments.comparator())
                .toList();
    }

    /** Reads and verifies each signer's furthest expiry record, and returns them by height and then by the signer's epoch. */
    public List<Expiry> readExpiries(ConfigurationChain genesis) throws IOException, VerificationException {
        List<Expiry> records = new ArrayList<>();
        for (String key : expiryKeysBySigner.values()) {
            try {
                Expiry expiry = archive.useFile(key, path -> Expiry.verify(TextFiles.read(path), genesis));
                if (expiry.header().origin().shard() != shard) {
                    throw new VerificationException(
                            "the record is of shard " + expiry.header().origin().shard());
                }
                records.add(expiry);
            } catch (VerificationException e) {
                throw new VerificationException(key + " in " + archive + ": " + e.getMessage(), e);
            }
        }
        records.sort(Comparator.comparingLong((Expiry expiry) -> expiry.header().height())
                .thenComparingInt(Expiry::signerEpoch));
        return records;
    }

    /** Returns the greatest height in the name of an expiry record, which nothing has verified, or 0. */
    public long getClaimedExpiryHeight() {
        return claimedExpiryHeight;
    }

    /** Returns the names of the members whose nodes archive this shard here. */
    public SortedSet<String> getMemberNames() {
        return Collections.unmodifiableSortedSet(memberNames);
    }

    /** Returns the common prefix of the empty files that name those members. */
    private static String getMemberPrefix(int shard) {
        return Archive.getPrefix(shard) + "members/";
    }

    /** Records that the member {@code name} relies on this archive, so that no other member's expiry deletes its copies. */
    public void registerMember(String name) throws IOException {
        if (!memberNames.contains(name)) {
            archive.writeFile(getMemberPrefix(shard) + name + MEMBER_SUFFIX, new byte[0]);
            memberNames.add(name);
        }
    }

    public boolean hasCompleteMemberList() {
        return hasCompleteMemberList;
    }

    /** Returns the key of the empty file which says that every member that uses the archive has registered. */
    public String getCompleteMemberListKey() {
        return getMemberPrefix(shard) + "complete";
    }

    /** Does nothing unless the archive is new: earlier releases use it without registering. */
    public void markMemberListComplete() throws IOException {
        if (!hasCompleteMemberList && segments.isEmpty() && !archive.hasUnlockedUpload(Archive.getPrefix(shard))) {
            archive.writeFile(getCompleteMemberListKey(), new byte[0]);
            hasCompleteMemberList = true;
        }
    }

    /** Adds the members that have registered since the listing was read. */
    public void reloadMembers() throws IOException {
        archive.listFiles(getMemberPrefix(shard)).forEach(this::addFile);
    }

    /**
     * Returns the keys of the segments, indexes and markers that {@code expiry} covers, with their ranges, in the order of deletion:
     * oldest first, and each segment before its other files, so that one whose deletion is refused keeps them.
     */
    public SequencedMap<String, SegmentRange> listExpiredKeys(Expiry expiry) throws IOException {
        SortedMap<SegmentRange, List<String>> keysByRange = new TreeMap<>(segments.comparator());
        for (String key : archive.listVersionedKeys(Archive.getPrefix(shard))) {
            Matcher file = SEGMENT_FILE_KEY.matcher(key);
            SegmentRange range = file.matches() ? SegmentRange.parse(file.group(1) + ".segment") : null;
            if (range != null && expiry.covers(range)) {
                List<String> keys = keysByRange.computeIfAbsent(range, _ -> new ArrayList<>());
                keys.add(key.endsWith(".segment") ? 0 : keys.size(), key);
            }
        }
        SequencedMap<String, SegmentRange> rangesByKey = new LinkedHashMap<>();
        keysByRange.forEach((range, keys) -> keys.forEach(key -> rangesByKey.put(key, range)));
        return rangesByKey;
    }

    /** Returns the unverified header that ends a segment by its index, or null if it has no readable index of {@code origin}. */
    public @Nullable BlockHeader readIndexedEnd(Origin origin, SegmentRange range) {
        return queryIndex(origin, range, index -> index.end().header());
    }

    /** Returns whether a segment has a readable index that holds {@code header}, whose height must lie in {@code range}. */
    public boolean isHeaderIndexed(SegmentRange range, BlockHeader header) {
        return queryIndex(header.origin(), range, index -> {
                    index.checkHeader(header.height(), header);
                    return header;
                })
                != null;
    }

    /** Returns whether there are segments, and all of them start with another origin than {@code origin}. */
    public boolean isForeignTo(Origin origin) throws IOException {
        for (Map.Entry<SegmentRange, Archive.StoredFile> segment : segments.entrySet()) {
            try (ReadableFile input = archive.openFile(indexes.getOrDefault(segment.getKey(), segment.getValue()))) {
                if (SegmentStart.read(input).origin().equals(origin)) {
                    return false;
                }
            } catch (FormatException | ColdStorageException _) {
                // The verification of that segment reports it.
                return false;
            }
        }
        return !segments.isEmpty();
    }

    private @Nullable BlockHeader queryIndex(
            Origin origin, SegmentRange range, Function<SegmentIndex, BlockHeader> query) {
        Archive.StoredFile file = indexes.get(range);
        try {
            return file == null
                    ? null
                    : query.apply(IndexFile.open(Path.of(file.key()), () -> archive.openFile(file), origin, range));
        } catch (IndexFile.DamagedIndexException | FormatException _) {
            return null;
        }
    }

    private void addFile(Archive.StoredFile file) {
        String key = file.key();
        SegmentRange range = SegmentRange.parse(key.substring(key.lastIndexOf('/') + 1));
        Matcher marker = MARKER_KEY.matcher(key);
        Matcher expiry = EXPIRY_KEY.matcher(key);
        if (range != null && key.equals(Archive.getKey(shard, range))) {
            segments.put(range, file);
        } else if (range != null && key.equals(Archive.getIndexKey(shard, range))) {
            indexes.put(range, file);
        } else if (expiry.matches()) {
            claimedExpiryHeight = Math.max(claimedExpiryHeight, Long.parseLong(expiry.group(1)));
            expiryKeysBySigner.merge(expiry.group(2), key, BinaryOperator.maxBy(Comparator.<String>naturalOrder()));
        } else if (key.startsWith(getMemberPrefix(shard)) && key.endsWith(MEMBER_SUFFIX)) {
            memberNames.add(key.substring(getMemberPrefix(shard).length(), key.length() - MEMBER_SUFFIX.length()));
        } else if (key.equals(getCompleteMemberListKey())) {
            hasCompleteMemberList = true;
        } else if (marker.matches() && file.size() == 0) {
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
