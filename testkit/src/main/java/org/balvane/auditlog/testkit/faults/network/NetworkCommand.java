package org.balvane.auditlog.testkit.faults.network;

import java.io.IOException;
import java.time.Duration;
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

    @Option(names = "--narrow-count", defaultValue = "0", description = "How many of the last members have --link.")
    private int narrowCount;

    @Option(
            names = "--link",
            defaultValue = "83",
            description = "A narrow link's rate in Mbit/s. Default: ${DEFAULT-VALUE}.")
    private int linkMegabits;

    @Parameters(paramLabel = "COMMAND", arity = "1..*")
    private List<String> command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        FormatException.checkRange("--members", memberCount, 1, Limits.MAX_MEMBER_COUNT);
        FormatException.checkRange("--narrow-count", narrowCount, 0, memberCount);
        FormatException.checkRange("--link", linkMegabits, 1, Integer.MAX_VALUE);
        if (!Sandbox.isActive()) {
            return Sandbox.relaunchProgram();
        }
        VirtualNetwork network = VirtualNetwork.start(profile, memberCount, 1);
        for (int member = memberCount - narrowCount; member < memberCount; member++) {
            network.degradeLink(member, linkMegabits, Duration.ZERO);
        }
        int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
        System.err.println(network.takeStatistics());
        return exitCode;
    }
}
