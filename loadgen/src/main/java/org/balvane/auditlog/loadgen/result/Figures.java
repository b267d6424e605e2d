package org.balvane.auditlog.loadgen.result;

import java.math.BigDecimal;

/**
 * What a run reports for all entries, a shard, a member or a second. A latency that falls on an entry without a receipt
 * is {@code 1E+999}.
 *
 * @param entriesPerSecond counts the receipts that arrived during the measured period
 * @param longestGapMs the longest time that a generator had an entry outstanding and got no receipt
 * @param leaderChangeCount the number of terms that ended, except those that their leader renewed
 * @param errorCount the number of entries without a receipt
 * @param slowestAnswerMs the longest time to a receipt or an error
 */
public record Figures(
        long offeredCount,
        long receiptCount,
        double entriesPerSecond,
        BigDecimal p50Ms,
        BigDecimal p99Ms,
        BigDecimal p999Ms,
        BigDecimal maxMs,
        BigDecimal longestGapMs,
        long leaderChangeCount,
        long errorCount,
        BigDecimal slowestAnswerMs) {}
