package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.store.Spool;

/** Migrates the cursors of release 0.2.0, which have no fingerprints. Each is deleted in the write that replaces it. */
final class LegacyCursors {
    /** {@code headHash} covers the bytes before {@code offset}, up to 4 KiB. */
    private record Cursor(long offset, long line, Hash headHash) {}

    private final String source;
    private final Map<Long, Cursor> cursorsByInode = new HashMap<>();

    LegacyCursors(Spool spool, String source) {
        this.source = source;
        CursorKind.scanPrefix(
                spool,
                new Encoder().writeString(source).toBytes(),
                (name, value) -> cursorsByInode.put(
                        name.readI64(), new Cursor(value.readU64(), value.readU64(), value.readHash())));
    }

    Set<Long> getInodes() {
        return cursorsByInode.keySet();
    }

    /** Returns whether records of {@code content} were read under a legacy cursor. */
    boolean hasCursor(FileContent content) throws IOException {
        Cursor cursor = cursorsByInode.get(content.getIdentity().inode());
        return cursor != null
                && cursor.offset() > 0
                && Hash.compute(content.readRange(0, Math.min(cursor.offset(), FileContent.SAMPLE_LENGTH)))
                        .equals(cursor.headHash());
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
        if (hasCursor(content)) {
            if (content.readSize() >= cursor.offset() && countNewlines(content, cursor.offset()) == cursor.line() - 1) {
                file.getCursor().inheritedEnd = cursor.offset();
            } else {
                file.addGap(batch, Cause.FILE_REWRITTEN, "it changed during the upgrade, and is read from its start");
            }
        }
        deleteCursor(batch, inode);
        file.storeCursor(batch).submit();
    }

    void deleteCursor(SourceBatch batch, long inode) {
        cursorsByInode.remove(inode);
        batch.deleteCursor(new Encoder().writeString(source).writeI64(inode).toBytes());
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
