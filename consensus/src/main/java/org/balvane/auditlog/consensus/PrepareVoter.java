package org.balvane.auditlog.consensus;

import org.balvane.auditlog.consensus.message.HeaderRequest;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PrepareCertificate;
import org.jspecify.annotations.Nullable;

/** Casts this node's prepare votes, and assembles prepare certificates from everyone's. */
final class PrepareVoter {
    /** A node that is further behind than this does not vote: its votes would be too late to count. */
    static final int MAX_VOTE_LAG_BLOCKS = 64;

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final HeaderRegistry headers;
    private final Convictions convictions;
    private final StatusExchange status;
    private final SignatureTally<BlockId> tally;

    /** The highest block that this member may have prepared. Every vote of that term must be on one chain with it. */
    private @Nullable BlockId preparedTip;

    private @Nullable Prepare newestVote;
    private long certifiedHeight;

    PrepareVoter(
            Context context,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            HeaderRegistry headers,
            Convictions convictions,
            StatusExchange status) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.headers = headers;
        this.convictions = convictions;
        this.status = status;
        this.tally = new SignatureTally<>(context, id -> id.getPrepareMessage(context.getOrigin()));
    }

    @Nullable
    Prepare getNewestVote() {
        return newestVote;
    }

    /** Returns nobody once {@code id} or a higher block has a certificate. */
    MemberSet getVoters(BlockId id) {
        return tally.getVoters(id.height(), id);
    }

    /** Adopts a block that this member prepared, or may have prepared, before it restarted. */
    void raisePreparedTip(BlockId id) {
        if (preparedTip == null || id.isAfter(preparedTip)) {
            preparedTip = id;
        }
    }

    void onTermChange() {
        tally.clear();
        certifiedHeight = 0;
        newestVote = null;
    }

    void onPrepare(int sender, Prepare vote) {
        BlockId id = vote.block();
        Peers.Peer peer = context.peers.get(sender);
        peer.votedHeight = Math.max(peer.votedHeight, id.height());
        if (peer.newestPrepare == null || id.isAfter(peer.newestPrepare.block())) {
            peer.newestPrepare = vote;
        }
        requestContestedHeader(sender, id);
        if (votes.isBehind(id.epoch(), id.term()) || id.height() > head.getHorizon()) {
            status.probe(sender);
        } else if (votes.isCurrent(id.epoch(), id.term())
                && id.height() > Math.max(certifiedHeight, head.getHeight())
                // A node that is catching up needs its processor time more than the certificate.
                && tree.getRootHeight() > head.getHeight() - MAX_VOTE_LAG_BLOCKS) {
            count(sender, vote);
        }
    }

    void advance() {
        if (!context.canVote() || !votes.isTermDurable()) {
            return;
        }
        for (PendingBlock block : tree.getBlocks()) {
            if (block.durable
                    && block.preparedMillis == Peers.NEVER
                    && block.isInTerm(context.getEpoch(), votes.getTerm())
                    && block.getHeight() > head.getHeight() - MAX_VOTE_LAG_BLOCKS
                    && isOnPreparedChain(block)
                    && !convictions.isLeaderConvicted(block.getHeader())) {
                prepare(block);
            }
        }
    }

    private boolean isOnPreparedChain(PendingBlock block) {
        BlockId tip = preparedTip;
        if (tip == null || !votes.isCurrent(tip.epoch(), tip.term()) || tip.height() <= tree.getRootHeight()) {
            return true;
        }
        PendingBlock tipBlock = tree.find(BlockKey.of(tip));
        return block.descendsFrom(BlockKey.of(tip)) || (tipBlock != null && tipBlock.descendsFrom(block.key));
    }

    private void prepare(PendingBlock block) {
        BlockId id = block.getId();
        Prepare vote = new Prepare(id, context.getSigner().sign(id.getPrepareMessage(context.getOrigin())));
        block.preparedMillis = context.getTimeMillis();
        raisePreparedTip(id);
        newestVote = vote;
        context.broadcast(vote);
        tally.getSubjects(id.height())
                .forEach((other, otherVotes) ->
                        requestContestedHeader(otherVotes.getVoters().toArray()[0], other));
        if (id.height() > certifiedHeight) {
            count(context.self, vote);
        }
    }

    private void count(int voter, Prepare vote) {
        BlockId id = vote.block();
        SignatureTally.Votes subject = tally.add(voter, id.height(), id, vote.signature());
        if (subject == null) {
            trackRepeatedLeaderVote(voter, id);
            return;
        }
        MemberSet voters = subject.getVoters();
        BlockKey key = BlockKey.of(id);
        PendingBlock block;
        if (id.height() > tree.getRootHeight() + BlockTree.MAX_PROPOSAL_DEPTH) {
            block = null;
        } else if (voters.size() > context.getCommittee().getFaultLimit()) {
            block = tree.trackEndorsed(key, voters);
        } else {
            // The leader's vote announces a block whose chunks may all have been lost.
            block = voter == votes.getLeader() ? tree.track(key) : tree.find(key);
        }
        if (block != null) {
            block.holders = block.holders.union(voters);
        }
        if (voters.size() == context.getQuorum()) {
            if (block != null) {
                block.prepareCertificate = new PrepareCertificate(id, subject.toSignatures());
                block.quorumPreparedMillis = context.getTimeMillis();
            }
            certifiedHeight = id.height();
            tally.removeThrough(certifiedHeight);
            context.markChanged();
        }
    }

    /** The first copy of the leader's vote announces no block if it arrives before the election. */
    private void trackRepeatedLeaderVote(int voter, BlockId id) {
        if (voter == votes.getLeader()
                && getVoters(id).contains(voter)
                && id.height() <= tree.getRootHeight() + BlockTree.MAX_PROPOSAL_DEPTH) {
            PendingBlock block = tree.track(BlockKey.of(id));
            if (block != null) {
                block.holders = block.holders.with(voter);
            }
        }
    }

    void onCheckpoint() {
        tally.removeThrough(head.getHeight());
    }

    /** A vote for another block at a known term and height leads to evidence, even after that term has ended. */
    private void requestContestedHeader(int voter, BlockId id) {
        if (headers.isContested(id) && context.peers.tryServe(voter, 0)) {
            context.send(voter, new HeaderRequest(id.height(), id.hash(), Math.max(0, id.height() - 1)));
        }
    }
}
