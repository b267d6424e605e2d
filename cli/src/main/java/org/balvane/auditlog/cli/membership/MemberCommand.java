package org.balvane.auditlog.cli.membership;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.balvane.auditlog.cli.verify.GenesisOption;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.launcher.MemberDirectory;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.CopyMarker;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "member", description = "Manages one member's private keys, node settings and client credentials.")
public final class MemberCommand {
    @Spec
    CommandSpec spec;

    @Command(name = "create", description = "Generates a member's keys and its public descriptor.json.")
    void createMember(
            @Mixin MemberOption member,
            @Option(names = "--name", required = true, paramLabel = "NAME") String name,
            @Option(
                            names = "--address",
                            required = true,
                            split = ",",
                            paramLabel = "HOST:PORT",
                            description = "One per shard, in shard order.")
                    List<String> addresses)
            throws IOException {
        Path directory = member.getDirectory().path();
        Descriptors.createEmptyDirectory(directory);
        Descriptors.writeMember(directory, member.getDirectory().createKeys(name, addresses));
        printLine(Descriptors.getFile(directory));
    }

    @Command(
            name = "join",
            description = "Checks the member's entry in the newest configuration, and writes each node.toml.")
    void joinCluster(
            @Mixin MemberOption member,
            @Mixin GenesisOption genesis,
            @Option(
                            names = "--new-cluster",
                            description =
                                    "Mark the data directories as never used. Only for the first start of the cluster: never after a lost disk.")
                    boolean newCluster,
            @Option(
                            names = "--set",
                            paramLabel = "NAME=VALUE",
                            description = "A TOML line for every node.toml. Repeatable.")
                    @Nullable
                    List<String> settings)
            throws IOException {
        MemberDirectory directory = member.getDirectory();
        ConfigurationChain chain = genesis.readChain();
        int number = member.findNumber(chain.getNewest());
        Member listed = chain.getNewest().members().get(number);
        if (!listed.equals(member.readDescriptor())) {
            throw new FormatException("member " + number + " in epoch " + chain.getEpoch() + " differs from "
                    + Descriptors.getFile(directory.path()));
        }
        if (newCluster && chain.getEpoch() > 0) {
            throw new FormatException("--new-cluster is given, but the cluster has reached epoch " + chain.getEpoch());
        }
        Path marker = directory.path().resolve("join.incomplete");
        boolean isRepeated = Files.exists(marker);
        if (!isRepeated && Files.exists(directory.getNodeSettingsFile(0))) {
            throw new FileAlreadyExistsException(
                    directory.getNodeSettingsFile(0).toString());
        }
        AtomicFiles.write(marker, "");
        Path genesisFile = directory.path().resolve("genesis.json");
        GenesisFile.write(genesisFile, chain);
        directory.createOperator(genesisFile);
        List<Integer> httpPorts = HttpPorts.selectPorts(listed.addresses());
        for (int shard = 0; shard < listed.addresses().size(); shard++) {
            directory.createNode(
                    genesisFile,
                    new NodeId(number, shard),
                    httpPorts.get(shard),
                    Objects.requireNonNullElse(settings, List.of()));
            Path data = directory.readDataDirectory(shard);
            if (newCluster && !(isRepeated && isInitialized(data, chain.getOrigin(shard), number))) {
                LogStore.initialize(data, chain.getOrigin(shard), number);
                new CopyMarker(data).markCreation();
            }
            printLine(directory.getNodeSettingsFile(shard));
        }
        Files.delete(marker);
        AtomicFiles.syncDirectory(directory.path());
        spec.commandLine()
                .getErr()
                .println("joined as member " + number + "; compare the genesis hash " + chain.getGenesisHash()
                        + " with the other members");
    }

    private static boolean isInitialized(Path path, Origin origin, int member) throws IOException {
        if (!SegmentFiles.isDataDirectory(path)) {
            return false;
        }
        DataDirectory data = DataDirectory.open(path);
        return data.getOrigin().equals(origin) && data.getMember() == member;
    }

