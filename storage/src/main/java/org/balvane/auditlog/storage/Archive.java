package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A store of sealed segments outside a data directory. Its {@code toString} is its location. */
public interface Archive extends Closeable {
    /** Returns the common prefix of a shard's keys. */
    static String getPrefix(int shard) {
        return "shards/" + shard + "/";
    }

    static String getKey(int shard, SegmentRange range) {
        return getPrefix(shard) + range.getRelativePath();
    }

    List<SegmentRange> list(int shard) throws IOException;

    /** Stores {@code source} atomically and durably. */
    void upload(int shard, SegmentRange range, Path source) throws IOException;

    /** Copies a segment to the new file {@code target}. */
    void download(int shard, SegmentRange range, Path target) throws IOException;
}
