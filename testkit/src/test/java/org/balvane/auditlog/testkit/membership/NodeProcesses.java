package org.balvane.auditlog.testkit.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.testkit.Auditlog;

/** Nodes that a test starts with {@code auditlog node}, as a member's service manager would. */
final class NodeProcesses implements AutoCloseable {
    private final List<Process> processes = new ArrayList<>();

    /** Starts one node for each line of the output of {@code member join}. */
    void start(String settingsFiles) throws IOException {
        for (Path file : settingsFiles.lines().map(Path::of).toList()) {
            processes.add(Auditlog.createProcess("node", "--config", file)
                    .redirectErrorStream(true)
                    .redirectOutput(file.resolveSibling("node.log").toFile())
                    .start());
        }
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }
}
