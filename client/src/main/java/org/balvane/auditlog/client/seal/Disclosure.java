package org.balvane.auditlog.client.seal;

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
import org.balvane.auditlog.format.receipt.SignedNote;

/**
 * Proves the content of one entry to anybody who has genesis, and reveals nothing about other entries.
 *
 * @param storedData the data as the log holds it
 * @param entryKey opens only {@code storedData}; empty for a plaintext entry
 */
public record Disclosure(Receipt receipt, Bytes storedData, Bytes entryKey) {
    /** {@code receipt} is a line of a receipts file. */
    record Document(int version, ReceiptJson.Line receipt, String storedEntry, String entryKey) {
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

    /** Returns {@code genesis}, extended by the verified configurations that one line of {@link #format} carries. */
    public static ConfigurationChain extendChain(Bytes json, ConfigurationChain genesis) throws VerificationException {
        return SignedNote.extendChain(Json.parse(json, Document.class).receipt().checkpoint(), genesis);
    }

    /** Parses one line of {@link #format}, without verifying it. */
    public static Disclosure parse(Bytes json, ConfigurationChain chain) throws VerificationException {
        Document document = Json.parse(json, Document.class);
        return new Disclosure(
                new ReceiptJson().parse(Bytes.wrap(Json.formatLine(document.receipt())), chain),
                Bytes.fromBase64(document.storedEntry()),
                Bytes.fromBase64(document.entryKey()));
    }

    /** Returns one line of JSON, without a newline. */
    public String format(ConfigurationChain chain) {
        return new String(
                Json.formatLine(new Document(
                        Domain.FORMAT_VERSION,
                        ReceiptJson.Line.createWithConfigurations(receipt, chain),
                        storedData.toBase64(),
                        entryKey.toBase64())),
                StandardCharsets.UTF_8);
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
