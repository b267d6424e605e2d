package org.balvane.auditlog.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeLimitTest {
    /** The first two ranges have equal payloads, of 1,000-byte and of one-byte entries. */
    @ParameterizedTest
    @CsvSource({"1000, 70000, 70, false", "1000, 70000, 10000, true", "4000, 8, 0, true"})
    void rangeIsBoundedByItsHeapAndItsBlockCount(
            int blockCount, int payloadLength, long entryCount, boolean isOversized) {
        List<BlockHeader> headers = LongStream.rangeClosed(1, blockCount)
                .mapToObj(height -> new BlockHeader(
                        new Origin(Hash.ZERO, 0),
                        new Leadership(0, 1, 0, 7, 1),
                        height,
                        Hash.ZERO,
                        new PayloadDescriptor(Hash.ZERO, payloadLength, 0, Hash.ZERO),
                        new LedgerSummary(
                                height * entryCount, Hash.ZERO, Hash.ZERO, 0, 0, MemberSet.ofAll(4), MemberSet.EMPTY),
                        Handover.NONE))
                .toList();

        assertThat(MemoryBudget.isOversized(headers)).isEqualTo(isOversized);
    }
}
