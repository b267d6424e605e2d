package org.balvane.auditlog.testkit.faults;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.testkit.faults.system.Sandbox;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "faults",
        description = "Run a schedule of faults on a new cluster of real processes, and check P1 to P8.")
public final class FaultsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "SCHEDULE", description = "A file such as testkit/schedules/crashes.txt.")
    private Path scheduleFile;

    @Option(
            names = "--directory",
            paramLabel = "D",
            required = true,
            description = "An empty directory for the cluster and the history.")
    private Path directory;

    @Option(names = "--members", description = "Replaces the schedule's member count.")
    private @Nullable Integer memberCount;

    @Option(names = "--rate", description = "Replaces the schedule's entries per second.")
    private @Nullable Double rate;

    @Option(names = "--shards", description = "Replaces the schedule's shard count.")
    private @Nullable Integer shardCount;

    @Option(names = "--wan", description = "Use the wan profile: delay and 2%% loss between members.")
    private boolean isWideArea;

    @Option(names = "--base-port", description = "The first port. Default: a free range.")
    private @Nullable Integer basePort;

    @Option(names = "--set", paramLabel = "TOML", description = "A line for every node.toml. Repeatable.")
    private List<String> nodeSettings = List.of();

    @Override
    public Integer call() throws Exception {
        Schedule schedule = Schedule.read(scheduleFile, memberCount, rate);
        schedule.nodeSettings.addAll(nodeSettings);
        schedule.basePort = basePort;
        schedule.shardCount = shardCount == null ? schedule.shardCount : shardCount;
        if (isWideArea) {
            schedule.useWideArea();
        }
        if (schedule.requiresRoot() && !Sandbox.isActive()) {
            return Sandbox.relaunchProgram();
        }
        // Nodes outlive their launcher, so an interrupted run would leave them behind.
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
        PrintWriter output = command.commandLine().getOut();
        boolean hasPassed = FaultRunner.runSchedule(schedule, directory, output);
        output.println(hasPassed ? "PASSED" : "FAILED");
        output.flush();
        return hasPassed ? ExitCode.SUCCESS : ExitCode.VERIFICATION_FAILED;
    }
}
