package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.verify.GenesisOption;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.Auditor;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "auditor",
        description = "Generates an auditor's TLS and sealing keys, read-only client.toml and public descriptor.json.")
public final class AuditorCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    GenesisOption genesis;

    @Option(names = "--directory", required = true, paramLabel = "D", description = "An empty or missing directory.")
    Path directory;

    @Option(names = "--name", required = true, paramLabel = "NAME")
    String name;

    @Override
    public Integer call() throws IOException {
        ConfigurationChain chain = genesis.readChain();
        CertificateAuthority authority = CertificateAuthority.create(name);
        Auditor auditor = new Auditor(name, authority.getEncodedCertificate());
        Descriptors.createEmptyDirectory(directory);
        Path tlsFile = directory.resolve("auditor.pem");
        Path genesisFile = directory.resolve("genesis.json");
        authority.write(directory.resolve("authority.pem"));
        authority.issueAuditor().write(tlsFile);
        GenesisFile.write(genesisFile, chain);
        ClientConfig.createReadOnly(directory.resolve("client.toml"), genesisFile, tlsFile);
        new SealingDirectory(directory.resolve(ClientConfig.DEFAULT_SEALING_DIRECTORY)).createKeys(name);
        Descriptors.writeAuditor(directory, auditor);
        spec.commandLine().getOut().println(Descriptors.getFile(directory));
        return ExitCode.SUCCESS;
    }
}