    @Command(name = "client", description = "Issues a client credential: a client.toml, with its keys beside it.")
    void issueClient(
            @Mixin MemberOption member,
            @Mixin GenesisOption genesis,
            @Option(
                            names = "--number",
                            required = true,
                            paramLabel = "N",
                            description = "A number that this member has not issued under its current admin key.")
                    int number,
            @Option(
                            names = "--output",
                            required = true,
                            paramLabel = "FILE",
                            description = "The client.toml to create.")
                    Path output)
            throws IOException {
        ConfigurationChain chain = genesis.readChain();
        ClientId client = member.findClient(chain.getNewest(), number);
        if (chain.getNewest().revokedClients().contains(client)
                || isRevokedInOwnLog(member.getDirectory(), chain, client)) {
            throw new FormatException(
                    "client " + number + " of member " + client.member() + " is revoked; choose another number");
        }
        Path file = output.toAbsolutePath();
        String stem = String.valueOf(file.getFileName()).replaceFirst("\\.toml$", "");
        for (Path target : List.of(file, file.resolveSibling(stem + ".key"), file.resolveSibling(stem + ".pem"))) {
            if (Files.exists(target)) {
                throw new FileAlreadyExistsException(target.toString());
            }
        }
        checkNoCredential(member.getDirectory(), client);
        Files.createDirectories(file.resolveSibling("."));
        member.getDirectory().createClient(file, genesis.getFile(), chain, client);
        printLine(output);
        if (!member.getDirectory()
                .readAdminKey()
                .getPublicKey()
                .equals(chain.getNewest().members().get(client.member()).adminKey())) {
            printWarning("the credential ends with the rotation of the admin key of epoch " + chain.getEpoch()
                    + ". If that rotation is active already, run 'configuration fetch' and issue it again");
        }
        PublicKey adminKey = chain.getNewest().members().get(client.member()).adminKey();
        if (IntStream.range(0, chain.getEpoch())
                .mapToObj(epoch -> chain.getConfiguration(epoch).members())
                .anyMatch(members -> client.member() < members.size()
                        && !members.get(client.member()).adminKey().equals(adminKey))) {
            printWarning("member " + client.member()
                    + " has had another admin key, and a number that was revoked under it stays revoked;"
                    + " if the nodes refuse this client, issue another number");
        }
        if (!member.getDirectory().hasCompleteClientRecords()) {
            printWarning(
                    "an earlier release created this directory, and 0.2.0 recorded no client numbers; make sure that it did not issue "
                            + number);
        }
    }

    /** A revocation outlasts the admin key and the member that signed it. Only a directory that also holds a node's data can show one. */
    private static boolean isRevokedInOwnLog(MemberDirectory directory, ConfigurationChain chain, ClientId client)
            throws IOException {
        for (int shard = 0; shard < chain.getNewest().shardCount(); shard++) {
            try {
                Snapshot snapshot =
                        DataDirectory.open(directory.readDataDirectory(shard)).readSealedEnd();
                if (snapshot != null
                        && LedgerState.restore(chain, shard, snapshot).isRevokedByMember(client)) {
                    return true;
                }
            } catch (FileSystemException | FormatException | VerificationException _) {
                // The nodes refuse a revoked client anyway.
            }
        }
        return false;
    }

    /** Finds a valid credential of {@code client} in the member's directory, even if its issue was never recorded. */
    private static void checkNoCredential(MemberDirectory directory, ClientId client) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.path(), "*.toml")) {
            for (Path file : files) {
                if (isCredentialOf(file, client)) {
                    throw new FormatException("client " + client.number() + " was already issued, as " + file
                            + "; choose another number");
                }
            }
        }
    }

    private static boolean isCredentialOf(Path file, ClientId client) throws IOException {
        try {
            return ClientConfig.read(file).getIdentity().equals(new Identity.Client(client));
        } catch (FormatException | NoSuchFileException _) {
            return false;
        }
    }

    @Command(
            name = "rotate",
            description = "Generates a new signing key, keeps the old one, and writes the descriptor to propose.")
    void rotateKeys(
            @Mixin MemberOption member,
            @Mixin GenesisOption genesis,
            @Option(
                            names = "--admin-key",
                            description =
                                    "Also replace the admin key. Activation ends the member's client credentials.")
                    boolean rotateAdminKey)
            throws IOException {
        MemberDirectory directory = member.getDirectory();
        Configuration newest = genesis.readChain().getNewest();
        Member current = newest.members().get(member.findNumber(newest));
        Ed25519 signingKey = Ed25519.generate();
        directory.addSigningKey(signingKey);
        PublicKey adminKey = rotateAdminKey ? directory.replaceAdminKey() : current.adminKey();
        Descriptors.writeMember(
                directory.path(),
                new Member(
                        current.name(),
                        adminKey,
                        signingKey.getPublicKey(),
                        current.tlsAuthority(),
                        current.addresses()));
        printLine(Descriptors.getFile(directory.path()));
    }

    private void printWarning(String message) {
        spec.commandLine().getErr().println("auditlog: " + message);
    }

    private void printLine(Object line) {
        spec.commandLine().getOut().println(line);
    }
}
