package org.balvane.auditlog.format.curve;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignatureCheck;
import org.balvane.auditlog.format.SignatureVerifier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the verdicts of {@link Ed25519#VERIFIER}, several times as fast for keys that it sees often.
 * See journal/signature-checks.md.
 */
public final class PrecomputingVerifier implements SignatureVerifier {
    /** Building a table takes as long as about 50 checks. */
    static final int NODE_CHECK_COUNT = 64;

    /** A client may soon exit, and compiling the kernel takes as long as about 500 checks of each of a quorum's keys. */
    private static final int CLIENT_CHECK_COUNT = 512;

    /** The members of the largest shard, and one or two clients of each: 33 MiB. */
    static final int MAX_TABLE_COUNT = 256;

    private static final int MAX_KEY_COUNT = 8192;

    private static final class KeyState {
        final AtomicInteger checkCount = new AtomicInteger();
        volatile @Nullable PrecomputedKey precomputed;
    }

    private final Map<PublicKey, KeyState> keys = new ConcurrentHashMap<>();
    private final AtomicInteger tableCount = new AtomicInteger();
    private final Executor tableBuilder;
    private final int plainCheckCount;

    /**
     * @param tableBuilder may drop a task, which leaves that key without a table
     * @param plainCheckCount how many checks of a key precede its table
     */
    PrecomputingVerifier(Executor tableBuilder, int plainCheckCount) {
        this.plainCheckCount = plainCheckCount;
        this.tableBuilder = tableBuilder;
    }

    /** Returns a verifier that builds its tables on a background thread. Without the Vector API it builds none. */
    public static SignatureVerifier create() {
        return new PrecomputingVerifier(new TableBuilder(), NODE_CHECK_COUNT);
    }

    /** Like {@link #create}, for a process that may be short-lived. */
    public static SignatureVerifier createForClient() {
        return new PrecomputingVerifier(new TableBuilder(), CLIENT_CHECK_COUNT);
    }

    @Override
    public boolean verify(PublicKey key, Bytes message, Signature signature) {
        return findInvalid(List.of(new SignatureCheck(key, message, signature))).isEmpty();
    }

    @Override
    public BitSet findInvalid(List<SignatureCheck> checks) {
        BitSet invalid = new BitSet();
        LaneVerifier lanes = null;
        for (int index = 0; index < checks.size(); index++) {
            SignatureCheck check = checks.get(index);
            PrecomputedKey key = findPrecomputed(check.key());
            if (key == null) {
                invalid.set(index, !Ed25519.VERIFIER.verify(check.key(), check.message(), check.signature()));
            } else {
                lanes = lanes != null ? lanes : LaneVerifier.startBatch();
                lanes.add(key, check, index, invalid);
            }
        }
        if (lanes != null) {
            lanes.flush(invalid);
        }
        return invalid;
    }

    /** Returns null if {@code key} has no table, and then counts a check toward one. */
    private @Nullable PrecomputedKey findPrecomputed(PublicKey key) {
        KeyState state = keys.computeIfAbsent(key, _ -> new KeyState());
        PrecomputedKey precomputed = state.precomputed;
        if (precomputed != null) {
            return precomputed;
        }
        boolean isFrequent = state.checkCount.getAndIncrement() == plainCheckCount;
        if (keys.size() > MAX_KEY_COUNT || (isFrequent && tableCount.incrementAndGet() > MAX_TABLE_COUNT)) {
            // The most used keys are the first to get their tables back.
            tableCount.set(0);
            keys.clear();
        } else if (isFrequent) {
            tableBuilder.execute(() -> state.precomputed = PrecomputedKey.create(key));
        }
        return state.precomputed;
    }

    long countTables() {
        return keys.values().stream().filter(state -> state.precomputed != null).count();
    }
}
