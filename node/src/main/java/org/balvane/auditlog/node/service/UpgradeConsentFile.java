package org.balvane.auditlog.node.service;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.storage.LogStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's consent, which outlasts restarts because the members take days to agree. Any thread may read it. */
public final class UpgradeConsentFile {
    private static final Logger LOG = LoggerFactory.getLogger(UpgradeConsentFile.class);

    private final Path file;
    private volatile UpgradeConsent consent = UpgradeConsent.NONE;

    /** An unreadable file counts as no consent, which only delays an upgrade. */
    public UpgradeConsentFile(Path dataDirectory) {
        file = dataDirectory.resolve(LogStore.UPGRADE_CONSENT_FILE_NAME);
        try {
            if (Files.exists(file)) {
                consent = Decoder.decode(Bytes.fromBase64(Files.readString(file)), UpgradeConsent::readFrom);
            }
        } catch (IOException | FormatException e) {
            LOG.warn(
                    "Cannot read {}, so the node consents to no upgrade until `auditlog upgrade activate`: {}",
                    file,
                    e.toString());
        }
    }

    public UpgradeConsent getConsent() {
        return consent;
    }

    /** Blocks until {@code newConsent} is durable. */
    void writeConsent(UpgradeConsent newConsent) throws IOException {
        AtomicFiles.write(file, newConsent.encode().toBase64());
        consent = newConsent;
        LOG.info(
                "The operator consents to ledger versions up to {}, and waives members {}",
                newConsent.version(),
                newConsent.waivedMembers());
    }
}
