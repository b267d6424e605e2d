package org.balvane.auditlog.consensus.dissemination;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.BlockValidator;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.HeaderRegistry;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.sync.StatusExchange;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.TaggedCodec;
import org.jspecify.annotations.Nullable;

/** Takes in headers, chunks and payloads: relays this node's chunk and rebuilds each block. */
public final class BlockReceiver implements BlockTree.Observer {
    /** The heap for proposed blocks: twice the leader's largest window. */
    private static final long MAX_PROPOSED_BYTES = 2 * DeliveryWindow.MAX_BYTES;

    /** For this time after an invalid chunk, each path is checked on arrival, so that faulty relays rarely spoil a decoding. */
    private static final long PROOF_CHECK_MILLIS = 60_000;

    private final Context context;
    private final ProgressTracker progress;
    private final Uplink uplink;
    private final Peers peers;
    private final BlockTable<ChunkState> chunkStates;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final HeaderRegistry headers;
    private final BlockValidator validator;
    private final StatusExchange status;
    private final CodeRatePolicy codeRate;
    private final RelayBudget relayBudget;
    private long invalidChunkMillis = Context.NEVER;

    public BlockReceiver(
            Context context,
            ProgressTracker progress,
            Uplink uplink,
            Peers peers,
            BlockTable<ChunkState> chunkStates,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            HeaderRegistry headers,
            BlockValidator validator,
            StatusExchange status,
            CodeRatePolicy codeRate,
            RelayBudget relayBudget) {
        this.context = context;
        this.progress = progress;
        this.uplink = uplink;
        this.peers = peers;
        this.chunkStates = chunkStates;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.headers = headers;
        this.validator = validator;
        this.status = status;
        this.codeRate = codeRate;
        this.relayBudget = relayBudget;
    }

    /** Copies what it keeps of the data of {@code chunk}, which is valid only during the call. */
    public void onChunk(int sender, Chunk chunk) {
        HeaderRegistry.Registration registration = registerProposal(sender, chunk.header());
        // The chunk count and indexes of another epoch are those of its voters.
        if (registration == null || chunk.header().header().epoch() != context.getEpoch()) {
            return;
        }
        BlockHeader header = chunk.header().header();
        boolean isFromLeader = sender == header.leader();
        ChunkSet.Piece piece = new ChunkSet.Piece(sender, chunk.index(), chunk.data(), chunk.proof());
        boolean isSubstituted = chunk.index()
                != context.getCommittee().getChunkIndex(isFromLeader ? context.self : sender, header.leader());
        if (isSubstituted && !isSubstituteUseful(registration, chunk.index(), isFromLeader)) {
            return;
        }
        boolean needsProof = isSubstituted
                || (isFromLeader && !registration.relayed)
                || context.getTimeMillis() - invalidChunkMillis < PROOF_CHECK_MILLIS;
        if (!isCoded(header)
                || !ChunkSet.hasExpectedLength(header.payload(), chunk.data())
                || (needsProof
                        && !piece.isProven(
                                header.payload(), context.getOtherVoters().size()))) {
            invalidChunkMillis = context.getTimeMillis();
            context.reject(sender, "invalid chunk " + chunk.index() + " at height " + header.height());
            return;
        }
        PendingBlock block = admit(registration);
        if (isSubstituted) {
            if (block != null && isFromLeader) {
                chunkStates.get(block).substitutes = MemberSet.of(context.self);
                context.send(getFollowersWithout(header), copyForRelay(registration, chunk));
            }
        } else if (isFromLeader && !registration.relayed) {
            registration.relayed = true;
            Chunk relayed = copyForRelay(registration, chunk);
            context.send(relayBudget.selectRecipients(getFollowersWithout(header), header), relayed);
            if (block != null) {
                chunkStates.get(block).recordSent(List.of(relayed), uplink);
            }
        }
        if (block != null) {
            ChunkState state = chunkStates.get(block);
            if (!isSubstituted && !state.relays.contains(sender) && !state.isShortageReported) {
                state.relays = state.relays.with(sender);
                codeRate.recordDelivery(state.relays.size());
            }
            addPiece(block, piece);
        }
    }

