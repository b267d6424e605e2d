package org.balvane.auditlog.cli.gateway;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.gateway.Gateway;
import org.balvane.auditlog.gateway.GatewaySetup;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "gateway",
        description = "Runs a member's gateway in the foreground: HTTP, syslog and log files in, sealed entries out.")
public final class GatewayCommand implements Callable<Integer> {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The gateway.toml file. Required without a subcommand.")
    @Nullable
    Path settingsFile;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (settingsFile == null) {
            throw new CommandException(ExitCode.BAD_INPUT, "Missing required option: '--config=FILE'");
        }
        Gateway.run(settingsFile);
        return ExitCode.SUCCESS;
    }

    @Command(name = "init", description = "Writes a gateway.toml with tokens, TLS certificates and a data directory.")
    int createDirectory(
            @Option(
                            names = "--client",
                            required = true,
                            paramLabel = "C",
                            description = "The client.toml with which the gateway appends.")
                    Path clientFile,
            @Option(names = "--directory", required = true, paramLabel = "D", description = "The directory to write.")
                    Path directory,
            @Option(
                            names = "--host",
                            defaultValue = "127.0.0.1",
                            description = "The name under which callers reach the gateway.")
                    String host,
            @Option(names = "--http-port", defaultValue = "8443", paramLabel = "P", description = "The HTTP port.")
                    int httpPort,
            @Option(
                            names = "--syslog-port",
                            defaultValue = "6514",
                            paramLabel = "P",
                            description = "The syslog port; 0 for none.")
                    int syslogPort,
            @Option(
                            names = "--allow-plain-syslog",
                            description = "Also take syslog without RELP, which can lose messages.")
                    boolean allowsPlainSyslog,
            @Option(
                            names = "--additional",
                            description =
                                    "The gateway replaces no lost one: the member's other gateways keep their data directories, or belong to the member that it replaced.")
                    boolean isAdditional)
            throws IOException {
        ClientConfig.read(clientFile);
        GatewaySetup.create(
                directory,
                clientFile,
                new GatewaySetup.Options(host, httpPort, syslogPort, allowsPlainSyslog, isAdditional));
        System.out.println(directory.resolve(GatewaySetup.SETTINGS_FILE_NAME));
        return ExitCode.SUCCESS;
    }
}
