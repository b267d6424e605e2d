package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.balvane.auditlog.checker.verdict.ClusterCheck;
import org.balvane.auditlog.checker.verdict.MemberReport;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.history.Event;
import org.balvane.auditlog.history.HistoryFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of bin/check-promises. */
@Command(
        name = "check-promises",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        showDefaultValues = true,
        description = "Record what clients send and get back during faults, and check the record against each promise.")
public final class CheckerMain {
    private static final int VIOLATION_EXIT_CODE = 1;
    private static final int ERROR_EXIT_CODE = 2;

    /** What a run does, wherever its hosts are. */
    static final class RunOptions {
        @Option(names = "--directory", required = true, description = "A new directory for the run.")
        Path directory;

        @Option(names = "--shards", defaultValue = "1", description = "Number of shards.")
        int shardCount;

        @Option(names = "--rate", defaultValue = "200", description = "Entries a second, of all members together.")
        int rate;

        @Option(
                names = "--clients",
                defaultValue = "100",
                description = "Members, from member 0 on, that have clients.")
        int clientCount;

        @Option(
                names = "--changing-members",
                description = "The random plan adds the last hosts' members, and removes as many.")
        boolean changesMembers;

        @Option(
                names = "--coded",
                description = "Code the history. With --plan, member 0 submits the policy at the start.")
        boolean codesHistory;

        @Option(
                names = "--front-ends",
                defaultValue = "1",
                description = "Members that also use the gateway and auditlog append.")
        int frontEndCount;

        @Option(
                names = "--checked-logs",
                defaultValue = "100",
                description =
                        "Members whose own final logs are checked. On coded history, each rebuilds its log from its peers.")
        int checkedLogCount;

        @Option(names = "--seed", defaultValue = "1", description = "Selects the random plan.")
        long seed;

        @Option(names = "--seconds", defaultValue = "90", description = "How long the random plan begins new faults.")
        int faultSeconds;

        @Option(names = "--plan", description = "A plan file to run instead of a random plan.")
        @Nullable
        Path planFile;

        @Option(names = "--upgrade-from", description = "A built checkout that runs each node until its upgrade step.")
        @Nullable
        Path oldRoot;

        @Option(names = "--set", description = "A TOML line for every node.toml.")
        List<String> nodeSettings = new ArrayList<>();

        void prepareRun(Path clusterDirectory, List<String> hosts) throws IOException, InterruptedException {
            List<Step> plan = planFile != null
                    ? Step.readPlan(planFile)
                    : new PlanGenerator(hosts.size(), changesMembers, seed)
                            .generatePlan(faultSeconds, oldRoot != null, codesHistory);
            if (planFile != null && codesHistory) {
                plan = Stream.concat(
                                Stream.of(new Step(0, Step.Action.CODE_HISTORY, "0", PlanGenerator.FULL_COPY_SECONDS)),
                                plan.stream())
                        .toList();
            }
            RunDirectory.Settings settings = new RunDirectory.Settings(
                    hosts,
                    shardCount,
                    rate,
                    Math.min(clientCount, hosts.size()),
                    frontEndCount,
                    FormatException.checkRange("--checked-logs", checkedLogCount, 1, Limits.MAX_MEMBER_COUNT),
                    oldRoot == null ? null : oldRoot.toRealPath().toString());
            new RunDirectory(clusterDirectory).prepareRun(settings, plan, nodeSettings);
        }
    }

