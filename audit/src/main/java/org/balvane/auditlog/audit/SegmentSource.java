package org.balvane.auditlog.audit;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.DamagedSegmentException;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentReader;
import org.balvane.auditlog.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/** Opens segments, also while a running node seals them. */
final class SegmentSource {
    private SegmentSource() {}

    /** Lists an open segment again: it may have been sealed, or deleted (null) because it held no block. */
    static @Nullable SegmentFile findCurrent(SegmentFile file) throws IOException {
        if (file.range() != null) {
            return file;
        }
        // A node that lost an open segment starts a new one at the first height of a sealed one, so the open file comes
        // first.
        return SegmentFiles.list(file.path().resolveSibling(".").normalize().toAbsolutePath()).stream()
                .filter(candidate -> candidate.firstHeight() == file.firstHeight())
                .reduce((first, second) -> first.range() == null ? first : second)
                .orElse(null);
    }

    /** Returns the block at {@code height} of a verified segment. */
    static Block readBlock(SegmentFile file, long height) throws IOException, VerificationException {
        try (SegmentReader reader = openVerified(file, height)) {
            for (StoredBlock stored = reader.readNext(); stored != null; stored = reader.readNext()) {
                if (stored.getBlock().header().height() == height) {
                    return stored.getBlock();
                }
            }
        }
        throw createChangedException(file, height);
    }

    /** Returns no header if the file has been deleted, as by a concurrent prune. */
    static List<SignedHeader> readCommittedHeaders(SegmentFile file) throws IOException, VerificationException {
        try (SegmentReader reader = openCurrent(file)) {
            return reader == null ? List.of() : reader.readSignedHeaders(true);
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    /** Returns the first stored checkpoint at or above {@code height} of a verified segment. */
    static CertifiedCheckpoint readCheckpoint(SegmentFile file, long height) throws IOException, VerificationException {
        try (SegmentReader reader = openVerified(file, height)) {
            Snapshot start = reader.getStart();
            if (start != null && start.header().height() >= height) {
                return start.certified().toCertifiedCheckpoint();
            }
            for (StoredBlock stored = reader.readNext(); stored != null; stored = reader.readNext()) {
                CertifiedHeader certified = stored.getCertified();
                if (certified != null && certified.header().height() >= height) {
                    return certified.toCertifiedCheckpoint();
                }
            }
        }
        throw createChangedException(file, height);
    }

    /** Opens {@code file} under its current name. Returns null if it held no block and its node has deleted it. */
    private static @Nullable SegmentReader openCurrent(SegmentFile file) throws IOException, DamagedSegmentException {
        return openListed(findCurrent(file));
    }

    /** Opens {@code listed}, or its replacement if its node has sealed it since the listing. Null means deleted. */
    static @Nullable SegmentReader openListed(@Nullable SegmentFile listed)
            throws IOException, DamagedSegmentException {
        if (listed == null) {
            return null;
        }
        try {
            return SegmentReader.open(listed);
        } catch (NoSuchFileException e) {
            SegmentFile current = findCurrent(listed);
            if (listed.equals(current)) {
                throw e;
            }
            return openListed(current);
        }
    }

    private static SegmentReader openVerified(SegmentFile file, long height) throws IOException, VerificationException {
        SegmentReader reader = openCurrent(file);
        if (reader == null) {
            throw createChangedException(file, height);
        }
        return reader;
    }

    private static VerificationException createChangedException(SegmentFile file, long height) {
        return new VerificationException(file.path() + " changed during verification and lacks height " + height);
    }
}
