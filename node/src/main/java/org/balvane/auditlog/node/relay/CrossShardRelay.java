package org.balvane.auditlog.node.relay;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.format.SignedConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * Spreads evidence, configurations and revocations to a member's nodes in other shards (siblings), and anchors their checkpoints.
 * Nothing is acknowledged: each round offers a sibling whatever its newest checkpoint shows to be missing. One thread
 * calls every method.
 */
public final class CrossShardRelay {
    public static final long ROUND_MILLIS = 1000;

    /** The leader anchors a shard at most once in this many rounds. */
    static final int ANCHOR_ROUND_COUNT = 5;

    /** In case the leader's sibling is down, one follower anchors this many rounds later, then two more, four more and so on. */
    static final int FOLLOWER_ROUND_COUNT = 3;

    /** Fits the queue to a sibling, which drops the excess. */
    private static final int MAX_ROUND_REVOCATION_COUNT = 256;

    /** The node around the relay. */
    public interface Host {
        void sendToSibling(int shard, SiblingMessage message);

        /** Offers {@code record} to this node's own shard, which verifies it. */
        void submitRecord(ControlRecord record);

        /** Returns the leader of this node's shard, or -1. */
        int getLeader();

        /** Returns the newest known configurations, which this shard may not have activated yet. */
        ConfigurationChain getConfigurations();

        /** Returns the proofs against current members that this node holds. */
        List<Evidence> getEvidence();

        /** Returns the revocations that this node has seen. A later list starts with an earlier one. */
        default List<Revocation> getRevocations() {
            return List.of();
        }

        /** Takes an unverified revocation that a disaster recovery may have removed from this node's shard. */
        default void restoreRevocation(Revocation revocation) {}
    }

    private static final class Sibling {
        @Nullable
        CertifiedHeader received;

        @Nullable
        BlockHeader sent;

        @Nullable
        Checkpoint anchored;

        /** The checkpoint for which {@link #unanchoredRoundCount} runs. An older anchor, which any member can offer, resets nothing. */
        @Nullable
        BlockHeader due;

        int unanchoredRoundCount;

        /** How many revocations the current connection has carried. */
        int sentRevocationCount;
    }

    private final int member;
    private final Host host;
    private final Map<Integer, Sibling> siblings = new HashMap<>();
    private @Nullable CertifiedHeader checkpoint;

    public CrossShardRelay(int member, int shard, Host host) {
        this.member = member;
        this.host = host;
        for (int other = 0; other < host.getConfigurations().getNewest().shardCount(); other++) {
            if (other != shard) {
                siblings.put(other, new Sibling());
            }
        }
    }

    public void onCheckpoint(List<Block> blocks, CertifiedHeader certified) {
        checkpoint = certified;
        for (Block block : blocks) {
            for (ControlRecord record : block.payload().records()) {
                if (record instanceof Anchor anchor) {
                    Checkpoint anchored = anchor.certified().checkpoint();
                    Sibling sibling = getSibling(anchored.origin().shard());
                    sibling.anchored = anchored;
                    if (sibling.due != null && isCovered(sibling.due, anchored)) {
                        sibling.due = null;
                        sibling.unanchoredRoundCount = 0;
                    }
                }
            }
        }
    }

    /** Returns, by shard, the tree size of the newest anchor that was checkpointed since this node started. */
    public Map<Integer, Long> getAnchoredTreeSizes() {
        Map<Integer, Long> sizes = new HashMap<>();
        siblings.forEach((shard, sibling) -> {
            if (sibling.anchored != null) {
                sizes.put(shard, sibling.anchored.treeSize());
            }
        });
        return sizes;
    }

    public void onSiblingConnected(int shard) {
        getSibling(shard).sent = null;
        getSibling(shard).sentRevocationCount = 0;
    }