    static final class WaitOption {
        @Option(
                names = "--max-wait-ms",
                defaultValue = "0",
                description = "Unless 0, P8 also needs every append saved within this time, whatever the faults.")
        long maxWaitMillis;
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CheckerMain())
                .setExitCodeExceptionMapper(_ -> ERROR_EXIT_CODE)
                .execute(arguments));
    }

    @Command(name = "local", description = "Run and check a cluster on this machine. Requires root.")
    int runLocally(
            @Mixin RunOptions options,
            @Option(names = "--members", defaultValue = "4", paramLabel = "N", description = "Number of members.")
                    int memberCount,
            @Option(
                            names = "--profile",
                            defaultValue = "wan",
                            paramLabel = "wan|lan",
                            description = "The links between members.")
                    String profile,
            @Mixin WaitOption wait)
            throws IOException, InterruptedException {
        if (wait.maxWaitMillis > 0 && options.frontEndCount > 0) {
            throw new IllegalArgumentException(
                    "--max-wait-ms needs --front-ends 0, because the workload kills its gateway and commands at random");
        }
        Path directory = options.directory.toAbsolutePath();
        options.prepareRun(directory.resolve("cluster"), LocalRun.getHosts(memberCount));
        return LocalRun.runInNetwork(
                memberCount, profile, "run-namespaces", "--max-wait-ms", wait.maxWaitMillis, directory);
    }

    @Command(name = "run-namespaces", hidden = true)
    int runNamespaces(@Parameters Path directory, @Mixin WaitOption wait)
            throws IOException, InterruptedException, ExecutionException {
        return printVerdict(new ClusterCheck(LocalRun.runMembers(directory), List.of(), 0), wait);
    }

    @Command(name = "prepare", description = "Generate a run for several machines, to be copied to each.")
    void prepareRun(
            @Mixin RunOptions options,
            @Parameters(paramLabel = "HOST", arity = "4..100", description = "One host per member.") List<String> hosts)
            throws IOException, InterruptedException {
        options.prepareRun(options.directory, hosts);
    }

    @Command(
            name = "member",
            description = "Run one member of a prepared run, and write its report. Repeat it after a reboot.")
    void runMember(
            @Option(
                            names = "--directory",
                            required = true,
                            paramLabel = "D",
                            description = "This host's copy of the run.")
                    Path directory,
            @Option(
                            names = "--host",
                            required = true,
                            paramLabel = "HOST",
                            description = "This host, as given to prepare.")
                    String hostName,
            @Option(
                            names = "--output",
                            required = true,
                            paramLabel = "D",
                            description = "For the history and report.json.gz.")
                    Path outputDirectory,
            @Option(
                            names = "--start-at",
                            required = true,
                            paramLabel = "SECONDS",
                            description = "The plan's start, since 1970.")
                    long startSeconds,
            @Option(
                            names = "--linger",
                            defaultValue = "30",
                            paramLabel = "SECONDS",
                            description = "How long after the plan the nodes serve peers that catch up.")
                    long lingerSeconds)
            throws IOException, InterruptedException {
        MemberHost host = findHost(directory, hostName, outputDirectory);
        MemberRunner runner = new MemberRunner(host, 1000 * startSeconds);
        runner.runPlan();
        Thread.sleep(Math.max(0, runner.getEndMillis() + 1000 * lingerSeconds - System.currentTimeMillis()));
        runner.stopMember();
        if (host.run().readLogHosts().contains(host.member())) {
            host.checkMember();
        }
    }

    @Command(
            name = "leaver",
            description =
                    "Write the report of a member that has left, or is beyond --checked-logs. Run it on a host that has written its own.")
    void checkLeaver(
            @Option(
                            names = "--directory",
                            required = true,
                            paramLabel = "D",
                            description = "This host's copy of the run.")
                    Path directory,
            @Option(names = "--host", required = true, paramLabel = "HOST", description = "This host.") String hostName,
            @Option(names = "--output", required = true, paramLabel = "D", description = "This host's output.")
                    Path outputDirectory,
            @Parameters(index = "0", paramLabel = "MEMBER", description = "The leaver's number.") int member,
            @Parameters(
                            index = "1",
                            paramLabel = "RECORD",
                            description = "A copy of its output, which receives the report.")
                    Path record)
            throws IOException {
        MemberHost host = findHost(directory, hostName, outputDirectory);
        new MemberHost(member, host.run(), record, false).checkAgainst(host);
    }

    @Command(name = "verdict", description = "Check the reports of all members together.")
    int checkReports(
            @Option(
                            names = "--faults",
                            paramLabel = "FILE",
                            description = "Fault events that were injected from outside.")
                    @Nullable
                    Path faultsFile,
            @Option(
                            names = "--clock-error-ms",
                            defaultValue = "100",
                            paramLabel = "N",
                            description = "Largest difference between clocks.")
                    long clockErrorMillis,
            @Mixin WaitOption wait,
            @Parameters(paramLabel = "REPORT", arity = "1..*", description = "Each member's report.json.gz.")
                    List<Path> reportFiles)
            throws IOException {
        List<MemberReport> reports = new ArrayList<>();
        for (Path file : reportFiles) {
            reports.add(MemberReport.readFile(file));
        }
        List<Event> events = faultsFile == null ? List.of() : HistoryFile.readFile(faultsFile, _ -> true);
        return printVerdict(
                new ClusterCheck(
                        reports, events.stream().map(Event.Fault.class::cast).toList(), clockErrorMillis),
                wait);
    }

    private static MemberHost findHost(Path directory, String hostName, Path outputDirectory) {
        RunDirectory run = new RunDirectory(directory.toAbsolutePath());
        List<String> hosts = run.readSettings().hosts();
        if (!hosts.contains(hostName)) {
            throw new IllegalArgumentException("--host is " + hostName + "; expected one of " + hosts);
        }
        return new MemberHost(hosts.indexOf(hostName), run, outputDirectory.toAbsolutePath(), false);
    }

    private static int printVerdict(ClusterCheck check, WaitOption wait) {
        if (wait.maxWaitMillis > 0) {
            check.checkLongestWait(wait.maxWaitMillis);
        }
        System.out.print(check.formatResult());
        return check.getFindings().getViolatedPromises().isEmpty() ? 0 : VIOLATION_EXIT_CODE;
    }
}
