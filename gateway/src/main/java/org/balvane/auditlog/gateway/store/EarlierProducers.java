package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.commons.io.file.PathUtils;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.client.ClientOptions;
import org.balvane.auditlog.client.ProducerStream;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.GenesisFile;

/**
 * Copies of the credentials under which spooled entries were signed. A node can hold such entries for any time before they commit,
 * so after a change of credential or stream, only their original producer can send them again without repeating them. Thread-safe.
 */
public final class EarlierProducers {
    private static final String CLIENT_FILE_NAME = "client.toml";

    private final Path directory;
    private final AuditLogClient client;
    private final Set<Path> retainedDirectories = ConcurrentHashMap.newKeySet();
    private final Set<ProducerId> currentProducers;
    private final Map<Map.Entry<ProducerId, Integer>, CompletableFuture<Void>> releases = new ConcurrentHashMap<>();
    private final Map<ProducerId, ProducerStream> openStreams = new HashMap<>();

    /** Copies the credential of {@code client} into {@code directory}. */
    public EarlierProducers(Path directory, AuditLogClient client, Set<ProducerId> currentProducers)
            throws IOException {
        this.currentProducers = currentProducers;
        this.directory = directory;
        this.client = client;
        Path copy = getDirectory(client.getClientId());
        AtomicFiles.createDirectories(copy);
        client.getConfig().copyCredential(copy.resolve(CLIENT_FILE_NAME), client.getConfigurations());
        retainedDirectories.add(copy);
    }

    /** Replaces the copy of the current credential, unless {@code renewed} is that of another client. */
    public void updateCredential(ClientConfig renewed) throws IOException {
        if (renewed.getIdentity().equals(client.getConfig().getIdentity())) {
            renewed.copyCredential(
                    getDirectory(client.getClientId()).resolve(CLIENT_FILE_NAME), client.getConfigurations());
        }
    }

    void retainCredential(ClientId clientId) {
        retainedDirectories.add(getDirectory(clientId));
    }

    /** Deletes the earlier credentials that no spool has retained. */
    public void deleteUnusedCredentials() throws IOException {
        try (DirectoryStream<Path> copies = Files.newDirectoryStream(directory)) {
            for (Path copy : copies) {
                if (!retainedDirectories.contains(copy)) {
                    PathUtils.deleteDirectory(copy);
                }
            }
        }
    }

    /** Returns the future that the spool which has stored {@code producer} completes once it sends nothing more as that in {@code shard}. */
    CompletableFuture<Void> getRelease(ProducerId producer, int shard) {
        return releases.computeIfAbsent(Map.entry(producer, shard), _ -> new CompletableFuture<>());
    }

    List<ProducerId> listCurrent() {
        return List.copyOf(currentProducers);
    }

    /** Returns whether one of the spools now appends as {@code producer}. */
    boolean isCurrent(ProducerId producer) {
        return currentProducers.contains(producer);
    }

    /**
     * Returns the stream of {@code producer}, which all shards share, and which stays open. Throws if there is no copy of its
     * credential, or if the newest known configuration no longer accepts that.
     */
    synchronized ProducerStream openStream(ProducerId producer) throws IOException {
        Path copy = getDirectory(producer.getClientId());
        GenesisFile.write(copy.resolve("genesis.json"), client.getConfigurations());
        ClientConfig config = ClientConfig.read(copy.resolve(CLIENT_FILE_NAME));
        ProducerStream stream = openStreams.get(producer);
        if (stream == null) {
            stream = AuditLogClient.open(config, ClientOptions.DEFAULT).lockStream(producer.stream());
            openStreams.put(producer, stream);
        }
        return stream;
    }

    /**
     * Returns whether {@code shard} has left every epoch that accepts the credential of {@code producer}, or false if there is no
     * readable copy of it. The log cannot tell: it knows only clients that have appended, and a new admin key may reuse their numbers.
     */
    boolean fetchIssuerRetired(int shard, ProducerId producer) throws ExecutionException, InterruptedException {
        ClientCertificate certificate;
        try {
            certificate = ClientConfig.readProducerCertificate(
                    getDirectory(producer.getClientId()).resolve(CLIENT_FILE_NAME));
        } catch (IOException | FormatException _) {
            return false;
        }
        try {
            int activeEpoch = client.fetchCheckpoint(shard).checkpoint().epoch();
            ConfigurationChain chain = client.getConfigurations();
            int lastAcceptingEpoch = -1;
            for (int epoch = 0; epoch <= chain.getEpoch(); epoch++) {
                if (certificate.isAuthentic(chain.findCommittee(chain.getOrigin(shard), epoch))) {
                    lastAcceptingEpoch = epoch;
                }
            }
            return lastAcceptingEpoch >= 0 && lastAcceptingEpoch < activeEpoch;
        } catch (IOException | VerificationException e) {
            throw new ExecutionException(e);
        }
    }

    private Path getDirectory(ClientId clientId) {
        return directory.resolve(clientId.member() + "." + clientId.number());
    }
}
