package org.balvane.auditlog.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;

final class AgentIndexTest {
    private static final byte[] SURVIVING_KEY = {1};
    private static final byte[] LOST_KEY = {2};
    private static final byte[] LATER_KEY = {3};

    @Test
    void keepsNoWriteAfterOneThatAPowerLossDropped(@TempDir Path running, @TempDir Path persisted) throws Exception {
        RocksDB.loadLibrary();
        try (RocksDB database = AgentIndex.openStore(running);
                FlushOptions flush = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            database.put(SURVIVING_KEY, SURVIVING_KEY);
            copyNewFiles(running, persisted);
            database.put(LOST_KEY, LOST_KEY);
            database.pauseBackgroundWork();
            database.flush(flush);
            database.put(LATER_KEY, LATER_KEY);
            copyNewFiles(running, persisted);
            database.continueBackgroundWork();
        }

        try (RocksDB database = AgentIndex.openStore(persisted)) {
            assertThat(database.multiGetAsList(List.of(SURVIVING_KEY, LOST_KEY, LATER_KEY)))
                    .containsExactly(SURVIVING_KEY, null, null);
        }
    }

    private static void copyNewFiles(Path source, Path target) throws IOException {
        try (Stream<Path> files = Files.list(source)) {
            for (Path file : files.toList()) {
                if (Files.notExists(target.resolve(file.getFileName()))) {
                    Files.copy(file, target.resolve(file.getFileName()));
                }
            }
        }
    }
}
