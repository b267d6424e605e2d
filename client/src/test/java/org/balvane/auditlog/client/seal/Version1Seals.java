package org.balvane.auditlog.client.seal;

import java.io.IOException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;

/** Recreates what releases up to 95175ef4 sealed, from a session as they exported it. */
public final class Version1Seals {
    public static final Author ANY_AUTHOR = new Author(Hash.ZERO, 0, Bytes.EMPTY);

    private Version1Seals() {}

    public static Bytes exportSession(SealingDirectory keys) throws IOException {
        byte[] secret = createSealer(keys).getCurrentSession().exportSecret().toByteArray();
        secret[Primitives.KEY_LENGTH + Entry.SEALED_PREFIX.length()] = 1;
        return Bytes.wrap(secret, 0, secret.length - Author.ID_LENGTH);
    }

    public static Entry sealEntry(SealingDirectory keys, Entry entry) throws IOException {
        return createSealer(keys).importSession(exportSession(keys)).seal(entry, 0);
    }

    private static Sealer createSealer(SealingDirectory keys) throws IOException {
        return new SealingDirectory(keys.path(), ANY_AUTHOR).createSealer(1);
    }
}
