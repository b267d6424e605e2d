package org.balvane.auditlog.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.balvane.auditlog.client.seal.Author;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.TextFiles;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.transport.tls.Credentials;
import org.balvane.auditlog.transport.tls.EpochTrust;
import org.balvane.auditlog.transport.tls.Identity;
import org.balvane.auditlog.transport.tls.TrustStore;
import org.jspecify.annotations.Nullable;

/** A {@code client.toml} with the files that it names, loaded and checked against genesis. Immutable. */
public final class ClientConfig {
    public static final String DEFAULT_SEALING_DIRECTORY = "sealing";

    private static final String KEY_FILE_SUFFIX = ".key";
    private static final Map<String, String> DEFAULTS = Map.of(
            "producer_key",
            "",
            "producer_certificate",
            "",
            "state_directory",
            "client-state",
            "sealing_directory",
            DEFAULT_SEALING_DIRECTORY);

    /** Paths are relative to the file. A reader or operator omits both producer settings. */
    record Settings(
            int version,
            String genesis,
            String tlsCredentials,
            String producerKey,
            String producerCertificate,
            String stateDirectory,
            String sealingDirectory) {
        Settings {
            Json.checkVersion(version);
        }
    }

    private final Path file;
    private final ConfigurationChain configurations;
    private final Path genesisFile;
    private final Path tlsFile;
    private final List<Path> inputPaths;
    private final Credentials tlsCredentials;
    private final Identity identity;
    private final @Nullable ProducerCredential producerCredential;
    private final Path stateDirectory;
    private final SealingDirectory sealingDirectory;

    private ClientConfig(Path file) throws IOException {
        Settings settings = Toml.read(file, Settings.class, DEFAULTS);
        this.genesisFile = file.resolveSibling(settings.genesis());
        ConfigurationChain given = GenesisFile.read(genesisFile);
        this.file = file;

        // Locks and learned epochs belong to one cluster, even if the directory outlives it.
        this.stateDirectory = file.resolveSibling(settings.stateDirectory())
                .resolve(given.getGenesisHash().toString().substring(0, 16));
        this.tlsFile = file.resolveSibling(settings.tlsCredentials());
        this.inputPaths = Stream.concat(
                        Stream.of(
                                file,
                                stateDirectory,
                                file.resolveSibling(settings.genesis())
                                        .resolveSibling(GenesisFile.SUCCESSORS_FILE_NAME)),
                        Stream.of(
                                        settings.genesis(),
                                        settings.tlsCredentials(),
                                        settings.producerKey(),
                                        settings.sealingDirectory())
                                .filter(name -> !name.isEmpty())
                                .map(file::resolveSibling))
                .toList();
        this.tlsCredentials = Credentials.read(tlsFile);
        try {
            Path learnedFile = getLearnedGenesisFile();
            List<SignedConfiguration> learned =
                    Files.exists(learnedFile) ? GenesisFile.read(learnedFile).getSuccessors() : List.of();
            ConfigurationChain known = given.extendAll(learned);
            this.configurations = known.getEpoch() > learned.size() && isLeaving(known)
                    ? known.getPrefix(known.getEpoch() - 1)
                    : known;
            this.identity = new TrustStore(configurations.getNewest()).authenticate(tlsCredentials.certificate());
        } catch (VerificationException e) {
            throw new FormatException(stateDirectory + ": " + e.getMessage(), e);
        } catch (CertificateException e) {
            throw new FormatException(
                    tlsFile + ": the cluster does not accept this certificate: " + e.getMessage()
                            + ". If a later epoch admits it, put a member's configurations.json beside the genesis file",
                    e);
        }
        if (identity instanceof Identity.Node) {
            throw new FormatException(
                    tlsFile + ": the certificate is a node's; expected a client's, operator's or auditor's");
        }
        this.producerCredential = settings.producerKey().isEmpty() ? null : readProducerCredential(settings);
        this.sealingDirectory = new SealingDirectory(
                file.resolveSibling(settings.sealingDirectory()),
                identity instanceof Identity.Client || identity instanceof Identity.Operator ? getAuthor() : null);
    }

    /** A file cannot show that the removal of this credential's member has activated, so the nodes decide. */
    private boolean isLeaving(ConfigurationChain chain) {
        Configuration previous = chain.getConfiguration(chain.getEpoch() - 1);
        try {
            int member = switch (new EpochTrust(previous, chain.getNewest(), List.of())
                    .authenticate(tlsCredentials.certificate())) {
                case Identity.Client client -> client.id().member();
                case Identity.Operator operator -> operator.member();
                case Identity.Node _, Identity.Auditor _ -> -1;
            };
            return member >= 0 && !chain.getNewest().isVoter(member);
        } catch (CertificateException _) {
            return false;
        }
    }

    /** Loads {@code file}. A malformed file, or a credential of another cluster, is a {@link FormatException}. */
    public static ClientConfig read(Path file) throws IOException {
        return new ClientConfig(file);
    }

    /** Returns the {@code producer_certificate} of {@code file}, also if the cluster no longer accepts the credential. */
    public static ClientCertificate readProducerCertificate(Path file) throws IOException {
        return parseCertificate(Toml.read(file, Settings.class, DEFAULTS));
    }

    private static ClientCertificate parseCertificate(Settings settings) {
        return Decoder.decode(Bytes.fromBase64(settings.producerCertificate()), ClientCertificate::readFrom);
    }

