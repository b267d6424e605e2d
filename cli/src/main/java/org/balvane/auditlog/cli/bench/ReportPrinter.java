package org.balvane.auditlog.cli.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.loadgen.LogCheck;
import org.balvane.auditlog.loadgen.result.Report;
import org.balvane.auditlog.loadgen.result.ReportText;
import org.balvane.auditlog.loadgen.result.RunResult;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The last step of {@code bench} and {@code bench merge}. */
final class ReportPrinter {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--json", description = "Print JSON, which adds a time series.")
    private boolean isJson;

    /** Checks the receipts with {@code reader}, if given, and prints the report even if that check then throws. */
    void printReport(List<RunResult> results, @Nullable AuditLogClient reader)
            throws ExecutionException, InterruptedException {
        Report unchecked = Report.merge(results, Report.LogCheck.SKIPPED);
        if (reader == null) {
            print(unchecked);
            return;
        }
        try {
            LogCheck.verifyReceipts(
                    reader,
                    results.stream()
                            .flatMap(result -> result.receipts().stream())
                            .toList());
        } catch (ExecutionException e) {
            print(Report.merge(
                    results,
                    e.getCause() instanceof IOException ? Report.LogCheck.UNAVAILABLE : Report.LogCheck.FAILED));
            throw e;
        }
        print(Report.merge(results, Report.LogCheck.PASSED));
    }

    private void print(Report report) {
        PrintWriter output = command.commandLine().getOut();
        output.print(isJson ? Json.format(report) : ReportText.format(report));
        output.flush();
    }
}
