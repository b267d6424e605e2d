package org.balvane.auditlog.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.seal.SealingDirectory;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.Toml;
import org.balvane.auditlog.node.NodeSettings;
import org.balvane.auditlog.transport.tls.CertificateAuthority;

/** One member's keys, settings and data. Nothing here needs another member's private key. */
public record MemberDirectory(Path path) {
    private static final String CLIENT_RECORDS_DIRECTORY = "issued-clients";
    private static final String COMPLETE_CLIENT_RECORDS_FILE = CLIENT_RECORDS_DIRECTORY + "/complete";

    public MemberDirectory {
        path = path.toAbsolutePath().normalize();
    }

    public Path getAdminKeyFile() {
        return path.resolve("admin.key");
    }

    public Path getAuthorityFile() {
        return path.resolve("authority.pem");
    }

    public Path getSigningKeyDirectory() {
        return path.resolve("signing-keys");
    }

    /** Returns the settings of client 0. */
    public Path getClientFile() {
        return path.resolve("client.toml");
    }

    public Path getGatewayDirectory() {
        return path.resolve("gateway");
    }

    public SealingDirectory getSealingDirectory() {
        return new SealingDirectory(path.resolve(ClientConfig.DEFAULT_SEALING_DIRECTORY));
    }

    public Path getOperatorFile() {
        return path.resolve("operator.toml");
    }

    public Path getOperatorTlsFile() {
        return path.resolve("operator.pem");
    }

    public Path getNodeDirectory(int shard) {
        return path.resolve("shards").resolve(Integer.toString(shard));
    }

    public Path getNodeSettingsFile(int shard) {
        return getNodeDirectory(shard).resolve("node.toml");
    }

    public Path getNodeTlsFile(int shard) {
        return getNodeDirectory(shard).resolve("node.pem");
    }

    /** Returns the data directory that the node's settings name. */
    public Path readDataDirectory(int shard) throws IOException {
        return getNodeDirectory(shard)
                .resolve(NodeSettings.read(getNodeSettingsFile(shard)).dataDirectory());
    }

    /** Returns the default of {@link #readDataDirectory}. */
    public Path getDataDirectory(int shard) {
        return getNodeDirectory(shard).resolve(NodeSettings.DEFAULT_DATA_DIRECTORY);
    }

    public Path getLogFile(int shard) {
        return getNodeDirectory(shard).resolve("node.log");
    }

    /** Creates the admin key, a signing key, the TLS authority and the sealing keys, and returns the public description. */
    public Member createKeys(String name, List<String> addresses) throws IOException {
        Ed25519 adminKey = Ed25519.generate();
        Ed25519 signingKey = Ed25519.generate();
        CertificateAuthority authority = CertificateAuthority.create(name);
        Member member = new Member(
                name, adminKey.getPublicKey(), signingKey.getPublicKey(), authority.getEncodedCertificate(), addresses);
        if (Files.exists(getAdminKeyFile())) {
            throw new FileAlreadyExistsException(getAdminKeyFile().toString());
        }
        Files.createDirectories(path.resolve(CLIENT_RECORDS_DIRECTORY));
        AtomicFiles.write(path.resolve(COMPLETE_CLIENT_RECORDS_FILE), "");
        AtomicFiles.writePrivate(getAdminKeyFile(), adminKey.exportPrivateKey());
        addSigningKey(signingKey);
        authority.write(getAuthorityFile());
        getSealingDirectory().createKeys(name);
        getSealingDirectory().createTagSecret();
        return member;
    }

    /** Stores {@code key} beside the earlier signing keys and with their owner, so that running nodes load it. */
    public void addSigningKey(Ed25519 key) throws IOException {
        String fileName = key.getPublicKey().bytes().slice(0, 8).toHex() + ".key";
        Path file = Files.createDirectories(getSigningKeyDirectory()).resolve(fileName);
        Path template = file;
        try (DirectoryStream<Path> earlierKeys = Files.newDirectoryStream(getSigningKeyDirectory(), "*.key")) {
            for (Path earlierKey : earlierKeys) {
                template = earlierKey;
            }
        }
        AtomicFiles.writePrivate(file, key.exportPrivateKey(), template);
    }

