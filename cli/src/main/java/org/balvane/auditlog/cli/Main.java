package org.balvane.auditlog.cli;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.balvane.auditlog.cli.append.AppendCommand;
import org.balvane.auditlog.cli.archive.ArchiveCommand;
import org.balvane.auditlog.cli.archive.DownloadCommand;
import org.balvane.auditlog.cli.archive.ExpireCommand;
import org.balvane.auditlog.cli.archive.PruneCommand;
import org.balvane.auditlog.cli.bench.BenchCommand;
import org.balvane.auditlog.cli.client.EvidenceCommand;
import org.balvane.auditlog.cli.client.ExportCommand;
import org.balvane.auditlog.cli.client.LibraryPreloader;
import org.balvane.auditlog.cli.client.LookupCommand;
import org.balvane.auditlog.cli.client.ProveCommand;
import org.balvane.auditlog.cli.client.ReadCommand;
import org.balvane.auditlog.cli.client.StatusCommand;
import org.balvane.auditlog.cli.cluster.ClusterCommand;
import org.balvane.auditlog.cli.cluster.DemoCommand;
import org.balvane.auditlog.cli.gateway.GatewayCommand;
import org.balvane.auditlog.cli.membership.AuditorCommand;
import org.balvane.auditlog.cli.membership.ConfigurationCommand;
import org.balvane.auditlog.cli.membership.GenesisCommand;
import org.balvane.auditlog.cli.membership.MemberCommand;
import org.balvane.auditlog.cli.membership.RecoveryCommand;
import org.balvane.auditlog.cli.membership.RevocationCommand;
import org.balvane.auditlog.cli.operations.CheckCommand;
import org.balvane.auditlog.cli.operations.DataCommand;
import org.balvane.auditlog.cli.operations.RenewCommand;
import org.balvane.auditlog.cli.operations.SealingCommand;
import org.balvane.auditlog.cli.operations.UpgradeCommand;
import org.balvane.auditlog.cli.verify.AuditCommand;
import org.balvane.auditlog.cli.verify.VerifyCommand;
import org.balvane.auditlog.format.Release;
import org.balvane.auditlog.transport.HostAddresses;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code auditlog} program. A command prints results to standard output and reports failure by throwing. */
@Command(
        subcommands = {
            AppendCommand.class,
            ReadCommand.class,
            ExportCommand.class,
            StatusCommand.class,
            VerifyCommand.class,
            AuditCommand.class,
            LookupCommand.class,
            ProveCommand.class,
            EvidenceCommand.class,
            MemberCommand.class,
            GenesisCommand.class,
            AuditorCommand.class,
            ConfigurationCommand.class,
            RevocationCommand.class,
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            GatewayCommand.class,
            HandoverCommand.class,
            UpgradeCommand.class,
            CheckCommand.class,
            DataCommand.class,
            RecoveryCommand.class,
            RenewCommand.class,
            SealingCommand.class,
            ArchiveCommand.class,
            PruneCommand.class,
            ExpireCommand.class,
            DownloadCommand.class,
            BenchCommand.class,
            CommandLine.HelpCommand.class,
        })
public final class Main extends RootCommand {
    private Main() {}

    public static void main(String[] arguments) {
        // The JVM would exit with 1 after an Error, which picocli does not catch.
        Thread.currentThread().setUncaughtExceptionHandler((_, error) -> {
            error.printStackTrace(System.err);
            System.exit(ExitCode.INTERNAL_ERROR);
        });
        HostAddresses.shortenDnsCaching();
        boolean isAppend = arguments.length > 0 && arguments[0].equals("append");
        System.exit(isAppend ? Termination.runCommand(() -> runCommand(arguments)) : runCommand(arguments));
    }

    private static int runCommand(String[] arguments) {
        StandardOutput output = new StandardOutput();
        System.setOut(new PrintStream(output, true, StandardCharsets.UTF_8));
        int exitCode =
                selectCommandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments);
        IOException failure = output.getFailure();
        if (exitCode == ExitCode.SUCCESS && failure != null) {
            System.err.println("auditlog: " + failure.getMessage());
            exitCode = ExitCode.UNAVAILABLE;
        }
        return exitCode;
    }

    /** Returns a parser for the command {@code name} alone if there is one, since inspecting all commands is slow. */
    private static CommandLine selectCommandLine(String name) {
        for (Class<?> type : Main.class.getAnnotation(Command.class).subcommands()) {
            if (type != CommandLine.HelpCommand.class
                    && type.getAnnotation(Command.class).name().equals(name)) {
                if (type.getPackage().equals(LibraryPreloader.class.getPackage())) {
                    LibraryPreloader.start();
                }
                return createCommandLine(
                        new CommandLine(new RootCommand()).addSubcommand(type).getCommandSpec());
            }
        }
        return createCommandLine();
    }

    public static CommandLine createCommandLine() {
        return createCommandLine(new Main());
    }

    /** Returns a parser for {@code command} with this program's conventions for errors and exit codes. */
    public static CommandLine createCommandLine(Object command) {
        ErrorHandler errorHandler = new ErrorHandler();
        return new CommandLine(command)
                // A routing key or file name may start with '@'.
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Instant.class, Main::parseTime)
                .setParameterExceptionHandler(errorHandler)
                .setExecutionExceptionHandler(errorHandler);
    }

    private static Instant parseTime(String text) {
        try {
            return OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException _) {
            throw new CommandLine.TypeConversionException("'" + text
                    + "'; expected a date, time and zone, such as 2027-01-08T00:00Z or 2027-01-08T09:30:00+01:00");
        }
    }

    static final class ReleaseVersion implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"auditlog " + Release.NAME};
        }
    }
}
