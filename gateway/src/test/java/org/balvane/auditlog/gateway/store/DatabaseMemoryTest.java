package org.balvane.auditlog.gateway.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

final class DatabaseMemoryTest {
    @Test
    @ExpectedFailure(message = "the bytes of filters and indexes outside the block cache")
    void keepsTheFiltersOfIdempotencyKeysInItsBoundedCache(@TempDir Path directory) throws Exception {
        try (Database database = new Database(directory, Hash.ZERO)) {
            database.write(batch -> IntStream.range(0, 100_000)
                    .forEach(number -> batch.put(Table.REQUESTS, computeKey(number), Bytes.EMPTY)));
            database.sync();
        }
        // The recovery writes the rows to a table file.
        try (Database database = new Database(directory, Hash.ZERO)) {
            assertThat(database.findUnlikely(Table.REQUESTS, computeKey(0))).isNotNull();
            Field rocks = Database.class.getDeclaredField("rocks");
            rocks.setAccessible(true);

            assertThat(((RocksDB) rocks.get(database)).getAggregatedLongProperty("rocksdb.estimate-table-readers-mem"))
                    .as("the bytes of filters and indexes outside the block cache")
                    .isLessThan(64 * 1024);
        }
    }

    private static Bytes computeKey(int number) {
        return Hash.compute(Bytes.fromUtf8("key " + number)).toBytes();
    }
}
