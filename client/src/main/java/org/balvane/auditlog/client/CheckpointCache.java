package org.balvane.auditlog.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.SignatureVerifier;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.curve.PrecomputingVerifier;

/** Recently verified checkpoints, so that a quorum's signatures are checked once per checkpoint. Thread-safe. */
final class CheckpointCache {
    private static final int CHECKPOINTS_PER_SHARD = 128;
    private static final SignatureVerifier VERIFIER = PrecomputingVerifier.createForClient();

    private final Map<Origin, Map<Key, CertifiedCheckpoint>> shards = new ConcurrentHashMap<>();

    /** The configuration is part of the key because the clients that share a cache each have their own chain. */
    private record Key(Checkpoint checkpoint, Hash configurationHash) {}

    /** Returns the checkpoint with verified signatures, which on a cache hit may differ from those given. */
    CertifiedCheckpoint verify(CertifiedCheckpoint certified, ConfigurationChain chain, int shard)
            throws VerificationException {
        Committee committee = chain.findCommittee(
                chain.getOrigin(shard), certified.checkpoint().epoch());
        committee.verifyScope(
                certified.checkpoint().origin(), certified.checkpoint().epoch());
        Map<Key, CertifiedCheckpoint> verified = shards.computeIfAbsent(committee.origin(), _ -> new LinkedHashMap<>());
        Key key = new Key(certified.checkpoint(), chain.getHash(committee.getEpoch()));
        // Clients receive a checkpoint at the same time, so one verifies it while the others wait.
        synchronized (verified) {
            CertifiedCheckpoint cached = verified.get(key);
            if (cached != null) {
                return cached;
            }
            certified.verify(new Committee(committee.origin(), committee.configuration(), VERIFIER));
            if (verified.size() == CHECKPOINTS_PER_SHARD) {
                verified.remove(verified.keySet().iterator().next());
            }
            verified.put(key, certified);
            return certified;
        }
    }
}
