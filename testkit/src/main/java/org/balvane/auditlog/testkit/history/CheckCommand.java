package org.balvane.auditlog.testkit.history;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.ClusterDirectory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "check", description = "Check recorded histories, and any final logs, against P1 to P8.")
public final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Option(names = "--genesis", paramLabel = "G", required = true, description = "The cluster's genesis.json.")
    private Path genesisFile;

    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "Also check the logs of the stopped nodes that ran in this cluster directory.")
    private @Nullable Path path;

    @Option(
            names = "--clock-error-ms",
            defaultValue = "0",
            description = "How far the clocks of two recording machines may differ.")
    private int clockErrorMillis;

    @Option(names = "--shard", paramLabel = "S", description = "One shard (default: all).")
    private @Nullable Integer shard;

    @Parameters(paramLabel = "HISTORY", arity = "1..*")
    private List<Path> historyFiles;

    @Override
    public Integer call() throws IOException {
        boolean isClean = HistoryCheck.checkPromises(
                GenesisFile.read(genesisFile),
                shard,
                historyFiles,
                path == null ? null : new ClusterDirectory(path),
                Duration.ofMillis(clockErrorMillis),
                command.commandLine().getOut());
        return isClean ? ExitCode.SUCCESS : ExitCode.VERIFICATION_FAILED;
    }
}
