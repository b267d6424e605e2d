package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.jspecify.annotations.Nullable;

/** Migrates the rows of earlier releases. A cursor of release 0.2.0 is deleted in the write that replaces it. */
final class LegacyCursors {
    /** {@code headHash} covers the bytes before {@code offset}, up to 4 KiB. */
    private record Cursor(long offset, long line, Hash headHash) {}

    private final SourceContext context;
    private final FileSource source;
    private final Map<Long, Cursor> cursorsByInode = new HashMap<>();

    private boolean hasMatchedRotations;

    LegacyCursors(SourceContext context, FileSource source) throws InterruptedException {
        this.context = context;
        this.source = source;
        CursorKind.scanPrefix(
                context.spool(),
                new Encoder().writeString(source.name()).toBytes(),
                (name, value) -> cursorsByInode.put(
                        name.readI64(), new Cursor(value.readU64(), value.readU64(), value.readHash())));
        deleteFingerprints();
    }

    /** Releases up to 71dec37a stored a fingerprint of each record, in one row per batch. */
    private void deleteFingerprints() throws InterruptedException {
        Bytes prefix = CursorKind.FINGERPRINTS.startName(source.name()).toBytes();
        SourceBatch batch = new SourceBatch(context, source.name());
        CursorKind.scanPrefix(
                context.spool(),
                prefix,
                (name, _) -> batch.deleteCursor(new Encoder()
                        .writeRaw(prefix)
                        .writeRaw(name.readRaw(name.getRemainingLength()))
                        .toBytes()));
        batch.submit();
    }

    Set<Long> getInodes() {
        return cursorsByInode.keySet();
    }

    /**
     * Must succeed before any cursor is migrated. A cursor whose inode no longer has its content passes to a rotated copy of that content.
     * Returns a problem if other rotated files are older than the upgrade: release 0.2.0 kept no sign of whether it had read them.
     *
     * @param listings oldest first
     * @param files those that have a cursor in the current format
     */
    Optional<String> matchRotations(SourceDirectory directory, List<FileListing> listings, List<FollowedFile> files)
            throws IOException, InterruptedException {
        if (hasMatchedRotations || cursorsByInode.isEmpty() || listings.isEmpty()) {
            return Optional.empty();
        }
        Set<Long> followedInodes =
                files.stream().map(file -> file.getCursor().inode).collect(Collectors.toSet());
        Map<Long, Cursor> orphans = new HashMap<>(cursorsByInode);
        List<FileListing> rotatedFiles = new ArrayList<>();
        for (FileListing listing : listings) {
            if (hasCursor(listing)) {
                orphans.remove(listing.identity().inode());
            } else if (!followedInodes.contains(listing.identity().inode())
                    && listing.size() > 0
                    && directory.isRotatedName(listing.getName())) {
                rotatedFiles.add(listing);
            }
        }
        List<String> unmatchedNames = new ArrayList<>();
        for (FileListing listing : rotatedFiles) {
            Cursor original = findOriginal(listing, orphans.values());
            if (original != null) {
                orphans.values().remove(original);
                copyCursor(original, listing);
            } else if (!listing.isSelected()) {
                unmatchedNames.add(listing.getName());
            }
        }
        hasMatchedRotations = unmatchedNames.isEmpty();
        return hasMatchedRotations
                ? Optional.empty()
                : Optional.of("no file in " + directory.getPath()
                        + " is read, because release 0.2.0 may not have saved " + unmatchedNames
                        + "; move each out of the directory if it is saved, or else 'touch' it");
    }

    boolean hasCursor(FileListing listing) throws IOException {
        if (!cursorsByInode.containsKey(listing.identity().inode()) || !Files.isReadable(listing.path())) {
            return false;
        }
        try (FileContent content = new FileContent(listing, source.format())) {
            return hasCursor(content);
        }
    }

    /** Returns whether records of {@code content} were read under a legacy cursor. */
    private boolean hasCursor(FileContent content) throws IOException {
        Cursor cursor = cursorsByInode.get(content.getIdentity().inode());
        return cursor != null && hasSameHead(content.readRange(0, FileContent.SAMPLE_LENGTH), cursor);
    }

