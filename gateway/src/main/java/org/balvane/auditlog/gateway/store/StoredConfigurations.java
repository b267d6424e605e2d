package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.GenesisFile;

/** The epochs that the stored receipts need, kept beside them, since a client's state directory may be discarded. Thread-safe. */
public final class StoredConfigurations {
    private final Path file;
    private final List<AuditLogClient> clients;
    private volatile ConfigurationChain chain;

    /** {@code clients} are those that verify the receipts. */
    public StoredConfigurations(Path directory, List<AuditLogClient> clients) throws IOException {
        this.file = directory.resolve("genesis.json");
        this.clients = clients;
        if (Files.notExists(file)) {
            AtomicFiles.createDirectories(directory);
            GenesisFile.write(file, clients.getFirst().getConfigurations());
        }
        chain = GenesisFile.read(file);
        saveNewEpochs();
    }

    /** Returns the longest chain that is stored or that a client knows. */
    public ConfigurationChain getChain() {
        ConfigurationChain longest = chain;
        for (AuditLogClient client : clients) {
            ConfigurationChain known = client.getConfigurations();
            longest = known.getEpoch() > longest.getEpoch() ? known : longest;
        }
        return longest;
    }

    /** Asks one node for new epochs, and waits at most {@code timeout} for its answer. */
    void pollNewEpochs(Duration timeout) {
        clients.getFirst()
                .pollConfigurations()
                .thenAccept(_ -> {})
                .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    synchronized void saveNewEpochs() {
        ConfigurationChain known = getChain();
        if (known.getEpoch() > chain.getEpoch()) {
            try {
                GenesisFile.write(file, known);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            chain = known;
        }
    }
}
