package org.balvane.auditlog.format.curve;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignatureVerifier;
import org.balvane.auditlog.format.VectorWarmup;
import org.jspecify.annotations.Nullable;

/**
 * Gives the verdicts of {@link Ed25519#VERIFIER}, in less than half the time for keys that it sees often.
 * See journal/signature-checks.md.
 */
public final class PrecomputingVerifier implements SignatureVerifier {
    /** Building a table takes as long as about 30 checks. */
    static final int PRECOMPUTATION_CHECK_COUNT = 64;

    /** The members of the largest shard, and one or two clients of each: 19 MiB. */
    static final int MAX_TABLE_COUNT = 256;

    private static final int MAX_KEY_COUNT = 8192;

    private static final class KeyState {
        final AtomicInteger checkCount = new AtomicInteger();
        volatile @Nullable PrecomputedKey precomputed;
    }

    private final Map<PublicKey, KeyState> keys = new ConcurrentHashMap<>();
    private final AtomicInteger tableCount = new AtomicInteger();
    private final Executor tableBuilder;

    /** @param tableBuilder may drop a task, which leaves that key without a table */
    PrecomputingVerifier(Executor tableBuilder) {
        this.tableBuilder = tableBuilder;
    }

    /** Returns a verifier that builds its tables on a background thread, or the plain one without the Vector API. */
    public static SignatureVerifier create() {
        return VectorWarmup.isAvailable() ? new PrecomputingVerifier(new TableBuilder()) : Ed25519.VERIFIER;
    }

    @Override
    public boolean verify(PublicKey key, Bytes message, Signature signature) {
        KeyState state = keys.computeIfAbsent(key, _ -> new KeyState());
        PrecomputedKey precomputed = state.precomputed;
        if (precomputed != null) {
            return precomputed.verify(message, signature);
        }
        boolean isFrequent = state.checkCount.incrementAndGet() == PRECOMPUTATION_CHECK_COUNT;
        if (keys.size() > MAX_KEY_COUNT || (isFrequent && tableCount.incrementAndGet() > MAX_TABLE_COUNT)) {
            // The most used keys are the first to get their tables back.
            tableCount.set(0);
            keys.clear();
        } else if (isFrequent) {
            tableBuilder.execute(() -> state.precomputed = new PrecomputedKey(key));
        }
        return Ed25519.VERIFIER.verify(key, message, signature);
    }

    long countTables() {
        return keys.values().stream().filter(state -> state.precomputed != null).count();
    }
}
