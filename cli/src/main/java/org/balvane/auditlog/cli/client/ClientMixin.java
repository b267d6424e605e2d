package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to a cluster as a client. */
public final class ClientMixin {
    @Option(names = "--client", required = true, paramLabel = "C", description = "The client.toml file.")
    Path configFile;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait without progress (default: 30; 5 for status).")
    @Nullable
    Double timeoutSeconds;

    public AuditLogClient openClient() throws IOException {
        return openClient(ClientOptions.DEFAULT);
    }

    /** Opens the client with {@code defaults}, whose timeout {@code --timeout} overrides. */
    public AuditLogClient openClient(ClientOptions defaults) throws IOException {
        ClientOptions options = defaults.withTimeout(getTimeout(defaults.timeout()));
        return AuditLogClient.open(ClientConfig.read(configFile), options);
    }

    /** Returns the member whose operator certificate {@code --client} names. */
    public int readOperatorMember() throws IOException {
        return getOperatorMember(ClientConfig.read(configFile), configFile);
    }

    public static int getOperatorMember(ClientConfig config, Path configFile) {
        if (!(config.getIdentity() instanceof Identity.Operator operator)) {
            throw new FormatException(configFile + " holds no operator certificate; use the member's operator.toml");
        }
        return operator.member();
    }

    public Duration getTimeout(Duration defaultTimeout) {
        if (timeoutSeconds == null) {
            return defaultTimeout;
        }
        if (!(timeoutSeconds >= 0.001 && timeoutSeconds <= 1_000_000)) {
            throw new FormatException("--timeout is " + timeoutSeconds + "; expected 0.001 to 1000000 seconds");
        }
        return Duration.ofMillis(Math.round(timeoutSeconds * 1000));
    }
}
