package org.balvane.auditlog.testkit.faults;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.loadgen.LoadGenerator;
import org.balvane.auditlog.loadgen.result.Tallies;
import org.balvane.auditlog.loadgen.workload.GeneratedWorkload;
import org.balvane.auditlog.loadgen.workload.Workload;
import org.balvane.auditlog.testkit.faults.Schedule.Facility;
import org.balvane.auditlog.testkit.faults.network.BulkFlow;
import org.balvane.auditlog.testkit.faults.probe.ReadProbe;

/** Runs a schedule under load, undoes its faults, lets every node catch up, and checks the history and the logs. */
final class FaultRunner {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration MAX_LOAD_DURATION = Duration.ofDays(1);

    private final Testbed testbed;
    private volatile boolean isLoadStopped;
    private boolean hasFailed;

    private FaultRunner(Testbed testbed) {
        this.testbed = testbed;
    }

    /** Returns whether every step succeeded and every promise held. */
    static boolean runSchedule(Schedule schedule, Path directory, PrintWriter output) throws Exception {
        Testbed testbed = new Testbed(schedule, directory, output);
        FaultRunner runner = new FaultRunner(testbed);
        try (testbed) {
            runner.run();
        }
        boolean isClean = CheckCommand.checkHistories(
                testbed.directory.getGenesisFile(),
                null,
                List.of(testbed.getHistoryFile()),
                testbed.directory,
                schedule.checkedLogCount,
                0,
                output);
        return isClean && !runner.hasFailed;
    }

    private void run() throws Exception {
        Schedule schedule = testbed.schedule;
        testbed.printProgress("starting %d members in %d shards, at %.0f entries/s"
                .formatted(schedule.memberCount, schedule.shardCount, schedule.rate));
        testbed.injector.start(testbed.all);
        testbed.cluster.waitUntilReady(testbed.cluster.getNodes(), START_TIMEOUT);
        testbed.clients.prepareAppends(
                IntStream.range(0, schedule.shardCount).boxed().toList());
        testbed.runChange("start of the load", _ -> {});
        FutureTask<Boolean> load = startLoad();
        try (ReadProbe _ = new ReadProbe(
                testbed.observer, testbed.history, () -> testbed.getNodes(testbed.state.getResponsive()))) {
            for (Schedule.Step step : schedule.steps) {
                if (!hasFailed) {
                    runStep(step.text(), step.action());
                }
            }
            runStep("(undo all faults)", _ -> {
                testbed.runChange("end of all faults", _ -> undoFaults());
                Expectations.waitForAppend(testbed, schedule.recoveryTimeout);
            });
        } finally {
            isLoadStopped = true;
        }
        try {
            load.get(schedule.recoveryTimeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            // Closing the clients fails the outstanding appends, which records them in the history.
            testbed.clients.close();
            load.get();
        }
        runStep(
                "(wait until every honest node holds the whole log)",
                _ -> Conditions.createCaughtUp(testbed, testbed.state.getResponsive())
                        .waitUntilTrue(testbed, schedule.recoveryTimeout));
        if (schedule.facilities.contains(Facility.NETWORK)) {
            testbed.printProgress("switch: " + testbed.getNetwork().takeStatistics());
        }
        testbed.injector.stop(testbed.all);
    }

    private FutureTask<Boolean> startLoad() {
        Schedule schedule = testbed.schedule;
        Workload unlimited =
                new GeneratedWorkload(schedule.rate, MAX_LOAD_DURATION, testbed.all, testbed.all, null, false);
        LoadGenerator generator = new LoadGenerator(
                testbed.clients,
                new Tallies(schedule.shardCount, schedule.memberCount, MAX_LOAD_DURATION),
                testbed.history);
        FutureTask<Boolean> load = new FutureTask<>(() -> {
            generator.run(() -> isLoadStopped ? null : unlimited.takeNext(), System.nanoTime(), Duration.ZERO);
            return true;
        });
        Thread.ofPlatform().daemon().name("load").start(load);
        return load;
    }

    private void runStep(String text, Schedule.Action action) {
        testbed.printProgress(text);
        try {
            action.run(testbed);
        } catch (Exception e) {
            hasFailed = true;
            testbed.printProgress("  FAILED: " + (e instanceof ExpectationException ? e.getMessage() : e));
        }
    }

    private void undoFaults() throws Exception {
        if (testbed.schedule.facilities.contains(Facility.NETWORK)) {
            Clones.kill(testbed);
            testbed.flows.forEach(BulkFlow::close);
            NetworkFaults.heal(testbed);
        }
        if (testbed.schedule.facilities.contains(Facility.SHIM)) {
            testbed.getShim().setClockOffset(testbed.all, Duration.ZERO);
            DiskFaults.delaySyncs(testbed, testbed.all, Duration.ZERO);
        }
        DiskFaults.free(testbed, testbed.state.getMembers(FaultKind.FULL_DISK));
        // A node that exited by itself stays down, and so fails the wait for the whole log.
        testbed.injector.start(
                testbed.state.getMembers(FaultKind.DOWN).union(testbed.state.getMembers(FaultKind.PAUSED)));
    }
}
