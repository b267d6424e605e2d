package org.balvane.auditlog.cli.operations;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.balvane.auditlog.transport.tls.Credentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "renew",
        description =
                "Replaces TLS certificates and their keys. Running nodes and gateways load them within a second and keep their connections.")
public final class RenewCommand implements Callable<Integer> {
    private static final int MAX_DAYS = 3650;

    @Spec
    CommandSpec spec;

    @Option(
            names = "--authority",
            required = true,
            paramLabel = "FILE",
            description = "The authority.pem that issued them.")
    Path authorityFile;

    @Option(names = "--days", paramLabel = "N", description = "How long the new certificates are valid.")
    long days = CertificateAuthority.DEFAULT_VALIDITY.toDays();

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "Certificates such as node.pem, client.pem or gateway.pem.")
    List<Path> files;

    @Override
    public Integer call() throws IOException {
        CertificateAuthority authority = CertificateAuthority.read(authorityFile)
                .withValidity(Duration.ofDays(FormatException.checkRange("--days", days, 1, MAX_DAYS)));
        Map<Path, Credentials> renewals = new LinkedHashMap<>();
        for (Path file : files) {
            try {
                renewals.put(file.toRealPath(), authority.renew(Credentials.read(file)));
            } catch (GeneralSecurityException e) {
                throw new FormatException(
                        file + " cannot be renewed by " + authorityFile + ": " + e.getMessage()
                                + "; nothing was changed",
                        e);
            }
        }
        for (Map.Entry<Path, Credentials> renewal : renewals.entrySet()) {
            renewal.getValue().write(renewal.getKey());
            spec.commandLine()
                    .getOut()
                    .println(renewal.getKey() + ": valid until "
                            + renewal.getValue().getExpiry());
        }
        return ExitCode.SUCCESS;
    }
}
