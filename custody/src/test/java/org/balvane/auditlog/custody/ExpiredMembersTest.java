package org.balvane.auditlog.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.LogStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seven members, of whom some have expired their own copies of the oldest segments before a policy codes the log. */
class ExpiredMembersTest {
    @TempDir
    private Path directory;

    private TestShard shard;

    @BeforeEach
    void startShard() throws Exception {
        shard = new TestShard(directory, 7);
        shard.segmentBytes = LogStore.MIN_SEGMENT_BYTES;
        shard.startNodes();
        shard.appendBlocks(120);
        shard.runRound();
    }

    @AfterEach
    void stopShard() throws IOException {
        shard.close();
    }

    @Test
    void whatAtMostTheFaultLimitHasExpiredIsCodedByAll() throws Exception {
        shard.expireSegments(5, 2);
        shard.expireSegments(6, 3);

        codeHistory();

        assertThat(readFirstRange().firstHeight()).isEqualTo(1);
        for (int member = 0; member < 4; member++) {
            shard.stopNode(member);
        }
        shard.assertBlocksReadBack(6, 1, shard.chain.getHeight());
    }

    @Test
    void codingStartsAfterWhatMoreMembersHaveExpired() throws Exception {
        long ownHeight = shard.expireSegments(0, 1);
        shard.expireSegments(1, 1);
        long[] heights = {shard.expireSegments(4, 3), shard.expireSegments(5, 4), shard.expireSegments(6, 5)};
        long firstHeight = LongStream.of(heights).min().orElseThrow() + 1;

        codeHistory();

        assertThat(readFirstRange().firstHeight()).isEqualTo(firstHeight);
        assertThat(shard.getNode(2).log.getHistory().isOnlyCoded(100)).isTrue();
        shard.assertBlocksReadBack(2, 1, shard.chain.getHeight());
        shard.assertBlocksReadBack(0, ownHeight + 1, shard.chain.getHeight());
        shard.assertBlocksReadBack(6, firstHeight, shard.chain.getHeight());
        LogHistory history = shard.getNode(0).log.getHistory();
        long index = shard.chain.getBlock(ownHeight + 1).getFirstIndex();
        assertThat(history.findHeightOfLeaf(index)).isEqualTo(ownHeight + 1);
        assertThatThrownBy(() -> history.readBlock(1)).isInstanceOf(HistoryUnavailableException.class);
        TestNode wiped = shard.wipeNode(3);
        while (wiped.store.getHeldCount() < shard.getCoded().getCount()) {
            wiped.runStep();
        }
        shard.assertBlocksReadBack(3, firstHeight, shard.getCoded().lastHeight());
        wiped.log.getMaintenance().findGaps();
        assertThat(wiped.log.getMaintenance().listMissingRanges())
                .contains(new HistoryMaintenance.MissingRange(1, firstHeight - 1, true));
        assertThat(new CodedDirectory(shard.getDirectory(3))
                        .verifyHeaders(shard.chain.getState().getConfigurations(), 0, LogPeriod.ALL))
                .extracting(
                        CodedDirectory.Verdict::start,
                        verdict -> verdict.end().height(),
                        CodedDirectory.Verdict::problem)
                .containsExactly(tuple(
                        shard.chain.getBlock(firstHeight - 1).header(),
                        shard.getCoded().lastHeight(),
                        null));
    }

    @Test
    void codingStartsAlthoughEveryMemberHasExpiredTheStart() throws Exception {
        for (int member = 0; member < 7; member++) {
            shard.expireSegments(member, 2);
        }

        codeHistory();

        assertThat(readFirstRange().firstHeight()).isGreaterThan(1);
        shard.assertBlocksReadBack(0, readFirstRange().firstHeight(), shard.chain.getHeight());
    }

    @Test
    void liarsCannotExcludeHistory() throws Exception {
        for (int liar : List.of(0, 1)) {
            shard.getNode(liar).lie = _ -> new CustodyMessage.Progress(100, null).encode();
        }

        codeHistory();

        assertThat(readFirstRange().firstHeight()).isEqualTo(1);
    }

    private void codeHistory() throws Exception {
        shard.setPolicy(100_000);
        for (int member = 0; member < 7; member++) {
            shard.getNode(member).awaitsBackfill = true;
        }
        shard.certifyAll();
        shard.certifyAll();
        assertThat(shard.getCoded().endIndex())
                .isEqualTo(shard.chain.getState().getHeader().treeSize());
    }

    private RangeDescriptor readFirstRange() throws IOException {
        return shard.getNode(2).store.getCatalog().read(0).range();
    }
}
