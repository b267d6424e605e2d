package org.balvane.auditlog.testkit.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Writes file cursors in the format of release 0.2.0. They hold inode numbers, so no stored copy can serve a test. */
final class PreviousStore {
    private PreviousStore() {}

    /** {@code savedTexts} has the ASCII text that was read from each file. */
    static void writeCursors(Path databaseDirectory, String source, Map<Path, String> savedTexts)
            throws IOException, RocksDBException {
        List<byte[]> tableNames;
        try (Options options = new Options()) {
            tableNames = RocksDB.listColumnFamilies(options, databaseDirectory.toString());
        }
        List<ColumnFamilyHandle> tables = new ArrayList<>();
        try (RocksDB database = RocksDB.open(
                databaseDirectory.toString(),
                tableNames.stream().map(ColumnFamilyDescriptor::new).toList(),
                tables)) {
            ColumnFamilyHandle cursors =
                    tables.get(tableNames.stream().map(Bytes::wrap).toList().indexOf(Bytes.fromUtf8("cursors")));
            for (Map.Entry<Path, String> file : savedTexts.entrySet()) {
                String text = file.getValue();
                Encoder name = new Encoder().writeString(source).writeI64((Long)
                        Files.getAttribute(file.getKey(), "unix:ino"));
                Encoder cursor = new Encoder()
                        .writeI64(text.length())
                        .writeI64(1
                                + text.chars()
                                        .filter(character -> character == '\n')
                                        .count())
                        .write(Hash.compute(Bytes.fromUtf8(text.substring(0, Math.min(text.length(), 4096)))));
                database.put(
                        cursors, name.toBytes().toByteArray(), cursor.toBytes().toByteArray());
            }
        }
    }
}
