package org.balvane.auditlog.cli.bench;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.balvane.auditlog.loadgen.result.RunResult;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "merge",
        description = "Merge the results, and optionally the histories, of generators that ran at once.")
final class MergeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "RESULT", arity = "1..*", description = "Files written by 'bench --result'.")
    private List<Path> resultFiles;

    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "Check every receipt against this running cluster's log.")
    private @Nullable Path path;

    @Option(names = "--history", paramLabel = "H", description = "A generator's history. Repeatable.")
    private List<Path> historyFiles = List.of();

    @Option(names = "--merged-history", paramLabel = "FILE", description = "A new file that receives all histories.")
    private @Nullable Path mergedHistoryFile;

    @Mixin
    private ReportPrinter printer;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (historyFiles.isEmpty() != (mergedHistoryFile == null)) {
            throw new FormatException("--history and --merged-history require each other");
        }
        List<RunResult> results = new ArrayList<>();
        for (Path file : resultFiles) {
            results.add(Json.read(file, RunResult.class));
        }
        if (mergedHistoryFile != null) {
            try (OutputStream output = Files.newOutputStream(mergedHistoryFile, StandardOpenOption.CREATE_NEW)) {
                for (Path file : historyFiles) {
                    Files.copy(file, output);
                }
            }
        }
        try (AuditLogClient reader = path == null
                ? null
                : AuditLogClient.open(new ClusterDirectory(path).getMember(0).getClientFile())) {
            if (reader != null
                    && !reader.getConfigurations()
                            .getGenesisHash()
                            .toString()
                            .equals(results.getFirst().genesisHash())) {
                throw new FormatException(resultFiles.getFirst() + " is a result of another cluster than " + path);
            }
            printer.printReport(results, reader);
        }
        return ExitCode.SUCCESS;
    }
}
