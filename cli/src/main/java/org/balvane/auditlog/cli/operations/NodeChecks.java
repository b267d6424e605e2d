package org.balvane.auditlog.cli.operations;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.custody.FragmentStore;
import org.balvane.auditlog.format.CertificateHolder;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.node.NodeSettings;
import org.balvane.auditlog.node.RevocationStore;
import org.balvane.auditlog.node.SigningKeys;
import org.balvane.auditlog.storage.CopyMarker;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.DirectWriteCheck;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.transport.HostAddresses;
import org.balvane.auditlog.transport.tls.Credentials;
import org.balvane.auditlog.transport.tls.EpochTrust;
import org.balvane.auditlog.transport.tls.Identity;

/** Checks the files that one node.toml names, without disturbing a node that runs on them. */
final class NodeChecks {
    private final Path file;
    private final NodeSettings settings;
    private final ConfigurationChain chain;

    NodeChecks(Path file) throws IOException {
        this.file = file;
        this.settings = NodeSettings.read(file);
        this.chain = GenesisFile.read(file.resolveSibling(settings.genesisFile()));
        FormatException.checkRange(
                file + ": member", settings.member(), 0, chain.getNewest().getSlotCount() - 1);
        FormatException.checkRange(
                file + ": shard", settings.shard(), 0, chain.getNewest().shardCount() - 1);
    }

    int getShard() {
        return settings.shard();
    }

    int getEpoch() {
        return chain.getEpoch();
    }

    Hash getGenesisHash() {
        return chain.getGenesisHash();
    }

    void run(CheckReport report) throws InterruptedException {
        Path dataDirectory = file.resolveSibling(settings.dataDirectory());
        report.run(
                "settings",
                () -> "member " + settings.member() + " (" + getMember().name() + "), shard " + settings.shard()
                        + ", epoch " + chain.getEpoch() + " of cluster " + chain.getGenesisHash());
        report.run("listeners", this::checkListeners);
        report.run("signing key", this::checkSigningKey);
        report.run("certificate", this::checkCertificate);
        report.run("data", () -> checkData(dataDirectory));
        report.run("disk", () -> {
            DirectWriteCheck.checkDirectory(CheckReport.findExistingDirectory(dataDirectory));
            return CheckReport.checkDisk(dataDirectory);
        });
        if (!settings.fragmentStore().isEmpty() || !settings.s3ConfigFile().isEmpty()) {
            report.run("fragment store", this::checkFragmentStore);
        }
        report.run(
                "generations",
                () -> ServiceAccountChecks.checkWritable(
                        dataDirectory, settings.resolveGenerationRecord(file).resolveSibling(".")));
        report.run("ownership", () -> ServiceAccountChecks.checkOwnership(dataDirectory, listInputPaths()));
    }

    private List<Path> listInputPaths() {
        Path genesisFile = file.resolveSibling(settings.genesisFile());
        return Stream.of(
                        file,
                        genesisFile,
                        genesisFile.resolveSibling(GenesisFile.SUCCESSORS_FILE_NAME),
                        file.resolveSibling(settings.signingKeyDirectory()),
                        file.resolveSibling(settings.tlsFile()))
                .filter(Files::exists)
                .toList();
    }

