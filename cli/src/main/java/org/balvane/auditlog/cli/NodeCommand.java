package org.balvane.auditlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.balvane.auditlog.node.NodeDecorator;
import org.balvane.auditlog.node.NodeMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node in the foreground. On SIGTERM a leader hands over first.")
final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's node.toml.")
    Path settingsFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeMain.run(settingsFile, NodeDecorator.NONE);
        return ExitCode.SUCCESS;
    }
}
