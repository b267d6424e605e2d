package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Leaves writes in the page cache, for tests that open thousands of stores. */
class CachedDisk extends Disk {
    @Override
    FileChannel openDirect(Path path) throws IOException {
        return open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    @Override
    public void sync(FileChannel channel) throws IOException {}

    @Override
    public void syncDirectory(Path directory) throws IOException {}
}
