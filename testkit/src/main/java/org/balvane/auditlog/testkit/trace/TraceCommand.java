package org.balvane.auditlog.testkit.trace;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.launcher.LaunchHooks;
import org.balvane.auditlog.launcher.LocalCluster;
import org.balvane.auditlog.launcher.NodeId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "trace", description = "Measures where appends wait in a generated cluster.")
public final class TraceCommand {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

    @Spec
    private CommandSpec spec;

    @Command(name = "up", description = "Starts nodes that each write a trace.csv, and returns once they take appends.")
    void startNodes(
            @Option(names = "--directory", required = true, paramLabel = "D") Path directory,
            @Option(names = "--host", paramLabel = "H", description = "Starts only the nodes of this host.") @Nullable
                    String host)
            throws IOException, InterruptedException, TimeoutException {
        // The cluster is not closed, because that would kill its nodes.
        LocalCluster cluster = LocalCluster.open(directory, new LaunchHooks() {
            @Override
            public String getMainClass(NodeId node) {
                return TracingNodeMain.class.getName();
            }
        });
        List<NodeId> nodes = cluster.selectNodes(node -> host == null || host.equals(cluster.getHost(node)));
        if (nodes.isEmpty()) {
            throw new FormatException("cluster.json places no node on --host " + host);
        }
        cluster.start(nodes);
        cluster.waitUntilReady(nodes, READY_TIMEOUT)
                .forEach((node, reason) -> spec.commandLine().getErr().println(node + " is not ready: " + reason));
    }

    @Command(name = "report", description = "Prints tables from the trace.csv of every node in the directory.")
    void printReport(
            @Option(names = "--directory", required = true, paramLabel = "D") Path directory,
            @Option(names = "--start-at", required = true, paramLabel = "UNIX_SECONDS") long startSeconds,
            @Option(names = "--duration", required = true, paramLabel = "SECONDS") long durationSeconds)
            throws IOException {
        LocalCluster cluster = LocalCluster.open(directory, LaunchHooks.NONE);
        List<NodeTrace> traces = new ArrayList<>();
        for (NodeId node : cluster.getNodes()) {
            traces.add(new NodeTrace(
                    node,
                    cluster.getDirectory()
                            .getMember(node.member())
                            .getNodeDirectory(node.shard())
                            .resolve(TraceEvent.FILE_NAME),
                    TimeUnit.SECONDS.toMicros(startSeconds),
                    TimeUnit.SECONDS.toMicros(startSeconds + durationSeconds)));
        }
        new StageReport(traces).print(spec.commandLine().getOut());
        spec.commandLine().getOut().flush();
    }
}
