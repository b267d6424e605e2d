package org.balvane.auditlog.cli.verify;

import java.time.Instant;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.audit.AuditPeriod;
import org.balvane.auditlog.audit.AuditReport;
import org.balvane.auditlog.audit.ConfigurationChanges;
import org.balvane.auditlog.audit.ShardReport;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.SignedConfiguration;

/** The text forms of an {@link AuditReport}. */
final class ReportText {
    /** The JSON report lists all terms. */
    private static final int MAX_LISTED_TERM_COUNT = 10;

    private ReportText() {}

    /** Returns one line per shard, so that the logs of several nodes can be compared, and then the verdict. */
    static String formatSummary(AuditReport report) {
        List<String> lines = new ArrayList<>();
        report.shards().forEach(shard -> lines.add(formatHead(shard)));
        return appendVerdict(lines, report);
    }

    static String formatDetails(AuditReport report) {
        ConfigurationChain chain = report.chain();
        List<String> lines = new ArrayList<>();
        lines.add("genesis " + chain.getGenesisHash() + ": " + chain.getNewest().getVoterCount() + " members, "
                + chain.getNewest().shardCount() + " shards");
        for (SignedConfiguration signed : chain.getSuccessors()) {
            Configuration next = signed.configuration();
            lines.add("epoch " + next.epoch() + ": signed by members "
                    + signed.signatures().signers());
            ConfigurationChanges.describe(chain.getConfiguration(next.epoch() - 1), next)
                    .forEach(change -> lines.add("  " + change));
        }
        for (ShardReport shard : report.shards()) {
            lines.add("");
            lines.add(formatHead(shard));
            appendShard(lines, shard);
        }
        lines.add("");
        return appendVerdict(lines, report);
    }

    private static void appendShard(List<String> lines, ShardReport shard) {
        lines.add("  height " + shard.height() + ", epoch " + shard.epoch() + ", log time "
                + Instant.ofEpochMilli(shard.timeMillis()) + ", " + shard.segmentCount() + " segments");
        if (shard.sinceHash() != null) {
            lines.add("  the previous period must end at checkpoint " + shard.sinceHash());
            lines.add("  this period ends at checkpoint " + shard.checkpointHash());
        }
        lines.add("  anchors: other shards confirm the first " + shard.anchoredSize() + " entries");
        lines.add("  producers: " + shard.producers().size()
                + (shard.complete() ? ", each sequence complete and in order" : ", completeness not proved"));
        shard.activations()
                .forEach(activation -> lines.add("  epoch " + activation.epoch() + " from index "
                        + activation.firstIndex() + ", height " + activation.firstHeight()));
        int skippedCount = Math.max(0, shard.terms().size() - MAX_LISTED_TERM_COUNT);
        if (skippedCount > 0) {
            lines.add("  " + skippedCount + " earlier terms are listed by --json");
        }
        shard.terms().stream()
                .skip(skippedCount)
                .forEach(term -> lines.add("  term " + term.term() + " from index " + term.firstIndex() + ": led by "
                        + term.leaderName() + " after " + term.cause().toLowerCase(Locale.ROOT)));
        IntSummaryStatistics scores = shard.members().stream()
                .mapToInt(ShardReport.MemberStanding::score)
                .summaryStatistics();
        lines.add("  scores: " + scores.getMin() + " to " + scores.getMax() + ", "
                + shard.eligibilityChanges().size() + " changes of eligibility");
        shard.members().stream()
                .filter(member -> !member.eligible())
                .forEach(member -> lines.add("  " + member.name() + ": " + member.reason()));
    }

    private static String formatHead(ShardReport shard) {
        return "shard " + shard.shard() + ": size " + shard.size() + ", root " + shard.root();
    }

    private static String appendVerdict(List<String> lines, AuditReport report) {
        report.shards().stream()
                .filter(shard -> shard.expiry() != null)
                .forEach(shard -> lines.add("shard " + shard.shard() + ": " + shard.expiry()));
        List<String> gaps =
                report.shards().stream().flatMap(shard -> shard.gaps().stream()).toList();
        gaps.forEach(gap -> lines.add("warning: " + gap));
        report.warnings().forEach(warning -> lines.add("warning: " + warning));
        report.findings().forEach(finding -> lines.add("FAILED: " + finding));
        if (report.findings().isEmpty()) {
            lines.add("OK: " + describeScope(report)
                    + (gaps.isEmpty() ? "" : "; its gap entries say that some records may not have reached it"));
        }
        return String.join("\n", lines) + "\n";
    }

    static String describePeriod(AuditPeriod period) {
        return (period.since().equals(Instant.MIN) ? "after the earlier audit" : "since log time " + period.since())
                + (period.until().equals(Instant.MAX) ? "" : " until log time " + period.until());
    }

    private static String describeScope(AuditReport report) {
        String omitted = Stream.concat(
                        report.shards().stream()
                                .filter(shard ->
                                        !shard.complete() && (report.period() == null || shard.firstIndex() > 0))
                                .map(shard -> "shard " + shard.shard() + " before index " + shard.firstIndex()),
                        report.shards().stream()
                                .filter(shard -> shard.codedTailSize() > 0)
                                .map(shard -> "shard " + shard.shard() + " from index " + shard.size()))
                .collect(Collectors.joining(", "));
        String log = "the log" + (report.period() == null ? "" : " " + describePeriod(report.period()))
                + (omitted.isEmpty() ? "" : ", except " + omitted + ",");
        if (report.receiptCount() == 0) {
            return log + " verifies; only later receipts can show that its tail is not cut";
        }
        return report.receiptsInLog()
                ? log + " and " + report.receiptCount() + " receipts verify"
                : log + " verifies; " + report.receiptCount()
                        + " receipts are valid, but not all could be compared with it";
    }
}
