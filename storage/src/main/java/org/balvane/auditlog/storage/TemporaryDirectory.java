package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A directory that is deleted with its files when it is closed. */
public record TemporaryDirectory(Path path) implements Closeable {
    public static TemporaryDirectory create() throws IOException {
        return new TemporaryDirectory(Files.createTempDirectory("auditlog-archive"));
    }

    @Override
    public void close() throws IOException {
        for (Path file : Disk.list(path)) {
            Files.delete(file);
        }
        Files.delete(path);
    }
}