    public void onChunkReply(int sender, ChunkReply reply) {
        PendingBlock block = tree.find(new BlockKey(reply.height(), reply.hash()));
        if (block != null
                && chunkStates.get(block).chunks != null
                && chunkStates.get(block).askedHolders.contains(sender)
                && reply.index() < block.getHeader().payload().dataChunkCount()
                && ChunkSet.hasExpectedLength(block.getHeader().payload(), reply.data())) {
            addPiece(block, new ChunkSet.Piece(sender, reply.index(), reply.data(), null));
        }
    }

    /** Takes a whole block, whether the leader proposed it or a peer answered a request. */
    public void onPayload(int sender, SignedHeader signedHeader, Bytes payload) {
        PendingBlock block = acceptHeader(sender, signedHeader);
        if (block == null
                || block.findSignedHeader() == null
                || block.findBlock() != null
                || block.isBusy()
                || block.isInvalid()) {
            return;
        }
        SignedHeader verified = block.findSignedHeader();
        tree.compute(block, () -> Optional.ofNullable(ChunkSet.parseBlock(verified, payload)), parsed -> {
            if (parsed.isEmpty()) {
                context.reject(sender, "the payload at height " + block.getHeight() + " does not match its header");

                decodeIfComplete(block);
            } else if (!block.isRemoved()) {
                retainParsedBlock(block, parsed.get());
            }
        });
    }

    /** Takes a header that is either the current leader's or that of a required block. Returns its block if it is. */
    public @Nullable PendingBlock acceptHeader(int sender, SignedHeader signedHeader) {
        HeaderRegistry.Registration registration = registerProposal(sender, signedHeader);
        PendingBlock block = tree.find(new BlockKey(
                signedHeader.header().height(), signedHeader.header().computeHash()));
        // No chunks will come for an endorsed block, and as a proposal it would escape the limits of catch-up.
        PendingBlock admitted =
                registration == null || (block != null && block.isEndorsed()) ? null : admit(registration);
        if (admitted != null) {
            return admitted;
        }
        if (block == null
                || !block.isRequired(votes.getTerm())
                || signedHeader.header().epoch() != context.getEpoch()) {
            return null;
        }
        if (block.findSignedHeader() == null) {
            if (!isAuthentic(sender, signedHeader)) {
                return null;
            }
            headers.register(signedHeader);
            tree.setSignedHeader(block, signedHeader);
        }
        return block;
    }

    @Override
    public void onPayload(PendingBlock block) {
        chunkStates.get(block).chunks = null;
    }

    /** Returns the peers that are sent chunks. For the others they would only take the bandwidth that catching up needs. */
    MemberSet getRecipients() {
        MemberSet recipients = context.getOtherVoters().subtract(progress.getPeers(PeerState.CATCHING_UP));
        for (int member : progress.getPeers(PeerState.LAGGING).union(progress.getPeers(PeerState.UNREACHABLE))) {
            // A peer that has just returned is no longer silent, but is classified only at the next tick.
            boolean hasJustReturned = progress.isReachable(member)
                    && progress.getPeers(PeerState.UNREACHABLE).contains(member);
            long absentMillis = hasJustReturned ? progress.getLagMillis(member) : progress.getSilenceMillis(member);
            if (uplink.isPathCongested(member) || absentMillis > ProgressTracker.MAX_LAG_MILLIS) {
                recipients = recipients.without(member);
            }
        }
        return recipients;
    }

    /** Only the registered signature is verified, and a recipient mutes the relay of an invalid one. */
    private static Chunk copyForRelay(HeaderRegistry.Registration registration, Chunk chunk) {
        return new Chunk(
                registration.signedHeader,
                chunk.index(),
                chunk.proof(),
                chunk.data().copy());
    }

    /** Returns the recipients that follow the leader of {@code header} and do not claim to hold its block. */
    private MemberSet getFollowersWithout(BlockHeader header) {
        return getRecipients().without(header.leader()).subtract(peers.selectHolders(header.computeId()));
    }