    /** Lets {@code file} inherit what its legacy cursor has read, if it has one. */
    void migrateCursor(FollowedFile file) throws IOException, InterruptedException {
        long inode = file.getCursor().inode;
        Cursor cursor = cursorsByInode.get(inode);
        if (cursor == null) {
            return;
        }
        SourceBatch batch = file.createBatch();
        FileContent content = file.openContent();
        if (hasCursor(content) && hasSameLineCount(content, cursor)) {
            file.getCursor().inheritedEnd = cursor.offset();
            file.getCursor().origin = FileCursor.Origin.OWN;
        } else if (cursor.offset() > 0) {
            batch.addGap(
                    Cause.FILE_REWRITTEN,
                    0,
                    file.getPath() + ": it changed during the upgrade, and is read from its start");
        }
        deleteCursor(batch, inode);
        file.storeCursor(batch).submit();
    }

    /** Deletes the cursors of {@code inodes}, whose files have left the directory, with one gap entry. */
    void deleteMissing(Set<Long> inodes) throws InterruptedException {
        if (!inodes.isEmpty()) {
            SourceBatch batch = new SourceBatch(context, source.name())
                    .addGap(
                            Cause.FILE_MISSING,
                            0,
                            inodes.size() + " files that were followed before the upgrade are gone");
            inodes.forEach(inode -> deleteCursor(batch, inode));
            batch.submit();
        }
    }

    /** Returns the one of {@code cursors} that has read the most of the content of {@code listing}, or null. */
    private @Nullable Cursor findOriginal(FileListing listing, Collection<Cursor> cursors) throws IOException {
        if (!Files.isReadable(listing.path())) {
            return null;
        }
        Cursor original = null;
        try (FileContent content = new FileContent(listing, source.format())) {
            Bytes head = content.readRange(0, FileContent.SAMPLE_LENGTH);
            for (Cursor cursor : cursors) {
                if ((original == null || cursor.offset() > original.offset())
                        && hasSameHead(head, cursor)
                        && hasSameLineCount(content, cursor)) {
                    original = cursor;
                }
            }
        }
        return original;
    }

    private void copyCursor(Cursor cursor, FileListing copy) throws InterruptedException {
        cursorsByInode.put(copy.identity().inode(), cursor);
        new SourceBatch(context, source.name())
                .addGap(
                        Cause.ASSUMED_DUPLICATE,
                        0,
                        copy.path() + ": its first " + cursor.offset()
                                + " bytes were saved from another file before the upgrade")
                .putCursor(
                        encodeName(copy.identity().inode()),
                        new Encoder()
                                .writeI64(cursor.offset())
                                .writeI64(cursor.line())
                                .write(cursor.headHash())
                                .toBytes())
                .submit();
    }

    private void deleteCursor(SourceBatch batch, long inode) {
        cursorsByInode.remove(inode);
        batch.deleteCursor(encodeName(inode));
    }

    private Bytes encodeName(long inode) {
        return new Encoder().writeString(source.name()).writeI64(inode).toBytes();
    }

    private static boolean hasSameHead(Bytes head, Cursor cursor) {
        return cursor.offset() > 0
                && Hash.compute(head.slice(0, (int) Math.min(cursor.offset(), head.length())))
                        .equals(cursor.headHash());
    }

    private static boolean hasSameLineCount(FileContent content, Cursor cursor) throws IOException {
        return content.readSize() >= cursor.offset() && countNewlines(content, cursor.offset()) == cursor.line() - 1;
    }

    private static long countNewlines(FileContent content, long end) throws IOException {
        InputStream input = content.openRange(0, end);
        byte[] buffer = new byte[64 * 1024];
        long newlineCount = 0;
        for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
            for (int i = 0; i < length; i++) {
                newlineCount += buffer[i] == '\n' ? 1 : 0;
            }
        }
        return newlineCount;
    }
}
