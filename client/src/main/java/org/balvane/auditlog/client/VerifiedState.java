package org.balvane.auditlog.client;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/** What one client has verified: the configuration chain and the newest checkpoint of each shard. Thread-safe. */
final class VerifiedState {
    private final CheckpointCache cache;
    private final Consumer<ConfigurationChain> onNewEpoch;
    private final Map<Integer, CertifiedCheckpoint> newestCheckpoints = new ConcurrentHashMap<>();
    private volatile ConfigurationChain configurations;

    VerifiedState(ConfigurationChain configurations, CheckpointCache cache, Consumer<ConfigurationChain> onNewEpoch) {
        this.configurations = configurations;
        this.cache = cache;
        this.onNewEpoch = onNewEpoch;
    }

    ConfigurationChain getConfigurations() {
        return configurations;
    }

    synchronized void addConfiguration(SignedConfiguration document) throws VerificationException {
        ConfigurationChain extended = configurations.extendAll(List.of(document));
        if (extended.getEpoch() > configurations.getEpoch()) {
            configurations = extended;
            onNewEpoch.accept(extended);
        }
    }

    /** Returns none from before a disaster recovery, which may have lost it. Every current checkpoint covers all that the recovery kept. */
    @Nullable
    CertifiedCheckpoint getNewestCheckpoint(int shard) {
        CertifiedCheckpoint newest = newestCheckpoints.get(shard);
        return newest == null || newest.checkpoint().epoch() < configurations.findRecoveryEpoch(shard) ? null : newest;
    }

    /** Verifies a checkpoint of any age, and returns it with the signatures that were verified. */
    CertifiedCheckpoint verify(CertifiedCheckpoint certified, int shard) throws VerificationException {
        CertifiedCheckpoint verified = cache.verify(certified, configurations, shard);
        newestCheckpoints.merge(shard, verified, (known, other) -> isAfter(other, known) ? other : known);
        return verified;
    }

    /** Verifies consecutive headers of any age, and returns them. */
    List<BlockHeader> verifyHeaders(CertifiedRange range, int shard) throws VerificationException {
        range.verifyLinks();
        verify(range.last().toCertifiedCheckpoint(), shard);
        return range.getHeaders();
    }

    /**
     * Verifies a checkpoint that a node presents as its newest. One of a superseded epoch is refused: either the node
     * lags, or the checkpoint was forged with retired keys.
     */
    CertifiedCheckpoint verifyCurrent(CertifiedCheckpoint certified, int shard)
            throws VerificationException, UnavailableException {
        CertifiedCheckpoint newest = newestCheckpoints.get(shard);
        int minEpoch =
                Math.max(newest == null ? 0 : newest.checkpoint().epoch(), configurations.findRecoveryEpoch(shard));
        if (certified.checkpoint().epoch() < minEpoch) {
            throw new UnavailableException("the node's checkpoint is of epoch "
                    + certified.checkpoint().epoch() + "; the shard has reached epoch " + minEpoch);
        }
        return verify(certified, shard);
    }

    /** Verifies a node's newest checkpoint, and that its tree extends that of {@code known}. */
    CertifiedCheckpoint verifyHead(Response.Head head, int shard, @Nullable CertifiedCheckpoint known)
            throws VerificationException, UnavailableException {
        CertifiedCheckpoint verified = verifyCurrent(head.certified(), shard);
        if (known != null && known.checkpoint().treeSize() > 0) {
            MerkleProofs.verifyConsistency(
                    known.checkpoint().treeSize(),
                    known.checkpoint().treeRoot(),
                    head.getTreeSize(),
                    verified.checkpoint().treeRoot(),
                    head.consistencyProof());
        }
        return verified;
    }

    static void requireTreeSize(Response.Head head, long minTreeSize) throws UnavailableException {
        if (head.getTreeSize() < minTreeSize) {
            throw new UnavailableException(
                    "the node's tree size is " + head.getTreeSize() + "; this client has verified " + minTreeSize);
        }
    }

    static long getTreeSize(@Nullable CertifiedCheckpoint certified) {
        return certified == null ? 0 : certified.checkpoint().treeSize();
    }

    private static boolean isAfter(CertifiedCheckpoint first, CertifiedCheckpoint second) {
        return Comparator.comparingInt(Checkpoint::epoch)
                        .thenComparingLong(Checkpoint::height)
                        .compare(first.checkpoint(), second.checkpoint())
                > 0;
    }
}
