package org.balvane.auditlog.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.jspecify.annotations.Nullable;

/** Selects a receipt from a JSON Lines file, and learns newer epochs from the cluster as needed. */
final class ReceiptReader {
    private ReceiptReader() {}

    /** Returns the verified receipt of {@code shard} with the largest tree among those that pass {@code filter}. */
    static @Nullable Receipt findLargest(AuditLogClient client, Path file, int shard, Predicate<Receipt> filter)
            throws IOException, VerificationException, InterruptedException {
        ReceiptJson json = new ReceiptJson();
        Receipt largest = null;
        try (InputStream input = Files.newInputStream(file)) {
            LineReader lines = new LineReader(input, file.toString());
            for (Bytes line = lines.readLine(); line != null; line = lines.readLine()) {
                Receipt receipt = parseReceipt(client, shard, json, line, file + ": line " + lines.getLineNumber());
                if (receipt.getShard() == shard
                        && filter.test(receipt)
                        && (largest == null || getTreeSize(receipt) > getTreeSize(largest))) {
                    largest = receipt;
                }
            }
        }
        if (largest != null) {
            largest.verify(client.getConfigurations());
        }
        return largest;
    }

    private static Receipt parseReceipt(AuditLogClient client, int shard, ReceiptJson json, Bytes line, String location)
            throws IOException, VerificationException, InterruptedException {
        try {
            try {
                return json.parse(line, client.getConfigurations());
            } catch (VerificationException _) {
                // The receipt may be of an epoch that this client has not learned yet.
                return json.parse(line, client.fetchConfigurations(shard));
            }
        } catch (FormatException e) {
            throw new FormatException(location + ": " + e.getMessage(), e);
        } catch (VerificationException e) {
            throw new VerificationException(location + ": " + e.getMessage(), e);
        }
    }

    private static long getTreeSize(Receipt receipt) {
        return receipt.certified().checkpoint().treeSize();
    }
}
