package org.balvane.auditlog.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.CertificateException;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.node.history.MemberStores;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.tls.Credentials;
import org.balvane.auditlog.transport.tls.Identity;
import org.balvane.auditlog.transport.tls.TrustStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files that node.toml names, checked at start-up and kept current while the node runs. */
final class NodeFiles {
    private static final Logger LOG = LoggerFactory.getLogger(NodeFiles.class);

    private final NodeSettings settings;
    private final Path genesisFile;
    private final Path tlsFile;
    private final Path dataDirectory;
    private final Path generationRecord;
    private final MemberStores stores;
    private final SigningKeys signingKeys;
    private final RevocationStore revocations;
    private ConfigurationChain savedConfigurations;
    private FileTime tlsFileTime;
    private volatile Credentials credentials;
    private String lastProblem = "";

    NodeFiles(Path settingsFile) throws IOException {
        settings = NodeSettings.read(settingsFile);
        genesisFile = settingsFile.resolveSibling(settings.genesisFile());
        tlsFile = settingsFile.resolveSibling(settings.tlsFile());
        dataDirectory = settingsFile.resolveSibling(settings.dataDirectory());
        generationRecord = settings.resolveGenerationRecord(settingsFile);
        stores = settings.resolveStores(settingsFile);
        savedConfigurations = GenesisFile.read(genesisFile);
        Configuration newest = savedConfigurations.getNewest();
        FormatException.checkRange(settingsFile + ": member", settings.member(), 0, newest.getSlotCount() - 1);
        FormatException.checkRange(settingsFile + ": shard", settings.shard(), 0, newest.shardCount() - 1);

        Path keyDirectory = settingsFile.resolveSibling(settings.signingKeyDirectory());
        signingKeys = new SigningKeys(keyDirectory);
        signingKeys.reload();
        if (IntStream.rangeClosed(0, newest.epoch())
                .noneMatch(epoch -> hasSigningKey(savedConfigurations.getConfiguration(epoch)))) {
            throw new FormatException(keyDirectory + " holds no signing key of member " + settings.member() + " in "
                    + genesisFile + " or the " + GenesisFile.SUCCESSORS_FILE_NAME + " beside it");
        }
        tlsFileTime = Files.getLastModifiedTime(tlsFile);
        credentials = Credentials.read(tlsFile);
        revocations = new RevocationStore(genesisFile, savedConfigurations);
    }

    NodeSettings getSettings() {
        return settings;
    }

    Path getDataDirectory() {
        return dataDirectory;
    }

    Path getGenerationRecord() {
        return generationRecord;
    }

    ConfigurationChain getSavedConfigurations() {
        return savedConfigurations;
    }

    MemberStores getStores() {
        return stores;
    }

    Credentials getCredentials() {
        return credentials;
    }

    RevocationStore getRevocations() {
        return revocations;
    }

    SigningKeys getSigningKeys() {
        return signingKeys;
    }

    /** Returns the newest saved epoch in which the TLS certificate is that of {@code self}, or else the newest. */
    int findLastEpochOf(Identity.Node self) {
        return IntStream.iterate(savedConfigurations.getEpoch(), epoch -> epoch >= 0, epoch -> epoch - 1)
                .filter(epoch -> new TrustStore(savedConfigurations.getConfiguration(epoch))
                        .isCertificateOf(credentials.certificate(), self))
                .findFirst()
                .orElse(savedConfigurations.getEpoch());
    }

    boolean hasSigningKey(Configuration configuration) {
        return configuration.isVoter(settings.member())
                && signingKeys.contains(
                        configuration.members().get(settings.member()).signingKey());
    }

    /** Loads new signing keys and a renewed TLS certificate, and saves new configurations and revocations. */
    void synchronize(Endpoint endpoint) {
        StringBuilder problems = new StringBuilder();
        runStep(problems, "load the signing keys", signingKeys::reload);
        runStep(problems, "load the TLS certificate", () -> reloadCredentials(endpoint));
        runStep(problems, "save the configurations", () -> saveConfigurations(endpoint.getConfigurations()));
        runStep(problems, "save the revocations", revocations::saveAdded);
        if (!problems.isEmpty() && !lastProblem.contentEquals(problems)) {
            LOG.warn("{}", problems);
        }
        lastProblem = problems.toString();
    }

    private interface Step {
        void run() throws IOException, CertificateException;
    }

    private static void runStep(StringBuilder problems, String description, Step step) {
        try {
            step.run();
        } catch (IOException | CertificateException | FormatException e) {
            // A file system error names a temporary file that differs in each attempt.
            String cause = e instanceof IOException ? e.getClass().getSimpleName() : String.valueOf(e.getMessage());
            problems.append("Cannot ")
                    .append(description)
                    .append(": ")
                    .append(cause)
                    .append(". ");
        }
    }

    private void reloadCredentials(Endpoint endpoint) throws IOException, CertificateException {
        FileTime time = Files.getLastModifiedTime(tlsFile);
        if (!time.equals(tlsFileTime)) {
            Credentials renewed = Credentials.read(tlsFile);
            endpoint.updateCredentials(renewed);
            credentials = renewed;
            tlsFileTime = time;
            LOG.info("Loaded a TLS certificate that expires at {}", renewed.getExpiry());
        }
    }

    /** Several nodes may share the file. One that overwrites a later epoch restores it when it learns that epoch. */
    synchronized void saveConfigurations(ConfigurationChain known) throws IOException {
        if (known.getEpoch() > savedConfigurations.getEpoch()) {
            if (known.getEpoch() > GenesisFile.read(genesisFile).getEpoch()) {
                GenesisFile.writeSuccessors(genesisFile, known);
            }
            savedConfigurations = known;
        }
    }
}
