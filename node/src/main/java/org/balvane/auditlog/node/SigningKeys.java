package org.balvane.auditlog.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@code *.key} files of one directory. A key stays loaded until the process ends, even if its file is removed. */
public final class SigningKeys {
    private static final Logger LOG = LoggerFactory.getLogger(SigningKeys.class);

    private final Path directory;
    private final List<Signer> signers = new CopyOnWriteArrayList<>();
    private final Map<Path, String> textsByFile = new HashMap<>();

    public SigningKeys(Path directory) {
        this.directory = directory;
    }

    /** Returns a live view. */
    List<Signer> getSigners() {
        return Collections.unmodifiableList(signers);
    }

    public boolean contains(PublicKey key) {
        return signers.stream().anyMatch(signer -> signer.getPublicKey().equals(key));
    }

    /** Loads the files that are new or changed. A malformed file is skipped, since it may be partly copied. */
    public void reload() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.key")) {
            for (Path file : files) {
                String text = Files.readString(file, StandardCharsets.ISO_8859_1);
                if (!text.equals(textsByFile.put(file, text))) {
                    addKey(file, text);
                }
            }
        }
    }

    private void addKey(Path file, String text) {
        try {
            Signer key = Ed25519.importPrivateKey(text);
            if (!contains(key.getPublicKey())) {
                signers.add(key);
            }
        } catch (FormatException e) {
            LOG.warn("Skipped the signing key {}: {}", file, e.getMessage());
        }
    }
}
