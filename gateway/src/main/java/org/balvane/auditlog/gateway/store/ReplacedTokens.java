package org.balvane.auditlog.gateway.store;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.gateway.store.Database.Table;
import org.jspecify.annotations.Nullable;

/**
 * The hash of the token that each caller had before its current one. A salt depends on the token, so another gateway may have saved a
 * retried entry under the salt of that one. Thread-safe.
 */
public final class ReplacedTokens {
    public static final ReplacedTokens NONE = new ReplacedTokens(Map.of());

    private record Replaced(Hash tokenHash, long expiryMillis) {}

    private final Map<String, Replaced> replacedByCaller;

    private ReplacedTokens(Map<String, Replaced> replacedByCaller) {
        this.replacedByCaller = replacedByCaller;
    }

    /** Stores {@code tokenHashesByCaller}. The hashes that they replace count for {@code retention}. */
    public static ReplacedTokens load(Database database, Map<String, Hash> tokenHashesByCaller, Duration retention) {
        Map<String, Replaced> replacedByCaller = new HashMap<>();
        tokenHashesByCaller.forEach((caller, current) -> {
            Bytes key = new Encoder()
                    .writeString("token-hashes")
                    .writeString(caller)
                    .toBytes();
            Bytes stored = database.find(Table.DEFAULT, key);
            Replaced replaced = stored == null ? new Replaced(current, 0) : readReplaced(stored, current, retention);
            replacedByCaller.put(caller, replaced);
            Bytes value = new Encoder()
                    .write(current)
                    .write(replaced.tokenHash())
                    .writeI64(replaced.expiryMillis())
                    .toBytes();
            if (!value.equals(stored)) {
                database.write(batch -> batch.put(Table.DEFAULT, key, value));
            }
        });
        return new ReplacedTokens(replacedByCaller);
    }

    private static Replaced readReplaced(Bytes stored, Hash current, Duration retention) {
        Decoder decoder = new Decoder(stored);
        Hash last = decoder.readHash();
        return last.equals(current)
                ? new Replaced(decoder.readHash(), decoder.readI64())
                : new Replaced(last, System.currentTimeMillis() + retention.toMillis());
    }

    public @Nullable Hash findTokenHash(String caller) {
        Replaced replaced = replacedByCaller.get(caller);
        return replaced == null || replaced.expiryMillis() < System.currentTimeMillis() ? null : replaced.tokenHash();
    }

    /** Returns the row which says that an entry with {@code salt} is a retry of one with {@code earlierSalt}. */
    public static Idempotency createSaltAlias(Bytes salt, Bytes earlierSalt) {
        return Idempotency.createValue(
                computeAliasKey(salt),
                Hash.fromBytes(new Encoder(Hash.LENGTH)
                        .writeRaw(earlierSalt)
                        .writeRaw(salt)
                        .toBytes()));
    }

    static @Nullable Bytes findEarlierSalt(Database database, Bytes salt) {
        Hash value = RequestTable.findValue(database, computeAliasKey(salt));
        return value == null ? null : value.toBytes().slice(0, salt.length());
    }

    private static Hash computeAliasKey(Bytes salt) {
        return Hash.compute(
                new Encoder().writeString("").writeString("salt").write(salt).toBytes());
    }
}
