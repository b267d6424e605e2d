package org.balvane.auditlog.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.VerificationException;

/** A checkpoint from outside a shard's own segments, which the shard's log must contain. */
sealed interface Claim {
    Checkpoint getCheckpoint();

    /** Names the receipt or anchor for a message. */
    String describe();

    /** Returns the checkpoint with its signatures, which the caller verifies. */
    CertifiedCheckpoint readCertified() throws IOException, VerificationException;

    record OfReceipt(CertifiedCheckpoint certified, Path file, long lineNumber) implements Claim {
        @Override
        public Checkpoint getCheckpoint() {
            return certified.checkpoint();
        }

        @Override
        public String describe() {
            return "the receipt at " + file + ":" + lineNumber;
        }

        @Override
        public CertifiedCheckpoint readCertified() {
            return certified;
        }
    }

    record OfAnchor(AnchorRow row, ShardAudit source) implements Claim {
        @Override
        public Checkpoint getCheckpoint() {
            return row.checkpoint();
        }

        @Override
        public String describe() {
            return "the anchor at height " + row.sourceHeight() + " of shard " + row.sourceShard() + " (log time "
                    + Instant.ofEpochMilli(row.sourceTimeMillis()) + ")";
        }

        @Override
        public CertifiedCheckpoint readCertified() throws IOException, VerificationException {
            return source.readAnchor(row);
        }
    }
}