    /** Generates a producer key beside {@code file}, certifies it with the member's admin key, and writes {@code file}. */
    public static void create(
            Path file, Path genesisFile, Hash genesisHash, ClientId client, Signer adminKey, Path tlsFile)
            throws IOException {
        Ed25519 key = Ed25519.generate();
        Path keyFile =
                file.resolveSibling(file.getFileName().toString().replaceFirst("\\.toml$", "") + KEY_FILE_SUFFIX);
        AtomicFiles.writePrivate(keyFile, key.exportPrivateKey());
        writeSettings(
                file,
                genesisFile,
                tlsFile,
                relativize(file, keyFile),
                ClientCertificate.issue(genesisHash, client, key.getPublicKey(), adminKey)
                        .encode()
                        .toBase64());
    }

    /** Writes the {@code file} of an operator or auditor, who cannot append. */
    public static void createReadOnly(Path file, Path genesisFile, Path tlsFile) throws IOException {
        writeSettings(file, genesisFile, tlsFile, "", "");
    }

    /** Writes {@code target}, a client.toml, with copies of this client's credential and of {@code chain} beside it. */
    public void copyCredential(Path target, ConfigurationChain chain) throws IOException {
        Path genesisCopy = target.resolveSibling("genesis.json");
        Path tlsCopy = target.resolveSibling("client.pem");
        Path keyCopy = target.resolveSibling("client" + KEY_FILE_SUFFIX);
        GenesisFile.write(genesisCopy, chain);
        tlsCredentials.write(tlsCopy);
        AtomicFiles.writePrivate(keyCopy, getProducerCredential().key().exportPrivateKey());
        writeSettings(
                target,
                genesisCopy,
                tlsCopy,
                relativize(target, keyCopy),
                getProducerCredential().certificate().encode().toBase64());
    }

    /** Returns the configurations known before any node is asked. */
    public ConfigurationChain getConfigurations() {
        return configurations;
    }

    /** Returns the keys that seal this client's entries and open those that it reads. */
    public SealingDirectory getSealingDirectory() {
        return sealingDirectory;
    }

    public Identity getIdentity() {
        return identity;
    }

    /** Returns the member whose nodes the client prefers. An auditor has none, and gets one by its name. */
    public int getHomeMember() {
        return switch (identity) {
            case Identity.Client client -> client.id().member();
            case Identity.Operator operator -> operator.member();
            default ->
                configurations
                        .getNewest()
                        .getVoters()
                        .toArray()[
                        Math.floorMod(
                                identity.hashCode(), configurations.getNewest().getVoterCount())];
        };
    }

    /** Returns the member that issued this credential, which must be a client's or an operator's. */
    public Author getAuthor() {
        return Author.fromEpoch(configurations, configurations.getEpoch(), getHomeMember());
    }

    public Instant getTlsStart() {
        return tlsCredentials.getStart();
    }

    public Instant getTlsExpiry() {
        return tlsCredentials.getExpiry();
    }

    /** Returns this file, and the key, certificate and genesis paths that it names, and its state. Not all need exist. */
    public List<Path> getInputPaths() {
        return inputPaths;
    }

    Path getGenesisFile() {
        return genesisFile;
    }

    Path getTlsFile() {
        return tlsFile;
    }

    Credentials getTlsCredentials() {
        return tlsCredentials;
    }

    ProducerCredential getProducerCredential() {
        if (producerCredential == null) {
            throw new FormatException(file + ": producer_key is not set, so this client cannot append");
        }
        return producerCredential;
    }

    /** Returns the part of {@code state_directory} that belongs to this producer credential. */
    public Path getLockDirectory() {
        return stateDirectory.resolve(
                "client-" + getProducerCredential().certificate().client().number());
    }

    /** Keeps epochs learned from nodes, so that a later start knows the current addresses and authorities. */
    void saveConfigurations(ConfigurationChain chain) throws IOException {
        AtomicFiles.createSharedDirectories(stateDirectory);
        GenesisFile.write(getLearnedGenesisFile(), chain);
    }

    private Path getLearnedGenesisFile() {
        return stateDirectory.resolve("genesis.json");
    }

    private ProducerCredential readProducerCredential(Settings settings) throws IOException {
        String keyText =
                TextFiles.read(file.resolveSibling(settings.producerKey())).toUtf8();
        try {
            Ed25519 key = Ed25519.importPrivateKey(keyText);
            ClientCertificate certificate = parseCertificate(settings);
            if (!certificate.publicKey().equals(key.getPublicKey())) {
                throw new FormatException("the certificate is for another key");
            }
            if (!identity.equals(new Identity.Client(certificate.client()))) {
                throw new FormatException(
                        "the certificate is for " + certificate.client() + ", but tls_credentials is for " + identity);
            }
            if (!certificate.isAuthentic(configurations.getCommittee(0))) {
                throw new FormatException("the certificate lacks the signature of its member's admin key in epoch "
                        + configurations.getEpoch());
            }
            return new ProducerCredential(certificate, key);
        } catch (FormatException e) {
            throw new FormatException(file + ": invalid producer_key or producer_certificate: " + e.getMessage(), e);
        }
    }

    private static void writeSettings(
            Path file, Path genesisFile, Path tlsFile, String producerKey, String producerCertificate)
            throws IOException {
        AtomicFiles.write(
                file,
                Toml.format(new Settings(
                        Domain.FORMAT_VERSION,
                        relativize(file, genesisFile),
                        relativize(file, tlsFile),
                        producerKey,
                        producerCertificate,
                        Objects.requireNonNull(DEFAULTS.get("state_directory")),
                        DEFAULT_SEALING_DIRECTORY)));
    }

    private static String relativize(Path configFile, Path target) {
        return configFile
                .toAbsolutePath()
                .resolveSibling(".")
                .normalize()
                .relativize(target.toAbsolutePath().normalize())
                .toString();
    }
}