    /** A follower relays one more chunk at most, and only of a block that the honest relays alone may not deliver. */
    private boolean isSubstituteUseful(HeaderRegistry.Registration registration, int index, boolean isFromLeader) {
        PendingBlock block = tree.find(registration.key);
        if (block == null) {
            return false;
        }
        ChunkState state = chunkStates.get(block);
        return isFromLeader
                ? state.substitutes.isEmpty()
                        && registration.signedHeader.header().payload().dataChunkCount() > codeRate.getMinCount()
                : state.chunks != null && !state.chunks.contains(index);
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
        return isAuthentic(sender, signedHeader) ? headers.register(sender, signedHeader) : null;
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
        if (block != null && block.findSignedHeader() != null) {
            return block;
        }
        BlockHeader header = registration.signedHeader.header();
        if (!votes.isCurrent(header.epoch(), header.term())
                || header.height() <= tree.getRootHeight()
                || header.height()
                        > tree.getRootHeight()
                                + (head.getHeight() > tree.getRootHeight()
                                        ? BlockTree.MAX_PROPOSAL_DEPTH / 2
                                        : BlockTree.MAX_PROPOSAL_DEPTH)
                || !hasRoom(header, header.payload().length())) {
            return null;
        }
        block = Objects.requireNonNull(tree.trackProposal(registration.key, registration.signedHeader));
        if (isCoded(header)) {
            chunkStates.get(block).chunks = new ChunkSet(
                    registration.signedHeader, context.getOtherVoters().size());
            chunkStates.get(block).activeMillis = context.getTimeMillis();
        }
        return block;
    }

    /** Parsing multiplies the memory of tiny entries. A block that then exceeds the limit is dropped, and pulled later. */
    private void retainParsedBlock(PendingBlock block, Block parsed) {
        if (block.isRequired(votes.getTerm())
                || block.getHeight() == tree.getRootHeight() + 1
                || hasRoom(parsed.header(), parsed.estimateRetainedBytes() - block.getRetainedBytes())) {
            tree.setBlock(block, parsed);
        } else {
            chunkStates.get(block).chunks = null;
        }
    }

    /** A short term-start block is always accepted: its checkpoint frees what failed terms left behind. */
    private boolean hasRoom(BlockHeader header, long addedBytes) {
        return (header.isTermStart() && header.payload().length() <= TaggedCodec.SHORT_MESSAGE_BYTES)
                || tree.sumProposedBytes() + addedBytes <= MAX_PROPOSED_BYTES;
    }

    /** A code with fewer than f + 1 data chunks is never relayed: it would multiply every follower's traffic. */
    private boolean isCoded(BlockHeader header) {
        int dataChunkCount = header.payload().dataChunkCount();
        return dataChunkCount > context.getCommittee().getFaultLimit()
                && dataChunkCount <= context.getOtherVoters().size()
                && header.payload().length() > 0;
    }

    private void addPiece(PendingBlock block, ChunkSet.Piece piece) {
        ChunkSet chunks = chunkStates.get(block).chunks;
        if (chunks != null && !chunks.contains(piece.index())) {
            chunks.add(piece);
            chunkStates.get(block).activeMillis = context.getTimeMillis();
            chunkStates.get(block).failedRoundCount = 0;
            decodeIfComplete(block);
        }
    }

    private void decodeIfComplete(PendingBlock block) {
        ChunkSet chunks = chunkStates.get(block).chunks;
        if (chunks == null || block.isBusy() || block.isRemoved() || chunks.getMissingCount() > 0) {
            return;
        }
        tree.compute(block, chunks::decode, outcome -> {
            if (block.isRemoved()) {
                return;
            }
            if (outcome.block() != null) {
                retainParsedBlock(block, outcome.block());
            } else if (outcome.unproven().isEmpty()) {
                // The block itself may be valid: it is pulled whole if others prepare it.
                chunkStates.get(block).chunks = null;
                validator.blameLeader(block.getHeader(), "its chunks do not decode to its payload");
            } else {
                for (ChunkSet.Piece piece : outcome.unproven()) {
                    chunks.remove(piece);
                    if (piece.proof() != null) {
                        invalidChunkMillis = context.getTimeMillis();
                        chunkStates.get(block).relays =
                                chunkStates.get(block).relays.without(piece.sender());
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
