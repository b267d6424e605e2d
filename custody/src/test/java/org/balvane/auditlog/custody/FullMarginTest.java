package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Of 45 members, the 38 that are needed sign. Seven of those lose everything, and 14 lie, so that exactly 17 fragments remain. */
class FullMarginTest {
    private static final int SIGNER_COUNT = 38;
    private static final int INTACT_COUNT = 17;
    private static final int QUORUM = 31;

    @TempDir
    private Path directory;

    @Test
    void everyEntryReadsBackAndRepairRestoresTheMargin() throws Exception {
        try (TestShard shard = new TestShard(directory, 45)) {
            for (int member = 0; member < SIGNER_COUNT; member++) {
                shard.startNode(member, false);
            }
            shard.setPolicy(400_000);
            shard.appendBlocks(70);
            shard.certifyAll();
            shard.certifyAll();
            long codedHeight = shard.getCoded().lastHeight();
            assertThat(shard.getNode(0).log.getHistory().isOnlyCoded(70)).isTrue();

            for (int member = QUORUM; member < SIGNER_COUNT; member++) {
                shard.wipeNode(member);
            }
            for (int member = INTACT_COUNT; member < QUORUM; member++) {
                shard.getNode(member).lie = Lies.createLie(Lies.NAMES.get(member % Lies.NAMES.size()));
            }
            shard.assertBlocksReadBack(0, 1, codedHeight);

            for (int member = QUORUM; member < SIGNER_COUNT; member++) {
                TestNode wiped = shard.getNode(member);
                while (wiped.store.getHeldCount() < shard.getCoded().getCount()) {
                    wiped.runStep();
                }
            }
            for (int member = 0; member < SIGNER_COUNT - QUORUM; member++) {
                shard.stopNode(member);
            }
            shard.assertBlocksReadBack(QUORUM, 1, codedHeight);
        }
    }
}