    private String checkFragmentStore() throws IOException {
        try (FragmentStore store = settings.resolveStores(file)
                .createFragmentStore(chain.getOrigin(settings.shard()), settings.member())) {
            if (store == null) {
                return "none; s3_config_file is valid";
            }
            store.checkAvailable();
            RetentionPolicy policy = RetentionPolicy.find(chain.getNewest());
            store.checkWritable(policy != null && policy.retentionMillis() != null);
            return store + " can be listed, written and read";
        } catch (HistoryUnavailableException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private Member getMember() {
        return chain.getNewest().members().get(settings.member());
    }

    private String checkListeners() throws IOException {
        String ownAddress = getMember().addresses().get(settings.shard());
        settings.checkListeners(ownAddress);
        for (Member member : chain.getNewest().members()) {
            for (String address : member.addresses()) {
                if (HostAddresses.getPort(address) == settings.httpPort()
                        && (HostAddresses.getHost(address).equals(HostAddresses.getHost(ownAddress))
                                || HostAddresses.isLocal(address))) {
                    settings.checkHttpPort(address);
                }
            }
        }
        return "the node's address, listen_host, http_host and http_port fit this machine";
    }

    private String checkSigningKey() throws IOException {
        Path directory = file.resolveSibling(settings.signingKeyDirectory());
        SigningKeys keys = new SigningKeys(directory);
        keys.reload();
        int activeEpoch = readActiveEpoch();
        for (int epoch = chain.getEpoch(); epoch >= activeEpoch; epoch--) {
            Configuration configuration = chain.getConfiguration(epoch);
            if (isOwnEpoch(configuration)
                    && !keys.contains(
                            configuration.members().get(settings.member()).signingKey())) {
                throw new FormatException(
                        directory + " lacks the signing key of member " + settings.member() + " in epoch "
                                + epoch
                                + (epoch == chain.getEpoch()
                                        ? "; after a key rotation, " + GenesisFile.SUCCESSORS_FILE_NAME
                                                + " must be beside the genesis file"
                                        : "; the node needs it until its shard has activated epoch " + (epoch + 1)));
            }
        }
        return directory
                + (activeEpoch == chain.getEpoch()
                        ? " has the key of epoch " + activeEpoch
                        : " has the keys of epochs " + activeEpoch + " to " + chain.getEpoch() + "; keep them all");
    }

    /** Returns whether the node's member votes in {@code configuration}, and not a predecessor under its number. */
    private boolean isOwnEpoch(Configuration configuration) {
        return configuration.isVoter(settings.member())
                && !getMember().isReplacementOf(configuration.members().get(settings.member()));
    }

    /** Returns the epoch that the data directory has activated. A node without a log catches up to the newest before it signs. */
    private int readActiveEpoch() throws IOException {
        Path directory = file.resolveSibling(settings.dataDirectory());
        try {
            return SegmentFiles.isDataDirectory(directory)
                    ? Math.min(
                            chain.getEpoch(),
                            DataDirectory.open(directory).readSuccessors().getLastEpoch())
                    : chain.getEpoch();
        } catch (FileSystemException | FormatException _) {
            // The check of the data names the cause.
            return chain.getEpoch();
        }
    }

    private String checkCertificate() throws IOException, CertificateException {
        Credentials credentials = Credentials.read(file.resolveSibling(settings.tlsFile()));
        Identity identity = new EpochTrust(chain.getConfiguration(readActiveEpoch()), chain.getNewest(), List.of())
                .authenticate(credentials.certificate());
        Identity expected = new Identity.Node(settings.member(), settings.shard());
        if (!identity.equals(expected)) {
            throw new CertificateException("the certificate belongs to " + identity + "; expected " + expected);
        }
        if (RevocationStore.isRevoked(
                file.resolveSibling(settings.genesisFile()),
                chain,
                CertificateHolder.ofNode(settings.member(), settings.shard()),
                credentials.getStart())) {
            throw new CertificateException(
                    "the certificate is revoked; expected the one that 'revocation sign --node' has issued");
        }
        return CheckReport.checkExpiry(credentials.getExpiry());
    }

    private String checkData(Path directory) throws IOException {
        DataDirectory data;
        try {
            data = DataDirectory.open(directory);
        } catch (AccessDeniedException e) {
            throw e;
        } catch (FileSystemException e) {
            throw new CheckReport.Warning(directory
                    + " holds no vote state; the node treats it as a lost disk and catches up before it votes");
        }
        Origin origin = data.getOrigin();
        if (!origin.genesisHash().equals(chain.getGenesisHash())) {
            throw new FormatException(directory + " belongs to another cluster, " + origin.genesisHash());
        }
        if (origin.shard() != settings.shard() || data.getMember() != settings.member()) {
            throw new FormatException(directory + " belongs to member " + data.getMember() + ", shard " + origin.shard()
                    + "; expected member " + settings.member() + ", shard " + settings.shard());
        }
        new CopyMarker(directory).checkOriginal();
        return directory + " belongs to this node";
    }
}
