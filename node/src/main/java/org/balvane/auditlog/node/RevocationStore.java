package org.balvane.auditlog.node;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertificateHolder;
import org.balvane.auditlog.format.CertificateRevocation;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.TextFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The signed revocations that this node has seen, one file each in {@code revocations} beside the genesis file. The ledger keeps no signatures,
 * and a disaster recovery returns it to an earlier state, so they are logged again from here. Thread-safe.
 */
public final class RevocationStore {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationStore.class);
    private static final String EXTENSION = ".revocation";

    private final Path directory;
    private final Set<Revocation> revocations = new LinkedHashSet<>();
    private final Queue<Revocation> unsaved = new ConcurrentLinkedQueue<>();
    private @Nullable List<Revocation> listed;

    /** Ignores the files of other clusters. */
    RevocationStore(Path genesisFile, ConfigurationChain chain) throws IOException {
        directory = genesisFile.resolveSibling("revocations");
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + EXTENSION)) {
            for (Path file : files) {
                try {
                    if (ControlRecord.CODEC.decode(Bytes.fromBase64(
                                            TextFiles.read(file).toUtf8()))
                                    instanceof Revocation revocation
                            && isAuthentic(revocation, chain)) {
                        revocations.add(revocation);
                    }
                } catch (FormatException e) {
                    LOG.warn("Ignored {}: {}", file, e.getMessage());
                }
            }
        } catch (NoSuchFileException _) {
            // Nothing has been revoked.
        }
    }

    /** Returns whether a revocation that is stored beside {@code genesisFile} ends the certificate of {@code holder} that starts at {@code start}. */
    public static boolean isRevoked(Path genesisFile, ConfigurationChain chain, CertificateHolder holder, Instant start)
            throws IOException {
        return new RevocationStore(genesisFile, chain)
                .list().stream()
                        .anyMatch(revocation -> revocation instanceof CertificateRevocation ofCertificates
                                && ofCertificates.holder().equals(holder)
                                && !RevocationRestorer.isOfPredecessor(revocation, chain)
                                && start.getEpochSecond() < ofCertificates.cutoffSeconds());
    }

    /** Returns the newest configuration that has the admin key of {@code revocation} for its member, or null. */
    static @Nullable Configuration findIssuingConfiguration(Revocation revocation, ConfigurationChain chain) {
        for (int epoch = chain.getEpoch(); epoch >= 0; epoch--) {
            Configuration configuration = chain.getConfiguration(epoch);
            if (configuration.isVoter(revocation.getMember())
                    && configuration
                            .members()
                            .get(revocation.getMember())
                            .adminKey()
                            .equals(revocation.adminKey())) {
                return configuration;
            }
        }
        return null;
    }

    static boolean isAuthentic(Revocation revocation, ConfigurationChain chain) {
        Configuration issuing = findIssuingConfiguration(revocation, chain);
        return issuing != null
                && revocation.isAuthentic(new Committee(chain.getOrigin(0), issuing, chain.getVerifier()));
    }

    /** Takes an authentic {@code revocation}. It does not block. */
    synchronized void add(Revocation revocation) {
        if (revocations.add(revocation)) {
            unsaved.add(revocation);
            listed = null;
        }
    }

    /** Returns them in the order of their arrival, so that a later list starts with an earlier one. */
    synchronized List<Revocation> list() {
        if (listed == null) {
            listed = List.copyOf(revocations);
        }
        return listed;
    }

    /** Only one thread may call it. A file's name follows from its content, so several nodes can share the directory. */
    void saveAdded() throws IOException {
        for (Revocation revocation = unsaved.peek(); revocation != null; revocation = unsaved.peek()) {
            Bytes encoded = ControlRecord.CODEC.encode(revocation);
            AtomicFiles.createSharedDirectories(directory);
            AtomicFiles.write(directory.resolve(Hash.compute(encoded) + EXTENSION), encoded.toBase64());
            unsaved.remove();
        }
    }
}
