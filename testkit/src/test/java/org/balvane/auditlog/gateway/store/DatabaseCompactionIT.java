package org.balvane.auditlog.gateway.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ExternalPrograms;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.balvane.auditlog.testkit.faults.disk.DiskImage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

final class DatabaseCompactionIT {
    private static final Bytes VALUE = Bytes.wrap(new byte[256 << 10]);

    /** Eleven full memtables. The tenth makes a compaction of the whole table due, which exceeds the free space. */
    private static final int ROW_COUNT = 11 * 128;

    @Test
    void startsNoCompactionThatWouldFillTheDisk(@TempDir Path root) throws Exception {
        ExternalPrograms.requireCondition(Files.isWritable(Path.of("/dev/loop-control")), "needs loop devices");
        ExternalPrograms.requireProgram("mkfs.ext4", "e2fsprogs");
        // The first database of a process maps the native library from its directory, which could then not be
        // unmounted.
        RocksDB.loadLibrary();
        DiskImage disk = new DiskImage(Files.createDirectories(root.resolve("disk")));
        disk.create(640);
        Path directory = disk.mountPoint().resolve("database");
        try (Database database = new Database(directory, Hash.ZERO)) {
            for (int i = 0; i < ROW_COUNT; i++) {
                Bytes key = computeKey(i);
                database.write(batch -> batch.put(Table.REQUESTS, key, VALUE));
            }
            // Leaves a compaction the time to fail.
            for (int i = 0; i < 100; i++) {
                database.write(batch -> batch.put(Table.CURSORS, computeKey(0), Bytes.wrap(new byte[8192])));
                database.sync();
                Thread.sleep(50);
            }

            assertThat(database.find(Table.REQUESTS, computeKey(0))).isEqualTo(VALUE);
            assertThat(Files.readString(directory.resolve("LOG"))).doesNotContain("No space left");
        } finally {
            disk.convertToDirectory();
        }
    }

    private static Bytes computeKey(int number) {
        return Hash.compute(Bytes.fromUtf8("row " + number)).toBytes();
    }
}
