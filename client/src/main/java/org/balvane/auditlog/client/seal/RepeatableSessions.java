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

    /** An export lacks any later session, so none may start. */
    private boolean isExported;

    synchronized SealingSession selectSession(long ordinal, Supplier<SealingSession> currentSession) {
        startFirstSession(currentSession);
        if (!isExported && ordinal > highestOrdinal) {
            SealingSession current = currentSession.get();
            if (!current.hasSameRecipients(getSession(ordinal))) {
                sessionsByFirstOrdinal.put(highestOrdinal + 1, current);
            }
            highestOrdinal = ordinal;
        }
        return getSession(ordinal);
    }

    /** Returns the first session's secret, followed by the first ordinal and the secret of each later session. */
    synchronized Bytes exportSecrets(Supplier<SealingSession> currentSession) {
        if (!isExported && highestOrdinal < Long.MAX_VALUE) {
            var _ = selectSession(highestOrdinal + 1, currentSession);
        }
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
        sessionsByFirstOrdinal.put(Long.MIN_VALUE, importer.apply(readSecret(decoder)));
        while (decoder.getRemainingLength() > 0) {
            sessionsByFirstOrdinal.put(decoder.readI64(), importer.apply(readSecret(decoder)));
        }
        isExported = true;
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

    private static Bytes readSecret(Decoder decoder) {
        return new Encoder()
                .writeRaw(decoder.readRaw(Primitives.KEY_LENGTH))
                .writeRaw(SealedData.readSessionHeader(decoder))
                .toBytes();
    }
}
