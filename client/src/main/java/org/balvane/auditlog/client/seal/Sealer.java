package org.balvane.auditlog.client.seal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.index.EntryClass;
import org.jspecify.annotations.Nullable;

/**
 * Compresses and encrypts entries for the current recipients of a {@link SealingDirectory}. The public-key work is done once
 * per session; every entry carries its result, so each opens by itself. A change of the recipients starts a new session.
 * Thread-safe.
 */
public final class Sealer {
    /** Finds the changes that leave the directory's modification time as it was, such as a rewritten file. */
    private static final long RELOAD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Loaded(SealingSession session, List<Bytes> recipients, FileTime directoryTime, long loadNanos) {}

    private final SealingDirectory directory;
    private final KeyTagger tagger;
    private final RepeatableSessions sessions = new RepeatableSessions();

    private volatile @Nullable Loaded loaded;

    Sealer(SealingDirectory directory, KeyTagger tagger) {
        this.directory = directory;
        this.tagger = tagger;
    }

    /**
     * Returns the entry to append in place of {@code entry}. It routes to the same shard.
     *
     * @throws UncheckedIOException while the directory's recipients are missing or unusable
     */
    public Entry seal(Entry entry) {
        return requireCurrentSession().seal(entry, generateOrdinal());
    }

    /**
     * Like {@link #seal(Entry)}, for a durable queue that its organization may deliver after it has rejoined the cluster as a new
     * member. Append only what {@link SpooledSeal#bindAuthor} returns for the result.
     */
    public Entry sealForSpool(Entry entry) {
        return sealForSpool(entry, EntryClass.classifyRecord(entry), null);
    }

    /**
     * Like {@link #sealForSpool(Entry)}, for a writer that has parsed the entry. A lookup may skip it if {@code entryClass} is false.
     *
     * @param identity unless null, every sealer with this tag secret gives an equal entry and identity the same {@linkplain
     *     SpooledSeal#findSalt salt}. Whoever knows both secrets can test guesses of the content
     */
    public Entry sealForSpool(Entry entry, EntryClass entryClass, @Nullable Bytes identity) {
        Bytes salt = identity == null
                ? Primitives.generateRandom(SealedData.SALT_LENGTH)
                : tagger.computeSalt(entry, identity);
        return requireCurrentSession().sealForSpool(entry, salt, entryClass);
    }

    /** Returns the salt that {@link #sealForSpool(Entry, EntryClass, Bytes)} gives {@code entry} with {@code identity}. */
    public Bytes computeSalt(Entry entry, Bytes identity) {
        return tagger.computeSalt(entry, identity);
    }

    /** With a counter, two copies of this process would seal equal entries to the same bytes, and get one receipt. */
    private static long generateOrdinal() {
        return new Decoder(Primitives.generateRandom(Long.BYTES)).readI64();
    }

    /**
     * Like {@link SealingSession#seal}. An {@code ordinal} above all earlier ones is sealed for the current recipients, and any
     * other in its original session.
     *
     * @throws IllegalStateException if the recipients have changed since {@link #exportSession()} or the export that this sealer
     *     resumes, and {@code ordinal} may be new; call {@link #exportSession(long)}
     */
    public Entry seal(Entry entry, long ordinal) {
        return sessions.selectSession(ordinal, this::requireCurrentSession).seal(entry, ordinal);
    }

    /** Returns the input of {@link #resumeSession}. It opens every entry of {@link #seal(Entry, long)}, so it is a secret. */
    public Bytes exportSession() {
        return sessions.exportSecrets(this::requireCurrentSession);
    }

    /**
     * Moves the ordinals from {@code firstNewOrdinal} on to the current recipients; earlier ones repeat their bytes. No process may
     * have submitted such an ordinal, and the caller must store the result before it submits one.
     */
    public Bytes exportSession(long firstNewOrdinal) {
        return sessions.exportSecrets(firstNewOrdinal, this::requireCurrentSession);
    }

    /** Returns a sealer with this one's tags whose {@link #seal(Entry, long)} continues {@code session}. */
    public Sealer resumeSession(Bytes session) {
        Sealer resumed = new Sealer(directory, tagger);
        resumed.sessions.importSecrets(session, this::importSession);
        return resumed;
    }

    /** Returns the session for the recipients that the directory has now. It is the same object until they change. */
    public SealingSession getCurrentSession() throws IOException {
        FileTime directoryTime = Files.getLastModifiedTime(directory.path());
        Loaded last = loaded;
        if (last != null
                && last.directoryTime().equals(directoryTime)
                && System.nanoTime() - last.loadNanos() < RELOAD_INTERVAL_NANOS) {
            return last.session();
        }
        try {
            return loadRecipients();
        } catch (FormatException e) {
            // Callers treat a FormatException as a defect of the entry, and would not retry it.
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Returns the session of {@link SealingSession#exportSecret}, with its original recipients and this sealer's tags. */
    public SealingSession importSession(Bytes secret) {
        return SealingSession.importSecret(secret, tagger, directory.encodeAuthorId());
    }

    /** Returns a name for the author and the tag secret, on which the bytes of a session's entries depend. */
    public String computeId() {
        return tagger.computeTag(directory.encodeAuthorId()).slice(0, 8).toHex();
    }

    private SealingSession requireCurrentSession() {
        try {
            return getCurrentSession();
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    synchronized SealingSession loadRecipients() throws IOException {
        long startNanos = System.nanoTime();
        FileTime directoryTime = Files.getLastModifiedTime(directory.path());
        List<Bytes> recipients = directory.readRecipients();
        Loaded last = loaded;
        SealingSession session = last != null && last.recipients().equals(recipients)
                ? last.session()
                : SealingSession.start(recipients, tagger, directory.encodeAuthorId());
        loaded = new Loaded(session, recipients, directoryTime, startNanos);
        return session;
    }
}
