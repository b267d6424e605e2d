package org.balvane.auditlog.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GenesisFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Learns epochs from the file beside genesis, since a client that has missed every node's move can ask none. Thread-safe. */
final class ConfigurationReloader {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigurationReloader.class);

    private final Path genesisFile;
    private final VerifiedState verified;
    private @Nullable FileTime loadedTime;

    ConfigurationReloader(Path genesisFile, VerifiedState verified) {
        this.genesisFile = genesisFile;
        this.verified = verified;
    }

    /** Reads the file only if it has changed since the last call. */
    synchronized void reloadConfigurations() {
        Path file = genesisFile.resolveSibling(GenesisFile.SUCCESSORS_FILE_NAME);
        if (!Files.isReadable(file)) {
            return;
        }
        try {
            FileTime modifiedTime = Files.getLastModifiedTime(file);
            if (!modifiedTime.equals(loadedTime)) {
                loadedTime = modifiedTime;
                for (SignedConfiguration successor :
                        GenesisFile.read(genesisFile).getSuccessors()) {
                    verified.addConfiguration(successor);
                }
            }
        } catch (IOException | FormatException | VerificationException e) {
            LOG.warn("cannot read the epochs of {}: {}", file, e.toString());
        }
    }
}
