package org.balvane.auditlog.testkit.history;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.loadgen.history.Event;

/** P3: honest logs, checkpoints and answers to reads never differ at one position. */
final class AgreementChecker {
    private AgreementChecker() {}

    static void check(ShardRecord record, Verdict verdict) {
        Map<Long, Checkpoint> byHeight = new HashMap<>();
        for (NodeLog log : record.logs()) {
            for (BlockHeader header : log.headers().values()) {
                requireSame(
                        byHeight,
                        header.height(),
                        header.toCheckpoint(),
                        verdict,
                        () -> "the log of member " + log.member());
            }
        }
        History history = record.history();
        history.checkpoints.forEach((id, certified) -> requireSame(
                byHeight, certified.checkpoint().height(), certified.checkpoint(), verdict, () -> "checkpoint " + id));

        Map<Long, String> byIndex = new HashMap<>();
        history.saved.forEach(saved -> byIndex.put(saved.index(), saved.entryHash()));
        for (Event.Read read : history.listHonestReads()) {
            long index = read.firstIndex();
            for (String entryHash : read.entryHashes()) {
                String logged =
                        record.reference() == null ? null : record.reference().findEntryHash(index);
                if (logged != null) {
                    byIndex.put(index, logged);
                }
                requireSame(
                        byIndex,
                        index++,
                        entryHash,
                        verdict,
                        () -> "the read from member " + read.node() + " at " + read.sentUs());
            }
        }
    }

    private static <T> void requireSame(
            Map<Long, T> known, long position, T value, Verdict verdict, Supplier<String> source) {
        T expected = known.putIfAbsent(position, value);
        if (expected != null) {
            verdict.require(
                    expected.equals(value),
                    () -> source.get() + " has " + value + " at position " + position + "; another source has "
                            + expected);
        }
    }
}
