package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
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
            List<StripeRun> fetchedRuns = new ArrayList<>();
            List<Runnable> prefetches = new ArrayList<>();
            ContentReader.Source source = (run, decoder) -> {
                fetchedRuns.add(run);
                shard.getNode(0).peers.collectCells(run, decoder);
            };
            ContentReader reader = new ContentReader(source, prefetches::add);

            reader.read(custody, 5 * RUN_BYTES, 1000);
            reader.read(custody, 3 * RUN_BYTES, Hash.LENGTH);
            reader.read(custody, 3 * RUN_BYTES + Hash.LENGTH, Hash.LENGTH);
            reader.read(custody, 0, 1000);
            assertThat(fetchedRuns).extracting(StripeRun::stripeCount).containsExactly(1, 1, 1);
            reader.read(custody, 1000, RUN_BYTES - 1000);
            assertThat(prefetches).isEmpty();
            reader.read(custody, RUN_BYTES, 1000);
            assertThat(prefetches).hasSize(4);
            prefetches.getLast().run();
            Bytes content = reader.read(custody, RUN_BYTES, custody.contentLength() - RUN_BYTES);
            prefetches.forEach(Runnable::run);

            assertThat(fetchedRuns).doesNotHaveDuplicates();
            assertThat(content).isEqualTo(new ContentReader(source).read(custody, RUN_BYTES, content.length()));
        }
    }
}
