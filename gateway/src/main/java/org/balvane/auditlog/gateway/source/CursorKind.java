package org.balvane.auditlog.gateway.source;

import java.util.function.BiConsumer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.gateway.store.Spool;

/**
 * What a row of the spool's cursor table holds. The ordinal is the first byte of the row's name, so the order is part of the
 * stored format.
 */
enum CursorKind {
    /** See {@link LegacyCursors}. Its name starts with the length of a source name, whose first byte is 0. */
    LEGACY_FILE,
    FILE,
    /** Only earlier releases wrote these. See {@link LegacyCursors}. */
    FINGERPRINTS,
    WATCH,
    LAST_GAP,
    /** See {@link RecordIndex}. */
    RECORD_HASH,
    /** Only releases before 0.5.0 wrote it. */
    CONTINUITY,
    /** See {@link SyslogSessions}. */
    SYSLOG_SESSION,
    /** See {@link PendingGaps}. */
    PENDING_GAP,
    /** See {@link OversizeRecord}. */
    PARTS_KEY;

    /** Starts the name of a row of {@code owner}: a source or a sender. */
    Encoder startName(String owner) {
        return new Encoder().writeEnum(this).writeString(owner);
    }

    /** Visits the rows of {@code owner}, with the rest of each name. */
    void scanRows(Spool spool, String owner, BiConsumer<Decoder, Decoder> visitor) {
        scanPrefix(spool, startName(owner).toBytes(), visitor);
    }

    /** Visits the rows of all owners, with each name from its owner on. */
    void scanRows(Spool spool, BiConsumer<Decoder, Decoder> visitor) {
        scanPrefix(spool, startName("").toBytes().slice(0, 1), visitor);
    }

    static void scanPrefix(Spool spool, Bytes prefix, BiConsumer<Decoder, Decoder> visitor) {
        spool.scanCursors(prefix, (name, value) -> {
            if (!name.startsWith(prefix)) {
                return false;
            }
            visitor.accept(
                    new Decoder(name.slice(prefix.length(), name.length() - prefix.length())), new Decoder(value));
            return true;
        });
    }
}