    public Ed25519 readAdminKey() throws IOException {
        return readPrivateKey(getAdminKeyFile());
    }

    /** Returns the admin key that {@code configuration} names, which is not admin.key while a rotation is pending. */
    public Ed25519 readActiveAdminKey(Configuration configuration, int member) throws IOException {
        return Objects.requireNonNull(
                readAdminKeys().get(configuration.members().get(member).adminKey()));
    }

    /** Returns false for a directory that may have issued clients before it kept a record of their numbers. */
    public boolean hasCompleteClientRecords() {
        return Files.exists(path.resolve(COMPLETE_CLIENT_RECORDS_FILE));
    }

    /** Returns the current admin key and the replaced ones, which sign until their successor is activated. */
    public Map<PublicKey, Ed25519> readAdminKeys() throws IOException {
        Map<PublicKey, Ed25519> keys = new HashMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(path, "admin.key{,.*.replaced}")) {
            for (Path file : files) {
                Ed25519 key = readPrivateKey(file);
                keys.put(key.getPublicKey(), key);
            }
        }
        return keys;
    }

    /** Generates an admin key, keeps the old one beside it, and returns the new public key. */
    public PublicKey replaceAdminKey() throws IOException {
        Ed25519 oldKey = readAdminKey();
        Ed25519 newKey = Ed25519.generate();
        AtomicFiles.writePrivate(
                path.resolve(
                        "admin.key." + oldKey.getPublicKey().bytes().slice(0, 8).toHex() + ".replaced"),
                oldKey.exportPrivateKey());
        AtomicFiles.writePrivate(getAdminKeyFile(), newKey.exportPrivateKey());
        return newKey.getPublicKey();
    }

    private static Ed25519 readPrivateKey(Path file) throws IOException {
        return Ed25519.importPrivateKey(Files.readString(file, StandardCharsets.ISO_8859_1));
    }

    /**
     * Writes one node's node.toml and TLS certificate. The node of a new cluster also needs {@code
     * LogStore.initialize}; without it the node treats its empty data directory as a lost disk.
     *
     * @param overrides TOML lines that add or replace settings
     */
    public void createNode(Path genesisFile, NodeId node, int httpPort, List<String> overrides) throws IOException {
        Path directory = getNodeDirectory(node.shard());
        Map<String, Object> settings = new LinkedHashMap<>();
        settings.put("version", Domain.FORMAT_VERSION);
        settings.put("member", node.member());
        settings.put("shard", node.shard());
        settings.put(
                "genesis_file",
                directory.relativize(genesisFile.toAbsolutePath().normalize()).toString());
        settings.put(
                "signing_key_directory",
                directory.relativize(getSigningKeyDirectory()).toString());
        settings.put(
                "tls_file", directory.relativize(getNodeTlsFile(node.shard())).toString());
        settings.put("http_port", httpPort);
        writeNodeSettings(node.shard(), Toml.format(settings), overrides);
        CertificateAuthority.read(getAuthorityFile()).issueNode(node.shard()).write(getNodeTlsFile(node.shard()));
    }

    /** Like {@link #createNode}, with the settings of the same shard's node of {@code template}, a member of the same cluster directory. */
    void copyNode(MemberDirectory template, NodeId node, int httpPort) throws IOException {
        writeNodeSettings(
                node.shard(),
                Files.readString(template.getNodeSettingsFile(node.shard())),
                List.of("member = " + node.member(), "http_port = " + httpPort));
        CertificateAuthority.read(getAuthorityFile()).issueNode(node.shard()).write(getNodeTlsFile(node.shard()));
    }

    /** Applies {@code overrides}, which are TOML lines, to an existing node.toml. */
    public void updateNodeSettings(int shard, List<String> overrides) throws IOException {
        writeNodeSettings(shard, Files.readString(getNodeSettingsFile(shard)), overrides);
    }

    /** Writes {@code clientFile}, with a new key, certificates and the keys to seal entries beside it. Refuses a used number. */
    public void createClient(Path clientFile, Path genesisFile, ConfigurationChain chain, ClientId client)
            throws IOException {
        CertificateAuthority authority = CertificateAuthority.read(getAuthorityFile());
        Hash genesisHash = chain.getGenesisHash();
        Ed25519 adminKey = readActiveAdminKey(chain.getNewest(), client.member());
        SealingDirectory clientKeys =
                new SealingDirectory(clientFile.resolveSibling(ClientConfig.DEFAULT_SEALING_DIRECTORY));
        getSealingDirectory().checkCopyTarget(clientKeys);
        reserveClientNumber(clientFile, genesisHash, client, adminKey.getPublicKey());
        Path tlsFile = clientFile.resolveSibling(
                String.valueOf(clientFile.getFileName()).replaceFirst("\\.toml$", "") + ".pem");
        authority.issueClient(client.number(), adminKey.getPublicKey()).write(tlsFile);
        ClientConfig.create(clientFile, genesisFile, genesisHash, client, adminKey, tlsFile);
        getSealingDirectory().copySealingKeys(clientKeys);
    }

    /** Two credentials with one number would share their streams, and be revoked together. */
    private void reserveClientNumber(Path clientFile, Hash genesisHash, ClientId client, PublicKey adminKey)
            throws IOException {
        if (!hasCompleteClientRecords()) {
            checkNumberNeverIssued(genesisHash, client);
        }
        // A new admin key ends the member's credentials, and so frees their numbers.
        Path records = Files.createDirectories(path.resolve(CLIENT_RECORDS_DIRECTORY)
                .resolve(genesisHash.toBytes().slice(0, 8).toHex() + "-"
                        + adminKey.bytes().slice(0, 8).toHex()));
        Path record = records.resolve(Integer.toString(client.number()));
        try {
            Files.writeString(record, clientFile.toString(), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
        } catch (FileAlreadyExistsException e) {
            throw new FormatException(describeUsedNumber(client, record), e);
        }
        AtomicFiles.syncDirectory(records);
    }

    /** An earlier release's TLS certificate names no admin key, so it would read again once its number appends. */
    private void checkNumberNeverIssued(Hash genesisHash, ClientId client) throws IOException {
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(
                Files.createDirectories(path.resolve(CLIENT_RECORDS_DIRECTORY)),
                genesisHash.toBytes().slice(0, 8).toHex() + "-*")) {
            for (Path directory : directories) {
                Path record = directory.resolve(Integer.toString(client.number()));
                if (Files.exists(record)) {
                    throw new FormatException(describeUsedNumber(client, record));
                }
            }
        }
    }

    private static String describeUsedNumber(ClientId client, Path record) throws IOException {
        return "client " + client.number() + " of member " + client.member() + " was already issued, as "
                + Files.readString(record) + "; choose another number";
    }

    /** Writes operator.toml, with which {@code auditlog handover} controls this member's nodes. */
    public void createOperator(Path genesisFile) throws IOException {
        Path tlsFile = getOperatorTlsFile();
        CertificateAuthority.read(getAuthorityFile()).issueOperator().write(tlsFile);
        ClientConfig.createReadOnly(getOperatorFile(), genesisFile, tlsFile);
    }

    private void writeNodeSettings(int shard, String document, List<String> overrides) throws IOException {
        String result = document;
        for (String override : overrides) {
            result = Toml.override(result, override);
        }
        NodeSettings.parse("node settings", result.getBytes(StandardCharsets.UTF_8));
        Files.createDirectories(getNodeDirectory(shard));
        AtomicFiles.write(getNodeSettingsFile(shard), result);
    }
}
