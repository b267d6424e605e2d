package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.format.FormatException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs saturation cases in parallel, and prints a line for each as it ends. */
@Command(
        name = "sweep",
        description = "Simulates saturated links, processors and disks. Lists such as --link 50,150 span a grid.")
public final class SweepCommand implements Callable<Integer> {
    @Mixin
    private CaseSpace space;

    @Mixin
    private RunOptions options;

    @Option(names = "--threads", description = "Cases that run at once.")
    private int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());

    private final AtomicInteger passedCount = new AtomicInteger();

    @Override
    public Integer call() {
        options.checkRanges();
        FormatException.checkRange("--threads", threadCount, 1, 1024);
        List<SweepCase> cases = space.createCases();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            cases.forEach(parameters -> executor.execute(() -> runCase(parameters)));
        }
        System.out.printf("%d of %d cases passed%n", passedCount.get(), cases.size());
        return passedCount.get() == cases.size() ? 0 : 1;
    }

    private void runCase(SweepCase parameters) {
        try {
            SweepResult result = SweepRun.runCase(parameters, options);
            System.out.println((options.printsTimeline ? result.timeline() : "") + result);
            if (result.findFailures().isEmpty()) {
                passedCount.incrementAndGet();
            }
        } catch (RuntimeException | Error e) {
            System.out.println("FAIL(exception) " + parameters + " | " + e);
            e.printStackTrace(System.err);
        }
    }
}
