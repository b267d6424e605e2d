package org.balvane.auditlog.testkit.faults.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.balvane.auditlog.checker.verdict.MemberReport;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.faults.network.VirtualNetwork;
import org.balvane.auditlog.testkit.faults.system.Programs;

/** Runs all members on this machine, each in a namespace of testkit's network. */
public final class LocalRun {
    private static final long START_DELAY_MILLIS = 1000;

    private LocalRun() {}

    public static List<String> getHosts(int memberCount) {
        return IntStream.range(0, memberCount)
                .mapToObj(VirtualNetwork::getAddress)
                .toList();
    }

    /** Runs {@code command} beside a new private network, and returns its exit code. */
    public static int runInNetwork(int memberCount, String profile, Object... checkerArguments)
            throws IOException, InterruptedException {
        List<String> command = Programs.createCommand(
                Programs.getRoot().resolve("bin/testkit"),
                "network",
                "--members",
                memberCount,
                "--profile",
                profile,
                "--",
                Programs.getRoot().resolve("bin/check-promises"),
                List.of(checkerArguments));
        return new ProcessBuilder(command).inheritIO().start().waitFor();
    }

    public static MemberHost getMemberHost(Path directory, int member) {
        Path hostDirectory = directory.resolve("host-" + member);
        return new MemberHost(member, new RunDirectory(hostDirectory.resolve("cluster")), hostDirectory, true);
    }

    /** Runs the cluster that was prepared in {@code directory}/cluster. The caller must be inside {@link #runInNetwork}. */
    public static List<MemberReport> runMembers(Path directory)
            throws IOException, InterruptedException, ExecutionException {
        RunDirectory template = new RunDirectory(directory.resolve("cluster"));
        List<MemberHost> hosts = IntStream.range(
                        0, template.readSettings().hosts().size())
                .mapToObj(member -> getMemberHost(directory, member))
                .toList();
        for (MemberHost host : hosts) {
            Programs.runProgram("cp", "-a", template.path(), Files.createDirectory(host.outputDirectory()));
        }
        long startMillis = System.currentTimeMillis() + START_DELAY_MILLIS;
        List<MemberRunner> runners = applyConcurrently(hosts, host -> new MemberRunner(host, startMillis));
        applyConcurrently(runners, runner -> {
            runner.runPlan();
            return runner;
        });
        applyConcurrently(runners, runner -> {
            runner.stopMember();
            return runner;
        });
        MemberSet logHosts = template.readLogHosts();
        MemberHost firstLogHost = hosts.get(logHosts.toArray()[0]);
        return applyConcurrently(
                hosts, host -> host.checkAgainst(logHosts.contains(host.member()) ? host : firstLogHost));
    }

    private interface Task<T, R> {
        R applyTo(T element) throws IOException, InterruptedException;
    }

    private static <T, R> List<R> applyConcurrently(List<T> elements, Task<T, R> task)
            throws InterruptedException, ExecutionException {
        try (ExecutorService executor = Executors.newFixedThreadPool(elements.size())) {
            List<R> results = new ArrayList<>();
            for (Future<R> future : executor.invokeAll(elements.stream()
                    .<Callable<R>>map(element -> () -> task.applyTo(element))
                    .toList())) {
                results.add(future.get());
            }
            return results;
        }
    }
}
