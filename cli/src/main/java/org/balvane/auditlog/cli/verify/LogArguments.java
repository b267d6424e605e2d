package org.balvane.auditlog.cli.verify;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.audit.AuditOptions;
import org.balvane.auditlog.audit.AuditPeriod;
import org.balvane.auditlog.audit.AuditReport;
import org.balvane.auditlog.audit.ConfigurationChanges;
import org.balvane.auditlog.audit.Finding;
import org.balvane.auditlog.audit.FragmentRebuilder;
import org.balvane.auditlog.audit.SegmentInventory;
import org.balvane.auditlog.audit.ShardReport;
import org.balvane.auditlog.custody.CodedDirectory;
import org.balvane.auditlog.custody.LogPeriod;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.storage.TemporaryDirectory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments and the run that {@code verify log} and {@code audit} share. */
final class LogArguments {
    private static final long MIN_PROGRESS_BAR_BYTES = 256L * 1024 * 1024;

    @Mixin
    private GenesisOption genesis;

    @Option(
            names = "--receipts",
            paramLabel = "FILE",
            description = "Receipts that the log must contain; they reveal a cut tail. Repeatable.")
    private List<Path> receiptFiles = List.of();

    @Option(
            names = "--all-signatures",
            description = "Also verify the signatures that a later one in the same hash chain makes redundant. Slower.")
    private boolean allSignatures;

    @Option(
            names = "--allow-pruned",
            description = "Accept a data directory whose oldest segments were pruned or coded, without their content.")
    private boolean allowPruned;

    @Option(
            names = "--rebuild-directory",
            paramLabel = "D",
            description =
                    "Keep the segments that are rebuilt from coded history here, as an archive (default: a temporary directory).")
    private @Nullable Path rebuildDirectory;

    @Option(names = "--json", description = "Print the full report as JSON.")
    private boolean json;

    @Parameters(
            arity = "1..*",
            paramLabel = "PATH",
            description =
                    "Data directories, archives, fragment stores, or directories that hold them. All copies are compared.")
    private List<Path> paths;

    private Map<Integer, String> rebuildProblems = Map.of();

    record JsonReport(
            int version,
            boolean verified,
            String genesisHash,
            @Nullable String period,
            List<Finding> findings,
            List<String> warnings,
            long receiptCount,
            boolean receiptsInLog,
            List<JsonEpoch> configurations,
            List<ShardReport> shards) {}

    record JsonEpoch(int epoch, String hash, List<String> changes) {}

    /** The fields of a {@link JsonReport} that a later audit needs. */
    record EarlierReport(int version, boolean verified, String genesisHash, List<AuditPeriod.End> shards) {}

    /** Returns where the audit whose JSON report is in {@code file} ended, by shard. */
    Map<Integer, AuditPeriod.End> readEarlierEnds(Path file) throws IOException, VerificationException {
        ConfigurationChain chain = genesis.readChain();
        EarlierReport earlier = Json.read(file, EarlierReport.class);
        Json.checkVersion(earlier.version());
        if (!earlier.genesisHash().equals(chain.getGenesisHash().toString())) {
            throw new FormatException(
                    file + " is of genesis " + earlier.genesisHash() + "; expected " + chain.getGenesisHash());
        }
        if (!earlier.verified()) {
            throw new FormatException(file + " is of an audit that failed; expected one without findings");
        }
        return earlier.shards().stream()
                .collect(Collectors.toMap(AuditPeriod.End::shard, end -> end, (first, _) -> first));
    }

    AuditReport runAudit(boolean wholeCluster, Instant until, @Nullable AuditPeriod period)
            throws IOException, VerificationException {
        ConfigurationChain chain = genesis.readChain();
        for (Path file : receiptFiles) {
            // Fails now instead of after hours of verification.
            Files.size(file);
        }
        SegmentInventory inventory = SegmentInventory.scan(paths);
        AuditOptions options = new AuditOptions(receiptFiles, wholeCluster, until, allSignatures, allowPruned, period);
        if (inventory.listFragmentDirectories().stream()
                .map(CodedDirectory::new)
                .noneMatch(CodedDirectory::exists)) {
            return runAudit(chain, inventory, options, _ -> List.of());
        }
        try (TemporaryDirectory temporary = TemporaryDirectory.create()) {
            Path output = rebuildDirectory == null ? temporary.path() : Files.createDirectories(rebuildDirectory);
            FragmentRebuilder rebuilder =
                    new FragmentRebuilder(chain, Objects.requireNonNullElse(period, LogPeriod.ALL), output);
            AuditReport report = runAudit(chain, inventory, options, rebuilder);
            rebuildProblems = rebuilder.getProblems();
            return report;
        }
    }

    private static AuditReport runAudit(
            ConfigurationChain chain, SegmentInventory inventory, AuditOptions options, Audit.Rebuilder rebuilder)
            throws IOException, VerificationException {
        if (inventory.getByteCount() < MIN_PROGRESS_BAR_BYTES) {
            return Audit.run(chain, inventory, options, _ -> {}, rebuilder);
        }
        try (ProgressBar bar = new ProgressBarBuilder()
                .setTaskName("Verifying")
                .setInitialMax(inventory.getByteCount())
                .setUnit(" MB", 1_000_000)
                .setStyle(ProgressBarStyle.ASCII)
                .setConsumer(new ConsoleProgressBarConsumer(System.err, 100))
                .showSpeed()
                .build()) {
            return Audit.run(chain, inventory, options, bar::stepBy, rebuilder);
        }
    }

    /** Prints {@code report} as JSON or through {@code formatText}, and throws if it has a finding. */
    void printReport(AuditReport report, Function<AuditReport, String> formatText, PrintWriter output)
            throws VerificationException {
        output.print(json ? Json.format(toJson(report)) : formatText.apply(report));
        output.flush();
        if (!report.findings().isEmpty()) {
            Finding first = report.findings().getFirst();
            String problem = first.shard() != null && rebuildProblems.containsKey(first.shard())
                    ? "; " + rebuildProblems.get(first.shard())
                    : "";
            throw new VerificationException(first
                    + switch (first.kind()) {
                        case PRUNED -> "; add the archive's path, or --allow-pruned";
                        case CODED ->
                            problem + "; add other members' data directories and fragment stores, or --allow-pruned";
                        case MISSING_SEGMENT, MISSING_SHARD -> problem;
                        default -> "";
                    });
        }
    }

    private static JsonReport toJson(AuditReport report) {
        ConfigurationChain chain = report.chain();
        return new JsonReport(
                Domain.FORMAT_VERSION,
                report.findings().isEmpty(),
                chain.getGenesisHash().toString(),
                report.period() == null ? null : ReportText.describePeriod(report.period()),
                report.findings(),
                report.warnings(),
                report.receiptCount(),
                report.receiptsInLog(),
                chain.getSuccessors().stream()
                        .map(SignedConfiguration::configuration)
                        .map(next -> new JsonEpoch(
                                next.epoch(),
                                next.computeHash().toString(),
                                ConfigurationChanges.describe(chain.getConfiguration(next.epoch() - 1), next)))
                        .toList(),
                report.shards());
    }
}
