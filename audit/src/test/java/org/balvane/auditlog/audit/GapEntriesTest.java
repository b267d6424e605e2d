package org.balvane.auditlog.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.ledger.TestChain;
import org.junit.jupiter.api.Test;

class GapEntriesTest {
    private final TestChain chain = new TestChain(new TestCluster(4, 1), 0);

    @Test
    void describesEachGapOnceAndQuotesNoInvalidContent() throws Exception {
        Entry gap = createGap(Cause.FILE_MISSING);
        Entry forgedLine =
                new Entry(GapNotice.KEY, Bytes.fromUtf8(gap.data().toUtf8().replace("ehr", "ehr\\nOK")));
        GapEntries gaps = collectGaps(List.of(new Entry(Bytes.EMPTY, gap.data()), gap, forgedLine));
        GapEntries merged = new GapEntries();
        merged.merge(gaps);
        merged.merge(gaps);

        assertThat(merged.describeGaps(0))
                .containsExactly(
                        "shard 0, index 1: gap of member 2, producer 2.0.1025, source ehr, 1970-01-01T00:00:01Z to 1970-01-01T00:00:02Z: "
                                + "file_missing: a file disappeared before it was known to be read to its end",
                        "shard 0, index 2: gap of member 2, producer 2.0.1025: the content is unreadable");
    }

    @Test
    void manyRestartsDisplaceNoOtherGap() throws Exception {
        List<Entry> entries = new ArrayList<>(List.of(createGap(Cause.FILE_MISSING)));
        entries.addAll(Collections.nCopies(GapEntries.MAX_LISTED_COUNT + 5, createGap(Cause.NOT_WATCHING)));

        List<String> lines = collectGaps(entries).describeGaps(0);

        assertThat(lines).hasSize(GapEntries.MAX_LISTED_COUNT + 2);
        assertThat(lines.get(0)).contains("index 0", "file_missing");
        assertThat(lines.get(1)).contains("index 5", "are not listed");
    }

    private GapEntries collectGaps(List<Entry> entries) throws Exception {
        chain.appendEntries(new ProducerId(2, 0, 1025), entries);
        GapEntries gaps = new GapEntries();
        chain.getBlocks().forEach(gaps::addBlock);
        return gaps;
    }

    private static Entry createGap(Cause cause) {
        return new GapNotice(1, "gap", "ehr", cause, 1000, 2000).toEntry();
    }
}
