package org.balvane.auditlog.testkit.faults.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.history.FaultKind;
import org.balvane.auditlog.testkit.faults.FaultState;
import org.balvane.auditlog.testkit.faults.system.Programs;
import org.jspecify.annotations.Nullable;

/** The process that runs one member's {@link Workload}. The workload records the end of CLIENT_DOWN, once it sends. */
final class WorkloadProcess {
    private final MemberHost host;
    private final long planStartMillis;
    private final FaultState faults;
    private @Nullable Process process;

    WorkloadProcess(MemberHost host, long planStartMillis, FaultState faults) {
        this.host = host;
        this.planStartMillis = planStartMillis;
        this.faults = faults;
    }

    void start() throws IOException {
        recordDown();
        launchProcess();
    }

    boolean isRunning() {
        return process != null;
    }

    void stop() throws InterruptedException {
        recordDown();
        if (process != null) {
            process.destroyForcibly().waitFor();
            process = null;
        }
    }

    void restart() throws IOException, InterruptedException {
        if (isRunning()) {
            stop();
            launchProcess();
        }
    }

    void restartIfExited() throws IOException {
        if (process != null && !process.isAlive()) {
            faults.recordDefect("the workload exited with " + process.exitValue());
            start();
        }
    }

    /** A {@link PrintStream} ignores the broken pipe of a workload that has just exited. */
    void requestHandover() {
        if (process != null) {
            new PrintStream(process.getOutputStream(), true, UTF_8).println();
        }
    }

    private void recordDown() {
        faults.writeFault(host.member(), FaultKind.CLIENT_DOWN, true, MemberSet.EMPTY, System.currentTimeMillis());
    }

    private void launchProcess() throws IOException {
        process = Programs.startProgram(
                host.outputDirectory().resolve("workload.log"),
                host.getCommandPrefix(),
                Path.of(System.getProperty("java.home"), "bin/java"),
                "@" + Programs.getRoot().resolve("conf/common.jvm.options"),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Xmx512m",
                "-Dauditlog.root=" + Programs.getRoot(),
                "-cp",
                System.getProperty("java.class.path"),
                Workload.class.getName(),
                host.run().path(),
                host.getHistoryDirectory(),
                planStartMillis,
                host.member());
    }
}
