package org.balvane.auditlog.storage;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.FormatException;

/** Finds segment files without locking or modifying anything. */
public final class SegmentFiles {
    private static final int SCAN_BUFFER_BYTES = 64 * 1024;

    private SegmentFiles() {}

    /**
     * Lists the segments of one shard by first height. They may overlap or leave gaps.
     *
     * @param path a data directory, any directory with sealed segments below it, or one sealed segment
     */
    public static List<SegmentFile> list(Path path) throws IOException {
        List<SegmentFile> files = new ArrayList<>();
        DataLayout layout = new DataLayout(path);
        if (Files.isDirectory(path)) {
            VoteFile.Content votes = VoteFile.read(layout.getVoteFile());
            NavigableMap<Long, Path> openSegments = layout.listOpenSegments();
            for (Map.Entry<Long, Path> open : openSegments.entrySet()) {
                boolean newest = open.getKey().equals(openSegments.lastKey());
                long syncedLength = newest ? votes.getSyncedLength(open.getKey(), open.getValue()) : 0;
                files.add(new SegmentFile(open.getValue(), open.getKey() + 1, null, syncedLength));
            }
        }
        for (Path file : findFiles(path, ".segment")) {
            SegmentRange range = SegmentRange.parse(file);
            if (range != null) {
                try {
                    files.add(SegmentFile.ofSealed(file, range));
                } catch (NoSuchFileException _) {
                    // It has been pruned, expired or replaced since the listing.
                }
            }
        }
        files.sort(Comparator.comparingLong(SegmentFile::firstHeight));
        return files;
    }

    /** Derives the index of the sealed {@code segment}; throws {@link FormatException} if that is damaged. */
    public static byte[] buildIndex(Path segment, SegmentRange range) throws IOException {
        try (ReadableFile input = ReadableFile.open(segment)) {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            SegmentScan scan = new SegmentScan(input, Long.MAX_VALUE);
            IndexFile.write(
                    bytes -> output.write(bytes.array(), bytes.offset(), bytes.length()),
                    scan.getStart(),
                    scan.buildSealedIndex(range));
            return output.toByteArray();
        }
    }

    /** Writes a segment of {@code start} and those blocks and checkpoints of the sealed {@code source} that follow it. */
    public static void copyTail(Path source, SegmentStart start, Path target) throws IOException {
        try (ReadableFile input = ReadableFile.open(source);
                OutputStream stream = new BufferedOutputStream(Files.newOutputStream(target))) {
            RecordOutput output = bytes -> stream.write(bytes.array(), bytes.offset(), bytes.length());
            output.append(start.toRecord());
            for (long offset = 0; offset < input.getSize(); ) {
                DiskRecord.Frame frame = DiskRecord.Frame.read(input, offset);
                long height = switch (frame.type()) {
                    case BLOCK -> BlockRecord.readHeader(input, frame).height();
                    case CHECKPOINT ->
                        frame.decodeBody(input, frame.type(), CertifiedHeader::readFrom)
                                .header()
                                .height();
                    default -> 0;
                };
                if (height > start.getHeight()) {
                    output.append(new DiskRecord(frame.type(), List.of(frame.readBody(input))));
                }
                offset = frame.getEndOffset();
            }
        }
    }

    /** Reads a sealed segment of {@code size} bytes; throws {@link FormatException} at the first record with a wrong checksum. */
    public static void checkChecksums(InputStream content, long size) throws IOException {
        ReadableFile input = new SequentialFile(new BufferedInputStream(content), size);
        byte[] buffer = new byte[SCAN_BUFFER_BYTES];
        for (long offset = 0; offset < size; ) {
            DiskRecord.Frame frame = DiskRecord.Frame.read(input, offset);
            frame.scanBody(input, buffer);
            offset = frame.getEndOffset();
        }
    }

    public static boolean isDataDirectory(Path directory) throws IOException {
        DataLayout layout = new DataLayout(directory);
        return Files.isRegularFile(layout.getVoteFile())
                || !layout.listOpenSegments().isEmpty();
    }

    /** Returns the subdirectories of a data directory that its node manages. {@link #list} finds all of the log in them. */
    public static List<Path> listNodeDirectories(Path dataDirectory) {
        DataLayout layout = new DataLayout(dataDirectory);
        return List.of(
                layout.getSegmentDirectory(),
                layout.getTemporaryDirectory(),
                layout.getDamagedDirectory(),
                layout.getRetainedDirectory(),
                dataDirectory.resolve(LostBranchFiles.DIRECTORY_NAME));
    }

    /** Lists the ranges that were pruned from a data directory, by first height. */
    public static List<SegmentRange> listPruned(Path dataDirectory) throws IOException {
        return findFiles(dataDirectory, ".pruned").stream()
                .map(SegmentRange::parse)
                .filter(Objects::nonNull)
                .toList();
    }

    public static List<Path> listExpiryRecords(Path dataDirectory) throws IOException {
        return new DataLayout(dataDirectory).listExpiryRecords();
    }

    /** Such a link is no deleted file: it may lead to segments on a volume that is not mounted. */
    static FileSystemException createDanglingLinkException(Path link) {
        return new FileSystemException(link.toString(), null, "the target of this symbolic link is missing");
    }

    private static List<Path> findFiles(Path root, String suffix) throws IOException {
        // The rest of a data directory holds temporary files, and damaged ones that were replaced.
        Path searched =
                Files.isDirectory(root) && isDataDirectory(root) ? new DataLayout(root).getSegmentDirectory() : root;
        if (!searched.equals(root) && Files.notExists(searched)) {
            return List.of();
        }
        List<Path> paths = new ArrayList<>();
        new ChangingTreeVisitor() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (attributes.isSymbolicLink()) {
                    throw createDanglingLinkException(file);
                }
                if (file.toString().endsWith(suffix)) {
                    paths.add(file);
                }
                return FileVisitResult.CONTINUE;
            }
        }.walkTree(searched);
        Collections.sort(paths);
        return paths;
    }
}
