package org.balvane.auditlog.transport.api;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.UpgradeConsent;

/**
 * One node's unverified account of its release.
 *
 * @param newestVersion the newest ledger version that the release implements
 * @param activeVersion the ledger version at the node's checkpoint
 */
public record ReleaseStatus(String release, int newestVersion, int activeVersion, UpgradeConsent consent)
        implements Response {
    static ReleaseStatus readFrom(Decoder decoder) {
        return new ReleaseStatus(
                Response.readText(decoder), decoder.readU16(), decoder.readU16(), UpgradeConsent.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeString(release)
                .writeU16(newestVersion)
                .writeU16(activeVersion)
                .write(consent);
    }
}
