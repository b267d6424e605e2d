package org.balvane.auditlog.testkit.faults.network;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.testkit.faults.system.Sandbox;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "network",
        description = {
            "Run COMMAND beside a private network with delay and packet loss. Requires root.",
            "Member M has the address 198.18.0.(M+1); 'ip netns exec member-M ...' runs a program there."
        })
public final class NetworkCommand implements Callable<Integer> {
    @Option(names = "--members", required = true, description = "Number of namespaces.")
    private int memberCount;

    @Option(names = "--profile", defaultValue = "wan", description = "One of: ${COMPLETION-CANDIDATES}.")
    private LinkProfile profile;

    @Parameters(paramLabel = "COMMAND", arity = "1..*")
    private List<String> command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        FormatException.checkRange("--members", memberCount, 1, Limits.MAX_MEMBER_COUNT);
        if (!Sandbox.isActive()) {
            return Sandbox.relaunchProgram();
        }
        VirtualNetwork network = VirtualNetwork.start(profile, memberCount, 1);
        int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
        System.err.println(network.takeStatistics());
        return exitCode;
    }
}
