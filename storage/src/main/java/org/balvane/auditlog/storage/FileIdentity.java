package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** The file that {@code path} named when it was opened. Writes to a deleted or replaced file succeed, and are lost at the next start. */
record FileIdentity(Path path, Object fileKey) {
    static FileIdentity read(Path path) throws IOException {
        try {
            return new FileIdentity(
                    path, Files.readAttributes(path, BasicFileAttributes.class).fileKey());
        } catch (NoSuchFileException e) {
            throw new IOException(path + " was deleted while the node was running", e);
        }
    }

    void checkUnchanged() throws IOException {
        if (!equals(read(path))) {
            throw new IOException(path + " was replaced while the node was running");
        }
    }
}
