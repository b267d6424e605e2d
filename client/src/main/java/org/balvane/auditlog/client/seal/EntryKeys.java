package org.balvane.auditlog.client.seal;

import java.io.IOException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.jspecify.annotations.Nullable;

/** Finds the keys of entries that this process sealed, even without an identity, and of those that an identity opens. Not thread-safe. */
public final class EntryKeys {
    private final @Nullable Sealer sealer;
    private final SealingDirectory directory;
    private @Nullable Opener opener;

    public EntryKeys(@Nullable Sealer sealer, SealingDirectory directory) {
        this.sealer = sealer;
        this.directory = directory;
    }

    /** Returns the key that opens only {@code storedEntry}: empty if that is plaintext, and null if it is unknown. */
    public @Nullable Bytes findEntryKey(Bytes storedEntry) throws IOException {
        if (!Entry.isSealed(storedEntry)) {
            return Bytes.EMPTY;
        }
        SealedData sealed = SealedData.parse(storedEntry);
        Bytes entryKey = sealer == null ? null : sealer.getCurrentSession().findEntryKey(sealed);
        if (entryKey != null) {
            return entryKey;
        }
        if (opener == null) {
            opener = directory.createOpener();
        }
        return opener.findEntryKey(sealed);
    }
}
