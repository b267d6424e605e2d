package org.balvane.auditlog.gateway.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.UUID;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;

/**
 * Identifies requests that nothing but their content identifies. A request takes over the identity of an equal one that has ended
 * without a success. Each identity yields at most one success, so every success has entries of its own. The identities are not stored,
 * because a restored store would offer one again after its success. Thread-safe.
 */
public final class UnansweredRequests {
    /** The retry of an older request is saved again. */
    private static final int MAX_RELEASED_COUNT = 4096;

    private final Deque<Claim> releasedClaims = new ArrayDeque<>();

    /** The exclusive use of one identity. */
    public final class Claim {
        private final String caller;
        private final Hash contentHash;
        private final Idempotency idempotency;

        private Claim(String caller, Hash contentHash) {
            this.caller = caller;
            this.contentHash = contentHash;
            idempotency = Idempotency.computeForRecord(
                    caller, Bytes.fromUtf8(UUID.randomUUID().toString()));
        }

        public Idempotency getIdempotency() {
            return idempotency;
        }

        /** Leaves the identity to a retry. Only a request that has failed may call it, once. */
        public void release() {
            synchronized (UnansweredRequests.this) {
                releasedClaims.addLast(this);
                if (releasedClaims.size() > MAX_RELEASED_COUNT) {
                    releasedClaims.removeFirst();
                }
            }
        }
    }

    /** Claims an identity for a request of {@code caller} with {@code contentHash}. */
    public synchronized Claim claimIdentity(String caller, Hash contentHash) {
        for (Iterator<Claim> claims = releasedClaims.iterator(); claims.hasNext(); ) {
            Claim claim = claims.next();
            if (claim.caller.equals(caller) && claim.contentHash.equals(contentHash)) {
                claims.remove();
                return claim;
            }
        }
        return new Claim(caller, contentHash);
    }
}
