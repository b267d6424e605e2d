package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.file.PathUtils;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.ClientId;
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

    /** Copies the credential of {@code client} into {@code directory}. */
    public EarlierProducers(Path directory, AuditLogClient client) throws IOException {
        this.directory = directory;
        this.client = client;
        Path copy = Files.createDirectories(getDirectory(client.getClientId()));
        client.getConfig().copyCredential(copy.resolve(CLIENT_FILE_NAME), client.getConfigurations());
        AtomicFiles.syncDirectory(directory);
        retainedDirectories.add(copy);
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

    /** Throws if there is no copy, or if the newest known configuration no longer accepts it. */
    synchronized AuditLogClient openClient(ClientId clientId) throws IOException {
        Path copy = getDirectory(clientId);
        GenesisFile.write(copy.resolve("genesis.json"), client.getConfigurations());
        return AuditLogClient.open(copy.resolve(CLIENT_FILE_NAME));
    }

    private Path getDirectory(ClientId clientId) {
        return directory.resolve(clientId.member() + "." + clientId.number());
    }
}
