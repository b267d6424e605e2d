package org.balvane.auditlog.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/** Signs checkpoints of committed, durable blocks, and assembles certified checkpoints from everyone's signatures. */
final class CheckpointVoter {
    /** When many blocks commit at once, only the newest few are signed: each certifies its ancestors. */
    private static final int MAX_SIGNED_AT_ONCE = 3;

    private final Context context;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final HeaderRegistry headers;
    private final StatusExchange status;
    private final SignatureTally<Checkpoint> tally;
    private @Nullable CheckpointVote newestVote;
    private long certifiedHeight;

    CheckpointVoter(
            Context context, BlockTree tree, CertifiedHead head, HeaderRegistry headers, StatusExchange status) {
        this.context = context;
        this.tree = tree;
        this.head = head;
        this.headers = headers;
        this.status = status;
        this.tally = new SignatureTally<>(context, Checkpoint::getSignedMessage);
    }

    @Nullable
    CheckpointVote getNewestVote() {
        return newestVote;
    }

    void onEpochChange() {
        tally.clear();
        newestVote = null;
    }

    void onCheckpoint() {
        tally.removeThrough(head.getHeight());
    }

    void onVote(int sender, CheckpointVote vote) {
        Checkpoint checkpoint = vote.checkpoint();
        Peers.Peer peer = context.peers.get(sender);
        peer.checkpointVoteHeight = checkpoint.height();
        peer.votedHeight = Math.max(peer.votedHeight, checkpoint.height());
        peer.committedHeight = Math.max(peer.committedHeight, checkpoint.height() - 1);
        if (checkpoint.epoch() > context.getEpoch() || checkpoint.height() > head.getHorizon()) {
            status.probe(sender);
        } else if (checkpoint.epoch() == context.getEpoch()
                && checkpoint.origin().equals(context.getOrigin())) {
            count(sender, vote);
        }
    }

    void advance() {
        if (!context.canVote()) {
            return;
        }
        long signedHeight = Math.max(
                newestVote == null ? 0 : newestVote.checkpoint().height(),
                head.getHeight() - PrepareVoter.MAX_VOTE_LAG_BLOCKS);
        Deque<PendingBlock> unsigned = new ArrayDeque<>();
        for (PendingBlock block : tree.getBlocks().reversed()) {
            if (block.committed && block.parent != null) {
                block.parent.committed = true;
            }
            if (block.committed
                    && block.durable
                    && block.getHeight() > signedHeight
                    && unsigned.size() < MAX_SIGNED_AT_ONCE
                    && !isCarrier(block)) {
                unsigned.addFirst(block);
            }
        }
        for (PendingBlock block : unsigned) {
            Checkpoint checkpoint = block.getHeader().toCheckpoint();
            newestVote = new CheckpointVote(checkpoint, context.getSigner().sign(checkpoint.getSignedMessage()));
            context.broadcast(newestVote);
            count(context.self, newestVote);
        }
    }

    /** A block after the last one of its epoch only carries votes for that one, and never enters the log. */
    private static boolean isCarrier(PendingBlock block) {
        return Objects.requireNonNull(block.state).isEpochClosed()
                && block.getHeader().handover() != Handover.CONFIGURATION;
    }

    private void count(int voter, CheckpointVote vote) {
        Checkpoint checkpoint = vote.checkpoint();
        if (checkpoint.height() <= Math.max(certifiedHeight, head.getHeight())) {
            return;
        }
        SignatureTally.Votes subject = tally.add(voter, checkpoint.height(), checkpoint, vote.signature());
        if (subject == null
                || subject.getVoters().size() <= context.getCommittee().getFaultLimit()) {
            return;
        }
        // One of f + 1 signers is honest, so the block is committed.
        BlockKey key = new BlockKey(checkpoint.height(), checkpoint.headerHash());
        boolean isNear = key.height() <= tree.getRootHeight() + BlockTree.MAX_PROPOSAL_DEPTH;
        PendingBlock block = isNear ? tree.trackEndorsed(key, subject.getVoters()) : null;
        if (block != null && !block.committed) {
            block.committed = true;
            context.markChanged();
        }
        if (subject.getVoters().size() == context.getQuorum()) {
            certifiedHeight = key.height();
            tally.removeThrough(certifiedHeight);
            SignedHeader header = headers.find(key);
            if (header != null) {
                head.accept(new CertifiedHeader(header.header(), subject.toSignatures()));
            } else if (isNear) {
                head.attach(key, subject.toSignatures());
            }
        }
    }
}
