package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.client.ClientMixin;
import org.balvane.auditlog.cli.verify.GenesisOption;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.UnavailableException;
import org.balvane.auditlog.format.CertificateHolder;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.balvane.auditlog.transport.tls.Credentials;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "revocation",
        description = "Revokes a member's own client or TLS certificates permanently, without a quorum.")
public final class RevocationCommand {
    @Spec
    CommandSpec spec;

    static final class Target {
        @Option(
                names = "--number",
                required = true,
                paramLabel = "N",
                description = "Revoke client N, which may be a gateway's.")
        @Nullable
        Integer clientNumber;

        @Option(
                names = "--operator",
                required = true,
                description = "Issue a new operator.pem, and revoke all earlier ones.")
        boolean isOperator;

        @Option(
                names = "--node",
                required = true,
                paramLabel = "S",
                description = "Issue a new node.pem for shard S, and revoke all earlier ones.")
        int shard;
    }

    @Command(name = "sign", description = "Signs a revocation with the member's admin key. It needs no network.")
    void signRevocation(
            @Mixin GenesisOption genesis,
            @Mixin MemberOption member,
            @ArgGroup(multiplicity = "1") Target target,
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to create.")
                    Path output)
            throws IOException {
        ConfigurationChain chain = genesis.readChain();
        Configuration newest = member.findOwnConfiguration(chain);
        int number = member.findNumber(newest);
        if (Files.exists(output)) {
            throw new FileAlreadyExistsException(output.toString());
        }
        Files.createDirectories(output.toAbsolutePath().resolveSibling("."));
        MemberDirectory directory = member.getDirectory();
        Ed25519 adminKey = directory.readActiveAdminKey(newest, number);
        Revocation revocation;
        if (target.clientNumber != null) {
            revocation = ClientRevocation.sign(
                    chain.getGenesisHash(), member.findClient(newest, target.clientNumber), adminKey);
        } else {
            int shard = FormatException.checkRange("--node", target.shard, 0, newest.shardCount() - 1);
            CertificateHolder holder =
                    target.isOperator ? CertificateHolder.ofOperator(number) : CertificateHolder.ofNode(number, shard);
            Path tlsFile = target.isOperator ? directory.getOperatorTlsFile() : directory.getNodeTlsFile(shard);
            Instant cutoff = replaceCertificate(directory, newest, holder, tlsFile);
            revocation = CertificateRevocation.sign(chain.getGenesisHash(), holder, cutoff.getEpochSecond(), adminKey);
        }
        RevocationFile.write(output, revocation);
        spec.commandLine()
                .getOut()
                .println(
                        "signed the revocation of " + revocation.describeTarget() + "; 'revocation submit' applies it");
    }

    private static void checkSubmitter(ClientConfig submitter, Revocation revocation) {
        if (revocation instanceof CertificateRevocation ofCertificates
                && submitter.getIdentity() instanceof Identity.Operator(int member)
                && ofCertificates.holder().equals(CertificateHolder.ofOperator(member))
                && submitter.getTlsStart().getEpochSecond() < ofCertificates.cutoffSeconds()) {
            throw new FormatException(
                    "the revocation ends the certificate of --client, which then cannot confirm it; expected the new operator.pem or another credential");
        }
    }

    /** Returns the start of the new certificate's validity. */
    private Instant replaceCertificate(
            MemberDirectory directory, Configuration configuration, CertificateHolder holder, Path tlsFile)
            throws IOException {
        CertificateAuthority authority = CertificateAuthority.read(directory.getAuthorityFile());
        if (!authority
                .getEncodedCertificate()
                .equals(configuration.members().get(holder.member()).tlsAuthority())) {
            throw new FormatException(directory.getAuthorityFile() + " is not the TLS authority of member "
                    + holder.member() + " in epoch " + configuration.epoch());
        }
        boolean exists = Files.exists(tlsFile);
        Credentials successor = authority.issueSuccessor(holder, exists ? Credentials.read(tlsFile) : null);
        successor.write(exists ? tlsFile.toRealPath() : tlsFile);
        spec.commandLine().getOut().println(tlsFile + " is new; put it in place of every copy before you submit");
        return successor.getStart();
    }

    @Command(name = "submit", description = "Submits a revocation, and waits until every shard has logged it.")
    void submitRevocation(
            @Mixin ClientMixin clientOptions,
            @Parameters(paramLabel = "FILE", description = "The output of sign.") Path file)
            throws IOException, VerificationException, InterruptedException {
        Revocation revocation = RevocationFile.read(file);
        List<Integer> unconfirmedShards = new ArrayList<>();
        try (AuditLogClient client = clientOptions.openClient()) {
            checkSubmitter(client.getConfig(), revocation);
            for (int shard = 0; shard < client.getShardCount(); shard++) {
                try {
                    switch (revocation) {
                        case ClientRevocation ofClient -> client.revokeClient(shard, ofClient);
                        case CertificateRevocation ofCertificates -> client.revokeCertificates(shard, ofCertificates);
                    }
                    spec.commandLine()
                            .getOut()
                            .println("shard " + shard + ": " + revocation.describeTarget() + " is revoked");
                } catch (UnavailableException e) {
                    spec.commandLine().getErr().println(e.getMessage());
                    unconfirmedShards.add(shard);
                }
            }
        }
        if (!unconfirmedShards.isEmpty()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "shards " + unconfirmedShards + " have not confirmed the revocation; submit it again");
        }
    }
}
