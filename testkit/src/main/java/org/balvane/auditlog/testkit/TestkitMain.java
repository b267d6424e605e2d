package org.balvane.auditlog.testkit;

import org.balvane.auditlog.cli.Main;
import org.balvane.auditlog.testkit.faults.CheckCommand;
import org.balvane.auditlog.testkit.faults.FaultsCommand;
import org.balvane.auditlog.testkit.faults.network.NetworkCommand;
import org.balvane.auditlog.testkit.gateway.GatewayLoadCommand;
import org.balvane.auditlog.testkit.simulator.SimulateCommand;
import org.balvane.auditlog.testkit.simulator.sweep.SweepCommand;
import org.balvane.auditlog.testkit.trace.TraceCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code bin/testkit} program. */
@Command(
        name = "testkit",
        description = "Test tools for auditlog. They are not part of a release.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        showDefaultValues = true,
        usageHelpAutoWidth = true,
        subcommands = {
            FaultsCommand.class,
            CheckCommand.class,
            NetworkCommand.class,
            GatewayLoadCommand.class,
            SimulateCommand.class,
            SweepCommand.class,
            TraceCommand.class,
        })
public final class TestkitMain {
    private TestkitMain() {}

    public static void main(String[] arguments) {
        System.exit(Main.createCommandLine(new TestkitMain()).execute(arguments));
    }
}
