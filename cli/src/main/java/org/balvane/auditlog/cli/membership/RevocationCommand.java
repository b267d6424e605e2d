package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.cli.client.ClientMixin;
import org.balvane.auditlog.cli.verify.GenesisOption;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.UnavailableException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "revocation", description = "Revokes a member's own client permanently, without a quorum.")
public final class RevocationCommand {
    @Spec
    CommandSpec spec;

    /** The JSON form of a {@link ClientRevocation}. */
    record RevocationFile(int version, ClientId client, String adminKey, String signature) {
        RevocationFile {
            Json.checkVersion(version);
        }
    }

    @Command(name = "sign", description = "Signs a revocation with the member's admin key. It needs no network.")
    void signRevocation(
            @Mixin GenesisOption genesis,
            @Mixin MemberOption member,
            @Option(names = "--number", required = true, paramLabel = "N", description = "The client's number.")
                    int number,
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to create.")
                    Path output)
            throws IOException {
        ConfigurationChain chain = genesis.readChain();
        ClientId client = member.findClient(chain.getNewest(), number);
        if (Files.exists(output)) {
            throw new FileAlreadyExistsException(output.toString());
        }
        PublicKey adminKey = chain.getNewest().members().get(client.member()).adminKey();
        ClientRevocation revocation = ClientRevocation.sign(
                chain.getGenesisHash(),
                client,
                member.getDirectory().readActiveAdminKey(chain.getNewest(), client.member()));
        Json.write(
                output,
                new RevocationFile(
                        Domain.FORMAT_VERSION,
                        client,
                        adminKey.bytes().toBase64(),
                        revocation.signature().bytes().toBase64()));
        spec.commandLine().getOut().println("signed the revocation of " + client + "; 'revocation submit' applies it");
    }

    @Command(name = "submit", description = "Submits a revocation, and waits until every shard has logged it.")
    void submitRevocation(
            @Mixin ClientMixin clientOptions,
            @Parameters(paramLabel = "FILE", description = "The output of sign.") Path file)
            throws IOException, VerificationException, InterruptedException {
        RevocationFile content = Json.read(file, RevocationFile.class);
        ClientRevocation revocation = new ClientRevocation(
                content.client(),
                new PublicKey(Bytes.fromBase64(content.adminKey())),
                new Signature(Bytes.fromBase64(content.signature())));
        List<Integer> unconfirmedShards = new ArrayList<>();
        try (AuditLogClient client = clientOptions.openClient()) {
            for (int shard = 0; shard < client.getShardCount(); shard++) {
                try {
                    client.revokeClient(shard, revocation);
                    spec.commandLine().getOut().println("shard " + shard + ": " + revocation.client() + " is revoked");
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
