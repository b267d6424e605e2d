package org.balvane.auditlog.gateway.http;

import java.util.Objects;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.Json;

/**
 * The matches that the pages of a lookup have returned so far. It holds no part of the verdict, so any gateway can run the lookup
 * again and continue after them.
 *
 * @param queryHash confirms a guess of the key, so a cursor travels in a header too
 * @param sessionId names the running lookup, if this gateway still has it
 * @param positionsHash a hash chain over the positions of the matches
 */
record LookupCursor(Hash queryHash, long sessionId, long matchCount, Hash positionsHash) {
    static final String HEADER = "Lookup-Cursor";

    static LookupCursor createStart(LookupQuery query, long sessionId) {
        return new LookupCursor(computeHash(query), sessionId, 0, Hash.ZERO);
    }

    static LookupCursor parse(String text, LookupQuery query) {
        Decoder decoder = new Decoder(Bytes.fromBase64(text));
        if (!decoder.readHash().equals(computeHash(query))) {
            throw new FormatException(
                    HEADER + " is of another lookup; expected the same " + Call.ROUTING_KEY + " and parameters");
        }
        return new LookupCursor(computeHash(query), decoder.readU64(), decoder.readU64(), decoder.readHash());
    }

    LookupCursor addMatch(EntryMetadata match) {
        return new LookupCursor(
                queryHash,
                sessionId,
                matchCount + 1,
                Hash.compute(new Encoder()
                        .write(positionsHash)
                        .writeU16(match.shard())
                        .writeI64(match.index())
                        .writeI64(Objects.requireNonNullElse(match.eventIndex(), -1))
                        .toBytes()));
    }

    LookupCursor withSessionId(long otherSessionId) {
        return new LookupCursor(queryHash, otherSessionId, matchCount, positionsHash);
    }

    String format() {
        return new Encoder()
                .write(queryHash)
                .writeI64(sessionId)
                .writeI64(matchCount)
                .write(positionsHash)
                .toBytes()
                .toBase64();
    }

    private static Hash computeHash(LookupQuery query) {
        Encoder encoder = new Encoder();
        query.keys().forEach(encoder::write);
        return Hash.compute(encoder.writeRaw(Bytes.wrap(Json.formatLine(new Object[] {
                    query.eventPeriod(),
                    query.savePeriod(),
                    query.members(),
                    query.excludedSources(),
                    query.trustsIndex()
                })))
                .toBytes());
    }
}
