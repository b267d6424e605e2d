package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.history.Custody;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContentReaderTest {
    private static final int RUN_BYTES = 512 << 10;

    @Test
    void onlyASequentialReaderPrefetchesAndNoRunIsFetchedTwice(@TempDir Path directory) throws Exception {
        try (TestShard shard = new TestShard(directory, 4)) {
            shard.startNodes();
            shard.setPolicy(64 << 20);
            for (int block = 0; block < 5; block++) {
                shard.chain.appendEntries(8, 100_000);
            }
            shard.certifyAll();
            Custody custody = shard.getNode(0).store.getCatalog().read(0);
            List<Integer> fetchedOffsets = new ArrayList<>();
            List<Runnable> prefetches = new ArrayList<>();
            ContentReader.Source source = (run, decoder) -> {
                fetchedOffsets.add(run.getContentOffset());
                shard.getNode(0).peers.collectCells(run, decoder);
            };
            ContentReader reader = new ContentReader(source, prefetches::add);

            reader.read(custody, 5 * RUN_BYTES, 1);
            reader.read(custody, 0, 1);
            assertThat(prefetches).isEmpty();

            reader.read(custody, RUN_BYTES, 1);
            assertThat(prefetches).hasSize(3);
            prefetches.getLast().run();
            Bytes content = readAll(reader, custody);
            prefetches.forEach(Runnable::run);

            assertThat(fetchedOffsets).doesNotHaveDuplicates();
            assertThat(content).isEqualTo(readAll(new ContentReader(source), custody));
        }
    }

    private static Bytes readAll(ContentReader reader, Custody custody) throws IOException {
        return reader.read(custody, 0, custody.contentLength());
    }
}
