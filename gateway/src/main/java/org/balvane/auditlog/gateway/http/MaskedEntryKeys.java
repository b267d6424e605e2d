package org.balvane.auditlog.gateway.http;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.Spool;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the keys of one request's entries for its retry, which may come after the sealing session has ended. Each is masked with a hash
 * of the request's bytes, so only someone who has those can use the gateway's disk to open an entry.
 */
record MaskedEntryKeys(Hash requestHash) {
    Idempotency createRow(Bytes storedEntry, Bytes entryKey) {
        Hash entryHash = Hash.compute(storedEntry);
        return Idempotency.createValue(deriveHash("row", entryHash), applyMask(Hash.fromBytes(entryKey), entryHash));
    }

    /** Returns null unless {@code spool} took {@code storedEntry} from this request. It reads the disk. */
    @Nullable
    Bytes findEntryKey(Spool spool, Bytes storedEntry) {
        Hash entryHash = Hash.compute(storedEntry);
        Hash masked = spool.findValue(deriveHash("row", entryHash));
        return masked == null ? null : applyMask(masked, entryHash).toBytes();
    }

    private Hash applyMask(Hash value, Hash entryHash) {
        Hash mask = deriveHash("mask", entryHash);
        return new Hash(
                value.word0() ^ mask.word0(),
                value.word1() ^ mask.word1(),
                value.word2() ^ mask.word2(),
                value.word3() ^ mask.word3());
    }

    private Hash deriveHash(String purpose, Hash entryHash) {
        return Hash.compute(new Encoder()
                .writeString("")
                .writeString("entry key " + purpose)
                .write(requestHash)
                .write(entryHash)
                .toBytes());
    }
}
