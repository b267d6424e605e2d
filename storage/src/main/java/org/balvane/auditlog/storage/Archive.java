package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A store of files outside a data directory; {@link ArchiveListing} interprets them. Its {@code toString} is its location. Thread-safe. */
public interface Archive extends Closeable {
    /** A listed file. Its {@code version} changes whenever the file is written. */
    record StoredFile(String key, long size, String version) {}

    /** Returns the common prefix of a shard's keys. */
    static String getPrefix(int shard) {
        return "shards/" + shard + "/";
    }

    static String getKey(int shard, SegmentRange range) {
        return getPrefix(shard) + range.getRelativePath();
    }

    static String getIndexKey(int shard, SegmentRange range) {
        return getPrefix(shard) + range.getRelativePath("index");
    }

    /** Lists the files below a {@code prefix} that ends in a slash. */
    List<StoredFile> listFiles(String prefix) throws IOException;

    /** Returns what {@link #listFiles} would return for one file. */
    StoredFile describeFile(String key) throws IOException;

    /** Stores {@code source} atomically and durably. */
    void upload(String key, Path source) throws IOException;

    /** Copies a file to the new file {@code target}. */
    void download(String key, Path target) throws IOException;

    /** Returns a local path with the content of a file: its own, or else {@code target}, to which it is downloaded. */
    default Path fetchFile(String key, Path target) throws IOException {
        download(key, target);
        return target;
    }

    ReadableFile openFile(StoredFile file) throws IOException;

    void deleteFile(String key) throws IOException;
}
