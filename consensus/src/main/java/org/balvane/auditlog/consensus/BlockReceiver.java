package org.balvane.auditlog.consensus;

import java.util.Objects;
import java.util.Optional;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/** Takes in headers, chunks and payloads: relays this node's chunk and rebuilds each block. */
final class BlockReceiver {
    /** Twice the leader's largest window. */
    private static final long MAX_PROPOSED_BYTES = 2 * BlockPacer.MAX_WINDOW_BYTES;

    /** A term-start block up to this size is always accepted: its checkpoint frees what failed terms left behind. */
    private static final int MAX_EXEMPT_TERM_START_BYTES = 64 * 1024;

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final HeaderRegistry headers;
    private final BlockValidator validator;
    private final StatusExchange status;

    BlockReceiver(
            Context context,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            HeaderRegistry headers,
            BlockValidator validator,
            StatusExchange status) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.headers = headers;
        this.validator = validator;
        this.status = status;
    }

    void onChunk(int sender, Chunk chunk) {
        HeaderRegistry.Registration registration = registerProposal(sender, chunk.header());
        if (registration == null) {
            return;
        }
        BlockHeader header = chunk.header().header();
        boolean isFromLeader = sender == header.leader();
        ChunkSet.Piece piece = new ChunkSet.Piece(sender, chunk.index(), chunk.data(), chunk.proof());
        if (!isCoded(header)
                || !ChunkSet.hasExpectedLength(header.payload(), chunk.data())
                || chunk.index() != ChunkSet.getChunkIndex(isFromLeader ? context.self : sender, header.leader())
                || (isFromLeader
                        && !registration.relayed
                        && !piece.isProven(header.payload(), context.others.size()))) {
            context.reject(sender, "invalid chunk " + chunk.index() + " at height " + header.height());
            return;
        }
        PendingBlock block = admit(registration);
        if (isFromLeader && !registration.relayed) {
            registration.relayed = true;
            MemberSet supplied = context.peers.selectHolders(header.computeId());
            context.send(
                    context.others
                            .without(sender)
                            .subtract(supplied)
                            .subtract(context.peers.getFarBehind(tree.getRootHeight())),
                    new Chunk(registration.signedHeader, chunk.index(), chunk.proof(), chunk.data()));
        }
        if (block != null) {
            addPiece(block, piece);
        }
    }

    void onChunkReply(int sender, ChunkReply reply) {
        PendingBlock block = tree.find(new BlockKey(reply.height(), reply.hash()));
        if (block != null
                && block.chunks != null
                && block.source == sender
                && reply.index() < block.getHeader().payload().dataChunkCount()
                && ChunkSet.hasExpectedLength(block.getHeader().payload(), reply.data())) {
            addPiece(block, new ChunkSet.Piece(sender, reply.index(), reply.data(), null));
        }
    }

    /** Takes a whole block, whether the leader proposed it or a peer answered a request. */
    void onPayload(int sender, SignedHeader signedHeader, Bytes payload) {
        PendingBlock block = acceptHeader(sender, signedHeader);
        if (block == null || block.signedHeader == null || block.block != null || block.busy || block.invalid) {
            return;
        }
        SignedHeader verified = block.signedHeader;
        block.busy = true;
        context.compute(() -> Optional.ofNullable(ChunkSet.parseBlock(verified, payload)), parsed -> {
            block.busy = false;
            if (parsed.isEmpty()) {
                context.reject(sender, "the payload at height " + block.getHeight() + " does not match its header");
                block.retryMillis = Peers.NEVER;
                decodeIfComplete(block);
            } else if (!block.removed) {
                tree.setBlock(block, parsed.get());
            }
        });
    }

    /** Takes a header that is either the current leader's or that of a required block. Returns its block if it is. */
    @Nullable
    PendingBlock acceptHeader(int sender, SignedHeader signedHeader) {
        HeaderRegistry.Registration registration = registerProposal(sender, signedHeader);
        PendingBlock block = tree.find(new BlockKey(
                signedHeader.header().height(), signedHeader.header().computeHash()));
        // No chunks will come for an endorsed block, and as a proposal it would escape the limits of catch-up.
        PendingBlock admitted = registration == null || (block != null && block.endorsed) ? null : admit(registration);
        if (admitted != null) {
            return admitted;
        }
        if (block == null
                || !block.isRequired(votes.getTerm())
                || signedHeader.header().epoch() != context.getEpoch()) {
            return null;
        }
        if (block.signedHeader == null) {
            if (!isAuthentic(sender, signedHeader)) {
                return null;
            }
            headers.register(signedHeader);
            tree.setSignedHeader(block, signedHeader);
        }
        return block;
    }

    /** Returns the registration of a header by the current leader, or null for any other header. */
    private HeaderRegistry.@Nullable Registration registerProposal(int sender, SignedHeader signedHeader) {
        BlockHeader header = signedHeader.header();
        HeaderRegistry.Registration registration = headers.findRegistration(header);
        if (registration != null) {
            return registration;
        }
        Election election = votes.getElection();
        if (election == null
                || header.height() > head.getHorizon()
                || !header.leadership()
                        .equals(election.candidacy()
                                .toLeadership(header.leadership().startHeight()))) {
            headers.compare(sender, signedHeader);
            if (votes.isBehind(header.epoch(), header.term()) || votes.isCurrent(header.epoch(), header.term())) {
                status.probe(sender);
            }
            return null;
        }
        return isAuthentic(sender, signedHeader) ? headers.register(signedHeader) : null;
    }

    private boolean isAuthentic(int sender, SignedHeader signedHeader) {
        boolean authentic = signedHeader.isAuthentic(context.getCommittee());
        if (!authentic) {
            context.reject(
                    sender,
                    "invalid signature on the header at height "
                            + signedHeader.header().height());
        }
        return authentic;
    }

    /** Returns the block of a registered header, adding it to the tree if the limits allow. */
    private @Nullable PendingBlock admit(HeaderRegistry.Registration registration) {
        PendingBlock block = tree.find(registration.key);
        if (block != null && block.signedHeader != null) {
            return block;
        }
        BlockHeader header = registration.signedHeader.header();
        int length = header.payload().length();
        if (!votes.isCurrent(header.epoch(), header.term())
                || header.height() <= tree.getRootHeight()
                || header.height()
                        > tree.getRootHeight()
                                + (head.getHeight() > tree.getRootHeight()
                                        ? Lookahead.MIN_BLOCK_COUNT
                                        : BlockTree.MAX_PROPOSAL_DEPTH)
                || (!(header.isTermStart() && length <= MAX_EXEMPT_TERM_START_BYTES)
                        && tree.sumPayloadBytes(other -> other.proposed) + length > MAX_PROPOSED_BYTES)) {
            return null;
        }
        block = Objects.requireNonNull(tree.track(registration.key));
        block.proposed = true;
        tree.setSignedHeader(block, registration.signedHeader);
        if (isCoded(header)) {
            block.chunks = new ChunkSet(registration.signedHeader, context.others.size());
        }
        return block;
    }

    /** A code with fewer than f + 1 data chunks is never relayed: it would multiply every follower's traffic. */
    private boolean isCoded(BlockHeader header) {
        int dataChunkCount = header.payload().dataChunkCount();
        return dataChunkCount > context.getCommittee().getFaultLimit()
                && dataChunkCount <= context.others.size()
                && header.payload().length() > 0;
    }

    private void addPiece(PendingBlock block, ChunkSet.Piece piece) {
        if (block.chunks != null) {
            block.chunks.add(piece);
            decodeIfComplete(block);
        }
    }

    private void decodeIfComplete(PendingBlock block) {
        ChunkSet chunks = block.chunks;
        if (chunks == null || block.busy || block.removed || chunks.getMissingCount() > 0) {
            return;
        }
        block.busy = true;
        context.compute(chunks.createDecodeTask(), outcome -> {
            block.busy = false;
            if (block.removed) {
                return;
            }
            if (outcome.block() != null) {
                tree.setBlock(block, outcome.block());
            } else if (outcome.unproven().isEmpty()) {
                // The block itself may be valid: it is pulled whole if others prepare it.
                block.chunks = null;
                validator.blameLeader(block.getHeader(), "its chunks do not decode to its payload");
            } else {
                for (ChunkSet.Piece piece : outcome.unproven()) {
                    chunks.remove(piece);
                    if (piece.proof() != null) {
                        context.reject(
                                piece.sender(),
                                "chunk " + piece.index() + " at height " + block.getHeight() + " has an invalid path");
                    }
                }
                decodeIfComplete(block);
            }
        });
    }
}
