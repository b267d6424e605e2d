package org.balvane.auditlog.client.seal;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;

/** A session key, encrypted for a fixed set of recipients. Thread-safe. */
public final class SealingSession {
    private static final Bytes SALT_KEY_INFO = Bytes.fromUtf8("auditlog seal v1 salt key");

    private final Bytes sessionKey;
    private final Bytes sessionHeader;
    private final Bytes saltKey;
    private final KeyTagger tagger;

    private SealingSession(Bytes sessionKey, Bytes sessionHeader, KeyTagger tagger) {
        this.sessionKey = sessionKey;
        this.sessionHeader = sessionHeader;
        this.saltKey = Primitives.expandKey(sessionKey, SALT_KEY_INFO, Primitives.KEY_LENGTH);
        this.tagger = tagger;
    }

    static SealingSession start(List<Bytes> recipients, KeyTagger tagger) {
        Bytes sessionKey = Primitives.generateRandom(Primitives.KEY_LENGTH);
        List<WrappedKey> wrappedKeys = recipients.stream()
                .map(recipient -> WrappedKey.wrap(sessionKey, recipient))
                .toList();
        return new SealingSession(sessionKey, SealedData.encodeSessionHeader(wrappedKeys), tagger);
    }

    static SealingSession importSecret(Bytes secret, KeyTagger tagger) {
        Decoder decoder = new Decoder(secret);
        return new SealingSession(
                decoder.readRaw(Primitives.KEY_LENGTH), decoder.readRaw(decoder.getRemainingLength()), tagger);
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

    /** Returns the input of {@link Sealer#resumeSession}. It opens every entry of the session. */
    public Bytes exportSecret() {
        return new Encoder().writeRaw(sessionKey).writeRaw(sessionHeader).toBytes();
    }

    public boolean hasSameRecipients(SealingSession other) {
        return SealedData.listRecipientIds(sessionHeader).equals(SealedData.listRecipientIds(other.sessionHeader));
    }
}
