package org.balvane.auditlog.loadgen;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.balvane.auditlog.loadgen.AppendTarget.Result;
import org.balvane.auditlog.loadgen.result.ReceiptRun;

/** Joins the receipts of one producer in one shard into runs of consecutive sequence numbers. Not thread-safe. */
final class RunCollector {
    /** HTTP responses arrive out of order. One that more receipts than this overtake only starts another run. */
    private static final int MAX_REORDERED_COUNT = 1024;

    private final Queue<Result> reordered = new PriorityQueue<>(Comparator.comparingLong(Result::sequence));
    private final List<RunDigest> runs = new ArrayList<>();

    void addResult(Result result) {
        reordered.add(result);
        drainTo(MAX_REORDERED_COUNT);
    }

    List<ReceiptRun> finishRuns() {
        drainTo(0);
        return runs.stream().map(RunDigest::finish).toList();
    }

    private void drainTo(int maxCount) {
        for (Result next = reordered.peek(); next != null; next = reordered.peek()) {
            long producer = next.producer().toLong();
            if (runs.isEmpty() || !runs.getLast().isContinuedBy(producer, next.sequence())) {
                if (reordered.size() <= maxCount) {
                    return;
                }
                runs.add(new RunDigest(next.getShard(), producer, next.sequence()));
            }
            runs.getLast().add(next.index(), reordered.remove().leafHash());
        }
    }
}
