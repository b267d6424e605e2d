package org.balvane.auditlog.client.seal;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import tools.jackson.databind.JsonNode;

/**
 * Proves the content of one entry to anybody who has genesis, and reveals nothing about other entries.
 *
 * @param storedData the data as the log holds it
 * @param entryKey opens only {@code storedData}; empty for a plaintext entry
 */
public record Disclosure(Receipt receipt, Bytes storedData, Bytes entryKey) {
    /** {@code receipt} is a line of a receipts file. */
    record Document(int version, JsonNode receipt, String storedEntry, String entryKey) {
        Document {
            Json.checkVersion(version);
        }
    }

    /** Fails if {@code storedData} is not the receipt's entry, or {@code opener} cannot open it. */
    public static Disclosure create(Receipt receipt, Bytes storedData, Opener opener) throws VerificationException {
        Bytes entryKey = Entry.isSealed(storedData) ? opener.findEntryKey(SealedData.parse(storedData)) : Bytes.EMPTY;
        if (entryKey == null) {
            throw new VerificationException("shard " + receipt.getShard() + ", index " + receipt.index()
                    + ": the entry is not sealed for any of this client's identities");
        }
        Disclosure disclosure = new Disclosure(receipt, storedData, entryKey);
        var _ = disclosure.openContent();
        return disclosure;
    }

    /** Parses one line of {@link #format}, without verifying it. */
    public static Disclosure parse(Bytes json, ConfigurationChain chain) throws VerificationException {
        Document document = Json.parse(json, Document.class);
        return new Disclosure(
                new ReceiptJson().parse(Bytes.fromUtf8(document.receipt().toString()), chain),
                Bytes.fromBase64(document.storedEntry()),
                Bytes.fromBase64(document.entryKey()));
    }

    /** Returns one line of JSON, without a newline. */
    public String format(ConfigurationChain chain) throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        new ReceiptJson().write(receipt, chain, line);
        return "{\"version\":" + Domain.FORMAT_VERSION + ",\"receipt\":"
                + line.toString(StandardCharsets.UTF_8).strip() + ",\"stored_entry\":\"" + storedData.toBase64()
                + "\",\"entry_key\":\"" + entryKey.toBase64() + "\"}";
    }

    /** Verifies the receipt, and returns the original key and data of its entry. */
    public Entry verify(ConfigurationChain chain) throws VerificationException {
        receipt.verify(chain);
        return openContent();
    }

    private Entry openContent() throws VerificationException {
        if (!Hash.compute(storedData).equals(receipt.leaf().entryHash())) {
            throw new VerificationException("the stored entry's SHA-256 is not the one in the receipt's leaf");
        }
        return Entry.isSealed(storedData)
                ? SealedData.parse(storedData).open(entryKey)
                : new Entry(receipt.leaf().key(), storedData);
    }
}
