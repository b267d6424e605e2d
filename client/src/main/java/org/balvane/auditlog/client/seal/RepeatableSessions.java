package org.balvane.auditlog.client.seal;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** The session of each range of ordinals of {@link Sealer}. Thread-safe. */
final class RepeatableSessions {
    private final NavigableMap<Long, SealingSession> sessionsByFirstOrdinal = new TreeMap<>();
    private long highestOrdinal = Long.MIN_VALUE;

    /** Another process may repeat any ordinal from the export, so only the caller can tell where a later session may start. */
    private boolean isExported;

    synchronized SealingSession selectSession(long ordinal, Supplier<SealingSession> currentSession) {
        startFirstSession(currentSession);
        if (ordinal > highestOrdinal) {
            SealingSession current = currentSession.get();
            if (isExported && !current.isSealedLike(getSession(ordinal))) {
                throw new IllegalStateException(
                        "the recipients or the seal version have changed since the session of ordinal " + ordinal
                                + " was exported; call exportSession(firstNewOrdinal) and store its result");
            }
            startSession(highestOrdinal + 1, current);
            highestOrdinal = ordinal;
        }
        return getSession(ordinal);
    }

    synchronized Bytes exportSecrets(Supplier<SealingSession> currentSession) {
        return isExported || highestOrdinal == Long.MAX_VALUE
                ? encodeSecrets()
                : exportSecrets(highestOrdinal + 1, currentSession);
    }

    synchronized Bytes exportSecrets(long firstNewOrdinal, Supplier<SealingSession> currentSession) {
        SealingSession current = currentSession.get();
        startFirstSession(() -> current);
        highestOrdinal = Math.max(firstNewOrdinal, Long.MIN_VALUE + 1) - 1;
        sessionsByFirstOrdinal.tailMap(highestOrdinal + 1, false).clear();
        startSession(highestOrdinal + 1, current);
        return encodeSecrets();
    }

    /** Returns the first session's secret, followed by the first ordinal and the secret of each later session. */
    private Bytes encodeSecrets() {
        isExported = true;
        Encoder encoder = new Encoder().writeRaw(getSession(Long.MIN_VALUE).exportSecret());
        sessionsByFirstOrdinal
                .tailMap(Long.MIN_VALUE, false)
                .forEach((firstOrdinal, session) ->
                        encoder.writeI64(firstOrdinal).writeRaw(session.exportSecret()));
        return encoder.toBytes();
    }

    synchronized void importSecrets(Bytes secrets, Function<Bytes, SealingSession> importer) {
        Decoder decoder = new Decoder(secrets);
        sessionsByFirstOrdinal.put(Long.MIN_VALUE, importer.apply(SealingSession.readSecret(decoder)));
        while (decoder.getRemainingLength() > 0) {
            sessionsByFirstOrdinal.put(decoder.readI64(), importer.apply(SealingSession.readSecret(decoder)));
        }
        highestOrdinal = Math.max(sessionsByFirstOrdinal.lastKey(), Long.MIN_VALUE + 1) - 1;
        isExported = true;
    }

    /** Does nothing if {@code firstOrdinal} has the recipients and author of {@code session} already. */
    private void startSession(long firstOrdinal, SealingSession session) {
        if (!session.isSealedLike(getSession(firstOrdinal))) {
            sessionsByFirstOrdinal.put(firstOrdinal, session);
        }
    }

    private void startFirstSession(Supplier<SealingSession> currentSession) {
        if (sessionsByFirstOrdinal.isEmpty()) {
            sessionsByFirstOrdinal.put(Long.MIN_VALUE, currentSession.get());
        }
    }

    private SealingSession getSession(long ordinal) {
        return Objects.requireNonNull(sessionsByFirstOrdinal.floorEntry(ordinal))
                .getValue();
    }
}
