package org.balvane.auditlog.client.seal;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;

/**
 * Compresses and encrypts entries for a fixed set of recipients. The public-key work is done once per session; every
 * entry carries its result, so each opens by itself. Thread-safe.
 */
public final class Sealer {
    private static final Bytes SALT_KEY_INFO = Bytes.fromUtf8("auditlog seal v1 salt key");

    private final Bytes sessionKey;
    private final Bytes sessionHeader;
    private final Bytes saltKey;
    private final KeyTagger tagger;
    private final AtomicLong nextOrdinal = new AtomicLong();

    private Sealer(Bytes sessionKey, Bytes sessionHeader, KeyTagger tagger) {
        this.sessionKey = sessionKey;
        this.sessionHeader = sessionHeader;
        this.saltKey = Primitives.expandKey(sessionKey, SALT_KEY_INFO, Primitives.KEY_LENGTH);
        this.tagger = tagger;
    }

    static Sealer startSession(List<Bytes> recipients, KeyTagger tagger) {
        Bytes sessionKey = Primitives.generateRandom(Primitives.KEY_LENGTH);
        List<WrappedKey> wrappedKeys = recipients.stream()
                .map(recipient -> WrappedKey.wrap(sessionKey, recipient))
                .toList();
        return new Sealer(sessionKey, SealedData.encodeSessionHeader(wrappedKeys), tagger);
    }

    /** Returns the entry to append in place of {@code entry}. It routes to the same shard. */
    public Entry seal(Entry entry) {
        return seal(entry, nextOrdinal.getAndIncrement());
    }

    /**
     * Seals repeatably, for a caller that must submit the same bytes again after a restart. The salt depends on the
     * plaintext, so a repeated {@code ordinal} reveals only whether two entries are equal.
     */
    public Entry seal(Entry entry, long ordinal) {
        Entry.checkLength(entry.data().length());
        Bytes plaintext = Compression.compress(entry);
        Bytes salt = Primitives.computeHmac(
                        saltKey, new Encoder(Long.BYTES).writeI64(ordinal).toBytes(), plaintext)
                .slice(0, SealedData.SALT_LENGTH);
        return new Entry(tagger.computeTag(entry.key()), SealedData.seal(sessionHeader, sessionKey, salt, plaintext));
    }

    /** Returns the input of {@link #resumeSession}. It opens every entry of the session, so it is a secret. */
    public Bytes exportSession() {
        return new Encoder().writeRaw(sessionKey).writeRaw(sessionHeader).toBytes();
    }

    /** Returns a sealer with this one's tags that continues {@code session}. */
    public Sealer resumeSession(Bytes session) {
        Decoder decoder = new Decoder(session);
        return new Sealer(
                decoder.readRaw(Primitives.KEY_LENGTH), decoder.readRaw(decoder.getRemainingLength()), tagger);
    }
}
