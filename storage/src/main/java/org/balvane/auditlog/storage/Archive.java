package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.format.Bytes;

/** A store of files outside a data directory. Its {@code toString} is its location. Thread-safe. */
public interface Archive extends Closeable {
    /** A listed file. Its {@code version} changes whenever the file is written. */
    record StoredFile(String key, long size, String version) {}

    /** Opens an archive by its location, with this machine's current credentials. */
    interface Opener {
        Archive openArchive(String location) throws IOException;
    }

    /** Reads a local file, which exists only during the call. */
    interface FileUser<T, E extends Exception> {
        T apply(Path path) throws IOException, E;
    }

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

    /** Stores {@code source} atomically and durably. Returns false, and changes nothing, if {@code key} exists. */
    boolean upload(String key, Path source) throws IOException;

    /** Like {@link #upload}, but replaces an existing file. */
    void replaceFile(String key, Path source) throws IOException;

    /** Reads a part of a file, which no cache of this process holds. A part beyond its end is an error, or is returned shorter. */
    Bytes readRange(String key, long offset, int length) throws IOException;

    /** Creates or replaces a file atomically and durably. */
    void writeFile(String key, byte[] content) throws IOException;

    /** Passes a local path with the content of a file to {@code user}: its own, or else that of a temporary copy. */
    <T, E extends Exception> T useFile(String key, FileUser<T, E> user) throws IOException, E;

    /** Reads a whole file without a temporary copy. */
    InputStream openStream(String key) throws IOException;

    /** Makes a file durable, whichever program wrote it. Throws if it does not exist. */
    void syncFile(String key) throws IOException;

    /** Makes the next read of a file come from its device, and not from this machine's memory. */
    default void dropCachedContent(String key) throws IOException {}

    /** Returns whether {@code key} exists and is {@code path} itself under another name. */
    boolean isSameFile(String key, Path path) throws IOException;

    ReadableFile openFile(StoredFile file) throws IOException;

    /** Lists the keys below {@code prefix} that have any stored version, including those that {@link #listFiles} treats as deleted. */
    default List<String> listVersionedKeys(String prefix) throws IOException {
        return listFiles(prefix).stream().map(StoredFile::key).toList();
    }

    /**
     * Deletes the temporary files below {@code prefix} that a killed writer has left. Returns why any had to stay.
     *
     * @param includeUnlocked whether to delete those of earlier releases too, whose writers take no lock and may still run
     */
    default List<String> deleteAbandonedFiles(String prefix, boolean includeUnlocked) throws IOException {
        return List.of();
    }

    /** Returns whether an earlier release has an unfinished upload below {@code prefix}. */
    default boolean hasUnlockedUpload(String prefix) throws IOException {
        return false;
    }

    /** Deletes every stored version of a file. */
    void deleteFile(String key) throws IOException;
}
