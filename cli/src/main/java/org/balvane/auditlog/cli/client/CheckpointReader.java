package org.balvane.auditlog.cli.client;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.audit.ReceiptVerifier;
import org.balvane.auditlog.cli.source.LogSource;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.receipt.ConsistencyFile;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.SignedNote;
import org.balvane.auditlog.format.receipt.TlogProof;
import org.jspecify.annotations.Nullable;

/** Reads the newest verified checkpoint of a shard from receipts, a tlog-proof or a consistency proof. */
final class CheckpointReader {
    private static final int PREFIX_BYTES = 256;

    private CheckpointReader() {}

    static CertifiedCheckpoint readNewest(LogSource source, Path file, int shard)
            throws IOException, VerificationException, InterruptedException {
        CertifiedCheckpoint certified = Files.isRegularFile(file) ? readProof(source, file) : null;
        if (certified == null) {
            Receipt receipt = ReceiptReader.findCovering(source, file, shard);
            certified = receipt == null ? null : receipt.certified();
        }
        if (certified == null || certified.checkpoint().origin().shard() != shard) {
            throw new FormatException(file + " has no receipt of shard " + shard);
        }
        source.fetchConfigurations(shard, certified.checkpoint().epoch());
        return certified;
    }

    /** Returns null if {@code file} starts like neither kind of proof. */
    private static @Nullable CertifiedCheckpoint readProof(LogSource source, Path file)
            throws IOException, VerificationException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            String text = ReceiptVerifier.readTlogProof(input);
            if (text != null) {
                ConfigurationChain chain = SignedNote.extendChain(text, source.getConfigurations());
                Receipt receipt = TlogProof.parse(text, chain);
                receipt.verify(chain);
                return receipt.certified();
            }
            if (!Bytes.wrap(input.readNBytes(PREFIX_BYTES)).toUtf8().contains("_checkpoint\"")) {
                return null;
            }
        }
        ConsistencyFile proof = Json.read(file, ConsistencyFile.class);
        proof.verify(source.getConfigurations());
        return SignedNote.parse(
                proof.newCheckpoint(), SignedNote.extendChain(proof.newCheckpoint(), source.getConfigurations()));
    }
}