    public void onSiblingMessage(int shard, SiblingMessage message) {
        switch (message) {
            case SiblingMessage.Progress progress -> getSibling(shard).received = progress.checkpoint();
            case SiblingMessage.Offer offer -> {
                if (offer.record() instanceof Evidence || offer.record() instanceof SignedConfiguration) {
                    host.submitRecord(offer.record());
                } else if (offer.record() instanceof Revocation revocation) {
                    host.restoreRevocation(revocation);
                }
            }
        }
    }

    /** Is called every {@link #ROUND_MILLIS}. */
    public void runRound() {
        CertifiedHeader own = checkpoint;
        if (own != null) {
            offerMissingRecords(own.header(), host::submitRecord);
        }
        siblings.forEach((shard, sibling) -> {
            if (own != null && (sibling.sent == null || hasAdvanced(sibling.sent, own.header()))) {
                sibling.sent = own.header();
                host.sendToSibling(shard, new SiblingMessage.Progress(own));
            }
            sendRevocations(shard, sibling);
            CertifiedHeader received = sibling.received;
            if (received != null) {
                offerMissingRecords(
                        received.header(), record -> host.sendToSibling(shard, new SiblingMessage.Offer(record)));
                anchorIfDue(sibling, received);
            }
        });
    }

    /** No header shows which revocations a log holds, so a shard that has been restarted gets all. */
    private void sendRevocations(int shard, Sibling sibling) {
        if (host.getConfigurations().findRecoveryEpoch(shard) > 0) {
            List<Revocation> revocations = host.getRevocations();
            int endCount = Math.min(revocations.size(), sibling.sentRevocationCount + MAX_ROUND_REVOCATION_COUNT);
            for (Revocation revocation : revocations.subList(sibling.sentRevocationCount, endCount)) {
                host.sendToSibling(shard, new SiblingMessage.Offer(revocation));
            }
            sibling.sentRevocationCount = endCount;
        }
    }

    /** Ignores empty blocks, so that an idle cluster exchanges nothing. */
    private static boolean hasAdvanced(BlockHeader previous, BlockHeader next) {
        return next.treeSize() != previous.treeSize()
                || next.epoch() != previous.epoch()
                || !next.summary().banned().equals(previous.summary().banned());
    }

    private void offerMissingRecords(BlockHeader header, Consumer<ControlRecord> recipient) {
        ConfigurationChain chain = host.getConfigurations();
        if (header.epoch() < chain.getEpoch()) {
            recipient.accept(chain.getSuccessors().get(header.epoch()));
        }
        for (Evidence evidence : host.getEvidence()) {
            if (chain.getNewest().isVoter(evidence.getAccused())
                    && !header.summary().banned().contains(evidence.getAccused())) {
                recipient.accept(evidence);
            }
        }
    }

    private void anchorIfDue(Sibling sibling, CertifiedHeader received) {
        BlockHeader header = received.header();
        int leader = host.getLeader();
        if (leader < 0 || isCovered(header, sibling.anchored)) {
            return;
        }
        if (sibling.due == null) {
            sibling.due = header;
        }
        int rank = Math.floorMod(
                member - leader, host.getConfigurations().getNewest().getSlotCount());
        // Only a follower that has offered an anchor suspects a leader that omits it, and a deposal needs a quorum.
        int groupIndex = Integer.SIZE - Integer.numberOfLeadingZeros(rank);
        if (++sibling.unanchoredRoundCount >= ANCHOR_ROUND_COUNT + groupIndex * FOLLOWER_ROUND_COUNT) {
            sibling.unanchoredRoundCount = 0;
            host.submitRecord(new Anchor(received.toCertifiedCheckpoint()));
        }
    }

    private static boolean isCovered(BlockHeader header, @Nullable Checkpoint anchored) {
        return anchored != null && header.treeSize() <= anchored.treeSize() && header.epoch() <= anchored.epoch();
    }

    private Sibling getSibling(int shard) {
        Sibling sibling = siblings.get(shard);
        if (sibling == null) {
            throw new FormatException("shard is " + shard + "; expected another shard of this cluster");
        }
        return sibling;
    }
}
