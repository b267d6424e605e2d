package org.balvane.auditlog.format.curve;

import java.util.HashMap;
import java.util.Map;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.SignatureVerifier;

/** Gives tests in other packages access to {@link PrecomputedKey}. */
public final class PrecomputedKeys {
    private PrecomputedKeys() {}

    /** Returns a single-threaded verifier that uses a table from the first check on. */
    public static SignatureVerifier createVerifier() {
        Map<PublicKey, PrecomputedKey> keys = new HashMap<>();
        return (key, message, signature) ->
                keys.computeIfAbsent(key, PrecomputedKey::new).verify(message, signature);
    }
}
