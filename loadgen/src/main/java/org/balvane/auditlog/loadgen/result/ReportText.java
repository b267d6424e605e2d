package org.balvane.auditlog.loadgen.result;

import java.math.BigDecimal;

/** Formats a {@link Report} for a terminal. */
public final class ReportText {
    private static final String ROW = "%-10s %10s %10s %10s %8s %8s %8s %8s %8s %7s %8s%n";

    private ReportText() {}

    /** Returns a table with a row for each shard and member, and the summary. */
    public static String format(Report report) {
        StringBuilder rows = new StringBuilder();
        for (Report.Member member : report.members()) {
            if (member.figures().offeredCount() > 0) {
                rows.append(formatRow("member " + member.member(), member.figures()));
            }
        }
        report.shards().forEach(shard -> rows.append(formatRow("shard " + shard.shard(), shard.figures())));
        return formatHeading() + rows + formatTotals(report);
    }

    public static String formatSummary(Report report) {
        return formatHeading() + formatTotals(report);
    }

    private static String formatHeading() {
        return ROW.formatted(
                "",
                "offered",
                "receipts",
                "entries/s",
                "p50 ms",
                "p99 ms",
                "p99.9 ms",
                "max ms",
                "gap ms",
                "terms",
                "errors");
    }

    private static String formatTotals(Report report) {
        StringBuilder text = new StringBuilder(formatRow("overall", report.overall()));
        if (report.flood() != null) {
            text.append(formatRow("flood", report.flood()));
        }
        Report.Resources resources = report.resources();
        if (resources.nodeCount() > 0) {
            text.append(
                    "%s nodes: %s CPU-seconds per 1,000 entries; at most %s cores, %s MiB and %s bytes sent per entry byte each%n"
                            .formatted(
                                    resources.nodeCount(),
                                    resources.nodeCpuSecondsPerThousandEntries(),
                                    resources.maxNodeCores(),
                                    Math.round(resources.maxNodeRssMib()),
                                    resources.maxSentBytesPerEntryByte()));
        }
        text.append("Load generation: %s CPU-seconds per 1,000 entries, %s cores, at most %s ms behind its plan%n"
                .formatted(
                        resources.generatorCpuSecondsPerThousandEntries(),
                        resources.generatorCores(),
                        resources.maxSendLagMs()));
        report.errors()
                .forEach((reason, count) -> text.append("Entries without a receipt: %s %s%n".formatted(count, reason)));
        if (!report.errors().isEmpty()) {
            text.append("The slowest receipt or error took %s ms%n"
                    .formatted(report.overall().slowestAnswerMs()));
        }
        return text + "Check of all receipts against the log: " + report.logCheck() + "\n";
    }

    private static String formatRow(String name, Figures figures) {
        return ROW.formatted(
                name,
                figures.offeredCount(),
                figures.receiptCount(),
                figures.entriesPerSecond(),
                formatMillis(figures.p50Ms()),
                formatMillis(figures.p99Ms()),
                formatMillis(figures.p999Ms()),
                formatMillis(figures.maxMs()),
                formatMillis(figures.longestGapMs()),
                figures.leaderChangeCount(),
                figures.errorCount());
    }

    private static String formatMillis(BigDecimal millis) {
        return millis.compareTo(Tally.INFINITE) == 0 ? "inf" : millis.toPlainString();
    }
}
