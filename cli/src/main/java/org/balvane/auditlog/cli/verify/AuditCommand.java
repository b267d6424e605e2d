package org.balvane.auditlog.cli.verify;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.balvane.auditlog.audit.AuditPeriod;
import org.balvane.auditlog.audit.AuditReport;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.EvidenceFile;
import org.balvane.auditlog.format.json.GenesisFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "audit",
        description =
                "Checks a whole cluster's archives offline, and reports its configurations, anchors, producers, scores and leaders.")
public final class AuditCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private LogArguments arguments;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "Audit only the segments with log times from this ISO 8601 time on.")
    private @Nullable Instant since;

    @Option(
            names = "--continue",
            paramLabel = "REPORT",
            description = "Audit only what follows an earlier --json report, and check that the log continues from it.")
    private @Nullable Path earlierReport;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            description =
                    "The end of the period of --since or --continue. Alone, it lets a shard end before the anchors logged after this time.")
    private @Nullable Instant until;

    @Option(
            names = "--export",
            paramLabel = "DIRECTORY",
            description = "Write genesis.json, configurations.json and the proofs of equivocation found.")
    private @Nullable Path exportDirectory;

    @Override
    public Integer call() throws IOException, VerificationException {
        if (exportDirectory != null
                && Files.exists(Files.createDirectories(exportDirectory).resolve("genesis.json"))) {
            throw new FileAlreadyExistsException(
                    exportDirectory.resolve("genesis.json").toString());
        }
        if (since != null && earlierReport != null) {
            throw new FormatException("expected either --since or --continue");
        }
        Instant end = Objects.requireNonNullElse(until, Instant.MAX);
        AuditPeriod period = earlierReport != null
                ? new AuditPeriod(Instant.MIN, end, arguments.readEarlierEnds(earlierReport))
                : since == null ? null : new AuditPeriod(since, end, Map.of());
        AuditReport report = arguments.runAudit(true, end, period);
        if (exportDirectory != null) {
            GenesisFile.write(exportDirectory.resolve("genesis.json"), report.chain());
            for (Evidence evidence : report.evidence()) {
                EvidenceFile.write(exportDirectory, evidence, report.chain());
            }
        }
        arguments.printReport(
                report, ReportText::formatDetails, spec.commandLine().getOut());
        return ExitCode.SUCCESS;
    }
}
